package org.zinder.zircon.testbed.history;

/** Decides whether a history has an event that could have broken a rule. */
final class RuleCoverage {
    private RuleCoverage() {}

    static boolean isTested(Promise promise, Timeline timeline) {
        return timeline.selectEvents(Event.class).anyMatch(event -> testsPromise(event, promise, timeline));
    }

    private static boolean testsPromise(Event event, Promise promise, Timeline timeline) {
        return switch (promise) {
            case VERIFIED_BYTES -> event instanceof Event.Request request && request.isSuccessful();
            case NO_FALSE_NOT_FOUND -> event instanceof Event.Request request && timeline.isReadOfSavedItem(request);
            case ACK_AFTER_K -> event instanceof Event.CopiesAtAcknowledgement;
            case DURABLE -> event instanceof Event.CopiesAtEnd;
            case NEWEST_EDITION -> event instanceof Event.EditionAnswer answer && !answer.acknowledged();
            case REPAIRED -> event instanceof Event.RepairResult result && result.chunkCount() > 0;
            case USABLE_SPACE ->
                event instanceof Event.SpaceSample sample && sample.usedShare() >= HistoryChecker.USABLE_SHARE;
            case ACCURATE_CHECK -> event instanceof Event.Command command && command.kind() == Event.CommandKind.CHECK;
            case REVOCATION -> event instanceof Event.Revocation;
            case DEFINED_ANSWER -> event instanceof Event.Request;
            case ANSWER_WITHIN_5_S ->
                event instanceof Event.Request request && request.operation() == Event.Operation.FETCH_CHUNK;
            case AVAILABLE -> event instanceof Event.Request request && timeline.isMainSideFetch(request);
            case NO_TRACES -> event instanceof Event.TraceScan scan && scan.sourceCount() > 0;
            case COMPLETE_RUN -> true;
        };
    }
}
