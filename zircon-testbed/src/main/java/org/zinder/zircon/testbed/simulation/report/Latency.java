package org.zinder.zircon.testbed.simulation.report;

/** The waits of one kind of request. A failure is an infinite wait, which JSON shows as the string "Infinity". */
public record Latency(
        long count,
        long failedCount,
        double p50Millis,
        double p95Millis,
        double p99Millis,
        double p999Millis,
        double shareWithin5Seconds) {}
