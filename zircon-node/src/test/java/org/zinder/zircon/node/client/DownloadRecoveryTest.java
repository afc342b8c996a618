package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.zinder.zircon.node.transfer.Transfers.createContent;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.core.name.NameKey;

/** A download after a refusal of the node, or after a failure of its final move. */
@Timeout(120)
class DownloadRecoveryTest extends ClientFixture {
    private static final int SIZE_BYTES = 600_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedFirstRequestIsRepeated(boolean usesName) throws IOException {
        LinkTarget target = publishContent();
        if (usesName) {
            NameKey key = NameKey.generate(new SplittableRandom(1));
            client.publishEdition(key, target.link());
            target = new LinkTarget(key.getLink(), "");
        }
        network.refuseNextSession();

        assertThat(downloader.download(target, output).path()).hasBinaryContent(createContent(SIZE_BYTES));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void savedFileThatIsStillLinkedToTheStagedOneKeepsItsEdits() throws IOException {
        LinkTarget target = publishContent();
        Path saved = Files.createLink(
                input.resolve("saved"), interruptDownload(target, SIZE_BYTES).resolve("content"));
        Files.writeString(saved, "edit", StandardOpenOption.APPEND);

        assertThat(downloader.download(target, output).path()).hasBinaryContent(createContent(SIZE_BYTES));

        assertThat(saved).hasSize(SIZE_BYTES + 4);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void failedReplacementIsResumedWithoutItsPermissions() throws IOException {
        LinkTarget target = publishContent();
        Path destination = output.resolve("first");
        Downloader obstructed = new Downloader(
                client,
                (_, _) -> assertThatCode(() -> Files.createDirectories(destination))
                        .doesNotThrowAnyException());
        FileSystemException failure =
                catchThrowableOfType(FileSystemException.class, () -> obstructed.download(target, destination));
        // The source of a failed rename already has the permissions of a destination that is a file.
        Files.setPosixFilePermissions(Path.of(failure.getFile()), PosixFilePermissions.fromString("r-xrwxrwx"));

        Downloader.Result result = downloader.download(target, output.resolve("second"));

        assertThat(Files.getPosixFilePermissions(result.path()))
                .isEqualTo(Files.getPosixFilePermissions(Files.createFile(output.resolve("new"))));
        assertThat(result.resumedBytes()).isEqualTo(SIZE_BYTES);
        assertThat(result.path()).hasBinaryContent(createContent(SIZE_BYTES));
        assertThat(Downloader.findPartialDownload(target, output)).isEmpty();
    }

    private LinkTarget publishContent() throws IOException {
        return uploadPath(Files.write(input.resolve("a.bin"), createContent(SIZE_BYTES)));
    }
}
