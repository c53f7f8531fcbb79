package io.cordon.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.SignedRequest;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One shard on which a test executes batches with a service that it scripts. */
final class ExecutorHarness {
  static final long START_MS = 1_000_000;

  final TestCluster cluster;
  final RequestAuthenticator authenticator;
  ClientDirectory clients;
  ObjectSet objects = ObjectSet.ofRange(0, 0);
  ObjectState state = ObjectState.EMPTY;
  long logTimeMs = START_MS;
  long height;
  boolean authenticated;
  boolean recordsChanges;
  OptionalLong retentionMs = OptionalLong.empty();
  int batchKib;
  Consumer<ServiceContext> firstAttemptPrefix = _ -> {};
  BiFunction<ServiceContext, byte[], byte[]> script = ExecutorHarness::incrementCounter;

  ExecutorHarness() {
    this(TestCluster.newBuilder().setObjects(2, 4).build());
  }

  private ExecutorHarness(TestCluster cluster) {
    this.cluster = cluster;
    authenticator = new RequestAuthenticator(cluster.getIdentity());
    clients = new ClientDirectory(cluster.getGenesis(), cluster.getIdentity().getInitialConfig());
  }

  static ExecutorHarness createWithDirectory(int objectCount) {
    ExecutorHarness harness =
        new ExecutorHarness(
            TestCluster.newBuilder().setObjects(objectCount, 4).setShardCount(1).build());
    harness.objects = ObjectSet.ofRange(0, objectCount);
    return harness;
  }

  static byte[] incrementCounter(ServiceContext context, byte[] key) {
    byte[] count = {(byte) (context.get(key).orElse(new byte[1])[0] + 1)};
    context.put(key, count);
    return count;
  }

  Request.Builder createRequest(String requestId) {
    return Request.newBuilder()
        .setClient(1)
        .setRequestId(ByteString.copyFromUtf8(requestId))
        .setDeadlineMs(logTimeMs + 100)
        .setPayload(ByteString.copyFromUtf8("counter"));
  }

  Result executeRequest(Request.Builder request) {
    return executeBatch(List.of(cluster.signRequest(request.build()))).results().getFirst();
  }

  ExecutedBatch executeBatch(List<SignedRequest> requests) {
    height++;
    ExecutedBatch executed = executeOn(state, requests);
    state = executed.state();
    return executed;
  }

  ExecutedBatch executeOn(ObjectState startState, List<SignedRequest> requests) {
    Batch batch = Batch.newBuilder().addAllRequests(requests).build();
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setHeight(height)
            .addAllObjectRanges(objects.encodeRanges())
            .setBatchKib(batchKib)
            .setAuthenticated(authenticated)
            .setRecordsChanges(recordsChanges)
            .setLogTimeMs(logTimeMs)
            .setBatchDigest(MessageDigests.hashBatch(batch))
            .setConfigDigest(clients.getConfigDigest())
            .build();
    return new BatchExecutor(cluster.getIdentity(), authenticator)
        .executeBatch(startState, entry, batch, clients, createService());
  }

  Service createService() {
    return new CachingService() {
      @Override
      public byte[] executeWithRetry(
          ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
        try {
          firstAttemptPrefix.accept(context);
        } catch (DiscardedAttemptException e) {
          if (!prepareRetry.test(e)) {
            throw e;
          }
        }
        return execute(context, payload);
      }

      @Override
      public String getName() {
        return "scripted";
      }

      @Override
      public OptionalLong getRetentionMs(Map<String, String> settings) {
        return retentionMs;
      }

      @Override
      public byte[] execute(ServiceContext context, byte[] payload) {
        return script.apply(context, payload);
      }
    };
  }

  int getCounter() {
    return state.findValue("counter".getBytes(UTF_8), logTimeMs).orElse(new byte[1])[0];
  }
}
