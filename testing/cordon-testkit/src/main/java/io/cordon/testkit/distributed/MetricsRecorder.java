package io.cordon.testkit.distributed;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.protocol.proto.Host;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.load.HistoryClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/** Scrapes every host's {@code /metrics} into {@code metrics.jsonl}. */
public final class MetricsRecorder {
  private static final Pattern SAMPLE =
      Pattern.compile("^([a-z_0-9]+) (-?[0-9][0-9.eE+-]*)$", Pattern.MULTILINE);
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(5);

  private MetricsRecorder() {}

  /**
   * Scrapes each host once per interval, spread over the interval so that the hosts do not all pay
   * for it at once. A host that does not answer leaves no line.
   *
   * @return the number of lines
   */
  public static long recordMetrics(List<Host> hosts, double intervalMs, double seconds, Path file)
      throws IOException, InterruptedException {
    AtomicLong lineCount = new AtomicLong();
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(file))) {
      HttpClient http =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .build();
      long startNs = HistoryClock.getTimeNs();
      double stepMs = intervalMs / hosts.size();
      for (int step = 0; step * stepMs < seconds * 1000; step++) {
        HistoryClock.sleepUntil(HistoryClock.addMillis(startNs, step * stepMs));
        Host host = hosts.get(step % hosts.size());
        URI uri =
            URI.create("http://%s:%d/metrics".formatted(host.getAddress(), host.getHttpPort()));
        var _ =
            http.sendAsync(
                    HttpRequest.newBuilder(uri).timeout(SCRAPE_TIMEOUT).build(),
                    HttpResponse.BodyHandlers.ofString())
                .thenAccept(
                    response -> {
                      // A manager that is still starting does not have all of its metrics.
                      if (response.body().contains("\ncordon_signature_verifications_total ")) {
                        output.println(formatLine(host, response.body()));
                        lineCount.incrementAndGet();
                      }
                    });
      }
      http.shutdown();
      if (!http.awaitTermination(SCRAPE_TIMEOUT)) {
        http.shutdownNow();
      }
      if (output.checkError()) {
        throw new IOException("cannot write " + file);
      }
    }
    return lineCount.get();
  }

  private static String formatLine(Host host, String exposition) {
    ObjectNode line =
        Json.MAPPER
            .createObjectNode()
            .put("time_ms", HistoryClock.getTimeNs() / HistoryClock.NANOS_PER_MILLI)
            .put("host", host.getName());
    ObjectNode metrics = line.putObject("metrics");
    SAMPLE
        .matcher(exposition)
        .results()
        .forEach(match -> metrics.put(match.group(1), Double.parseDouble(match.group(2))));
    return Json.formatLine(line);
  }
}
