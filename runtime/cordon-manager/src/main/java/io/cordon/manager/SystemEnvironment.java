package io.cordon.manager;

import io.cordon.protocol.runtime.ChangeDisk;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.Network;
import io.cordon.protocol.runtime.StateDisk;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.storage.DataDirectory;
import io.cordon.transport.HostTransport;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The {@link Environment} of a real process. */
final class SystemEnvironment implements Environment {
  private static final int STATE_HEAP_PERCENT = 30;

  /** The kernel's page cache holds pages at a lower cost, in the memory that the heap leaves. */
  private static final int CACHE_HEAP_PERCENT = 12;

  private final EventLoop loop;
  private final WorkerPool workers;
  private final WorkerPool diskWorkers;
  private final DiskSpaceMonitor diskSpace;
  private final ChangeDisk changeDisk;
  private final HostTransport network;
  private final DataDirectory.Stores stores;
  private final Metrics metrics;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final IdleTime idleTime = new IdleTime();
  private final long originNs = System.nanoTime();

  SystemEnvironment(
      EventLoop loop,
      WorkerPool workers,
      WorkerPool diskWorkers,
      HostTransport network,
      DataDirectory.Stores stores,
      DiskSpaceMonitor diskSpace,
      ChangeDisk changeDisk,
      Metrics metrics) {
    this.loop = loop;
    this.workers = workers;
    this.diskWorkers = diskWorkers;
    this.diskSpace = diskSpace;
    this.changeDisk = changeDisk;
    this.network = network;
    this.stores = stores;
    this.metrics = metrics;
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNs);
  }

  @Override
  public long getBusyTimeMs() {
    return ThreadBusyTime.readBusyTimeMs();
  }

  @Override
  public long getCpuTimeUs() {
    return TimeUnit.NANOSECONDS.toMicros(threads.getCurrentThreadCpuTime());
  }

  @Override
  public long getIdleTimeMs() {
    return idleTime.readIdleTimeMs();
  }

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public long getQueueDelayMs(TrafficClass trafficClass) {
    return network.getQueueDelayMs(trafficClass);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    loop.schedule(delayMs, task);
  }

  @Override
  public void defer(Runnable task) {
    loop.defer(task);
  }

  @Override
  public <T> void compute(Supplier<T> task, Consumer<T> callback) {
    workers.submitTask(task, callback);
  }

  @Override
  public long getStateMemoryBytes() {
    return Runtime.getRuntime().maxMemory() / 100 * STATE_HEAP_PERCENT;
  }

  @Override
  public <T> void performIo(Supplier<T> task, Consumer<T> callback) {
    diskWorkers.submitTask(task, callback);
  }

  @Override
  public long getStateCacheBytes() {
    return Runtime.getRuntime().maxMemory() / 100 * CACHE_HEAP_PERCENT;
  }

  @Override
  public long getStateCapacityBytes() {
    return diskSpace.getStateCapacityBytes();
  }

  @Override
  public StateDisk getStateDisk() {
    return stores.states();
  }

  @Override
  public ChangeDisk getChangeDisk() {
    return changeDisk;
  }

  @Override
  public int getDiskUsedPercent() {
    return diskSpace.getUsedPercent();
  }

  @Override
  public int getHeapUsedPercent() {
    return HeapMonitor.readUsedPercent();
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Storage getLogStorage() {
    return stores.log();
  }

  @Override
  public Storage getSnapshotStorage() {
    return stores.snapshots();
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }
}
