package io.cordon.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Runs tasks in parallel, and then their continuations in order on the calling thread. */
final class OrderedBatch {
  /** The part of a task that reads or writes shared state. */
  interface Continuation {
    void run() throws IOException;
  }

  private static final int MAX_TASK_COUNT = 1_024;
  private static final int MAX_INPUT_BYTES = 1 << 20;

  private final LongConsumer batchListener;
  private final List<Supplier<Continuation>> tasks = new ArrayList<>();
  private int inputByteCount;
  private long finishedTaskCount;

  /** {@code batchListener} gets the number of finished tasks after each batch. */
  OrderedBatch(LongConsumer batchListener) {
    this.batchListener = batchListener;
  }

  /** Runs the batch if it is then full. */
  void addTask(int inputBytes, Supplier<Continuation> task) throws IOException {
    tasks.add(task);
    inputByteCount += inputBytes;
    if (tasks.size() == MAX_TASK_COUNT || inputByteCount >= MAX_INPUT_BYTES) {
      runTasks();
    }
  }

  void runTasks() throws IOException {
    List<Continuation> continuations = tasks.parallelStream().map(Supplier::get).toList();
    tasks.clear();
    inputByteCount = 0;
    for (Continuation continuation : continuations) {
      continuation.run();
    }
    finishedTaskCount += continuations.size();
    batchListener.accept(finishedTaskCount);
  }
}
