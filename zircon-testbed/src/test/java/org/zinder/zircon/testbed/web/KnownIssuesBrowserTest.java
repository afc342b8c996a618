package org.zinder.zircon.testbed.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.testbed.web.Browser.FRAME;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of the page. */
class KnownIssuesBrowserTest extends BrowserTestBase {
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

    @Test
    @ExpectedToFail(value = "the copy of a custom element has another tag", withExceptions = AssertionError.class)
    void typeSelectorHidesACustomElement() throws IOException {
        String html = "<style>x-y { display: none }</style>shown <x-y>hidden</x-y> end";
        browser.openLink(publishTexts(Map.of("a.html", html)) + "/a.html");
        browser.waitForFrameText("end");

        assertThat(browser.evaluateScript(FRAME + ".body.innerText.trim()")).isEqualTo("shown end");
    }

    @Test
    @ExpectedToFail(
            value = "a compound's hyphen at a line end looks like hyphenation",
            withExceptions = AssertionError.class)
    void textViewKeepsTheHyphenOfAWrappedCompound() throws IOException {
        browser.resizeWindow(Browser.PHONE_SIZE);
        openFile("a.pdf", PdfFixture.createTextPage("12 TL (anti-) ' (war poems) '"));
        browser.waitForFrameText("poems");

        assertThat((String) browser.evaluateScript(FRAME + ".body.innerText")).contains("anti-war");
    }
}
