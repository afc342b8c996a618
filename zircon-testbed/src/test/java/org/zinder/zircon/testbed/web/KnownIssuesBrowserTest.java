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
    @ExpectedToFail(value = "an unknown element is replaced by its children", withExceptions = AssertionError.class)
    void typeSelectorHidesACustomElement() throws IOException {
        assertThat(renderHtmlText("<style>x-y { display: none }</style>shown <x-y>hidden</x-y> end"))
                .isEqualTo("shown end");
    }

    @Test
    @ExpectedToFail(value = "an unknown element is replaced by its children", withExceptions = AssertionError.class)
    void hiddenFormsDialogsAndCustomElementsStayHidden() throws IOException {
        assertThat(renderHtmlText("<x-y hidden>a</x-y><form style='display:none'>b</form><dialog>c</dialog>end"))
                .isEqualTo("end");
    }

    @Test
    @ExpectedToFail(value = "an unknown element is replaced by its children", withExceptions = AssertionError.class)
    void formStartsALine() throws IOException {
        assertThat(renderHtmlText("5<form>6</form>end")).isEqualTo("5\n6\nend");
    }

    @Test
    @ExpectedToFail(value = "the sanitizer drops every template", withExceptions = AssertionError.class)
    void declarativeShadowRootIsShown() throws IOException {
        assertThat(renderHtmlText("<x-y><template shadowrootmode=open>shown</template></x-y> end"))
                .isEqualTo("shown end");
    }

    @Test
    @ExpectedToFail(
            value = "the text view ignores font heights and baselines within a line",
            withExceptions = AssertionError.class)
    void textViewKeepsSuperscriptsAndSubscripts() throws IOException {
        browser.resizeWindow(Browser.PHONE_SIZE);
        openFile("a.pdf", PdfFixture.createTextPage("""
                /Text 7 Tf 4 Ts (1) Tj /Text 10 Tf 0 Ts (5 t of CO) Tj /Text 7 Tf -2 Ts (2) Tj
                /Text 10 Tf 0 Ts (/10) Tj /Text 7 Tf 4 Ts (6) Tj
                /Text 10 Tf 0 Ts 0 -12 Td (S) Tj /Text 7 Tf (MALL) Tj
                """));
        browser.waitForFrameText("SMALL");

        assertThat(browser.evaluateScript(FRAME + ".querySelector('p').innerHTML"))
                .isEqualTo("<sup>1</sup>5 t of CO<sub>2</sub>/10<sup>6</sup>\nSMALL");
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

    /** Returns the visible text of {@code html}, which must contain the word "end". */
    private String renderHtmlText(String html) throws IOException {
        browser.openLink(publishTexts(Map.of("a.html", html)) + "/a.html");
        browser.waitForFrameText("end");
        return String.valueOf(browser.evaluateScript(FRAME + ".body.innerText.trim()"));
    }
}
