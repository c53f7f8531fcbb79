package io.cordon.protocol.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a protocol core may use. The manager implements it with sockets,
 * files and threads; the simulator implements it from a seed.
 *
 * <p>All events and callbacks of one host run one at a time on its event loop, and never inside the
 * call that requested them. An exception that escapes an event crashes the host.
 */
public interface Environment {
  /**
   * Returns wall-clock milliseconds since the Unix epoch. The value can jump in both directions.
   */
  long getWallTimeMs();

  /** Returns milliseconds from an arbitrary origin. It never decreases, and advances in a pause. */
  long getMonotonicTimeMs();

  /**
   * Returns how long the event loop has run or waited for a processor since the start, or 0 if the
   * host cannot tell. It costs a system call, so sample it a few times a second at most.
   */
  default long getBusyTimeMs() {
    return 0;
  }

  /** Returns the CPU time that the event loop has used, or 0 if the host cannot tell. */
  default long getCpuTimeUs() {
    return 0;
  }

  /**
   * Returns the sum of the times for which the process's processors were idle, from an arbitrary
   * origin. It reads files, so sample it a few times a second at most.
   */
  default long getIdleTimeMs() {
    return getMonotonicTimeMs() - getBusyTimeMs();
  }

  /** Returns how many processors the process may use. It is constant. */
  default int getProcessorCount() {
    return 1;
  }

  /** See {@link HostScheduler#getQueueDelayMs}. */
  default long getQueueDelayMs(TrafficClass trafficClass) {
    return 0;
  }

  /** Returns a generator whose sequence differs after every restart. It is not for keys. */
  RandomGenerator getRandom();

  /** Runs {@code task} once, after at least {@code delayMs}. Timers cannot be cancelled. */
  void schedule(long delayMs, Runnable task);

  /** Runs {@code task} after the events that are ready now, so that their output can be batched. */
  void defer(Runnable task);

  /**
   * Runs {@code task} off the event loop, then {@code callback} on it. The task must touch no state
   * that the event loop uses meanwhile. Tasks can finish in any order. The caller bounds the number
   * of its outstanding tasks.
   */
  <T> void compute(Supplier<T> task, Consumer<T> callback);

  /** Like {@link #compute}, for a task that waits for the disk. It delays no computation. */
  <T> void performIo(Supplier<T> task, Consumer<T> callback);

  /**
   * Runs {@code task} repeatedly, {@code intervalMs} after its previous run, until the host stops.
   */
  default void scheduleRepeating(long intervalMs, Runnable task) {
    schedule(
        intervalMs,
        () -> {
          task.run();
          scheduleRepeating(intervalMs, task);
        });
  }

  /** Returns how many bytes the states' unwritten pages and proofs may take in memory. */
  default long getStateMemoryBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the size of the caches of written states. It is constant. */
  long getStateCacheBytes();

  /** Returns how many bytes of object state the disk can hold, with those that it has. */
  long getStateCapacityBytes();

  /** Returns how full the data directory's file system is, or 0 if the host cannot tell. */
  default int getDiskUsedPercent() {
    return 0;
  }

  /** Returns how full the heap was after its last collection, or 0 if the host cannot tell. */
  default int getHeapUsedPercent() {
    return 0;
  }

  Network getNetwork();

  /** Returns the store for small records whose sync latency delays requests. */
  Storage getLogStorage();

  /** Returns the store for bulk data. Its writes are not ordered with those of the log storage. */
  Storage getSnapshotStorage();

  StateDisk getStateDisk();

  ChangeDisk getChangeDisk();

  Metrics getMetrics();
}
