package io.cordon.manager;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockSynchronizationTest {
  private static final CompletableFuture<Void> TERMINATED = CompletableFuture.completedFuture(null);

  @TempDir Path directory;

  @Test
  void aHostThatNeverHadNtpStartsWithoutIt() throws IOException {
    createSynchronization(new KernelClock("first", false)).startRecording(TERMINATED);
    assertThat(startsAtOnce(new KernelClock("second", false))).isTrue();
  }

  @Test
  void onlyABootWithAnUnsynchronizedClockWaits() throws IOException {
    createSynchronization(new KernelClock("first", true)).startRecording(TERMINATED);

    assertThat(startsAtOnce(new KernelClock("first", false))).isTrue();
    assertThat(startsAtOnce(new KernelClock("second", true))).isTrue();
    assertThat(startsAtOnce(new KernelClock("second", false))).isFalse();
    Files.createFile(directory.resolve("override"));
    assertThat(startsAtOnce(new KernelClock("second", false))).isTrue();
  }

  @Test
  void aSynchronizationAfterTheStartIsRecordedAndEndsTheNextWait() throws Exception {
    CompletableFuture<Void> termination =
        new CompletableFuture<Void>().completeOnTimeout(null, 60, SECONDS);
    createSynchronization(new KernelClock("first", false), new KernelClock("first", true))
        .startRecording(termination);
    while (!termination.isDone() && startsAtOnce(new KernelClock("second", false))) {
      Thread.sleep(20);
    }
    assertThat(startsAtOnce(new KernelClock("second", false))).isFalse();

    assertThat(
            createSynchronization(new KernelClock("second", false), new KernelClock("second", true))
                .waitForClock(termination))
        .isTrue();
  }

  private boolean startsAtOnce(KernelClock clock) throws IOException {
    return createSynchronization(clock).waitForClock(TERMINATED);
  }

  /** Each read returns the next of {@code clocks}. */
  private ClockSynchronization createSynchronization(KernelClock... clocks) {
    Queue<KernelClock> remaining = new ArrayDeque<>(List.of(clocks));
    return new ClockSynchronization(
        directory, directory.resolve("override"), () -> Optional.ofNullable(remaining.poll()));
  }
}
