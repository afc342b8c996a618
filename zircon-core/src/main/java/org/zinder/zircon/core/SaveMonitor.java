package org.zinder.zircon.core;

import java.time.Duration;
import java.util.function.Consumer;
import org.zinder.zircon.core.host.Host;
import org.zinder.zircon.core.host.StateStore;
import org.zinder.zircon.core.support.Alarm;

/** Saves the state, and reports whether the saves fail or block. */
final class SaveMonitor {
    private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final StateStore store;
    private final Alarm saveAlarm;
    private final Alarm timeoutAlarm;
    private final Consumer<Boolean> failureListener;
    private int pendingSaveCount;

    /** {@code saveAlarm} must call {@link #saveState}. {@code failureListener} receives false after each successful save. */
    SaveMonitor(Host host, Alarm saveAlarm, Consumer<Boolean> failureListener) {
        this.store = host.stateStore();
        this.saveAlarm = saveAlarm;
        this.timeoutAlarm = new Alarm(host.scheduler(), () -> failureListener.accept(true));
        this.failureListener = failureListener;
    }

    /** See {@link StateStore#save(StateStore.SavedState, Runnable)}. */
    void saveState(StateStore.SavedState state, Runnable onDurable) {
        pendingSaveCount++;
        store.save(
                state,
                () -> {
                    onSaveFinished(false);
                    onDurable.run();
                },
                () -> {
                    saveAlarm.runWithin(RETRY_DELAY);
                    onSaveFinished(true);
                });
        startTimeoutIfPending();
    }

    private void onSaveFinished(boolean hasFailed) {
        pendingSaveCount--;
        timeoutAlarm.cancel();
        startTimeoutIfPending();
        failureListener.accept(hasFailed);
    }

    private void startTimeoutIfPending() {
        if (pendingSaveCount > 0) {
            timeoutAlarm.runWithin(SAVE_TIMEOUT);
        }
    }
}
