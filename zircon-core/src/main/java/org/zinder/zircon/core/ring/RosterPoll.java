package org.zinder.zircon.core.ring;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.TrafficClass;
import org.zinder.zircon.core.link.Peer;
import org.zinder.zircon.core.message.StorageAnswer;
import org.zinder.zircon.core.message.StorageQuery;

/** Proves that enough of the roster answers now. Its links stay open for seconds after a partition has begun. */
final class RosterPoll {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Further callers get a failure at once. */
    private static final int MAX_WAITING_COUNT = 1024;

    private final Roster roster;
    private final List<Consumer<Boolean>> waitingCallbacks = new ArrayList<>(0);
    private int lossCount;
    private int confirmedLossCount;
    private boolean running;

    RosterPoll(Roster roster) {
        this.roster = roster;
    }

    void onMemberLost() {
        lossCount++;
    }

    /** See {@link RingView#confirmQuorum}. A running round began before the caller's doubt, so it does not count. */
    void confirmQuorum(boolean hasSilentNode, Consumer<Boolean> callback) {
        if (!hasSilentNode && confirmedLossCount == lossCount) {
            callback.accept(true);
        } else if (waitingCallbacks.size() == MAX_WAITING_COUNT) {
            callback.accept(false);
        } else {
            waitingCallbacks.add(callback);
            startRoundIfDue();
        }
    }

    private void startRoundIfDue() {
        if (!running && !waitingCallbacks.isEmpty()) {
            running = true;
            new Round().start();
        }
    }

    private final class Round {
        private final List<Consumer<Boolean>> callbacks = List.copyOf(waitingCallbacks);
        private final List<Peer> members = roster.listLinkedPeers();
        private final int initialLossCount = lossCount;
        private int missingAnswerCount = roster.getMinLinkCount();
        private int openQueryCount = members.size();
        private boolean finished;

        void start() {
            waitingCallbacks.clear();
            finishIfDecided();
            for (Peer member : finished ? List.<Peer>of() : members) {
                // This is the cheapest query whose answer differs from that of a timeout.
                member.request(new StorageQuery.GetSpace(), TrafficClass.CONTROL, TIMEOUT, answer -> {
                    openQueryCount--;
                    missingAnswerCount -= answer instanceof StorageAnswer.Space ? 1 : 0;
                    finishIfDecided();
                });
            }
        }

        private void finishIfDecided() {
            boolean confirmed = missingAnswerCount <= 0;
            if (finished || (!confirmed && openQueryCount >= missingAnswerCount)) {
                return;
            }
            finished = true;
            running = false;
            confirmedLossCount = confirmed ? initialLossCount : confirmedLossCount;
            callbacks.forEach(callback -> callback.accept(confirmed));
            startRoundIfDue();
        }
    }
}
