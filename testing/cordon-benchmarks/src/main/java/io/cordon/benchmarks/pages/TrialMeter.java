package io.cordon.benchmarks.pages;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;

/** What the measured rounds of a {@link CopyTrial} cost. It needs Linux's /proc. */
final class TrialMeter {
  /** Its time is not counted. */
  static final String EVICTION_THREAD = "eviction";

  static final String COMPACTION_THREAD = "compaction";

  /** A compaction pass and its syncs are rare, so these threads count from the process's start. */
  private static final Set<String> WHOLE_RUN_THREADS = Set.of(COMPACTION_THREAD, "cordon-disk-syn");

  private final Map<String, Long> startCpuNsByThread = readCpuNsByThread();
  private final long startWrittenBytes = readProcessCounter("io", "wchar");
  private final long startReadCount = readProcessCounter("io", "syscr");

  TrialMeter() throws IOException {}

  /** The total omits the compilers, whose work ends after a few minutes, and a profiler. */
  String formatReport(long requestCount, long totalRequestCount) throws IOException {
    long readCount = readProcessCounter("io", "syscr") - startReadCount;
    Map<String, Double> costsUs = new TreeMap<>();
    readCpuNsByThread()
        .forEach(
            (name, cpuNs) ->
                costsUs.put(
                    name,
                    WHOLE_RUN_THREADS.contains(name)
                        ? cpuNs / 1e3 / totalRequestCount
                        : (cpuNs - startCpuNsByThread.getOrDefault(name, 0L))
                            / 1e3
                            / requestCount));
    costsUs
        .keySet()
        .removeIf(
            name ->
                name.contains("Compiler")
                    || name.equals("Attach Listener")
                    || name.equals(EVICTION_THREAD));
    double totalUs = costsUs.values().stream().mapToDouble(costUs -> costUs).sum();
    costsUs.values().removeIf(costUs -> costUs < 0.1);
    costsUs.replaceAll((_, costUs) -> Math.rint(10 * costUs) / 10);
    return String.format(
        Locale.ROOT,
        "cpu_us/request=%.1f %s reads/request=%.2f written_kb/request=%.1f peak_resident_mib=%d",
        totalUs,
        costsUs,
        (double) readCount / requestCount,
        (readProcessCounter("io", "wchar") - startWrittenBytes) / 1e3 / requestCount,
        readProcessCounter("status", "VmHWM") >> 10);
  }

  static String formatPercentiles(String name, DescriptiveStatistics values) {
    return String.format(
        Locale.ROOT,
        " %s={p50=%.1f, p99=%.1f, max=%.1f}",
        name,
        values.getPercentile(50),
        values.getPercentile(99),
        values.getMax());
  }

  private static Map<String, Long> readCpuNsByThread() throws IOException {
    Map<String, Long> cpuNsByName = new TreeMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        cpuNsByName.merge(
            Files.readString(thread.resolve("comm")).strip(),
            Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]),
            Long::sum);
      }
    }
    return cpuNsByName;
  }

  private static long readProcessCounter(String fileName, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
        .filter(line -> line.startsWith(name + ":"))
        .mapToLong(line -> Long.parseLong(line.split("\\s+")[1]))
        .findFirst()
        .orElseThrow();
  }
}
