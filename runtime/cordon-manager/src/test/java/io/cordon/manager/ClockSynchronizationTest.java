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
  void aHostThatNeverHadNtpWaitsAfterARebootUntilItsClockIsVerified() throws IOException {
    assertThat(startsAtOnce(new KernelClock("first", false))).isTrue();
    createSynchronization(new KernelClock("first", false)).startRecording(TERMINATED);

    assertThat(startsAtOnce(new KernelClock("first", false))).isTrue();
    assertThat(startsAtOnce(new KernelClock("second", false))).isFalse();
  }

  @Test
  void aDamagedByteNeitherFeignsNorHidesAReboot() throws IOException {
    createSynchronization(new KernelClock("first", false)).startRecording(TERMINATED);
    Path file = directory.resolve(ClockSynchronization.FILE_NAME);
    byte[] content = Files.readAllBytes(file);
    content[1] ^= -1;
    Files.write(file, content);

    assertThat(startsAtOnce(new KernelClock("first", false))).isTrue();
    assertThat(startsAtOnce(new KernelClock("second", false))).isFalse();
  }

  @Test
  void theInitialErrorOfNtpdIsNoSynchronizationAtAnyAge() {
    for (long ageSeconds = 0; ageSeconds < 40_000; ageSeconds++) {
      assertThat(KernelClock.isMeasuredError(Math.min(16_000_000, 16 + 500 * ageSeconds)))
          .isFalse();
    }
    // systemd-timesyncd sets 0.
    assertThat(List.of(0L, 1_500L, 23_817L)).allMatch(KernelClock::isMeasuredError);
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
  void aSynchronizationEndsTheWait() throws Exception {
    CompletableFuture<Void> termination =
        new CompletableFuture<Void>().completeOnTimeout(null, 60, SECONDS);
    createSynchronization(new KernelClock("first", false)).startRecording(termination);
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
