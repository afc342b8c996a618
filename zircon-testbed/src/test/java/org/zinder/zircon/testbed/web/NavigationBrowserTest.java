package org.zinder.zircon.testbed.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinder.zircon.testbed.web.Browser.FRAME;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Collections, published sites, the link field and the browser's history. */
class NavigationBrowserTest extends BrowserTestBase {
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
    void goingBackRestoresTheFilterTheScrollPositionAndTheFocusedRow() throws Exception {
        Map<String, String> files = new HashMap<>();
        for (int index = 1; index <= 300; index++) {
            files.put("shelf " + index + "/box/letter.txt", "letter " + index);
        }
        browser.openLink(publishTexts(files));
        browser.waitForText("#collection-summary", "300 files");
        scrollToRowAndOpenIt("shelf 205/");
        browser.waitForText("h1:has(bdi)", "library / shelf 205");
        browser.getDriver().navigate().back();
        assertPositionRestored("shelf 205/");

        browser.waitForElement("#filter").sendKeys("letter");
        scrollToRowAndOpenIt("shelf 205/box/letter.txt");
        browser.waitForText(".text", "letter 205");
        browser.clickButton("Back to the collection");
        assertPositionRestored("shelf 205/box/letter.txt");
        assertThat(browser.waitForElement("#filter").getDomProperty("value")).isEqualTo("letter");
    }

    @Test
    void doubleClickOpensOneLevelAndLongNamesAreSortedAndWholeOnAPhone() throws Exception {
        browser.resizeWindow(Browser.PHONE_SIZE);
        List<String> names = Stream.of(1, 2, 10)
                .map("Proceedings of the regional assembly, volume %d, second revised edition.txt"::formatted)
                .toList();
        browser.openLink(
                publishTexts(Map.of("a/" + names.get(0), "", "a/" + names.get(1), "", "a/" + names.get(2), "")));
        browser.waitForScript("/^3 files · 0 B$/.test(document.querySelector('#collection-summary').textContent)");
        browser.waitForElement(".row").click();
        browser.waitForText(".row", "volume 1");
        // WebDriver's double click is too quick for the next listing to load in between.
        browser.evaluateScript("document.querySelector('.row').dispatchEvent(new MouseEvent('click', {detail: 2}))");
        browser.waitUntil(
                "the rows are sorted", () -> browser.listTexts(".row .name").equals(names));
        assertThat(
                        browser.evaluateScript(
                                "[...document.querySelectorAll('html, .list, .name')].some(box => box.scrollWidth > box.clientWidth)"))
                .isEqualTo(false);
    }

    @Test
    void linksOfASiteOpenIndexPagesFragmentsAndOtherCollections() throws Exception {
        String otherLink = publishTexts(Map.of("a b/index.html", "Other site"));
        String link = publishTexts(Map.of(
                "index.html", "Front page <a id=blog href=blog/>blog</a> <a id=book href=book.html#ch3>book</a>",
                "blog/index.html", "Blog page <a id=up href=../>up</a> <a id=root href=/>root</a>",
                "book.html",
                        "<p id=start style='height: 5000px'><a id=percent href=100%.html>percent</a></p><h1 id=ch3>Third</h1><a id=to-top href=#top>top</a>",
                "100%.html", "Complete <a href='" + otherLink + "/a%20b/'>other</a>"));
        browser.openLink(link + "/index.html");
        for (String selector : List.of("#up", "#root")) {
            browser.clickInFrame("#blog");
            browser.clickInFrame(selector);
        }
        browser.clickInFrame("#book");
        browser.waitUntilInViewport(FRAME + ".getElementById('ch3')");
        assertThat(browser.evaluateNumber(FRAME + ".scrollingElement.scrollTop"))
                .isGreaterThan(4000);
        browser.clickInFrame("#to-top");
        browser.waitForScript(FRAME + ".scrollingElement.scrollTop === 0");
        browser.clickInFrame("#percent");
        browser.waitForFrameText("Complete");
        browser.clickInFrame("a");
        browser.waitForFrameText("Other site");

        browser.openLink(link + "/book.html#ch3");
        browser.waitUntilInViewport(FRAME + ".getElementById('ch3')");
    }

    @Test
    void copiedLinkReplacesThePreviousOneWhenPastedAndOpensTheSameFile() throws Exception {
        String link = publishTexts(Map.of("notes/100% #1.txt", "First note"));
        browser.openLink("Read this: " + link + "/notes");
        browser.waitForScript("/ B$/.test(document.querySelector('#collection-summary').textContent)");
        browser.waitForElement(".row").click();
        browser.waitForText(".text", "First note");
        browser.clickButton("Copy link");
        browser.waitForText("#link-panel", "Copied. Whoever has this link can also open every other file");
        browser.waitForElement("#link").click();
        browser.pressControlKey("v");
        assertThat(browser.waitForElement("#link").getDomProperty("value")).isEqualTo(link + "/notes/100% #1.txt");
        browser.pressKeys(Keys.ENTER);
        browser.waitForScript("document.querySelector('#link-panel').hidden");
        browser.waitForText(".text", "First note");
    }

    @Test
    void damagedLinkIsExplained() throws Exception {
        browser.openLink(publisher.publishFile("a.txt", new byte[0]).substring(0, 60));
        browser.waitForText("#content .error", "The link is damaged");
    }

    private void scrollToRowAndOpenIt(String path) {
        browser.waitForScript("!document.querySelector('#collection-summary').textContent.includes('loading')");
        browser.evaluateScript("document.querySelector('.list').scrollTop = 8800");
        browser.waitForElement(".row[value='" + path + "']").click();
    }

    private void assertPositionRestored(String focusedPath) {
        browser.waitForScript("document.activeElement.value === '" + focusedPath + "'");
        assertThat(browser.evaluateNumber("document.querySelector('.list').scrollTop"))
                .isEqualTo(8800);
    }
}
