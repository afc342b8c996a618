package org.zinder.zircon.testbed.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.zinder.zircon.testbed.bench.HistoryEntry.Header;
import org.zinder.zircon.testbed.bench.HistoryEntry.Violation;

/** Checks the answers and the read-backs in histories against their acknowledgements. */
final class IntegrityChecker {
    private final Map<Item, Long> acknowledgementMillis = new HashMap<>();
    private final Set<Item> verified = new HashSet<>();
    private final Set<Item> lost = new HashSet<>();
    private final List<Violation> violations = new ArrayList<>();
    private final Set<Integer> preloadedHosts = new HashSet<>();
    private int hostCount;
    private boolean hasReadBack;

    private enum Verdict {
        WRONG_BYTES,
        FALSE_NOT_FOUND,
        EARLY_NOT_FOUND,
        UNMATCHED_NOT_FOUND
    }

    void addHeader(Header header) {
        hostCount = Math.max(hostCount, header.hostCount());
        hasReadBack |= header.step().equals(Header.READ_BACK_STEP);
        if (header.step().equals(Header.PRELOAD_STEP)) {
            preloadedHosts.add(header.hostIndex());
        }
    }

    /** An acknowledgement without a time precedes every fetch. */
    void addSaved(HistoryEntry.Saved saved) {
        long epochMillis = Objects.requireNonNullElse(saved.epochMillis(), Long.MIN_VALUE);
        saved.items().forEach(item -> acknowledgementMillis.merge(item, epochMillis, Math::min));
    }

    void addReadBack(HistoryEntry.ReadBack readBack) {
        verified.addAll(readBack.verified());
        lost.addAll(readBack.lost());
    }

    void addViolation(Violation violation) {
        violations.add(violation);
    }

    /** With {@code requiresAllHosts}, a preload or read-back history of one host requires the preload history of each. */
    BenchReport.Integrity checkIntegrity(boolean requiresAllHosts) {
        List<Verdict> verdicts =
                violations.stream().map(this::classifyViolation).toList();
        int requiredHostCount = requiresAllHosts && (hasReadBack || !preloadedHosts.isEmpty()) ? hostCount : 0;
        return new BenchReport.Integrity(
                Collections.frequency(verdicts, Verdict.WRONG_BYTES),
                Collections.frequency(verdicts, Verdict.FALSE_NOT_FOUND),
                Collections.frequency(verdicts, Verdict.EARLY_NOT_FOUND),
                Collections.frequency(verdicts, Verdict.UNMATCHED_NOT_FOUND),
                acknowledgementMillis.size(),
                verified.size(),
                lost.size(),
                (int) acknowledgementMillis.keySet().stream()
                        .filter(item -> !verified.contains(item) && !lost.contains(item))
                        .count(),
                IntStream.range(0, requiredHostCount)
                        .filter(hostIndex -> !preloadedHosts.contains(hostIndex))
                        .boxed()
                        .toList());
    }

    private Verdict classifyViolation(Violation violation) {
        if (violation.outcome() == Outcome.WRONG_BYTES) {
            return Verdict.WRONG_BYTES;
        }
        Long startMillis = violation.startEpochMillis();
        // A file has a link only once it is acknowledged, and a single host reads only after its own preload.
        if (startMillis == null || violation.item().link() != null || hostCount == 1) {
            return Verdict.FALSE_NOT_FOUND;
        }
        Long savedMillis = acknowledgementMillis.get(violation.item());
        if (savedMillis == null) {
            return Verdict.UNMATCHED_NOT_FOUND;
        }
        return startMillis < savedMillis ? Verdict.EARLY_NOT_FOUND : Verdict.FALSE_NOT_FOUND;
    }
}
