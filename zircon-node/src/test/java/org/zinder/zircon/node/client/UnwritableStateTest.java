package org.zinder.zircon.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinder.zircon.core.file.LinkTarget;
import org.zinder.zircon.node.config.ApiEndpoint;

/** Downloads in separate processes, whose {@code XDG_STATE_HOME} cannot be created. */
@Timeout(120)
class UnwritableStateTest extends ClientFixture {
    @Test
    void downloadResumesInAnotherProcess() throws Exception {
        Path file = Files.write(input.resolve("a.bin"), new byte[2_000_000]);
        LinkTarget target = uploadPath(file);

        assertThat(runDownload(target, 1_000_000)).isEmpty();

        assertThat(Long.parseLong(runDownload(target, Long.MAX_VALUE))).isGreaterThan(500_000);
        assertThat(output.resolve("a.bin")).hasSameBinaryContentAs(file);
    }

    private String runDownload(LinkTarget target, long limitBytes) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                DownloadProcess.class.getName(),
                client.getEndpoint().url().toString(),
                client.getEndpoint().token(),
                target.link().toUri(),
                output.toString(),
                Long.toString(limitBytes));
        builder.environment().put("XDG_STATE_HOME", input.resolve("a.bin/state").toString());
        Process process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).isZero();
        return text;
    }

    /** Halts after the given number of bytes, or else prints how many bytes it resumed. */
    static final class DownloadProcess {
        private DownloadProcess() {}

        public static void main(String[] arguments) throws IOException {
            ZirconClient client = new ZirconClient(new ApiEndpoint(URI.create(arguments[0]), arguments[1]));
            Downloader downloader = new Downloader(client, (completedBytes, _) -> {
                if (completedBytes >= Long.parseLong(arguments[4])) {
                    Runtime.getRuntime().halt(0);
                }
            });
            System.out.print(downloader
                    .download(LinkTarget.parse(arguments[2]), Path.of(arguments[3]))
                    .resumedBytes());
        }
    }
}
