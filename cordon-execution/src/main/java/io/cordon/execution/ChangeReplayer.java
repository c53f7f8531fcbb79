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

/**
 * Executes verified blocks on an earlier state of their object. The service's entries and the
 * chain's head become those that the cluster had. The root differs, because the cluster also stored
 * the results of reads. It is for one thread.
 */
public final class ChangeReplayer {
  private static final int CHANGES_PER_COMMIT = 1 << 14;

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
   * Executes the block after the head. After an exception, discard the replayer.
   *
   * @param service the code of the block's service version
   * @throws InvalidMessageException unless the execution gives the same block
   */
  public void replayBlock(ChangeBlock block, Service service) throws InvalidMessageException {
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setObject(object)
            .setHeight(block.getHeight())
            .setLogTimeMs(block.getLogTimeMs())
            .build();
    ChangeRecorder recorder = new ChangeRecorder(pending, cluster.getClusterId(), object);
    if (ExpiryHorizon.findRetentionMs(service, block.getService()).isPresent()) {
      pending.putEntry(ExpiryHorizon.KEY, ExpiryHorizon.encodeHorizon(block.getHorizonMs()));
    }
    for (Change change : block.getChangesList()) {
      Request request = change.getRequest();
      Client caller =
          Client.newBuilder()
              .setId(request.getClient())
              .addAllRolesValue(change.getRolesValueList())
              .build();
      ServiceCall call =
          new ServiceCall(
              pending,
              entry,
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
        pending.putEntry(
            KeyHash.hashRequestKey(request.getClient(), request.getRequestId()), storedResult);
      }
    }
    EncodedBlock replayed = recorder.finishBlock(entry, block.getService(), block.getHorizonMs());
    if (replayed == null || !replayed.block().equals(block)) {
      throw new InvalidMessageException(
          "replaying block %d (height %d) of object %d after block %d gives other results, writes or previous digests than the cluster recorded",
          block.getSequence(), block.getHeight(), object, recorder.getStartHead().getSequence());
    }
    pendingCount += block.getChangesCount();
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
}
