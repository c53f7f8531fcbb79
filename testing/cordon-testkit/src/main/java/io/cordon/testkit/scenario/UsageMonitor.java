package io.cordon.testkit.scenario;

import io.cordon.testkit.report.ProcessUsage;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples the managers' CPU time, memory, disk use and signature verifications. */
final class UsageMonitor implements AutoCloseable {
  private static final Pattern VERIFICATIONS =
      Pattern.compile(
          "^cordon_signature_verifications_total(?:\\{.*\\})? (\\S+)", Pattern.MULTILINE);

  /** A scrape costs the manager CPU time. A killed one loses the counts since its last scrape. */
  private static final int SCRAPE_INTERVAL_SECONDS = 5;

  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(2);
  private static final double BYTES_PER_MIB = 1 << 20;

  private final ClusterProcesses cluster;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  // Counters start again at 0 with each process.
  private final Map<Process, Long> cpuUsByProcess = new ConcurrentHashMap<>();
  private final Map<Process, Long> verificationsByProcess = new ConcurrentHashMap<>();
  private final List<ProcessUsage.Sample> samples = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong maxRssBytes = new AtomicLong();
  private long cpuUs;
  private long verificationCount;

  UsageMonitor(ClusterProcesses cluster) {
    this.cluster = cluster;
  }

  /** Call this just before the timed phase. */
  void startMeasurement() {
    scrapeMetrics().join();
    readCpuTimes();
    cpuUs = -sumValues(cpuUsByProcess);
    verificationCount = -sumValues(verificationsByProcess);
    var _ = executor.scheduleAtFixedRate(this::takeSample, 0, 1, TimeUnit.SECONDS);
  }

  /** Call this just after the timed phase. Sampling continues. */
  void finishMeasurement() {
    readCpuTimes();
    cpuUs += sumValues(cpuUsByProcess);
    scrapeMetrics().join();
    verificationCount += sumValues(verificationsByProcess);
  }

  ProcessUsage getUsage() {
    return new ProcessUsage(
        cpuUs, verificationCount, toMib(maxRssBytes.get()), List.copyOf(samples));
  }

  private void takeSample() {
    readCpuTimes();
    LongSummaryStatistics rss = new LongSummaryStatistics();
    LongSummaryStatistics disk = new LongSummaryStatistics();
    listManagers()
        .forEach(
            (host, process) -> {
              String status = readStatus(process);
              rss.accept(parseStatusBytes(status, "VmRSS"));
              maxRssBytes.accumulateAndGet(parseStatusBytes(status, "VmHWM"), Math::max);
              disk.accept(DataDirectories.measureBytes(host.getDataDirectory().toFile()));
            });
    samples.add(
        new ProcessUsage.Sample(
            toMib(rss.getMax()), toMib(rss.getSum()), toMib(disk.getMax()), toMib(disk.getSum())));
    if (samples.size() % SCRAPE_INTERVAL_SECONDS == 0) {
      var _ = scrapeMetrics();
    }
  }

  private void readCpuTimes() {
    for (Process process : listManagers().values()) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(time -> cpuUsByProcess.merge(process, time.toNanos() / 1000, Math::max));
    }
  }

  private CompletableFuture<Void> scrapeMetrics() {
    List<CompletableFuture<?>> scrapes = new ArrayList<>();
    listManagers()
        .forEach(
            (host, process) -> {
              scrapes.add(
                  http.sendAsync(
                          HttpRequest.newBuilder(host.getMetricsUri())
                              .timeout(SCRAPE_TIMEOUT)
                              .build(),
                          HttpResponse.BodyHandlers.ofString())
                      .thenAccept(
                          response ->
                              verificationsByProcess.merge(
                                  process, parseVerifications(response.body()), Math::max))
                      .completeOnTimeout(null, SCRAPE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                      // A paused or starting manager keeps its last count.
                      .exceptionally(_ -> null));
            });
    return CompletableFuture.allOf(scrapes.toArray(CompletableFuture[]::new));
  }

  private Map<LocalHost, Process> listManagers() {
    Map<LocalHost, Process> managers = new LinkedHashMap<>();
    for (LocalHost host : cluster.getHosts()) {
      Process process = host.process;
      if (process != null && !host.isCompromised()) {
        managers.put(host, process);
      }
    }
    return managers;
  }

  private static long parseVerifications(String metrics) {
    return VERIFICATIONS
        .matcher(metrics)
        .results()
        .mapToLong(match -> (long) Double.parseDouble(match.group(1)))
        .sum();
  }

  /** Returns nothing for a process that has just ended. */
  static String readStatus(Process process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/status"));
    } catch (IOException e) {
      return "";
    }
  }

  static long parseStatusBytes(String status, String field) {
    Matcher matcher = Pattern.compile(field + ":\\s*(\\d+) kB").matcher(status);
    return matcher.find() ? Long.parseLong(matcher.group(1)) * 1024 : 0;
  }

  private static long sumValues(Map<Process, Long> counters) {
    return counters.values().stream().mapToLong(Long::longValue).sum();
  }

  private static double toMib(long bytes) {
    return Math.round(Math.max(0, bytes) * 10 / BYTES_PER_MIB) / 10.0;
  }

  @Override
  public void close() {
    executor.close();
    http.shutdownNow();
  }
}
