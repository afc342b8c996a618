package org.zinder.zircon.core.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.StampedChunk;

/**
 * An insert over a path of one color, and then a count of its copies over the other two. No node is on both paths, so
 * one liar cannot acknowledge a chunk that lacks k copies, spread over all colors ({@code ack-after-k}).
 */
final class ConfirmedInsert implements Cancellable {
    private static final int MAX_ROUNDS = 4;

    /** After this many counts below k the insert is repeated, through a color that has not been tried. */
    private static final int MAX_LOW_ANSWERS = 3;

    private final Session session;
    private final StampedChunk stampedChunk;
    private final int replicaCount;
    private final Consumer<Boolean> callback;
    private @Nullable Task task;
    private int roundCount;
    private int lowAnswerCount;

    ConfirmedInsert(Session session, StampedChunk stampedChunk, int replicaCount, Consumer<Boolean> callback) {
        this.session = session;
        this.stampedChunk = stampedChunk;
        this.replicaCount = replicaCount;
        this.callback = callback;
    }

    void startRound(ColorSet colors) {
        roundCount++;
        lowAnswerCount = 0;
        Operation.Insert insert = new Operation.Insert(stampedChunk);
        task = session.startTask(
                new Task.Plan(insert, Task.Path.EXIT_COLOR_ONLY, colors, Long.MAX_VALUE, this::isSaved),
                this::onInserted);
    }

    @Override
    public void cancel() {
        if (task != null) {
            task.cancel();
        }
    }

    private boolean isSaved(Answer answer) {
        return answer instanceof Answer.ReplicaCount count && count.isSufficient(replicaCount);
    }

    private void onInserted(Answer answer, ColorSet insertColors) {
        if (!isSaved(answer)) {
            callback.accept(false);
            return;
        }
        ColorSet otherColors =
                session.getRoutableColors().without(insertColors.toList().getFirst());
        Operation.CountReplicas count = new Operation.CountReplicas(stampedChunk.getKey(), ColorSet.ALL);
        Task.Plan plan = new Task.Plan(count, Task.Path.WITHIN_COLORS, otherColors, Long.MAX_VALUE, this::isFinalCount);
        task = session.startTask(plan, (counted, _) -> {
            if (isSaved(counted) || roundCount >= MAX_ROUNDS) {
                callback.accept(isSaved(counted));
            } else {
                startRound(otherColors);
            }
        });
    }

    private boolean isFinalCount(Answer answer) {
        return isSaved(answer) || (answer instanceof Answer.ReplicaCount && ++lowAnswerCount >= MAX_LOW_ANSWERS);
    }
}
