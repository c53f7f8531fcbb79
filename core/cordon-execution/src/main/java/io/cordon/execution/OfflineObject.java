package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/**
 * One object outside a cluster, for imports and service tests. It runs a service under the same
 * budgets as a replica, without signatures or deduplication. It is for one thread.
 */
public final class OfflineObject {
  private static final int REQUESTS_PER_COMMIT = 1 << 14;

  /** The inputs of one execution other than the state and the code. */
  public record Call(
      ServiceVersion version,
      Client caller,
      int object,
      int objectCount,
      long logTimeMs,
      ByteString payload) {}

  private final UnaryOperator<ObjectState> commitListener;
  private BatchState pending;
  private int pendingCount;
  private Optional<String> lastFailure = Optional.empty();
  private OptionalLong lastDeletionTimeMs = OptionalLong.empty();

  public OfflineObject(ObjectState state) {
    this(state, UnaryOperator.identity());
  }

  /** {@code commitListener} returns an equal state to continue with, such as a stored one. */
  public OfflineObject(ObjectState state, UnaryOperator<ObjectState> commitListener) {
    this.commitListener = commitListener;
    pending = startBatch(state);
  }

  /** Returns the status and payload. A request that fails changes nothing. */
  public Result executeCall(Service service, Call call) {
    long retentionMs = ExpiryHorizon.findRetentionMs(service, call.version()).orElse(0);
    ServiceCall serviceCall =
        new ServiceCall(
            pending,
            call.object(),
            call.logTimeMs(),
            call.version(),
            call.caller(),
            call.objectCount(),
            call.logTimeMs() - retentionMs);
    Result result = serviceCall.invokeService(service, call.payload()).build();
    lastFailure = serviceCall.describeFailure();
    lastDeletionTimeMs =
        serviceCall.getWrites().values().stream()
            .mapToLong(write -> computeDeletionTimeMs(write, retentionMs))
            .max();
    countOperation();
    return result;
  }

  /** Stores an exported entry. Returns false, and changes nothing, if its key is present. */
  public boolean addEntry(ServiceEntries.HashedEntry entry) {
    KeyHash key = entry.decodeKeyHash();
    if (pending.findEntry(key).entry().isVisible(Long.MIN_VALUE)) {
      return false;
    }
    pending.putEntry(key, new Entry(entry.value(), entry.expiresAtMs()));
    countOperation();
    return true;
  }

  private void countOperation() {
    if (++pendingCount == REQUESTS_PER_COMMIT) {
      commitState();
    }
  }

  /**
   * Returns the log time from which no write of the last call has an effect, or nothing if it wrote
   * nothing.
   */
  public OptionalLong getLastDeletionTimeMs() {
    return lastDeletionTimeMs;
  }

  private static long computeDeletionTimeMs(Entry write, long retentionMs) {
    boolean permanent =
        write.expiresAtMs() == Entry.ABSENT.expiresAtMs()
            || write.expiresAtMs() > Entry.NEVER_EXPIRES - retentionMs;
    return permanent ? Entry.NEVER_EXPIRES : write.expiresAtMs() + retentionMs;
  }

  /** Returns the class and location of what the last call threw, if it failed. */
  public Optional<String> getLastFailure() {
    return lastFailure;
  }

  /** Returns the state after all calls so far. */
  public ObjectState commitState() {
    ObjectState state = commitListener.apply(pending.commitWrites());
    pending = startBatch(state);
    pendingCount = 0;
    return state;
  }

  /** Calls need not be in order of time, so nothing is purged. */
  private static BatchState startBatch(ObjectState state) {
    return new BatchState(state, Long.MIN_VALUE);
  }
}
