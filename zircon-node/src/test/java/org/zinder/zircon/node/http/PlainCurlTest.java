package org.zinder.zircon.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.node.http.TestServer.NO_BODY;
import static org.zinder.zircon.node.http.TestServer.parseJson;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinder.zircon.core.file.FileLink;
import tools.jackson.databind.JsonNode;

/** {@code curl -C -} without the manual's {@code If-Match}. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class PlainCurlTest {
    /** {@code curl} takes the 416 for a shorter edition as the end of a complete download. */
    @ParameterizedTest
    @ValueSource(strings = {"second", "2"})
    void resumedDownloadOfANameNeverMixesEditions(String nextContent, @TempDir Path directory) throws Exception {
        Path output = directory.resolve("a.txt");
        try (TestServer server = new TestServer()) {
            JsonNode name = parseJson(server.send("POST", "/v1/names", NO_BODY));
            String url = server.getOrigin() + "/v1/files/"
                    + FileLink.parse(name.path("link").asString()).getId();
            ProcessBuilder curl = new ProcessBuilder(
                            "curl",
                            "--fail",
                            "--noproxy",
                            "*",
                            "--oauth2-bearer",
                            TestServer.API_TOKEN,
                            "-C",
                            "-",
                            "-o",
                            output.toString(),
                            url)
                    .redirectError(ProcessBuilder.Redirect.DISCARD);
            NameEndpointsTest.publishEdition(server, name, "first");
            assertThat(curl.start().waitFor()).isZero();

            Files.writeString(output, Files.readString(output).substring(0, 2));
            NameEndpointsTest.publishEdition(server, name, nextContent);
            assertThat(curl.start().waitFor()).isNotZero();
        }

        assertThat(Files.readString(output)).isEqualTo("fi");
    }
}
