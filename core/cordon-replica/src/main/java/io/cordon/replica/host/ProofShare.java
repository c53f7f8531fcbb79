package io.cordon.replica.host;

import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the work for endorsers that a fault causes to a fixed share of this host's processor.
 * Tasks run in order. The proof windows and the limit on unordered batches bound the queue.
 */
public final class ProofShare {
  /** For each processor. It suffices for 1,000 requests/s with nine endorsers. */
  static final long US_PER_SECOND = 300_000;

  static final long BURST_US = 100_000;

  /** One event loop sends all proofs. */
  private static final int MAX_PROCESSOR_COUNT = 3;

  /** The kernel takes 7 ns for a byte, and encryption and copies 3 ns. */
  private static final int SENT_BYTES_PER_US = 100;

  /** The messages for one endorser share frames. */
  private static final long MESSAGE_COST_US = 20;

  /** A request of 300 bytes executes in about 60 µs. */
  private static final long REPLAY_US_PER_KIB = 200;

  private static final long POLL_INTERVAL_MS = 10;

  private record Task(long costUs, Runnable action) {}

  private final Environment environment;
  private final TokenBucket budgetUs;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private boolean draining;

  ProofShare(Environment environment) {
    this.environment = environment;
    int processorCount = Math.min(MAX_PROCESSOR_COUNT, environment.getProcessorCount());
    budgetUs =
        new TokenBucket(
            US_PER_SECOND * processorCount,
            BURST_US * processorCount,
            environment.getMonotonicTimeMs());
  }

  public static long getSendCostUs(long byteCount) {
    return MESSAGE_COST_US + byteCount / SENT_BYTES_PER_US;
  }

  public static long getReplayCostUs(long batchKib) {
    return batchKib * REPLAY_US_PER_KIB;
  }

  /** Runs {@code action} once all earlier tasks are paid for, which can be inside this call. */
  public void addTask(long costUs, Runnable action) {
    tasks.add(new Task(costUs, action));
    if (!draining) {
      draining = true;
      runTasks();
    }
  }

  private void runTasks() {
    while (budgetUs.hasTokens(0, environment.getMonotonicTimeMs())
        && tasks.poll() instanceof Task task) {
      budgetUs.chargeTokens(task.costUs());
      task.action().run();
    }
    draining = !tasks.isEmpty();
    if (draining) {
      environment.schedule(POLL_INTERVAL_MS, this::runTasks);
    }
  }
}
