package org.zinder.zircon.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class DocumentedCurlTest {
    @Test
    void repeatOfTheDownloadCommandAfterARefusalGivesThePublishedBytes(@TempDir Path directory) throws Exception {
        String command = Files.readAllLines(Path.of("../docs/http-api.md")).stream()
                .filter(line -> line.startsWith("curl") && line.contains("-C -"))
                .findFirst()
                .orElseThrow();
        byte[] content = TestServer.createBytes(100_000);
        try (TestServer server = new TestServer()) {
            String id = server.publishFile("film.mp4", content);
            String argumentRecorder = "curl() { echo \"$@\" >arguments; command curl \"$@\"; }; ";
            ProcessBuilder curl = new ProcessBuilder("bash", "-c", argumentRecorder + command.replace("/ID", "/" + id))
                    .directory(directory.toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD);
            curl.environment().put("API", server.getOrigin());
            curl.environment().put("AUTH", "Authorization: Bearer " + TestServer.API_TOKEN);
            curl.environment().put("no_proxy", "*");

            server.network.setAvailable(false);
            assertThat(curl.start().waitFor()).isNotZero();
            server.network.setAvailable(true);
            assertThat(curl.start().waitFor()).isZero();
            assertThat(directory.resolve("arguments"))
                    .content()
                    .contains("film.mp4")
                    .doesNotContain(TestServer.API_TOKEN, id);
        }
        assertThat(directory.resolve("film.mp4")).hasBinaryContent(content);
    }
}
