package io.cordon.manager;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Measures the processor time that this process could have used and nothing did. Other processes,
 * interrupts and other virtual machines count as use, and a container's quota bounds the result.
 */
final class IdleTime {
  private static final Path PROCESSOR_STATISTICS = Path.of("/proc/stat");
  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
  private static final String AFFINITY_PREFIX = "Cpus_allowed:";
  private static final int MS_PER_CLOCK_TICK = 10;
  private static final int IDLE_FIELD = 4;
  private static final int IO_WAIT_FIELD = 5;

  private final BigInteger affinityMask = readAffinityMask();
  private Sample previous = takeSample();
  private long idleTimeMs;

  /** {@code systemIdleMs} is 0 on a system that does not have the statistics. */
  private record Sample(long timeMs, long processCpuMs, long systemIdleMs) {}

  long readIdleTimeMs() {
    Sample sample = takeSample();
    long unusedMs =
        (sample.timeMs - previous.timeMs) * Runtime.getRuntime().availableProcessors()
            - (sample.processCpuMs - previous.processCpuMs);
    if (sample.systemIdleMs > 0) {
      unusedMs = Math.min(unusedMs, sample.systemIdleMs - previous.systemIdleMs);
    }
    previous = sample;
    idleTimeMs += Math.max(0, unusedMs);
    return idleTimeMs;
  }

  /** Sums the idle time of the processors in {@code mask}, from the lines of /proc/stat. */
  static long sumIdleTimeMs(Stream<String> lines, BigInteger mask) {
    return lines
        .takeWhile(line -> line.startsWith("cpu"))
        .skip(1)
        .map(line -> line.split(" ", -1))
        .filter(fields -> mask.testBit(Integer.parseInt(fields[0].substring("cpu".length()))))
        .mapToLong(
            fields -> Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD]))
        .map(tickCount -> tickCount * MS_PER_CLOCK_TICK)
        .sum();
  }

  private Sample takeSample() {
    long systemIdleMs;
    try (Stream<String> lines = Files.lines(PROCESSOR_STATISTICS)) {
      systemIdleMs = sumIdleTimeMs(lines, affinityMask);
    } catch (IOException _) {
      systemIdleMs = 0;
    }
    return new Sample(
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        systemIdleMs);
  }

  private static BigInteger readAffinityMask() {
    try (Stream<String> lines = Files.lines(PROCESS_STATUS)) {
      return lines
          .filter(line -> line.startsWith(AFFINITY_PREFIX))
          .map(line -> line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""))
          .map(digits -> new BigInteger(digits, 16))
          .findFirst()
          .orElse(BigInteger.ZERO);
    } catch (IOException _) {
      return BigInteger.ZERO;
    }
  }
}
