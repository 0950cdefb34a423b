package io.tenure.verification.http;

import io.tenure.testing.Polling;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium that resolves {@code *.test} to loopback, and no other host name. */
record Browser(ChromeDriver driver) implements AutoCloseable {
  private static final String PROPERTY = "tenure.requireBrowser";

  /** Skips the test without Chromium, or fails it under {@code -Dtenure.requireBrowser}. */
  static Browser start(String... arguments) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(
                Executables.findExecutable(
                    PROPERTY, "chromium", "chromium-browser", "google-chrome"))
            .addArguments(
                "--headless",
                "--window-size=1400,1000",
                "--disable-gpu",
                "--disable-quic",
                "--disable-component-update",
                "--disable-dev-shm-usage",
                "--no-proxy-server",
                "--host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .addArguments(arguments);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new Browser(
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Executables.findExecutable(PROPERTY, "chromedriver"))
                .build(),
            options));
  }

  String getText(String elementId) {
    return (String)
        driver.executeScript("return document.getElementById(arguments[0]).innerText", elementId);
  }

  void waitForText(String elementId, String expectedText) throws Exception {
    Polling.waitUntil(() -> getText(elementId).contains(expectedText));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
