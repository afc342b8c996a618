package org.zinder.zircon.testbed.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.testbed.web.Programs.runProgram;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Video and images in the page, and tickets in other programs. */
class MediaBrowserTest extends BrowserTestBase {
    private static final String VIDEO = "document.querySelector('video')";

    @TempDir
    static Path directory;

    private static Path videoFile;

    /** Two minutes that are red and then blue. The noise keeps the file at several megabytes. */
    @BeforeAll
    static void encodeVideo() throws Exception {
        videoFile = directory.resolve("film.webm");
        String source = "color=red:s=160x90:r=5:d=120,drawbox=t=fill:c=blue:enable='gte(t,60)',noise=alls=40:allf=t";
        runProgram(
                "ffmpeg",
                "-v",
                "error",
                "-f",
                "lavfi",
                "-i",
                source,
                "-c:v",
                "libvpx",
                "-deadline",
                "realtime",
                "-b:v",
                "400k",
                "-g",
                "10",
                videoFile.toString());
    }

    @Test
    void videoPlaysAndSeeksWithoutALinkOrTokenInTheAddressBar() throws Exception {
        browser.openLink(publishVideo());
        browser.waitForScript(VIDEO + "?.currentTime > 0.2");
        assertThat(getDominantVideoColor()).isEqualTo("red");
        browser.evaluateScript(VIDEO + ".currentTime = 100");
        browser.waitForScript(VIDEO + ".currentTime > 100.4 && !" + VIDEO + ".seeking");
        assertThat(getDominantVideoColor()).isEqualTo("blue");
        // Firefox has buffered a file of this size before the seek.
        assertThat(apiProxy.getReceivedText())
                .containsPattern(engine == Engine.FIREFOX ? "Range: bytes=" : "Range: bytes=[1-9]");
        browser.waitForText("#progress", "Fetched and verified");

        assertThat(browser.getDriver().getCurrentUrl()).isEqualTo("http://" + apiProxy.getAuthority() + "/");
        assertThat(browser.getDriver().getTitle()).isEqualTo("Zircon Vault");
        assertThat(browser.getDriver().manage().getCookies()).isEmpty();
    }

    @Test
    void ffprobeSeeksAndCurlResumesThroughATicket() throws Exception {
        String url = reader.createTicketUrl(publishVideo());
        assertThat(runProgram(
                        "ffprobe",
                        "-v",
                        "error",
                        "-read_intervals",
                        "100%+#1",
                        "-show_entries",
                        "packet=pts_time",
                        url))
                .contains("pts_time=100.0");
        Path partial = Files.write(directory.resolve("partial"), Arrays.copyOf(Files.readAllBytes(videoFile), 123_456));
        runProgram("curl", "--silent", "--fail", "--noproxy", "*", "-C", "-", "-o", partial.toString(), url);
        assertThat(Files.mismatch(partial, videoFile)).isEqualTo(-1);
    }

    private String publishVideo() throws Exception {
        return publisher.publishFile("film.webm", Files.readAllBytes(videoFile));
    }

    private Object getDominantVideoColor() {
        return browser.getDriver().executeScript("""
                const context = new OffscreenCanvas(1, 1).getContext("2d");
                context.drawImage(document.querySelector("video"), 0, 0, 1, 1);
                const [red, , blue] = context.getImageData(0, 0, 1, 1).data;
                return red > blue + 64 ? "red" : blue > red + 64 ? "blue" : "neither";
                """);
    }
}
