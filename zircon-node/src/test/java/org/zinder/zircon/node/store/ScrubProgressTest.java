package org.zinder.zircon.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinder.zircon.core.model.Arc;
import org.zinder.zircon.core.model.ScrubProgress;

class ScrubProgressTest {
    @Test
    void latestProgressOutlastsAReopening(@TempDir Path directory) throws IOException {
        for (ScrubProgress progress : List.of(new ScrubProgress(-1, new Arc(2, -3)), new ScrubProgress(4, null))) {
            try (StoreHarness harness = new StoreHarness(directory)) {
                harness.store.saveScrubProgress(progress);
                // The second commit follows the step that writes the progress.
                assertThat(StoreHarness.createChunks(2)).allMatch(harness::writeChunk);
            }
            try (StoreHarness harness = new StoreHarness(directory)) {
                assertThat(harness.store.loadScrubProgress()).isEqualTo(progress);
            }
        }
    }

    @Test
    void truncatedFileIsIgnored(@TempDir Path directory) throws IOException {
        Files.write(directory.resolve(StoreLayout.SCRUB_FILE_NAME), new byte[9]);

        try (StoreHarness harness = new StoreHarness(directory)) {
            assertThat(harness.store.loadScrubProgress()).isNull();
        }
    }
}
