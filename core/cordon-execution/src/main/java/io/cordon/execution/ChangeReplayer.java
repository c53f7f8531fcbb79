package io.cordon.execution;

import io.cordon.api.Service;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.RetainedResult;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Executes verified blocks on an earlier state of their object. The service's entries and the
 * chain's head become those that the cluster had. The root differs, because the cluster also stored
 * the results of reads. It is for one thread.
 */
public final class ChangeReplayer {
  private static final int CHANGES_PER_COMMIT = 1 << 14;

  private record Attempt(BatchState overlay, @Nullable EncodedBlock replayed) {
    boolean differsFrom(ChangeBlock block) {
      return replayed == null || !replayed.block().equals(block);
    }
  }

  private final ClusterIdentity cluster;
  private final int object;
  private final long endTimeMs;
  private BatchState pending;
  private int pendingCount;

  /**
   * Keeps the stored results that outlive {@code endTimeMs}, so that idempotency keys stay valid.
   */
  public ChangeReplayer(ClusterIdentity cluster, int object, ObjectState state, long endTimeMs) {
    this.cluster = cluster;
    this.object = object;
    this.endTimeMs = endTimeMs;
    pending = BatchState.createForReplay(state);
  }

  public ChangeHead getHead() {
    return new ChangeRecorder(pending, cluster.getClusterId(), object).getStartHead();
  }

  /**
   * Executes the block after the head.
   *
   * @param service the code of the block's service version
   * @param legacyServices finds that code under the rules of release 0.4.0
   * @throws InvalidMessageException unless the execution gives the same block
   */
  public void replayBlock(ChangeBlock block, Service service, ServiceResolver legacyServices)
      throws InvalidMessageException {
    Attempt attempt = executeBlock(block, service);
    if (attempt.differsFrom(block)) {
      attempt = findLegacyAttempt(block, legacyServices).orElse(attempt);
    }
    if (attempt.differsFrom(block)) {
      throw new InvalidMessageException(
          "replaying block %d (height %d) of object %d after block %d gives other results, writes or previous digests than the cluster recorded",
          block.getSequence(), block.getHeight(), object, getHead().getSequence());
    }
    pending.mergeOverlay(attempt.overlay());
    pendingCount += block.getChangesCount() + block.getRetainedResultsCount();
    if (pendingCount >= CHANGES_PER_COMMIT) {
      commitState();
    }
  }

  /** Returns the state after all blocks so far. */
  public ObjectState commitState() {
    ObjectState state = pending.commitWrites();
    pending = BatchState.createForReplay(state);
    pendingCount = 0;
    return state;
  }

  /** A block does not record its rules, but only the right ones give its results and writes. */
  private Optional<Attempt> findLegacyAttempt(ChangeBlock block, ServiceResolver legacyServices) {
    ServiceVersion version = block.getService();
    RuleSet rules =
        RuleSet.selectRules(version, OrderEntry.newBuilder().setRecordsChanges(true).build());
    if (rules == RuleSet.CURRENT
        || !(legacyServices.findLegacyService(version, rules).orElse(null)
            instanceof Service service)) {
      return Optional.empty();
    }
    return Optional.of(
        new LegacyReplay<Attempt>(
                service,
                version.getContainmentVersion(),
                block.getChangesCount(),
                variant -> executeBlock(block, variant),
                attempt -> Optional.ofNullable(attempt.replayed()),
                attempt -> attempt.differsFrom(block))
            .findSignedExecution(executeBlock(block, service)));
  }

  private Attempt executeBlock(ChangeBlock block, Service service) {
    BatchState overlay = pending.createOverlay();
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setHeight(block.getHeight())
            .setLogTimeMs(block.getLogTimeMs())
            .build();
    ChangeRecorder recorder = new ChangeRecorder(overlay, cluster.getClusterId(), object);
    if (ExpiryHorizon.findRetentionMs(service, block.getService()).isPresent()) {
      overlay.putEntry(ExpiryHorizon.KEY, ExpiryHorizon.encodeHorizon(block.getHorizonMs()));
    }
    for (Change change : block.getChangesList()) {
      Request request = change.getRequest();
      Client caller =
          Client.newBuilder()
              .setId(request.getClient())
              .addAllRolesValue(change.getRolesValueList())
              .addAllServiceRoles(change.getServiceRolesList())
              .build();
      ServiceCall call =
          new ServiceCall(
              overlay,
              object,
              block.getLogTimeMs(),
              block.getService(),
              caller,
              cluster.getObjectCount(),
              block.getHorizonMs());
      Result.Builder result =
          BatchExecutor.setPosition(
              call.invokeService(service, request.getPayload()), entry, change.getIndex());
      recorder.recordCall(request, caller, result, call);
      Entry storedResult = BatchExecutor.createStoredResult(request, result);
      if (storedResult.isVisible(endTimeMs)) {
        overlay.putEntry(
            KeyHash.hashRequestKey(request.getClient(), request.getRequestId()), storedResult);
      }
    }
    for (RetainedResult retained : block.getRetainedResultsList()) {
      recorder.addResult(retained);
      Entry stored = new Entry(retained.getStoredResult().toByteArray(), retained.getExpiryMs());
      if (stored.isVisible(endTimeMs)) {
        overlay.putEntry(
            KeyHash.hashRequestKey(retained.getClient(), retained.getRequestId()), stored);
      }
    }
    return new Attempt(
        overlay, recorder.finishBlock(entry, block.getService(), block.getHorizonMs()));
  }
}
