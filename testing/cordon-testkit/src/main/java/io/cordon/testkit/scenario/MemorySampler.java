package io.cordon.testkit.scenario;

import io.cordon.testkit.files.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes {@code memory.jsonl}. Resident memory hides a leak until the heap has to grow, so each
 * sample has the heap that is left after a full collection.
 */
final class MemorySampler implements AutoCloseable {
  private static final Pattern LIVE_BYTES = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  /** A full collection leaves some gaps uncompacted, and the histogram counts them as objects. */
  private static final Pattern FILLER_BYTES =
      Pattern.compile("(?m)^ *\\d+: +\\d+ +(\\d+) +\\S*jdk\\.internal\\.vm\\.Filler");

  private static final Pattern STATE_BYTES =
      Pattern.compile("(?m)^cordon_replica_state_bytes (\\S+)");
  private static final int SCRAPE_TIMEOUT_MS = 2_000;

  record Sample(
      long second,
      String host,
      long pid,
      long liveHeapBytes,
      long rssBytes,
      long diskBytes,
      long stateBytes,
      long descriptorCount) {}

  private final ClusterProcesses cluster;
  private final Path file;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  MemorySampler(ClusterProcesses cluster, Path file) {
    this.cluster = cluster;
    this.file = file;
  }

  /** Does nothing if {@code intervalSeconds} is 0. */
  void startSampling(int intervalSeconds) {
    if (intervalSeconds > 0) {
      long startNs = System.nanoTime();
      var _ =
          executor.scheduleAtFixedRate(
              () -> sampleHosts(startNs), intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
    }
  }

  private void sampleHosts(long startNs) {
    for (LocalHost host : cluster.getHosts()) {
      try {
        if (host.process instanceof Process process && host.pausedUntilNs == 0) {
          Sample sample =
              takeSample(
                  host, process, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs));
          Files.write(
              file,
              List.of(Json.formatLine(sample)),
              StandardOpenOption.CREATE,
              StandardOpenOption.APPEND);
        }
      } catch (IOException e) {
        // A manager that is starting, or that a fault has just hit, has no sample in this interval.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  /** The scrape comes first: it fails for a JVM that cannot handle the attach signal yet. */
  private static Sample takeSample(LocalHost host, Process process, long second)
      throws IOException, InterruptedException {
    long stateBytes = parseNumber(STATE_BYTES, scrapeMetrics(host));
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        SystemCommands.runCommand(
            List.of(
                jcmd,
                "-J-XX:TieredStopAtLevel=1",
                "-J-XX:+UseSerialGC",
                "" + process.pid(),
                "GC.class_histogram"),
            "");
    return new Sample(
        second,
        host.getName(),
        process.pid(),
        parseLiveBytes(histogram),
        UsageMonitor.parseStatusBytes(UsageMonitor.readStatus(process), "VmRSS"),
        DataDirectories.measureBytes(host.getDataDirectory().toFile()),
        stateBytes,
        countDescriptors(process));
  }

  private static long countDescriptors(Process process) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
      return descriptors.count();
    }
  }

  static long parseLiveBytes(String histogram) throws IOException {
    return parseNumber(LIVE_BYTES, histogram)
        - FILLER_BYTES
            .matcher(histogram)
            .results()
            .mapToLong(match -> Long.parseLong(match.group(1)))
            .sum();
  }

  private static String scrapeMetrics(LocalHost host) throws IOException {
    URLConnection connection = host.getMetricsUri().toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(SCRAPE_TIMEOUT_MS);
    connection.setReadTimeout(SCRAPE_TIMEOUT_MS);
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static long parseNumber(Pattern pattern, String text) throws IOException {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.find()) {
      throw new IOException("no line matches " + pattern);
    }
    return (long) Double.parseDouble(matcher.group(1));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
