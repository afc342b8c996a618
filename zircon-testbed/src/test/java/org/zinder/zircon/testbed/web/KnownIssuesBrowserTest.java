package org.zinder.zircon.testbed.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.testbed.web.Browser.FRAME;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of the page. */
class KnownIssuesBrowserTest extends BrowserTestBase {
    @Test
    @ExpectedToFail(
            value = "the page retries only images and linked style sheets",
            withExceptions = AssertionError.class)
    void importOfAStyleSheetLoadsAfterAnOutage() throws IOException {
        String link = publishTexts(Map.of(
                "a.html", "<style>@import url(late.css);</style><h1>Title</h1><img src=late.svg>",
                "late.css", "h1 { font-size: 33px }",
                "late.svg", "<svg xmlns='http://www.w3.org/2000/svg' width='70' height='20'/>"));
        apiProxy.stubResponses("/late.", 503, "{\"detail\": \"retry later\"}");
        browser.openLink(link + "/a.html");
        browser.waitForFrameText("This image has not arrived yet");
        browser.waitForScript(FRAME
                + ".defaultView.performance.getEntriesByType('resource').some(({name}) => name.endsWith('/late.css'))");

        apiProxy.removeStubs();
        browser.waitForScript(FRAME + ".querySelector('img').naturalWidth === 70");

        assertThat(browser.evaluateScript("getComputedStyle(" + FRAME + ".querySelector('h1')).fontSize"))
                .isEqualTo("33px");
    }

    @Test
    @ExpectedToFail(value = "a history entry saves only the viewport's position", withExceptions = AssertionError.class)
    void backRestoresThePositionOfABodyThatScrollsByItself() throws IOException {
        String page =
                "<!doctype html><style>html { overflow: hidden } body { position: fixed; inset: 0; overflow: auto }</style>"
                        + "<a id=reference href=#note>1</a>" + "<p>The caravan went on.</p>".repeat(100)
                        + "<p id=note>Note";
        browser.openLink(publishTexts(Map.of("a.html", page)) + "/a.html");
        browser.clickInFrame("#reference");
        browser.waitUntilInViewport(FRAME + ".getElementById('note')");
        // The page's own listener was added earlier, so it runs first.
        browser.evaluateScript("addEventListener('popstate', () => setTimeout(() => (window.hasReturned = true)))");

        browser.getDriver().navigate().back();
        browser.waitForScript("window.hasReturned");

        assertThat(browser.evaluateNumber(FRAME + ".body.scrollTop")).isZero();
    }

    /** The proxy stands for another program on the node's port: it answers no request, and so gives no proof. */
    @Test
    @ExpectedToFail(value = "the page does not verify the node's proof", withExceptions = AssertionError.class)
    void programOnTheNodesFormerPortGetsNoToken() throws IOException {
        String link = publishTexts(Map.of("a.txt", ""));
        apiProxy.stallRequests("/v1/");
        int offset = apiProxy.getReceivedText().length();

        browser.openLink(link);
        browser.waitUntil("a request for a ticket or a proof", () -> {
            String requests = apiProxy.getReceivedText().substring(offset);
            return requests.contains("/v1/tickets") || requests.contains("/v1/proofs/");
        });

        assertThat(apiProxy.getReceivedText().substring(offset)).doesNotContainIgnoringCase("Bearer");
    }
}
