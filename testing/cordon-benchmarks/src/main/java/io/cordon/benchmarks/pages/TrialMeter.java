package io.cordon.benchmarks.pages;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.apache.commons.math3.stat.descriptive.SynchronizedDescriptiveStatistics;

/** What one interval of a {@link PageStoreTrial} costs. It needs Linux's /proc. */
final class TrialMeter {
  final DescriptiveStatistics batchUs = new SynchronizedDescriptiveStatistics();
  final DescriptiveStatistics checkpointMs = new SynchronizedDescriptiveStatistics();
  final DescriptiveStatistics diskRatios = new SynchronizedDescriptiveStatistics();

  private final long startNs = System.nanoTime();
  private final long startCpuNs = getCpuNs();
  private final Map<String, Long> startCpuNsByThread = readCpuNsByThread();
  private final long startWrittenBytes = readProcessCounter("io", "wchar");
  private final long startDiskReadBytes = readProcessCounter("io", "read_bytes");

  TrialMeter() throws IOException {}

  static long countFileBytes(File file) {
    return file.listFiles() instanceof File[] children
        ? Arrays.stream(children).mapToLong(TrialMeter::countFileBytes).sum()
        : file.length();
  }

  String formatReport(int batchSize) throws IOException {
    double requestCount = (double) batchUs.getN() * batchSize;
    double writtenKb = (readProcessCounter("io", "wchar") - startWrittenBytes) / 1e3;
    return String.format(
        Locale.ROOT,
        "requests/s=%.0f cpu_us/request=%.1f %s batch_us=%s checkpoint_ms=%s"
            + " written_kb/request=%.1f written_kb/checkpoint=%.0f disk_read_kb/request=%.1f"
            + " max_disk/state=%.2f peak_resident_mib=%d",
        requestCount * 1e9 / (System.nanoTime() - startNs),
        (getCpuNs() - startCpuNs) / 1e3 / requestCount,
        computeThreadCostsUs(requestCount),
        formatPercentiles(batchUs),
        formatPercentiles(checkpointMs),
        writtenKb / requestCount,
        writtenKb / checkpointMs.getN(),
        (readProcessCounter("io", "read_bytes") - startDiskReadBytes) / 1e3 / requestCount,
        diskRatios.getMax(),
        readProcessCounter("status", "VmHWM") >> 10);
  }

  private Map<String, Long> computeThreadCostsUs(double requestCount) throws IOException {
    Map<String, Long> costsUs = readCpuNsByThread();
    costsUs.replaceAll(
        (name, cpuNs) ->
            Math.round((cpuNs - startCpuNsByThread.getOrDefault(name, 0L)) / 1e3 / requestCount));
    costsUs.values().removeIf(costUs -> costUs <= 0);
    return costsUs;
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

  /** Returns the median and the 99th percentile. */
  private static String formatPercentiles(DescriptiveStatistics values) {
    return String.format(
        Locale.ROOT, "%.0f/%.0f", values.getPercentile(50), values.getPercentile(99));
  }

  private static long getCpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long readProcessCounter(String fileName, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
        .filter(line -> line.startsWith(name + ":"))
        .mapToLong(line -> Long.parseLong(line.split("\\s+")[1]))
        .findFirst()
        .orElseThrow();
  }
}
