package org.zinder.zircon.testbed.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;

/** One line of a history. Times are microseconds of one monotonic clock since the start of the run. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /** The first event. {@code replicaCount} is the network's k. */
    record Header(int version, long seed, int replicaCount) implements Event {}

    /** Starts a phase, which lasts until the next one. */
    record Phase(String name, long startMicros) implements Event {
        static final String READ_BACK = "read-back";
    }

    /** The host's load average, which explains latency that the nodes did not cause. */
    record LoadSample(long timeMicros, double loadAverage) implements Event {}

    /** One HTTP exchange. {@code item} is the key of a chunk, the name of a file or the id of a name. */
    record Request(Operation operation, int node, String item, long startMicros, long endMicros, Answer answer)
            implements Event {
        long getDurationMicros() {
            return endMicros - startMicros;
        }

        boolean isSuccessful() {
            return answer.status() == operation.successStatus && answer.complete() && answer.isExpectedContent();
        }
    }

    /** The edition in the answer to a successful request for a name. {@code acknowledged} marks a publication. */
    record EditionAnswer(String item, boolean acknowledged, long number, String link, long startMicros, long endMicros)
            implements Event {}

    /** A client is about to publish {@code link} as an edition. */
    record EditionOffer(String item, String link) implements Event {}

    /** An interval that encloses a fault of {@code nodes}. */
    record Outage(OutageKind kind, List<Integer> nodes, long startMicros, long endMicros) implements Event {}

    /**
     * The nodes whose chunk stores held a chunk when its acknowledgement arrived.
     *
     * @param rankings for each color, all of its nodes, closest to the key first
     */
    record CopiesAtAcknowledgement(
            String item, long startMicros, long endMicros, Set<Integer> holders, List<List<Integer>> rankings)
            implements Event {}

    /** The number of running nodes whose chunk store held an acknowledged chunk at the end. */
    record CopiesAtEnd(String item, int copyCount) implements Event {}

    /** A search of logs, metrics and state files. Each finding names a source and the text found in it. */
    record TraceScan(int sourceCount, List<String> findings) implements Event {}

    /** A fault could not be injected or undone, for example because restarted nodes did not become ready. */
    record ScenarioFailure(String message) implements Event {}

    /**
     * What a client received.
     *
     * @param status the HTTP status, or {@link #NO_STATUS}
     * @param complete whether the body ended without a transport error
     * @param expected for a success status, the digest or key that the content must have; otherwise empty
     * @param received the digest or key that it had
     * @param detail the error's text
     */
    record Answer(int status, boolean complete, boolean retryAfter, String expected, String received, String detail) {
        static final int NO_STATUS = 0;

        boolean isExpectedContent() {
            return expected.equals(received);
        }
    }

    enum Operation {
        INSERT_CHUNK(201),
        FETCH_CHUNK(200),
        PUBLISH_FILE(201),
        FETCH_FILE(200),
        FETCH_RANGE(206),
        PUBLISH_EDITION(201),
        RESOLVE_NAME(200);

        final int successStatus;

        Operation(int successStatus) {
            this.successStatus = successStatus;
        }

        boolean isWrite() {
            return this == INSERT_CHUNK || this == PUBLISH_FILE || this == PUBLISH_EDITION;
        }

        boolean isOnName() {
            return this == PUBLISH_EDITION || this == RESOLVE_NAME;
        }
    }

    enum OutageKind {
        /** Killed, or started and not yet ready. */
        DOWN,
        PAUSED,
        CUT_OFF,
        /** The first seconds after a pause or a partition. */
        REJOINING
    }
}
