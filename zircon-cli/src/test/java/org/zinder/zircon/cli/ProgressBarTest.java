package org.zinder.zircon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final StringWriter terminal = new StringWriter();
    private final AtomicLong timeNanos = new AtomicLong();

    @Test
    void rateExcludesWhatAnEarlierTransferCompleted() {
        reportResumedTransfer(true);
        assertThat(terminal.toString().lines().map(String::strip))
                .contains("[##########----------] 50%  150.0 MB of 300.0 MB  2.0 MB/s  1:15 left")
                .endsWith("");
    }

    @Test
    void disabledBarPrintsNothing() {
        reportResumedTransfer(false);
        assertThat(terminal.toString()).isEmpty();
    }

    private void reportResumedTransfer(boolean enabled) {
        try (ProgressBar bar = new ProgressBar(new PrintWriter(terminal), enabled, timeNanos::get)) {
            bar.onProgress(146_000_000, 300_000_000);
            timeNanos.set(2_000_000_000);
            bar.onProgress(150_000_000, 300_000_000);
        }
    }
}
