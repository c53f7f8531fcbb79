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
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shard's history, executed on a hash map for each object. It shares only the service with the
 * replicas, and the exact end of a full batch, which {@link BatchBudget} bounds. It assumes what
 * the workload guarantees: clients have all roles and never reuse a request id.
 */
final class SequentialReplay {
  private record Value(byte[] bytes, long expiresAtMs, long height) {}

  private final ClusterIdentity cluster;
  private final Service service;
  private final Map<Integer, Map<ByteString, Value>> valuesByObject = new HashMap<>();
  private final Map<ByteString, Result> resultsByRequestDigest = new HashMap<>();
  private final Map<Integer, List<Result>> changesByObject = new HashMap<>();
  private final ReferenceExecution reference;
  private long height;
  private int maxValueBytes;
  private int fullBatchCount;

  SequentialReplay(ClusterIdentity cluster, Service service, ReferenceExecution reference) {
    this.reference = reference;
    this.cluster = cluster;
    this.service = service;
  }

  long getHeight() {
    return height;
  }

  int getFullBatchCount() {
    return fullBatchCount;
  }

  /** Returns the result of the request's only execution, or null if it has not executed. */
  @Nullable Result findResult(ByteString requestDigest) {
    return resultsByRequestDigest.get(requestDigest);
  }

  /** Returns the results of the requests that wrote to {@code object}, in order. */
  List<Result> getChanges(int object) {
    return changesByObject.computeIfAbsent(object, _ -> new ArrayList<>());
  }

  void clearState() {
    valuesByObject.clear();
    changesByObject.clear();
    resultsByRequestDigest.clear();
  }

  /** Executes the requests of {@code batch} for {@code ownedObjects}. */
  void executeBatch(OrderEntry entry, Batch batch, BitSet ownedObjects) {
    height = entry.getHeight();
    reference.addBatch(entry, batch);
    BatchBudget budget = new BatchBudget(maxValueBytes, reference::findFirstFullIndex);
    if (cluster.hasObjectDirectories()) {
      budget.chargeDirectory();
      ownedObjects.stream().forEach(_ -> budget.chargeOpening());
    }
    for (int index = 0; index < batch.getRequestsCount(); index++) {
      if (!budget.tryStartRequest(index)) {
        fullBatchCount++;
        return;
      }
      Request request = batch.getRequests(index).getRequest();
      ByteString digest = MessageDigests.hashRequest(request);
      if (resultsByRequestDigest.containsKey(digest)
          || request.getObject() < 0
          || !ownedObjects.get(request.getObject())
          || request.getReadsChangeHead()
          || !isExecutable(entry, batch.getRequests(index), digest)) {
        continue;
      }
      Context context = new Context(entry, request, budget);
      byte[] payload = service.execute(context, request.getPayload().toByteArray());
      maxValueBytes = Math.max(maxValueBytes, payload.length);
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
      if (!context.writtenKeys.isEmpty()) {
        getChanges(request.getObject())
            .add(result.toBuilder().setRequestDigest(FeedChecker.hashContent(request)).build());
      }
    }
  }

  private boolean isExecutable(OrderEntry entry, SignedRequest signed, ByteString digest) {
    Request request = signed.getRequest();
    long remainingMs = request.getDeadlineMs() - entry.getLogTimeMs();
    return remainingMs >= 0
        && remainingMs <= cluster.getParameters().getMaxRequestLifetimeMs()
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
    private final BatchBudget budget;
    private final Map<ByteString, Value> values;
    private final Set<ByteString> usedKeys = new HashSet<>();
    private final Set<ByteString> writtenKeys = new HashSet<>();

    Context(OrderEntry entry, Request request, BatchBudget budget) {
      this.budget = budget;
      this.entry = entry;
      this.request = request;
      values = valuesByObject.computeIfAbsent(request.getObject(), _ -> new HashMap<>());
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
      ByteString keyBytes = ByteString.copyFrom(key);
      chargeLookup(keyBytes);
      Optional<byte[]> visible = findVisibleValue(keyBytes).map(Value::bytes);
      // The retention can keep an expired value visible to a replica.
      budget.chargeOperation(
          key.length + visible.map(bytes -> bytes.length).orElse(0),
          key.length + (values.get(keyBytes) instanceof Value value ? value.bytes.length : 0));
      return visible;
    }

    private Optional<Value> findVisibleValue(ByteString key) {
      return Optional.ofNullable(values.get(key))
          .filter(value -> entry.getLogTimeMs() < value.expiresAtMs);
    }

    /** A lookup costs the key's page in the state before the batch. */
    private void chargeLookup(ByteString key) {
      if (usedKeys.add(key)) {
        budget.chargeLookup(
            findVisibleValue(key)
                .filter(value -> value.height < height)
                .map(value -> value.bytes.length)
                .orElse(0));
      }
    }

    private void chargeWrite(ByteString key, int valueBytes) {
      chargeLookup(key);
      budget.chargeOperation(key.size() + valueBytes, key.size() + valueBytes);
      if (writtenKeys.add(key)) {
        budget.chargeFirstWrite();
      }
    }

    @Override
    public void put(byte[] key, byte[] value) {
      put(key, value, Long.MAX_VALUE);
    }

    @Override
    public void put(byte[] key, byte[] value, long expiresAtMs) {
      chargeWrite(ByteString.copyFrom(key), value.length);
      maxValueBytes = Math.max(maxValueBytes, value.length);
      values.put(ByteString.copyFrom(key), new Value(value, expiresAtMs, height));
    }

    @Override
    public void delete(byte[] key) {
      chargeWrite(ByteString.copyFrom(key), 0);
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
      return request.getObject();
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
      // No request of the workload comes near its own budget.
      budget.chargeUnits(units);
    }
  }
}
