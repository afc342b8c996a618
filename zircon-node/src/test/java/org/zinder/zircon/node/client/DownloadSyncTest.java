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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.LinkTarget;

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

    /** The page cache may hold kept bytes whose writeback has failed, and only a new write makes a sync cover them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedDownloadWritesEveryByte(boolean isDirectory) throws IOException {
        Path file = Files.write(input.resolve("a.bin"), new byte[1_000_000]);
        LinkTarget target = uploadPath(isDirectory ? input : file);
        String contentPath =
                interruptDownload(target, 600_000).resolve("content").toString();
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
            recording.start();

            assertThat(downloader.download(target, output).resumedBytes()).isPositive();

            recording.stop();
            recording.dump(state.resolve("events.jfr"));
        }
        assertThat(RecordingFile.readAllEvents(state.resolve("events.jfr")).stream()
                        .filter(event -> String.valueOf(event.getString("path")).startsWith(contentPath))
                        .mapToLong(event -> event.getLong("bytesWritten"))
                        .sum())
                .isEqualTo(1_000_000);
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
