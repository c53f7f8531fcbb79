package io.cordon.manager;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the classes that the training run of the ahead-of-time cache used. With
 * AOTCompileEagerly, the JVM compiles a trained method once the classes that it depends on are
 * initialized, which for fault handling would otherwise be during the first fault. See
 * journal/aot-cache.md.
 */
final class TrainedClasses {
  private static final Logger LOG = LoggerFactory.getLogger(TrainedClasses.class);

  /** Names a file with one class name a line. The launcher sets it together with the cache. */
  static final String FILE_PROPERTY = "cordon.trained.classes";

  /** The JVM scans its whole compiler queue for each method, so the queue has to stay short. */
  private static final Duration CLASS_INTERVAL = Duration.ofMillis(8);

  private TrainedClasses() {}

  static void initializeClasses() throws InterruptedException {
    String file = System.getProperty(FILE_PROPERTY);
    if (file == null) {
      return;
    }
    try {
      for (String className : Files.readAllLines(Path.of(file))) {
        Class.forName(className);
        Thread.sleep(CLASS_INTERVAL);
      }
      LOG.atInfo().addKeyValue("file", file).log("trained classes initialized");
    } catch (IOException | ClassNotFoundException e) {
      LOG.atWarn().addKeyValue("reason", e.toString()).log("trained classes are not initialized");
    }
  }
}
