package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Request;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SigningQueueTest {
  @Test
  void backlogThatTheWorkersCannotSignIsRefusedAndDoesNotFillTheirQueues() throws Exception {
    ClientKey key = new ClientKey(0, TestCluster.newBuilder().build().createClientSigner(0));
    BlockingQueue<Runnable> workerTasks = new LinkedBlockingQueue<>();
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    try (ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor()) {
      SigningQueue queue =
          new SigningQueue(
              loop,
              List.<Executor>of(workerTasks::add),
              new LogTimeEstimator(() -> 0, () -> 0),
              () -> null,
              (_, _) -> {});
      long expiryNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(10);

      for (int i = 0; i < 2 * SigningQueue.MAX_UNREFUSED_BACKLOG; i++) {
        queue.addSubmission(
            new SigningQueue.Submission(key, Request.newBuilder(), expiryNs, outcomes::add));
      }

      assertThat(outcomes.poll(20, TimeUnit.SECONDS)).isInstanceOf(Outcome.Refused.class);
      assertThat(workerTasks).hasSize(SigningQueue.MAX_TASKS_PER_WORKER);
    }
  }
}
