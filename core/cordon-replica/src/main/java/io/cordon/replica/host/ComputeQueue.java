package io.cordon.replica.host;

import io.cordon.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs small jobs off the event loop, several in one task, with a bounded number of tasks and
 * fairly among the jobs' sources.
 */
public final class ComputeQueue {
  /**
   * A unit of work. Only the supplier that {@link #prepareTask} returns runs off the event loop.
   */
  public interface Job<T> {
    /** Returns the job's share of a task, in the unit of the queue's {@code taskCost}. */
    default int getCost() {
      return 1;
    }

    /** Returns the work, or null if it is no longer needed. */
    @Nullable Supplier<T> prepareTask();

    void acceptResult(T result);

    /** Runs instead of the other methods if the queue is full, and never within {@code addJob}. */
    default void handleOverflow() {}
  }

  private final Environment environment;
  private final FairQueue<Job<?>> jobs;
  private final int maxTasks;
  private final int taskCost;
  private int taskCount;
  private boolean dispatchScheduled;
  private @Nullable ComputeQueue priorityQueue;

  ComputeQueue(Environment environment, int capacity, int maxTasks, int taskCost) {
    this.environment = environment;
    this.jobs = new FairQueue<>(capacity);
    this.maxTasks = maxTasks;
    this.taskCost = taskCost;
  }

  /** Limits this queue to one task while jobs wait in {@code other}. It never starves. */
  void setPriorityQueue(ComputeQueue other) {
    priorityQueue = other;
  }

  public void addJob(long source, Job<?> job) {
    if (jobs.addItem(source, job) instanceof Job<?> dropped) {
      // The dropped job is another caller's, and its handler can change what this one iterates.
      environment.defer(dropped::handleOverflow);
    }
    if (!dispatchScheduled && taskCount < maxTasks) {
      dispatchScheduled = true;
      environment.defer(
          () -> {
            dispatchScheduled = false;
            dispatchJobs();
          });
    }
  }

  /** Adds a job that is always needed and whose loss needs no handling. */
  public <T> void addJob(long source, Supplier<T> task, Consumer<T> callback) {
    addJob(source, task, callback, () -> {});
  }

  /** Adds a job that is always needed. If it is dropped, {@code onOverflow} runs instead. */
  public <T> void addJob(long source, Supplier<T> task, Consumer<T> callback, Runnable onOverflow) {
    addJob(
        source,
        new Job<T>() {
          @Override
          public Supplier<T> prepareTask() {
            return task;
          }

          @Override
          public void acceptResult(T result) {
            callback.accept(result);
          }

          @Override
          public void handleOverflow() {
            onOverflow.run();
          }
        });
  }

  int getSize() {
    return jobs.getSize();
  }

  private void dispatchJobs() {
    int taskLimit = priorityQueue != null && priorityQueue.getSize() > 0 ? 1 : maxTasks;
    while (taskCount < taskLimit && jobs.getSize() > 0) {
      List<Supplier<Runnable>> steps = new ArrayList<>();
      int cost = 0;
      while (cost < taskCost && jobs.pollItem() instanceof Job<?> job) {

        if (prepareStep(job) instanceof Supplier<Runnable> step) {
          steps.add(step);
          cost += job.getCost();
        }
      }
      if (!steps.isEmpty()) {
        taskCount++;
        environment.compute(() -> steps.stream().map(Supplier::get).toList(), this::finishTask);
      }
    }
  }

  private void finishTask(List<Runnable> callbacks) {
    callbacks.forEach(Runnable::run);
    taskCount--;
    dispatchJobs();
  }

  private static <T> @Nullable Supplier<Runnable> prepareStep(Job<T> job) {
    Supplier<T> task = job.prepareTask();
    if (task == null) {
      return null;
    }
    return () -> {
      T result = task.get();
      return () -> job.acceptResult(result);
    };
  }
}
