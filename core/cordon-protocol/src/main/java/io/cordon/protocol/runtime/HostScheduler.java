package io.cordon.protocol.runtime;

import io.cordon.protocol.LruCache;
import io.cordon.protocol.TokenBucket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the inbound work of one event loop. It is deterministic given its {@link Driver}, so the
 * manager and the simulator share it.
 *
 * <ul>
 *   <li>The highest {@link TrafficClass} that has not used its quantum runs first. Quanta renew
 *       when no class can run, so no class starves.
 *   <li>Within a class, sources take turns by deficit round-robin. A source that was idle goes
 *       first, as in FQ-CoDel.
 *   <li>A task is charged its measured CPU time. A source that has used its allowance runs last,
 *       and all such sources share {@link #EXCESS_PERCENT} of the core. The rest of the idle time
 *       is left to the worker threads.
 * </ul>
 *
 * <p>A connection submits one task at a time, for its next message, and is not read while that
 * waits. So the queues are bounded by the number of connections, and nothing is dropped.
 */
public final class HostScheduler {
  /** The kernel's time for a packet on a one-core machine, which the thread's clock misses. */
  public static final long PACKET_COST_US = 110;

  /** The same when packets are spread over hundreds of peers. */
  static final long SCATTERED_PACKET_COST_US = 300;

  /** The kernel takes 7 ns for a byte. */
  private static final int BYTES_PER_US = 143;

  /**
   * A longer task is charged to its source in full, but delays the rest of its class no further.
   */
  static final long LONG_TASK_US = 20_000;

  /**
   * Class loading and compilation can make a correct peer's first messages take longer than its
   * whole burst. So each source has this credit for the time of its tasks beyond {@link
   * #LONG_TASK_US}.
   */
  static final long WARM_UP_CREDIT_US = 500_000;

  /** Each kind of message has its own first use, which can be days after the start. */
  private static final long WARM_UP_CREDIT_US_PER_SECOND = 100;

  static final int EXCESS_PERCENT = 2;
  static final long EXCESS_BURST_US = 250_000;

  /** Timers, callbacks and socket polls run between slices. */
  static final long SLICE_US = 4_000;

  /** Under a flood, the machine spent four times as much on unsolicited traffic as was charged. */
  private static final int SATURATED_COST_FACTOR = 4;

  /** A restricted domain keeps this fraction of its allowance in the classes open to all hosts. */
  private static final int RESTRICTED_RATE_DIVISOR = 4;

  private static final long SOURCE_QUANTUM_US = 1_000;
  private static final long EXCESS_POLL_INTERVAL_MS = 20;
  private static final int MAX_SOURCES_PER_CLASS = 16_384;
  private static final long US_PER_MS = 1_000;
  private static final long MS_PER_SECOND = 1_000;
  private static final long US_PER_SECOND_PER_PERCENT = 10_000;

  /** The event loop that the scheduler runs on. */
  public interface Driver {
    long getMonotonicTimeMs();

    /** Returns the CPU time that the event loop has used, without preemptions and pauses. */
    long getCpuTimeUs();

    /** See {@link Environment#schedule}. */
    void schedule(long delayMs, Runnable task);

    /** See {@link Environment#defer}. */
    void defer(Runnable task);
  }

  private final Driver driver;

  /** One level for each class, by ordinal, and then {@link #excessLevel}. */
  private final List<Level> levels = new ArrayList<>();

  private final Level excessLevel;
  private final TokenBucket excessAllowance;

  /** The queues of restricted domains that wait for their allowance. */
  private final Deque<SourceQueue> suspendedQueues = new ArrayDeque<>();

  private final Set<Workload> saturatedWorkloads = EnumSet.noneOf(Workload.class);
  private final Set<Long> restrictedDomains = new HashSet<>();
  private int domainCount;
  private long addedCostUs;
  private long lastPromotionMs = Long.MIN_VALUE;
  private boolean chargingNetworkCosts;
  private boolean sliceScheduled;
  private boolean pollScheduled;

  public HostScheduler(Driver driver, Metrics metrics, int domainCount) {
    this.driver = driver;
    this.domainCount = domainCount;
    for (TrafficClass trafficClass : TrafficClass.values()) {
      String name = trafficClass.name().toLowerCase(Locale.ROOT);
      levels.add(new Level(name, trafficClass.quantumMs * US_PER_MS, metrics));
    }
    excessLevel = new Level("excess", SOURCE_QUANTUM_US, metrics);
    levels.add(excessLevel);
    excessAllowance =
        new TokenBucket(
            EXCESS_PERCENT * US_PER_SECOND_PER_PERCENT,
            EXCESS_BURST_US,
            driver.getMonotonicTimeMs());
  }

  /** Sets the number of active domains, among which each class's share is divided. */
  public void setDomainCount(int newDomainCount) {
    domainCount = newDomainCount;
  }

  /**
   * While any workload is saturated, tasks of the excess and of the classes from UNSOLICITED down
   * use up their allowance faster. That includes the bursts, which f domains can spend at once.
   */
  public void setSaturated(Workload workload, boolean saturated) {
    if (saturated) {
      saturatedWorkloads.add(workload);
    } else {
      saturatedWorkloads.remove(workload);
    }
  }

  /**
   * In the classes that are open to all hosts, a restricted domain loses what it has saved, and
   * gets a fraction of its allowance and no part of the excess.
   */
  public void setRestricted(int domain, boolean restricted) {
    if (restricted) {
      restrictedDomains.add((long) domain);
      for (Level level : levels) {
        if (level.queuesBySource.get((long) domain) instanceof SourceQueue queue
            && queue.isRestricted()
            && queue.allowance != null) {
          queue.allowance.discardTokens(driver.getMonotonicTimeMs());
        }
      }
    } else {
      restrictedDomains.remove((long) domain);
    }
  }

  public boolean isRestricted(int domain) {
    return restrictedDomains.contains((long) domain);
  }

  /**
   * Returns whether unsolicited messages of {@code domain} wait because it has used its allowance.
   * In the other classes, hostile hosts or clients can make a correct domain exceed it.
   */
  public boolean hasExcessBacklog(int domain) {
    return levels.get(TrafficClass.UNSOLICITED.ordinal()).queuesBySource.get((long) domain)
            instanceof SourceQueue queue
        && !queue.tasks.isEmpty()
        && !queue.hasAllowance(driver.getMonotonicTimeMs());
  }

  /**
   * Runs {@code task} as a later event. Tasks with the same class and source run in order.
   *
   * @param source identifies the sender within the class, such as a domain or an address
   */
  public void submitTask(TrafficClass trafficClass, long source, Runnable task) {
    Level level = levels.get(trafficClass.ordinal());
    SourceQueue queue = level.queuesBySource.get(source);
    if (queue == null) {
      queue = new SourceQueue(trafficClass, source);
      level.queuesBySource.put(source, queue);
    }
    queue.tasks.add(task);
    if (!queue.active) {
      queue.active = true;
      queue.deficitUs = SOURCE_QUANTUM_US;
      level.addFirst(queue, driver.getMonotonicTimeMs());
    }
    scheduleSlice();
  }

  /** Charges the running task for work that was done outside it, such as decryption. */
  public void addCost(long costUs) {
    addedCostUs += costUs;
  }

  /**
   * Charges the running task for a message that it sends, if its class is open to all hosts. In
   * other classes, sends are this host's own work, such as its block after a quorum of others.
   */
  public void recordSend(int byteCount) {
    addedCostUs += chargingNetworkCosts ? SCATTERED_PACKET_COST_US + byteCount / BYTES_PER_US : 0;
  }

  /** Charges the running task for its message's size, if its class is open to all hosts. */
  public void recordReceivedBytes(int byteCount) {
    addedCostUs += chargingNetworkCosts ? byteCount / BYTES_PER_US : 0;
  }

  /**
   * Returns the longest time that a source of {@code trafficClass} has now waited for its turn. It
   * bounds the wait of a source with little traffic, and no source's own backlog adds to it.
   */
  public long getQueueDelayMs(TrafficClass trafficClass) {
    long nowMs = driver.getMonotonicTimeMs();
    long delayMs = 0;
    for (SourceQueue queue : levels.get(trafficClass.ordinal()).activeQueues) {
      delayMs = Math.max(delayMs, nowMs - queue.waitStartMs);
    }
    return delayMs;
  }

  private void scheduleSlice() {
    if (!sliceScheduled) {
      sliceScheduled = true;
      driver.defer(this::runSlice);
    }
  }

  private void runSlice() {
    long nowMs = driver.getMonotonicTimeMs();
    if (nowMs != lastPromotionMs) {
      lastPromotionMs = nowMs;
      promoteQueues(excessLevel.activeQueues, nowMs);
      promoteQueues(suspendedQueues, nowMs);
    }
    long startUs = driver.getCpuTimeUs();
    long timeUs = startUs;
    while (selectLevel(nowMs) instanceof Level level) {
      if (timeUs - startUs >= SLICE_US) {
        driver.defer(this::runSlice);
        return;
      }
      SourceQueue queue = level.activeQueues.removeFirst();
      chargingNetworkCosts = queue.trafficClass.isOpenToAllHosts();
      addedCostUs = chargingNetworkCosts ? SCATTERED_PACKET_COST_US : PACKET_COST_US;
      queue.tasks.remove().run();
      long endUs = driver.getCpuTimeUs();
      long overrunUs = Math.max(0, endUs - timeUs - LONG_TASK_US);
      long regularCostUs = endUs - timeUs - overrunUs + addedCostUs;
      level.deficitUs -= regularCostUs;
      chargeTask(level, queue, regularCostUs + queue.deductWarmUpCredit(overrunUs, nowMs));
      timeUs = endUs;
    }
    sliceScheduled = false;
    if (!pollScheduled && !(excessLevel.activeQueues.isEmpty() && suspendedQueues.isEmpty())) {
      pollScheduled = true;
      driver.schedule(
          EXCESS_POLL_INTERVAL_MS,
          () -> {
            pollScheduled = false;
            scheduleSlice();
          });
    }
  }

  private void chargeTask(Level level, SourceQueue queue, long costUs) {
    TokenBucket allowance = level == excessLevel ? excessAllowance : queue.allowance;
    if (allowance != null) {
      boolean optional =
          level == excessLevel || queue.trafficClass.compareTo(TrafficClass.UNSOLICITED) >= 0;
      allowance.chargeTokens(
          optional && !saturatedWorkloads.isEmpty() ? SATURATED_COST_FACTOR * costUs : costUs);
    }

    level.costCounter.accept(costUs);

    queue.deficitUs -= costUs;
    if (queue.allowance != null && level != excessLevel) {
      // The allowance bounds the source. Skipped turns would delay the block after one that
      // completed a commit, and every other domain's blocks would wait for it as their parent.
      queue.deficitUs = Math.max(0, queue.deficitUs);
    }
    // An emptied queue stays active for one round, so that it cannot go first with every task.
    if (queue.tasks.isEmpty()) {
      level.activeQueues.addLast(queue);
    } else {
      level.activeQueues.addFirst(queue);
    }
  }

  /** Returns the queues whose allowance has recovered to their class. */
  private void promoteQueues(Deque<SourceQueue> queues, long nowMs) {
    for (int count = queues.size(); count > 0; count--) {
      SourceQueue queue = queues.removeFirst();
      if (queue.hasAllowance(nowMs)) {
        levels.get(queue.trafficClass.ordinal()).addFirst(queue, nowMs);
      } else {
        demoteQueue(queue);
      }
    }
  }

  private void demoteQueue(SourceQueue queue) {
    (queue.isRestricted() ? suspendedQueues : excessLevel.activeQueues).addLast(queue);
  }

  /** Returns the level whose first queue runs next, or null if no task may run. */
  private @Nullable Level selectLevel(long nowMs) {
    while (true) {
      boolean runnable = false;
      for (Level level : levels) {
        if (rotateToRunnableQueue(level, nowMs)) {
          if (level.deficitUs > 0) {
            return level;
          }
          runnable = true;
        }
      }
      for (Level level : levels) {
        level.deficitUs = level.quantumUs + (runnable ? Math.min(0, level.deficitUs) : 0);
      }
      if (!runnable) {
        return null;
      }
    }
  }

  private boolean rotateToRunnableQueue(Level level, long nowMs) {
    Deque<SourceQueue> queues = level.activeQueues;
    while (queues.peekFirst() instanceof SourceQueue queue) {
      if (queue.deficitUs <= 0) {
        queue.deficitUs += SOURCE_QUANTUM_US;
        queue.waitStartMs = nowMs;
        queues.addLast(queues.removeFirst());
      } else if (queue.tasks.isEmpty()) {
        queues.removeFirst().active = false;
      } else if (level == excessLevel) {
        return excessAllowance.tryAcquire(0, nowMs);
      } else if (queue.hasAllowance(nowMs)) {
        return true;
      } else {
        demoteQueue(queues.removeFirst());
      }
    }
    return false;
  }

  /** The sources that take turns at one priority. */
  private static final class Level {
    final long quantumUs;
    final LongConsumer costCounter;
    final LruCache<Long, SourceQueue> queuesBySource = new LruCache<>(MAX_SOURCES_PER_CLASS);
    final Deque<SourceQueue> activeQueues = new ArrayDeque<>();
    long deficitUs;

    Level(String name, long quantumUs, Metrics metrics) {
      this.quantumUs = quantumUs;
      deficitUs = quantumUs;
      costCounter =
          metrics.registerCounter(
              "scheduler_" + name + "_cost_us", "CPU time charged to " + name + " traffic.");
    }

    void addFirst(SourceQueue queue, long nowMs) {
      queue.waitStartMs = nowMs;
      activeQueues.addFirst(queue);
    }
  }

  /** The tasks of one source in one class. */
  private final class SourceQueue {
    final TrafficClass trafficClass;
    final long source;
    final Deque<Runnable> tasks = new ArrayDeque<>();
    final @Nullable TokenBucket allowance;
    long deficitUs;
    long waitStartMs;
    long warmUpCreditUs = WARM_UP_CREDIT_US;
    long warmUpCreditTimeMs = driver.getMonotonicTimeMs();

    /** Whether the queue is running or waits, in a level or suspended. */
    boolean active;

    SourceQueue(TrafficClass trafficClass, long source) {
      this.source = source;
      this.trafficClass = trafficClass;
      allowance =
          trafficClass.sharePercent == 0
              ? null
              : new TokenBucket(0, trafficClass.burstMs * US_PER_MS, driver.getMonotonicTimeMs());
    }

    /** Returns the part of {@code overrunUs} that the credit does not cover. */
    long deductWarmUpCredit(long overrunUs, long nowMs) {
      if (overrunUs == 0) {
        return 0;
      }
      long refillUs =
          Math.max(0, nowMs - warmUpCreditTimeMs) * WARM_UP_CREDIT_US_PER_SECOND / MS_PER_SECOND;
      long creditUs = Math.min(WARM_UP_CREDIT_US, warmUpCreditUs + refillUs);
      warmUpCreditUs = Math.max(0, creditUs - overrunUs);
      warmUpCreditTimeMs = nowMs;
      return Math.max(0, overrunUs - creditUs);
    }

    boolean hasAllowance(long nowMs) {
      if (allowance == null) {
        return true;
      }
      long rate = trafficClass.sharePercent * US_PER_SECOND_PER_PERCENT / Math.max(1, domainCount);
      allowance.setRate(isRestricted() ? rate / RESTRICTED_RATE_DIVISOR : rate);
      return allowance.tryAcquire(0, nowMs);
    }

    boolean isRestricted() {
      return trafficClass.isOpenToAllHosts() && restrictedDomains.contains(source);
    }
  }
}
