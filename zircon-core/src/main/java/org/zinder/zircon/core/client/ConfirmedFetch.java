package org.zinder.zircon.core.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Cancellable;
import org.zinder.zircon.core.message.Answer;
import org.zinder.zircon.core.message.FetchResult;
import org.zinder.zircon.core.message.Operation;
import org.zinder.zircon.core.model.Chunk;
import org.zinder.zircon.core.model.ChunkKey;
import org.zinder.zircon.core.model.Color;
import org.zinder.zircon.core.model.ColorSet;
import org.zinder.zircon.core.model.SignedChunk;

/**
 * A fetch whose not-found answer needs two more, over paths of disjoint colors. No node is on both, so one liar cannot
 * hide a chunk ({@code no-false-not-found}).
 */
final class ConfirmedFetch implements Cancellable {
    private final Session session;
    private final ChunkKey key;
    private final long deadlineNanos;
    private final Consumer<FetchResult> callback;
    private final List<Task> tasks = new ArrayList<>(1);
    private int confirmationCount;
    private int denialCount;

    ConfirmedFetch(Session session, ChunkKey key, long deadlineNanos, Consumer<FetchResult> callback) {
        this.session = session;
        this.key = key;
        this.deadlineNanos = deadlineNanos;
        this.callback = callback;
    }

    void start() {
        ColorSet colors = session.getRoutableColors();
        if (!SignedChunk.isSeriesKey(key)) {
            startTask(Task.Path.ANY_EXIT, colors, this::onFirstResult);
            return;
        }
        SeriesQuorum quorum = new SeriesQuorum(colors.size());
        for (Color color : colors.toList()) {
            startTask(Task.Path.WITHIN_COLORS, ColorSet.of(color), answer -> {
                if (quorum.addAnswer(answer) instanceof FetchResult result) {
                    cancel();
                    callback.accept(result);
                }
            });
        }
    }

    @Override
    public void cancel() {
        tasks.forEach(Task::cancel);
    }

    private void startTask(Task.Path path, ColorSet colors, Consumer<FetchResult> consumer) {
        Task.Plan plan = new Task.Plan(new Operation.Fetch(key), path, colors, deadlineNanos, this::isFinal);
        tasks.add(session.startTask(plan, (answer, _) -> consumer.accept((FetchResult) answer)));
    }

    /** The exit is not trusted to have verified the chunk ({@code verified-bytes}). */
    private boolean isFinal(Answer answer) {
        return answer instanceof FetchResult.NotFound
                || (answer instanceof FetchResult.Found(Chunk chunk) && chunk.matchesKey(key));
    }

    private void onFirstResult(FetchResult result) {
        if (result instanceof FetchResult.NotFound) {
            Color color = session.drawExitColor();
            startTask(Task.Path.WITHIN_COLORS, ColorSet.of(color), this::onConfirmation);
            startTask(Task.Path.WITHIN_COLORS, session.getRoutableColors().without(color), this::onConfirmation);
        } else {
            callback.accept(result);
        }
    }

    private void onConfirmation(FetchResult result) {
        confirmationCount++;
        denialCount += result instanceof FetchResult.NotFound ? 1 : 0;
        if (result instanceof FetchResult.Found) {
            cancel();
            callback.accept(result);
        } else if (confirmationCount == 2) {
            callback.accept(denialCount == 2 ? FetchResult.NOT_FOUND : FetchResult.RETRY_LATER);
        }
    }
}
