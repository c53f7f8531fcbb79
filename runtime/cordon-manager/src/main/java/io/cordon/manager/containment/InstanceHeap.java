package io.cordon.manager.containment;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The account of the heap that the instances of all jars occupy. A new instance displaces the idle
 * ones that were used least recently, and a call waits for an instance if no further one fits.
 */
final class InstanceHeap {
  /** Calls may hang, so one further instance is admitted after this time without a release. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

  private static final long MAX_SMALL_SNAPSHOT_BYTES = 1 << 20;

  /** The instances of one pool. */
  static final class Account {
    final boolean isSmall;
    private final long instanceBytes;
    private int activeCount;
    private long lastProgressNs;

    Account(long snapshotBytes, long classBytes) {
      instanceBytes = snapshotBytes + classBytes;
      isSmall = snapshotBytes <= MAX_SMALL_SNAPSHOT_BYTES;
    }
  }

  private record IdleInstance(Account account, ServiceInstance instance) {}

  private final long maxBytes;
  private final Lock lock = new ReentrantLock(/* fair= */ true);
  private final Condition instanceReleased = lock.newCondition();

  /** The most recently used instance is the first. */
  private final Deque<IdleInstance> idleInstances = new ArrayDeque<>();

  private long usedBytes;

  InstanceHeap(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Makes room for a jar whose size is not known yet. */
  void prepareLoad() {
    lock.lock();
    try {
      evictInstances(maxBytes / 2);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns an idle instance of {@code account}, or null if the caller may create one. Either needs
   * a call of {@link #releaseInstance}.
   */
  @Nullable ServiceInstance acquireInstance(Account account) {
    lock.lock();
    try {
      ServiceInstance instance = pollInstance(account);
      while (instance == null && !evictInstances(account.instanceBytes) && awaitRelease(account)) {
        instance = pollInstance(account);
      }
      usedBytes += instance == null ? account.instanceBytes : 0;
      account.activeCount++;
      account.lastProgressNs = System.nanoTime();
      return instance;
    } finally {
      lock.unlock();
    }
  }

  /** {@code instance} is null if it cannot be used again. */
  void releaseInstance(Account account, @Nullable ServiceInstance instance) {
    lock.lock();
    try {
      account.activeCount--;
      usedBytes -= account.instanceBytes;
      instanceReleased.signalAll();
      if (instance != null) {
        idleInstances.addFirst(new IdleInstance(account, instance));
        usedBytes += account.instanceBytes;
      }
    } finally {
      lock.unlock();
    }
  }

  private @Nullable ServiceInstance pollInstance(Account account) {
    for (Iterator<IdleInstance> iterator = idleInstances.iterator(); iterator.hasNext(); ) {
      IdleInstance idle = iterator.next();
      if (idle.account() == account) {
        iterator.remove();
        return idle.instance();
      }
    }
    return null;
  }

  /** Returns whether {@code requiredBytes} are free afterwards. */
  private boolean evictInstances(long requiredBytes) {
    while (requiredBytes > maxBytes - usedBytes && !idleInstances.isEmpty()) {
      usedBytes -= idleInstances.removeLast().account().instanceBytes;
    }
    return requiredBytes <= maxBytes - usedBytes;
  }

  /** Returns false, without waiting, if no release of {@code account} can be expected. */
  private boolean awaitRelease(Account account) {
    long remainingNs = account.lastProgressNs + WAIT_TIMEOUT.toNanos() - System.nanoTime();
    if (account.activeCount == 0 || remainingNs <= 0) {
      return false;
    }
    try {
      var _ = instanceReleased.awaitNanos(remainingNs);
    } catch (InterruptedException _) {
      // Only a jar's code can have interrupted this thread. The caller waits again.
    }
    return true;
  }
}
