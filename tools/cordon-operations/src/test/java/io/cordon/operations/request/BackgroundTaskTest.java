package io.cordon.operations.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundTaskTest {
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBlockedRunDelaysNoCallerAndItsFailureIsRethrown() {
    Semaphore permits = new Semaphore(0);
    AtomicInteger runCount = new AtomicInteger();
    BackgroundTask task =
        new BackgroundTask(
            () -> {
              runCount.incrementAndGet();
              permits.acquireUninterruptibly();
              throw new IllegalStateException("download failed");
            });

    task.startIfIdle();
    task.startIfIdle();
    permits.release();

    assertThatThrownBy(
            () -> {
              while (true) {
                task.startIfIdle();
                Thread.sleep(1);
              }
            })
        .hasRootCauseMessage("download failed");
    assertThat(runCount).hasValue(1);
  }
}
