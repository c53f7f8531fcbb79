package io.cordon.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.gateway.CallerFiles;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionResult;
import io.cordon.prescriptions.Status;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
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
  private static final int MAX_RESPONSE_BYTES = 16 << 10;
  private static final String BODY =
      """
      {"op":"register","prescription_id":"%s","patient_id":"P","drug_code":"D",\
      "quantity_per_fill":30,"fills":3,"min_refill_interval_ms":0,"valid_for_ms":86400000}""";

  /** One caller's connection. */
  private interface Sender extends Closeable {
    boolean sendRequest(int keyIndex, String prescriptionId) throws IOException;

    @Override
    default void close() throws IOException {}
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
      paramLabel = "DIR",
      description = "The gateway's key directory. The keys need the register role.")
  Path keyDirectory;

  @Option(
      names = "--port",
      required = true,
      paramLabel = "PORT",
      split = ",",
      description = "The port of each gateway on 127.0.0.1.")
  List<Integer> ports;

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
  public Integer call() throws Exception {
    List<Path> keyFiles =
        CallerFiles.listDirectory(keyDirectory).stream().map(CallerFiles::keyFile).toList();
    List<String> tokens = new ArrayList<>();
    for (Path file : keyFiles) {
      tokens.add(Files.readString(CallerFiles.replaceKeySuffix(file, ".token")).strip());
    }
    try (CordonClient client = CordonClient.connect(genesisFile, ClientOptions.DEFAULTS)) {
      List<ClientKey> keys = List.copyOf(client.loadKeys(keyFiles).values());
      Sender clientSender =
          (keyIndex, id) -> {
            EncodedRequest request =
                new PrescriptionRequest.Register(id, "P", "D", 30, 3, 0, 86_400_000).encode();
            int object = request.getObjectIndex(client.getCluster().getObjectCount());
            return client
                        .submitRequest(keys.get(keyIndex), object, request.payload(), TIMEOUT_MS)
                        .join()
                    instanceof Outcome.Certified certified
                && PrescriptionResult.decode(certified.getPayload()).getStatus()
                    == Status.REGISTERED;
          };
      SequencedMap<String, Callable<Sender>> connectors = new LinkedHashMap<>();
      connectors.put("client", () -> clientSender);
      for (int port : ports) {
        connectors.put("gateway " + port, () -> new HttpSender(port, tokens));
      }
      for (int callerCount : callerCounts) {
        for (Map.Entry<String, Callable<Sender>> connector : connectors.entrySet()) {
          measureSender(connector.getKey(), callerCount, keys.size(), connector.getValue());
        }
        // The cluster slows as its state grows, so a fixed order would favor the first sender.
        connectors = connectors.reversed();
      }
    }
    return 0;
  }

  /** Keeps one connection, as a pharmacy does. The gateway's response body is one line. */
  private final class HttpSender implements Sender {
    private final Socket socket;
    private final byte[] buffer = new byte[MAX_RESPONSE_BYTES];
    private final List<String> tokens;

    HttpSender(int port, List<String> tokens) throws IOException {
      socket = new Socket(InetAddress.getLoopbackAddress(), port);

      this.tokens = tokens;
      socket.setSoTimeout(2 * TIMEOUT_MS);
    }

    @Override
    public boolean sendRequest(int keyIndex, String prescriptionId) throws IOException {
      String body = BODY.formatted(prescriptionId);
      String request =
          String.join(
              "\r\n",
              "POST /v1/requests HTTP/1.1",
              "Host: localhost",
              "Authorization: Bearer " + tokens.get(keyIndex),
              "Content-Length: " + body.length(),
              "",
              body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      int length = 0;
      while (length < 2 || buffer[length - 2] != '}' || buffer[length - 1] != '\n') {
        int count = socket.getInputStream().read(buffer, length, buffer.length - length);
        if (count <= 0) {
          throw new EOFException("the response is incomplete after " + length + " bytes");
        }
        length += count;
      }
      String response = new String(buffer, 0, length, UTF_8);
      return response.contains("\"REGISTERED\"") && response.contains(prescriptionId);
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  /** The index is log-uniform, which approximates Zipf's law with exponent 1. */
  private static int drawKeyIndex(int keyCount) {
    return (int) Math.pow(keyCount + 1, ThreadLocalRandom.current().nextDouble()) - 1;
  }

  private void measureSender(String name, int callerCount, int keyCount, Callable<Sender> connector)
      throws Exception {
    List<Sender> senders = new ArrayList<>();
    while (senders.size() < callerCount) {
      senders.add(connector.call());
    }
    Queue<Long> latenciesNs = new ConcurrentLinkedQueue<>();
    LongAdder failureCount = new LongAdder();
    LongAdder inWindowCount = new LongAdder();
    long windowNs = TimeUnit.SECONDS.toNanos(seconds);
    long startNs = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int caller = 0; caller < callerCount; caller++) {
        Sender sender = senders.get(caller);
        String prefix = startNs + "-" + caller + "-";
        executor.execute(
            () -> {
              try (sender) {
                for (long nowNs = System.nanoTime();
                    nowNs - startNs < windowNs;
                    nowNs = System.nanoTime()) {
                  if (sender.sendRequest(drawKeyIndex(keyCount), prefix + nowNs)) {
                    long endNs = System.nanoTime();
                    latenciesNs.add(endNs - nowNs);
                    inWindowCount.add(endNs - startNs < windowNs ? 1 : 0);
                  } else {
                    failureCount.increment();
                  }
                }
              } catch (Exception e) {
                failureCount.increment();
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
            "%-13s %4d callers: %6.0f requests/s until the last response, %6d within --seconds, p50 %6.1f ms, p99 %6.1f ms, %d failed%n",
            name,
            callerCount,
            sortedMs.length / elapsedSeconds,
            inWindowCount.sum() / seconds,
            getQuantile(sortedMs, 0.5),
            getQuantile(sortedMs, 0.99),
            failureCount.sum());
  }

  private static double getQuantile(double[] sorted, double fraction) {
    return sorted.length == 0 ? Double.NaN : sorted[(int) (sorted.length * fraction)];
  }
}
