package io.cordon.replica.host;

import java.util.ArrayList;
import java.util.List;

/**
 * Delays tasks by a fraction of a round, and runs them in one event. The heights of one commit
 * finish on separate workers, and would otherwise cost a frame, a sync and a signature each.
 */
public final class TaskBatcher {
  private static final int BATCHES_PER_ROUND = 8;
  private static final long MAX_DELAY_MS = 50;

  /** Is added in proportion to the load, so that more work causes larger frames and not more. */
  private static final long SATURATED_DELAY_MS = 50;

  private final ReplicaContext context;
  private List<Runnable> tasks = new ArrayList<>();

  public TaskBatcher(ReplicaContext context) {
    this.context = context;
  }

  public void addTask(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      long delayMs = context.feed.getRoundIntervalMs() / BATCHES_PER_ROUND;
      long loadDelayMs = (long) (SATURATED_DELAY_MS * Math.min(1, context.load.getSaturation()));
      context.environment.schedule(Math.min(MAX_DELAY_MS, delayMs) + loadDelayMs, this::runTasks);
    }
  }

  private void runTasks() {
    List<Runnable> dueTasks = tasks;
    tasks = new ArrayList<>();
    dueTasks.forEach(Runnable::run);
  }
}
