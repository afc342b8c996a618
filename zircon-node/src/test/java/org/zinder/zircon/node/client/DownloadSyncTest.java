package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;

class DownloadSyncTest extends ClientFixture {
    /** An event has the path under which its descriptor was opened. */
    @Test
    void descriptorThatWroteAFileIsSynced() throws IOException {
        createFiles("a.txt");
        try (Recording recording = new Recording();
                StagingDirectory staging = new StagingDirectory(output, uploadPath(input), "key")) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            Path file = Files.createFile(
                    Files.createDirectory(staging.getContentPath()).resolve("written"));
            try (OutputStream content = staging.openFile(file, 0, 1)) {
                content.write(1);
            }
            Files.move(file, file.resolveSibling("renamed"));

            staging.syncContent();

            recording.stop();
            recording.dump(state.resolve("events.jfr"));
            assertThat(RecordingFile.readAllEvents(state.resolve("events.jfr")))
                    .extracting(event -> event.getString("path"))
                    .contains(file.toString());
        }
    }

    @Test
    void failedSyncIsReported() throws IOException {
        Path file = Files.createFile(output.resolve("file"));
        FileChannel channel = FileChannel.open(file);
        channel.close();
        FileSyncQueue queue = new FileSyncQueue();

        queue.submitFile(file, channel);

        assertThatThrownBy(queue::awaitSyncs).hasMessageContaining(file.toString());
    }
}
