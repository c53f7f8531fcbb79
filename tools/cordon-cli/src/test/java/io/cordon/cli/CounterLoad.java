package io.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.ObjectRouter;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Increments one counter per thread, and fails on a lost, repeated or uncertified increment. */
final class CounterLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 8;
  private static final long REQUEST_TIMEOUT_MS = 20_000;

  private final CordonClient client;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final List<Future<Long>> requestCounts = new ArrayList<>();
  private volatile boolean stopped;

  /** {@code steps} are the increments of the service's versions, in order of activation. */
  CounterLoad(OperatedCluster cluster, List<Long> steps) throws IOException {
    client = cluster.connectClient();
    ClientKey key = client.loadKey(cluster.root.resolve("clients/client-0000.key"));
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      byte[] name = ("load-" + thread).getBytes(UTF_8);
      requestCounts.add(executor.submit(() -> incrementCounter(key, name, steps)));
    }
  }

  @Override
  public void close() throws ExecutionException, InterruptedException {
    stopped = true;
    try (client) {
      executor.close();
      for (Future<Long> requestCount : requestCounts) {
        assertThat(requestCount.get()).isPositive();
      }
    }
  }

  private long incrementCounter(ClientKey key, byte[] name, List<Long> steps) {
    int object = ObjectRouter.getObjectIndex(name, client.getCluster().getObjectCount());
    long requestCount = 0;
    long value = 0;
    int version = 0;
    for (; !stopped; requestCount++) {
      Outcome outcome = client.submitRequest(key, object, name, REQUEST_TIMEOUT_MS).join();
      assertThat(outcome).isInstanceOf(Outcome.Certified.class);
      long nextValue = ByteBuffer.wrap(((Outcome.Certified) outcome).getPayload()).getLong();
      assertThat(steps.subList(version, steps.size())).contains(nextValue - value);
      version = steps.indexOf(nextValue - value);
      value = nextValue;
    }
    return requestCount;
  }
}
