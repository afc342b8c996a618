package org.zinder.zircon.testbed.web;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.PageLoadStrategy;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Headless Chromium with an empty profile. */
final class Browser implements AutoCloseable {
    /** Only bounds a failing test. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(90);

    private final ChromeDriver driver;

    /** Downloads and temporary files go below {@code directory}, which the caller deletes. */
    Browser(Path directory) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.findProgram("chromium", "chromium-browser", "google-chrome")
                        .toFile())
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-dev-shm-usage",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--autoplay-policy=no-user-gesture-required",
                        "--window-size=1200,900")
                .setExperimentalOption(
                        "prefs",
                        Map.of(
                                "download.default_directory",
                                directory.resolve("downloads").toString()));
        options.setPageLoadStrategy(PageLoadStrategy.EAGER);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        ChromeDriverService service = new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findProgram("chromedriver").toFile())
                // The driver kills Chromium, which then cannot delete the directory of its singleton socket.
                .withEnvironment(Map.of("TMPDIR", directory.toString()))
                .build();
        driver = new ChromeDriver(service, options);
    }

    ChromeDriver getDriver() {
        return driver;
    }

    /** Types {@code link} into the reader's page. */
    void openLink(String link) {
        WebElement input = waitForElement("#link");
        input.clear();
        input.sendKeys(link, Keys.ENTER);
    }

    WebElement waitForElement(String selector) {
        waitUntil(selector, () -> driver.findElement(By.cssSelector(selector)).isDisplayed());
        return driver.findElement(By.cssSelector(selector));
    }

    void waitForText(String selector, String expectedText) {
        waitUntil(
                selector + " contains " + expectedText,
                () -> driver.findElement(By.cssSelector(selector)).getText().contains(expectedText));
    }

    void waitForScript(String condition) {
        waitUntil(condition, () -> Boolean.TRUE.equals(evaluateScript(condition)));
    }

    Object evaluateScript(String expression) {
        return driver.executeScript("return " + expression);
    }

    void waitUntil(String description, BooleanSupplier condition) {
        new WebDriverWait(driver, WAIT_TIMEOUT, Duration.ofMillis(25))
                .ignoring(StaleElementReferenceException.class)
                .withMessage(() -> description + "; page: " + evaluateScript("document.documentElement.innerText"))
                .until(_ -> condition.getAsBoolean());
    }

    @Override
    public void close() {
        driver.quit();
    }
}
