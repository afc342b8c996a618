package org.zinder.zircon.testbed.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.testbed.web.Programs.runProgram;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import org.zinder.zircon.node.config.ApiEndpoint;
import org.zinder.zircon.testbed.cluster.Cluster;
import org.zinder.zircon.testbed.cluster.ClusterSettings;

/** Publishes at one node of a real cluster, and reads at another with Chromium, ffprobe and curl. */
@Timeout(300)
class GatewayEndToEndTest {
    /** Longer than the hostile fixture's refresh delay, so that a leak has time to show. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofMillis(1500);

    private static final String VIDEO = "document.querySelector('video')";

    @TempDir
    static Path directory;

    private static Browser browser;
    private static AutoCloseable cluster;
    private static Gateway publisher;
    private static ApiEndpoint readerEndpoint;
    /** Sits between the browser and the reader's node. */
    private static RecordingServer apiProxy;

    private static Path videoFile;
    private static String videoLink;

    @AutoClose
    private HostileSite site;

    private int apiTrafficOffset;

    @BeforeAll
    static void startCluster() throws Exception {
        videoFile = encodeVideo();
        browser = new Browser(directory);
        Cluster nodes = new Cluster(directory.resolve("cluster"), _ -> {});
        cluster = nodes.startAttached(ClusterSettings.createMinimal());
        publisher = new Gateway(nodes.readState().nodes().getFirst().toApiEndpoint());
        readerEndpoint = nodes.readState().nodes().getLast().toApiEndpoint();
        apiProxy = new RecordingServer(readerEndpoint.url().getPort());
        videoLink = publisher.publishFile("film.webm", Files.readAllBytes(videoFile));
    }

    /** Two minutes that are red and then blue. The noise keeps the file at several megabytes. */
    private static Path encodeVideo() throws Exception {
        Path file = directory.resolve("film.webm");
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
                file.toString());
        return file;
    }

    @AfterAll
    static void stopCluster() throws Exception {
        for (AutoCloseable resource : new AutoCloseable[] {browser, apiProxy, cluster}) {
            if (resource != null) {
                resource.close();
            }
        }
    }

    @BeforeEach
    void signIn() throws Exception {
        site = new HostileSite(apiProxy.getAuthority());
        browser.getDriver().get("about:blank");
        var proxiedEndpoint = new ApiEndpoint(URI.create("http://" + apiProxy.getAuthority()), readerEndpoint.token());
        browser.getDriver().get(new Gateway(proxiedEndpoint).createSignInUrl());
        browser.waitForElement("#link");
        apiTrafficOffset = apiProxy.getReceivedText().length();
    }

    @Test
    void videoPlaysAndSeeksWithoutALinkOrTokenInTheAddressBar() {
        browser.openLink(videoLink);
        browser.waitForScript(VIDEO + "?.currentTime > 0.2");
        assertThat(getDominantVideoColor()).isEqualTo("red");
        browser.evaluateScript(VIDEO + ".currentTime = 100");
        browser.waitForScript(VIDEO + ".currentTime > 100.4 && !" + VIDEO + ".seeking");
        assertThat(getDominantVideoColor()).isEqualTo("blue");
        assertThat(getApiTraffic()).containsPattern("Range: bytes=[1-9]");
        browser.waitForText("#progress", "Fetched and verified");

        assertThat(browser.getDriver().getCurrentUrl()).isEqualTo("http://" + apiProxy.getAuthority() + "/");
        assertThat(browser.getDriver().getTitle()).isEqualTo("Zircon Vault");
        assertThat(browser.getDriver().manage().getCookies()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"hostile.html", "hostile.svg"})
    void hostileFileLeaksWhenServedWithoutTheGateway(String name) {
        browser.getDriver().get(site.getUnprotectedUrl(name));
        browser.waitUntil(
                "the fixture's requests arrive",
                () -> site.preconnect.getConnectionCount() > 0
                        && site.other.getReceivedText().contains("GET /image")
                        && site.other.getReceivedText().contains("GET /script"));
        browser.waitUntil(
                "the fixture's API calls arrive", () -> getApiTraffic().contains("hostile-script"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hostileHtmlIsShownAndContactsNothing(boolean inCollection) throws Exception {
        byte[] content = site.readFixture("hostile.html");
        browser.openLink(
                inCollection
                        ? publisher.publishDirectory("site", Map.of("index.html", content)) + "/index.html"
                        : publisher.publishFile("index.html", content));
        var driver = browser.getDriver();
        driver.switchTo().frame(browser.waitForElement("iframe"));
        for (String selector : new String[] {"#link", "#script-link", "#submit"}) {
            var element = browser.waitForElement(selector);
            new Actions(driver)
                    .click(element)
                    .keyDown(Keys.CONTROL)
                    .click(element)
                    .keyUp(Keys.CONTROL)
                    .perform();
        }
        assertThat(driver.findElement(By.tagName("body")).getText()).contains("Visible text");
        driver.switchTo().defaultContent();
        assertNothingLeaks();
    }

    @Test
    void hostileSvgIsShownAndContactsNothing() throws Exception {
        browser.openLink(publisher.publishFile("drawing.svg", site.readFixture("hostile.svg")));
        browser.waitForScript("document.querySelector('.viewer img')?.naturalWidth === 400");
        browser.waitForElement(".viewer img").click();
        assertNothingLeaks();
    }

    @Test
    void hostilePdfIsShownAndContactsNothing() throws Exception {
        browser.openLink(publisher.publishFile("paper.pdf", site.readFixture("hostile.pdf")));
        browser.waitForText(".pdf-page", "Visible text");
        browser.waitForElement(".pdf-page").click();
        assertNothingLeaks();
    }

    /** Chromium plays an HLS playlist whatever its media type, and would fetch the segments from any host. */
    @Test
    void playlistNamedLikeAVideoContactsNothing() throws Exception {
        browser.openLink(publisher.publishFile("film.mp4", site.readFixture("hostile.m3u8")));
        browser.waitForScript(VIDEO + "?.error != null");
        assertNothingLeaks();
    }

    @Test
    void navigatingToARawHostileFileDownloadsItInsteadOfRenderingIt() throws Exception {
        String link = publisher.publishFile("Отчёт.html", site.readFixture("hostile.html"));
        browser.getDriver().get(new Gateway(readerEndpoint).createTicketUrl(link));
        browser.waitUntil("the download ends", () -> Files.exists(directory.resolve("downloads/Отчёт.html")));
        assertNothingLeaks();
    }

    @Test
    void collectionIsFilteredAndItsHtmlUsesRelativeResources() throws Exception {
        Map<String, byte[]> files = new HashMap<>();
        for (int index = 0; index < 5000; index++) {
            files.put("books/volume " + index + ".txt", new byte[0]);
        }
        files.put("site/Café <b>.html", "<link rel=stylesheet href=a.css><a href='../é.txt'>next</a>".getBytes(UTF_8));
        files.put("site/a.css", "a { font-size: 33px }".getBytes(UTF_8));
        files.put("é.txt", "<i>Привет</i>".getBytes(UTF_8));
        browser.openLink(publisher.publishDirectory("library", files));
        browser.waitForText("#collection-summary", "5,003 files");
        browser.waitForElement("#filter").sendKeys("CAFE site");
        browser.waitForText("#collection-summary", "1 matching file");
        browser.waitForText(".row", "Café <b>.html");
        browser.waitForElement(".row").click();

        browser.getDriver().switchTo().frame(browser.waitForElement("iframe"));
        browser.waitUntil(
                "the style sheet applies",
                () -> browser.waitForElement("a").getCssValue("font-size").equals("33px"));
        browser.waitForElement("a").click();
        browser.getDriver().switchTo().defaultContent();
        browser.waitForText(".text", "<i>Привет</i>");
        browser.evaluateScript("history.go(-2)");
        browser.waitForText("#collection-summary", "1 matching file");
    }

    @Test
    void damagedLinkIsExplained() {
        browser.openLink(videoLink.substring(0, 60));
        browser.waitForText("#content .error", "The link is damaged");
    }

    @Test
    void statusPageDescribesTheNodeUntilSignOut() {
        browser.waitForElement("#show-status").click();
        browser.waitForText("#status", "Running as a publisher");
        browser.waitForText("#status", "encrypted chunk");
        browser.waitForElement("#sign-out").click();
        browser.waitForText("#sign-in", "zircon open");
    }

    @Test
    void ffprobeSeeksAndCurlResumesThroughATicket() throws Exception {
        String url = new Gateway(readerEndpoint).createTicketUrl(videoLink);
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

    private void assertNothingLeaks() throws InterruptedException {
        Thread.sleep(OBSERVATION_PERIOD);
        assertThat(site.other.getConnectionCount())
                .as(site.other.getReceivedText())
                .isZero();
        assertThat(site.preconnect.getConnectionCount()).isZero();
        assertThat(getApiTraffic()).doesNotContain("?hostile-");
        assertThat(browser.getDriver().getWindowHandles()).hasSize(1);
    }

    private String getApiTraffic() {
        return apiProxy.getReceivedText().substring(apiTrafficOffset);
    }

    private static Object getDominantVideoColor() {
        return browser.getDriver().executeScript("""
                const context = new OffscreenCanvas(1, 1).getContext("2d");
                context.drawImage(document.querySelector("video"), 0, 0, 1, 1);
                const [red, , blue] = context.getImageData(0, 0, 1, 1).data;
                return red > blue + 64 ? "red" : blue > red + 64 ? "blue" : "neither";
                """);
    }
}
