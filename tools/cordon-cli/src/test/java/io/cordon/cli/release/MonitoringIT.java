package io.cordon.cli.release;

import static io.cordon.cli.release.InstalledCluster.waitForText;
import static io.cordon.cli.release.Programs.CHECKOUT;
import static io.cordon.cli.release.Programs.findProgram;
import static io.cordon.cli.release.Programs.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cordon.fixtures.ReservedPorts;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Observes one client's load through {@code top}, the status page and the dashboard's queries. */
@EnabledOnOs(OS.LINUX)
class MonitoringIT {
  private static final String MARKER = "confidential";
  private static final Path LAUNCHER = CHECKOUT.resolve("bin/cordon");

  private final ObjectMapper mapper = new ObjectMapper();
  private String gatewayAddress;
  private String prometheusAddress;
  private InstalledCluster cluster;
  @TempDir Path directory;

  @AfterEach
  void stopProcesses() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void everyViewShowsTheLoadAndALostHostButNoRequestData() throws Exception {
    startProcesses(findProgram("prometheus"));
    Thread load = startLoad();
    try {
      waitForText(() -> cluster.fetchPage(cluster.getUrl(1, "/")), "<td>client-0000</td>");
      waitForText(() -> cluster.fetchPage(cluster.getUrl(1, "/")), "4 of 4 hosts have reported");
      JsonNode report = mapper.readTree(runTop("--json"));
      assertThat(report.at("/clients/0/name").asText()).isEqualTo("client-0000");
      assertThat(report.at("/clients/0/requests_per_second").asDouble())
          .isPositive()
          .isEqualTo(report.at("/objects/0/requests_per_second").asDouble())
          .isEqualTo(report.at("/hosts/0/requests_per_second").asDouble());
      assertThat(report.at("/objects/1/requests_per_second").asDouble(-1)).isZero();
      assertThat(
              List.of(
                  report.toString(),
                  cluster.fetchPage(cluster.getUrl(1, "/")),
                  cluster.fetchPage(cluster.getUrl(1, "/activity"))))
          .noneMatch(text -> text.contains(MARKER));

      List<String> queries =
          mapper
              .readTree(CHECKOUT.resolve("examples/monitoring/dashboard.json").toFile())
              .findValuesAsText("expr");
      assertThat(queries).isNotEmpty();
      for (String query : queries) {
        waitForText(
            () -> query + " is finite: " + Double.isFinite(sumSeries(query)), "finite: true");
      }

      cluster.killProcess("d02-h00");
      for (String metric : List.of("cordon_purgatory_hosts", "cordon_ready")) {
        String query =
            queries.stream().filter(text -> text.contains(metric)).findFirst().orElseThrow();
        waitForText(() -> metric + "=" + sumSeries(query), "=1.0");
      }
      waitForText(() -> runTop("--once"), "Members: 6 of 8. Complete copies: 6 of 8.");
    } finally {
      load.interrupt();
      load.join();
    }
  }

  private String runTop(String option) throws Exception {
    return runProgram(directory, LAUNCHER, "top", "--genesis=genesis.json", "--timeout=20", option);
  }

  /** Returns NaN if {@code query} is invalid or has no series. */
  private double sumSeries(String query) throws Exception {
    String url =
        "http://%s/api/v1/query?query=%s"
            .formatted(
                prometheusAddress,
                URLEncoder.encode(query.replace("$__rate_interval", "20s"), UTF_8));
    return mapper
        .readTree(cluster.fetchPage(url))
        .at("/data/result")
        .valueStream()
        .mapToDouble(series -> series.at("/value/1").asDouble(Double.NaN))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  private void startProcesses(Path prometheus) throws Exception {
    int basePort = ReservedPorts.reservePorts(2);
    gatewayAddress = "127.0.0.1:" + basePort;
    prometheusAddress = "127.0.0.1:" + (basePort + 1);
    cluster = new InstalledCluster(LAUNCHER, directory);
    for (int host = 0; host < 4; host++) {
      cluster.startManager(host, Map.of());
    }
    cluster.startProcess(
        "gateway",
        Map.of(),
        LAUNCHER,
        "gateway",
        "--genesis=genesis.json",
        "--key=clients",
        "--listen=" + gatewayAddress);
    cluster.startProcess(
        "prometheus",
        Map.of(),
        prometheus,
        "--config.file=" + writeScrapeConfig(),
        "--storage.tsdb.path=tsdb",
        "--web.listen-address=" + prometheusAddress);
    waitForText(() -> cluster.readLog("gateway"), "Listening");
    waitForText(() -> cluster.fetchPage("http://" + prometheusAddress + "/-/ready"), "is Ready");
  }

  private Path writeScrapeConfig() throws IOException {
    StringBuilder config =
        new StringBuilder(
            """
            global: {scrape_interval: 1s}
            scrape_configs:
              - job_name: cordon-gateway
                static_configs: [{targets: ["%s"]}]
              - job_name: cordon
                static_configs:
            """
                .formatted(gatewayAddress));
    for (int host = 0; host < 4; host++) {
      config.append(
          "      - {labels: {domain: d0%d}, targets: [\"%s\"]}\n"
              .formatted(host, URI.create(cluster.getUrl(host, "")).getAuthority()));
    }
    return Files.writeString(directory.resolve("prometheus.yml"), config);
  }

  private Thread startLoad() throws IOException {
    String token = Files.readString(directory.resolve("clients/client-0000.token")).strip();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + gatewayAddress + "/v1/requests"))
            .header("Authorization", "Bearer " + token)
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"op\":\"get\",\"prescription_id\":\"" + MARKER + "\"}"));
    return Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              cluster.sendRequest(request);
              Thread.sleep(20);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }
}
