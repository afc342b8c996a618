package org.zinder.zircon.testbed.history;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinder.zircon.testbed.history.Event.EditionAnswer;
import org.zinder.zircon.testbed.history.Event.EditionOffer;

/** Checks that no answer about a name contradicts an edition that was acknowledged. */
final class EditionChecker {
    private EditionChecker() {}

    static Stream<String> findViolations(Timeline timeline) {
        Set<EditionOffer> offers = timeline.selectEvents(EditionOffer.class).collect(Collectors.toSet());
        Map<String, List<EditionAnswer>> acknowledgementsByName = timeline.selectEvents(EditionAnswer.class)
                .filter(EditionAnswer::acknowledged)
                .collect(Collectors.groupingBy(EditionAnswer::item));
        return timeline.selectEvents(EditionAnswer.class)
                .flatMap(answer -> offers.contains(new EditionOffer(answer.item(), answer.link()))
                        ? acknowledgementsByName.getOrDefault(answer.item(), List.of()).stream()
                                .filter(acknowledgement -> isContradiction(answer, acknowledgement))
                                .limit(1)
                                .map(acknowledgement -> answer + " contradicts " + acknowledgement)
                        : Stream.of(answer + " has a link that was never published under this name"));
    }

    private static boolean isContradiction(EditionAnswer answer, EditionAnswer acknowledgement) {
        boolean isLater = acknowledgement.endMicros() < answer.startMicros();
        if (answer.number() != acknowledgement.number()) {
            return isLater && answer.number() < acknowledgement.number();
        }
        return answer.acknowledged()
                ? !answer.equals(acknowledgement)
                : isLater && !answer.link().equals(acknowledgement.link());
    }
}
