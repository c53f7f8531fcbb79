package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.transport.IoLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  @Test
  void aTaskRunsWhileEveryObjectHangs() throws InterruptedException {
    int objectCount = 100;
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    CountDownLatch completion = new CountDownLatch(1);
    try (IoLoop ioLoop = new IoLoop("test-loop");
        WorkerPool workers = new WorkerPool(new EventLoop(ioLoop), 1)) {
      for (int object = 0; object < objectCount; object++) {
        workers.submitTask(release::join, _ -> {});
      }
      workers.submitTask(
          () -> {
            completion.countDown();
            return true;
          },
          _ -> {});

      for (int tick = 0; tick < 5_000 && !completion.await(2, TimeUnit.MILLISECONDS); tick++) {
        workers.adjustThreadCount();
      }
      assertThat(completion.getCount()).isZero();
    } finally {
      release.complete(true);
    }
  }
}
