package io.cordon.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.prescriptions.PrescriptionRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "gateway-benchmark",
    description =
        "Register prescriptions in a closed loop, alternately through the Java client and a gateway.")
final class GatewayBenchmarkCommand implements Callable<Integer> {
  private static final int TIMEOUT_MS = 10_000;
  private static final String BODY =
      """
      {"op":"register","prescription_id":"%s","patient_id":"P","drug_code":"D",\
      "quantity_per_fill":30,"fills":3,"min_refill_interval_ms":0,"valid_for_ms":86400000}""";

  private interface Sender {
    boolean sendRequest(String prescriptionId) throws IOException;
  }

  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's genesis.json.")
  Path genesisFile;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "A client key with the register role.")
  Path keyFile;

  @Option(
      names = "--port",
      required = true,
      paramLabel = "PORT",
      description = "The gateway's port on 127.0.0.1.")
  int port;

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description = "The gateway's bearer token.")
  Path tokenFile;

  @Option(
      names = "--concurrency",
      split = ",",
      paramLabel = "N",
      description = "Callers of each pair of runs. Default: 256,1,256.")
  List<Integer> callerCounts = List.of(256, 1, 256);

  @Option(names = "--seconds", paramLabel = "S", description = "Length of a run. Default: 5.")
  int seconds = 5;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException {
    System.setProperty("http.maxConnections", String.valueOf(Collections.max(callerCounts)));
    try (CordonClient client = CordonClient.connect(genesisFile, ClientOptions.DEFAULTS)) {
      ClientKey key = client.loadKey(keyFile);
      String token = Files.readString(tokenFile).strip();
      for (int callerCount : callerCounts) {
        measureSender(
            "client",
            callerCount,
            id -> {
              EncodedRequest request =
                  new PrescriptionRequest.Register(id, "P", "D", 30, 3, 0, 86_400_000).encode();
              return client
                      .submitRequest(
                          key,
                          request.getObjectIndex(client.getCluster().getObjectCount()),
                          request.payload(),
                          TIMEOUT_MS)
                      .join()
                  instanceof Outcome.Certified;
            });
        measureSender("gateway", callerCount, id -> postRequest(token, id));
      }
    }
    return 0;
  }

  private boolean postRequest(String token, String prescriptionId) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + port + "/v1/requests").toURL().openConnection();
    connection.setDoOutput(true);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.getOutputStream().write(BODY.formatted(prescriptionId).getBytes(UTF_8));
    try (InputStream response = connection.getInputStream()) {
      return new String(response.readAllBytes(), UTF_8).contains("REGISTERED");
    }
  }

  private void measureSender(String name, int callerCount, Sender sender) {
    Queue<Long> latenciesNs = new ConcurrentLinkedQueue<>();
    LongAdder failureCount = new LongAdder();
    long startNs = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int caller = 0; caller < callerCount; caller++) {
        String prefix = startNs + "-" + caller + "-";
        executor.execute(
            () -> {
              for (long nowNs = System.nanoTime();
                  nowNs - startNs < TimeUnit.SECONDS.toNanos(seconds);
                  nowNs = System.nanoTime()) {
                try {
                  if (sender.sendRequest(prefix + nowNs)) {
                    latenciesNs.add(System.nanoTime() - nowNs);
                  } else {
                    failureCount.increment();
                  }
                } catch (IOException e) {
                  failureCount.increment();
                }
              }
            });
      }
    }
    double elapsedSeconds = (System.nanoTime() - startNs) / 1e9;
    double[] sortedMs =
        latenciesNs.stream().mapToDouble(latencyNs -> latencyNs / 1e6).sorted().toArray();
    command
        .commandLine()
        .getOut()
        .printf(
            "%-7s %4d callers: %6.0f requests/s, p50 %6.1f ms, p99 %6.1f ms, %d failed%n",
            name,
            callerCount,
            sortedMs.length / elapsedSeconds,
            getQuantile(sortedMs, 0.5),
            getQuantile(sortedMs, 0.99),
            failureCount.sum());
  }

  private static double getQuantile(double[] sorted, double fraction) {
    return sorted.length == 0 ? Double.NaN : sorted[(int) (sorted.length * fraction)];
  }
}
