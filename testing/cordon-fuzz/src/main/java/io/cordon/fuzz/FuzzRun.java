package io.cordon.fuzz;

import static io.cordon.protocol.Invariants.checkInvariant;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.sun.management.ThreadMXBean;
import io.cordon.simulator.RunResult;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Runs the seeds of one target, and keeps the lowest failing seed of each kind of finding. */
final class FuzzRun {
  private static final long CASE_TIMEOUT_SECONDS = 120;
  private static final long MAX_ALLOCATED_BYTES = 256 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  record Finding(long seed, Throwable cause) {}

  final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
  final Map<String, Finding> findings = new ConcurrentSkipListMap<>();

  private final Target target;
  private final FuzzTarget implementation;
  private final Map<Thread, Long> runningSeeds = new ConcurrentHashMap<>();

  FuzzRun(Target target) throws Exception {
    disableLogging();
    this.target = target;
    this.implementation = target.createTarget();
  }

  static void disableLogging() {
    ((Logger) LoggerFactory.getLogger("io.cordon")).setLevel(Level.OFF);
  }

  /** Stops after {@code caseCount} seeds or {@code seconds}, whichever comes first. */
  void runSeeds(long firstSeed, long caseCount, long seconds, int threadCount)
      throws InterruptedException {
    long startNs = System.nanoTime();
    AtomicLong nextIndex = new AtomicLong();
    Runnable loop =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < caseCount && System.nanoTime() - startNs < TimeUnit.SECONDS.toNanos(seconds);
              index = nextIndex.getAndIncrement()) {
            runSeed(firstSeed + index);
          }
        };
    for (Thread thread :
        Stream.generate(() -> Thread.ofPlatform().daemon().start(loop))
            .limit(threadCount)
            .toList()) {
      waitForThread(thread);
    }
  }

  private void waitForThread(Thread thread) throws InterruptedException {
    Long previousSeed = null;
    while (!thread.join(Duration.ofSeconds(CASE_TIMEOUT_SECONDS))) {
      Long seed = runningSeeds.get(thread);
      if (seed != null && seed.equals(previousSeed)) {
        TimeoutException hang =
            new TimeoutException("the case exceeded " + CASE_TIMEOUT_SECONDS + " s");
        hang.setStackTrace(thread.getStackTrace());
        recordFinding(seed, hang);
        return;
      }
      previousSeed = seed;
    }
  }

  private void runSeed(long seed) {
    runningSeeds.put(Thread.currentThread(), seed);
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    try {
      countEvent("cases");
      implementation.runCase(new SplittableRandom(seed).split(), this::countEvent);
      checkInvariant(
          target.longRunning
              || THREADS.getCurrentThreadAllocatedBytes() - startBytes <= MAX_ALLOCATED_BYTES,
          "the case allocated more than %d bytes",
          MAX_ALLOCATED_BYTES);
    } catch (Exception | Error e) {
      recordFinding(seed, e);
    }
  }

  private void countEvent(String name) {
    counts.computeIfAbsent(name, _ -> new LongAdder()).increment();
  }

  private void recordFinding(long seed, Throwable failure) {
    countEvent("failures");
    Throwable cause = failure;
    while (cause.getCause() instanceof Throwable inner) {
      cause = inner;
    }
    findings.merge(
        new RunResult(seed, cause, 0, new TreeMap<>()).getFailureKind(),
        new Finding(seed, failure),
        (first, second) -> first.seed() < second.seed() ? first : second);
  }
}
