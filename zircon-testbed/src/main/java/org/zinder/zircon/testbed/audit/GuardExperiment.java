package org.zinder.zircon.testbed.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.zinder.zircon.testbed.simulation.scenario.GuardExposure;

/** Measures how many readers meet a colluding guard within a week. Collusion is outside the guarantee. */
final class GuardExperiment {
    private static final int DAY_COUNT = 7;

    private GuardExperiment() {}

    static List<Finding> run(AuditOptions options) {
        List<Finding> findings = new ArrayList<>();
        GuardExposure.simulateDays(options.seed(), options.profile(), DAY_COUNT, day -> {
            findings.add(createFinding(day, "always online", day.alwaysOnline()));
            findings.add(createFinding(day, "online 10 minutes a day", day.daily()));
        });
        return findings;
    }

    private static Finding createFinding(GuardExposure.Day day, String groupName, GuardExposure.Group group) {
        return Finding.createReported(
                String.format(
                        Locale.ROOT,
                        "a colluding guard by day %d, %s (%.1f guards used; clients per guard: mean %.1f, maximum %d)",
                        day.dayCount(),
                        groupName,
                        group.meanGuardCount(),
                        day.meanClientCount(),
                        day.maxClientCount()),
                Share.of(group.exposedCount(), GuardExposure.READERS_PER_GROUP));
    }
}
