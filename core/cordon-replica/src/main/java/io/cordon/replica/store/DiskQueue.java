package io.cordon.replica.store;

import io.cordon.execution.StateReadException;
import io.cordon.protocol.runtime.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs tasks that block on the disk off the event loop, one at a time and in order. */
public final class DiskQueue {
  public interface Task<T> {
    T runTask() throws IOException;
  }

  private final Environment environment;
  private final List<Supplier<Runnable>> tasks = new ArrayList<>();
  private boolean running;

  public DiskQueue(Environment environment) {
    this.environment = environment;
  }

  /** Runs one of the callbacks on the event loop. */
  public <T> void addTask(Task<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    tasks.addLast(
        () -> {
          try {
            T result = task.runTask();
            return () -> onSuccess.accept(result);
          } catch (IOException | StateReadException e) {
            return () -> onFailure.accept(e);
          }
        });
    startTasks();
  }

  /** Takes all waiting tasks, because each return to a busy event loop costs more than a task. */
  private void startTasks() {
    if (running || tasks.isEmpty()) {
      return;
    }
    running = true;
    List<Supplier<Runnable>> started = List.copyOf(tasks);
    tasks.clear();
    environment.performIo(
        () -> started.stream().map(Supplier::get).toList(),
        callbacks -> {
          callbacks.forEach(Runnable::run);
          running = false;
          startTasks();
        });
  }
}
