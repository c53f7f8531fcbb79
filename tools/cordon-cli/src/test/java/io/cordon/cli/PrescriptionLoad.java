package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.prescriptions.PrescriptionRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Sends random prescription requests from several threads, and keeps their receipts. */
final class PrescriptionLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 16;

  final Queue<Outcome.Certified> receipts = new ConcurrentLinkedQueue<>();
  private final CordonClient client;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final List<Future<?>> threads = new ArrayList<>();
  private volatile boolean stopped;

  PrescriptionLoad(OperatedCluster cluster, List<Path> keyFiles) throws IOException {
    client = cluster.connectClient();
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      ClientKey key = client.loadKey(keyFiles.get(thread % keyFiles.size()));
      Random random = new Random(thread);
      threads.add(executor.submit(() -> sendRequests(key, random)));
    }
  }

  @Override
  public void close() throws ExecutionException, InterruptedException {
    stopped = true;
    try (client) {
      executor.close();
      for (Future<?> thread : threads) {
        thread.get();
      }
    }
  }

  private void sendRequests(ClientKey key, Random random) {
    while (!stopped) {
      EncodedRequest request = createRequest(random).encode();
      int object = request.getObjectIndex(client.getCluster().getObjectCount());
      Outcome outcome = client.submitRequest(key, object, request.payload(), 60_000).join();
      assertThat(outcome).isInstanceOf(Outcome.Certified.class);
      receipts.add((Outcome.Certified) outcome);
    }
  }

  private static PrescriptionRequest createRequest(Random random) {
    String id = "RX-" + random.nextInt(1 + random.nextInt(200));
    String claim = "C'\0;--" + random.nextInt(9);
    return switch (random.nextInt(10)) {
      case 0, 1 -> new PrescriptionRequest.Register(id, "patient-\"9", "D", 30, 9, 0, 86_400_000);
      case 2 -> new PrescriptionRequest.Reverse(id, claim);
      case 3 -> new PrescriptionRequest.Rebill(id, claim, "N" + random.nextInt(3), 10);
      case 4 ->
          random.nextBoolean()
              ? new PrescriptionRequest.Cancel(id)
              : new PrescriptionRequest.Reinstate(id);
      default -> new PrescriptionRequest.Authorize(id, claim, 30);
    };
  }
}
