package io.cordon.manager.serviceprocess;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends the service process if a speculative call hangs inside the JDK. The cause can be a state
 * that never existed, so the hang must not stop the shard. It counts checks, so that a pause of the
 * process is no timeout.
 */
final class SpeculationWatchdog implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_CHECKS_PER_CALL = 6;
  private static final int NO_CALL = -1;
  private static final List<SpeculationWatchdog> OPEN_WATCHDOGS = new CopyOnWriteArrayList<>();

  private final AtomicInteger checkCount = new AtomicInteger(NO_CALL);

  private SpeculationWatchdog() {}

  static void startChecks() {
    Thread.ofPlatform().name("cordon-watchdog").daemon().start(SpeculationWatchdog::checkCalls);
  }

  static SpeculationWatchdog createWatchdog() {
    SpeculationWatchdog watchdog = new SpeculationWatchdog();
    OPEN_WATCHDOGS.add(watchdog);
    return watchdog;
  }

  void startCall() {
    checkCount.setRelease(0);
  }

  void finishCall() {
    checkCount.setRelease(NO_CALL);
  }

  @Override
  public void close() {
    OPEN_WATCHDOGS.remove(this);
  }

  private static void checkCalls() {
    while (true) {
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
      try {
        for (SpeculationWatchdog watchdog : OPEN_WATCHDOGS) {
          if (watchdog.checkCount.updateAndGet(count -> count == NO_CALL ? count : count + 1)
              > MAX_CHECKS_PER_CALL) {
            throw new IllegalStateException("a speculative call does not return");
          }
        }
      } catch (OutOfMemoryError _) {
        // A call has filled the heap, and fails by itself.
      }
    }
  }
}
