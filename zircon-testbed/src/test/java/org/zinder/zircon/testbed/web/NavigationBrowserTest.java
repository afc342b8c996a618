package org.zinder.zircon.testbed.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
    void damagedLinkIsExplained() throws Exception {
        browser.openLink(publisher.publishFile("a.txt", new byte[0]).substring(0, 60));
        browser.waitForText("#content .error", "The link is damaged");
    }
}
