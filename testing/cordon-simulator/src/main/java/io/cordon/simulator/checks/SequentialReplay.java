package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One object's history, executed on a hash map. It shares only the service with the replicas. It
 * assumes what the workload guarantees: clients have all roles and never reuse a request id.
 */
final class SequentialReplay {
  private record Value(byte[] bytes, long expiresAtMs) {}

  private final ClusterIdentity cluster;
  private final Service service;
  private final Map<ByteString, Value> values = new HashMap<>();
  private final Map<ByteString, Result> resultsByRequestDigest = new HashMap<>();
  private final List<Result> changes = new ArrayList<>();
  private long height;

  SequentialReplay(ClusterIdentity cluster, Service service) {
    this.cluster = cluster;
    this.service = service;
  }

  long getHeight() {
    return height;
  }

  /** Returns the result of the request's only execution, or null if it has not executed. */
  @Nullable Result findResult(ByteString requestDigest) {
    return resultsByRequestDigest.get(requestDigest);
  }

  /** Returns the results of the requests that wrote, in order. */
  List<Result> getChanges() {
    return changes;
  }

  void executeBatch(OrderEntry entry, Batch batch) {
    height = entry.getHeight();
    for (int index = 0; index < batch.getRequestsCount(); index++) {
      Request request = batch.getRequests(index).getRequest();
      ByteString digest = MessageDigests.hashRequest(request);
      if (resultsByRequestDigest.containsKey(digest)
          || request.getReadsChangeHead()
          || !isExecutable(entry, batch.getRequests(index), digest)) {
        continue;
      }
      Context context = new Context(entry, request);
      byte[] payload = service.execute(context, request.getPayload().toByteArray());
      Result result =
          Result.newBuilder()
              .setRequestDigest(digest)
              .setStatus(ResultStatus.RESULT_STATUS_EXECUTED)
              .setPayload(ByteString.copyFrom(payload))
              .setHeight(height)
              .setIndex(index)
              .setLogTimeMs(entry.getLogTimeMs())
              .build();
      resultsByRequestDigest.put(digest, result);
      if (context.written) {
        changes.add(result.toBuilder().setRequestDigest(FeedChecker.hashContent(request)).build());
      }
    }
  }

  private boolean isExecutable(OrderEntry entry, SignedRequest signed, ByteString digest) {
    Request request = signed.getRequest();
    long remainingMs = request.getDeadlineMs() - entry.getLogTimeMs();
    return remainingMs >= 0
        && remainingMs <= cluster.getParameters().getMaxRequestLifetimeMs()
        && request.getObject() == entry.getObject()
        && !request.getRequestId().isEmpty()
        && request.getRequestId().size() <= Limits.MAX_REQUEST_ID_BYTES
        && request.getPayload().size() <= Limits.MAX_REQUEST_PAYLOAD_BYTES
        && Integer.compareUnsigned(request.getRetentionMs(), Limits.MAX_RETENTION_MS) <= 0
        && request.getClient() >= 0
        && request.getClient() < cluster.getGenesis().getClientsCount()
        && cluster.isValidSignature(
            cluster.getGenesis().getClients(request.getClient()).getPublicKey(),
            Purpose.REQUEST,
            digest,
            signed.getSignature());
  }

  private final class Context implements ServiceContext {
    private final OrderEntry entry;
    private final Request request;
    private boolean written;

    Context(OrderEntry entry, Request request) {
      this.entry = entry;
      this.request = request;
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
      return Optional.ofNullable(values.get(ByteString.copyFrom(key)))
          .filter(value -> entry.getLogTimeMs() < value.expiresAtMs)
          .map(Value::bytes);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      put(key, value, Long.MAX_VALUE);
    }

    @Override
    public void put(byte[] key, byte[] value, long expiresAtMs) {
      written = true;
      values.put(ByteString.copyFrom(key), new Value(value, expiresAtMs));
    }

    @Override
    public void delete(byte[] key) {
      written = true;
      values.remove(ByteString.copyFrom(key));
    }

    @Override
    public long getCallerId() {
      return request.getClient();
    }

    @Override
    public boolean hasRole(String role) {
      return true;
    }

    @Override
    public long getLogTimeMs() {
      return entry.getLogTimeMs();
    }

    @Override
    public int getObjectIndex() {
      return entry.getObject();
    }

    @Override
    public int getObjectCount() {
      return cluster.getObjectCount();
    }

    @Override
    public Optional<String> getSetting(String name) {
      return cluster.getGenesis().getService().getSettingsList().stream()
          .filter(setting -> setting.getName().equals(name))
          .map(setting -> setting.getValue())
          .findFirst();
    }

    @Override
    public void chargeBudget(long units) {
      // No request of the workload comes near its budget.
    }
  }
}
