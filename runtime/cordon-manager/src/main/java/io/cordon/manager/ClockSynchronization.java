package io.cordon.manager;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cordon.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the first start after a reboot until NTP has set the clock, which may have stood still
 * while the machine was off, or until an operator has verified it. A file names the last boot in
 * which a manager ran, so a new data directory does not wait.
 */
final class ClockSynchronization {
  static final String FILE_NAME = "clock-synchronized";

  /** The systemd unit's wait accepts the same file. */
  private static final Path OVERRIDE_FILE = Path.of("/run/cordon-clock-verified");

  private static final Logger LOG = LoggerFactory.getLogger(ClockSynchronization.class);
  private static final long POLL_INTERVAL_MS = 1_000;
  private static final int POLLS_PER_WARNING = 60;

  /** One intact copy suffices, so that a few damaged bytes do not look like a reboot. */
  private static final int BOOT_ID_COPIES = 16;

  interface ClockReader {
    Optional<KernelClock> readClock() throws IOException;
  }

  private final Path bootIdFile;
  private final Path overrideFile;
  private final ClockReader reader;

  ClockSynchronization(Path dataDirectory) {
    this(dataDirectory, OVERRIDE_FILE, KernelClock::readClock);
  }

  ClockSynchronization(Path dataDirectory, Path overrideFile, ClockReader reader) {
    this.bootIdFile = dataDirectory.resolve(FILE_NAME);
    this.overrideFile = overrideFile;
    this.reader = reader;
  }

  /** Returns false if {@code termination} completes first. */
  boolean waitForClock(CompletableFuture<Void> termination) throws IOException {
    for (int pollCount = 0; isWaitNeeded(); pollCount++) {
      if (pollCount % POLLS_PER_WARNING == 0) {
        LOG.atWarn()
            .addKeyValue("action", "if the clock is right without NTP, delete " + bootIdFile)
            .log("waiting for NTP to synchronize the clock");
      }
      if (!sleepUnlessTerminated(termination)) {
        return false;
      }
    }
    return true;
  }

  /** Records this boot after {@link #waitForClock}, and repeats a write that fails. */
  void startRecording(CompletableFuture<Void> termination) {
    if (!recordBoot()) {
      Thread.ofPlatform()
          .daemon()
          .name("cordon-clock")
          .start(
              () -> {
                boolean isFinished = false;
                while (!isFinished) {
                  isFinished = !sleepUnlessTerminated(termination) || recordBoot();
                }
              });
    }
  }

  private boolean isWaitNeeded() throws IOException {
    return readContent().orElse(null) instanceof String content
        && reader.readClock().orElse(null) instanceof KernelClock clock
        && !clock.isSynchronized()
        && !content.contains(clock.bootId())
        && !Files.exists(overrideFile);
  }

  /** Returns whether no further attempt is needed. A full disk must not prevent a start. */
  private boolean recordBoot() {
    try {
      if (!(reader.readClock().orElse(null) instanceof KernelClock clock)) {
        return true;
      }
      String content = (clock.bootId() + "\n").repeat(BOOT_ID_COPIES);
      if (!readContent().equals(Optional.of(content))) {
        DurableFiles.replacePrivateFile(
            bootIdFile, output -> output.write(content.getBytes(US_ASCII)));
      }
      return true;
    } catch (IOException e) {
      LOG.debug("{} cannot be written: {}", bootIdFile, e.toString());
      return false;
    }
  }

  private Optional<String> readContent() throws IOException {
    try {
      return Optional.of(new String(Files.readAllBytes(bootIdFile), US_ASCII));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static boolean sleepUnlessTerminated(CompletableFuture<Void> termination) {
    return termination
        .handle((_, _) -> false)
        .completeOnTimeout(true, POLL_INTERVAL_MS, MILLISECONDS)
        .join();
  }
}
