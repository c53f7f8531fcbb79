package io.cordon.cli.release;

import static io.cordon.cli.release.Programs.findProgram;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** Headless Chromium in a window of 1,280 by 1,200 pixels. */
final class Browser implements AutoCloseable {
  static final long PHONE_WIDTH = 375;

  private final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--window-size=1280,1200",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver").toFile())
                .build(),
            options);
  }

  void openPage(String url) {
    driver.get(url);
  }

  void emulatePhone() {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", PHONE_WIDTH, "height", 800, "deviceScaleFactor", 1, "mobile", true));
  }

  void pressKeys(Keys... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  Object evaluateExpression(String expression) {
    return driver.executeScript("return " + expression);
  }

  /** Returns the rendered text of each element that matches {@code selector}. */
  List<String> listTexts(String selector) {
    Object texts =
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)", selector);
    return ((List<?>) texts).stream().map(Object::toString).toList();
  }

  void saveScreenshot(Path file) throws IOException {
    Files.write(file, driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
