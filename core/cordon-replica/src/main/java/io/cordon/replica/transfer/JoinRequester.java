package io.cordon.replica.transfer;

import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Join;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;

/**
 * Tells the log that a learner has caught up, and that a crash would not lose its copy. A complete
 * learner repeats that only if a vacancy waits for it.
 *
 * <p>The first request binds the id to the copy, and only later ones have the checkpoint's order
 * hash. Otherwise one copy's join and another copy's results could be evidence against a correct
 * host.
 */
public final class JoinRequester {
  private static final long REPEAT_INTERVAL_MS = 200;

  public static final long MAX_JOIN_LAG_MS = 300;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final ReplicaStore store;
  private final ExecutionPipeline execution;
  private final CheckpointTracker checkpoints;

  private long nextRequestMs = Long.MIN_VALUE;

  private boolean requestedAsBound;

  public JoinRequester(
      ReplicaContext context,
      ReplicaRole role,
      ReplicaStore store,
      ExecutionPipeline execution,
      CheckpointTracker checkpoints) {
    this.context = context;
    this.role = role;
    this.store = store;
    this.execution = execution;
    this.checkpoints = checkpoints;
  }

  public void requestJoin() {
    if (!role.isCandidate()
        || (role.isHolder() && role.isSpare())
        || (context.getNowMs() < nextRequestMs && requestedAsBound == role.isBound())
        || !execution.isCaughtUp()
        || execution.getLagMs() > MAX_JOIN_LAG_MS
        || checkpoints.hasDroppedListedState()
        || !canReportOwnRoots()
        || !(checkpoints.getLastAgreed() instanceof Checkpoint checkpoint)
        || checkpoint.getHeight() > execution.getReleasedHeight()
        || !store.isWritable()) {
      return;
    }
    if (store.isBindingDurable()) {

      requestedAsBound = role.isBound();
      nextRequestMs =
          context.getNowMs()
              + (role.isSpare()
                  ? context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS)
                  : REPEAT_INTERVAL_MS);
      submitJoin(checkpoint);
    } else {
      store.bindId(this::requestJoin);
    }
  }

  public void repeatJoin() {
    nextRequestMs = Long.MIN_VALUE;
    requestJoin();
  }

  /**
   * A member can dissent only from a checkpoint that is not settled. A candidate refutes any other.
   */
  private boolean canReportOwnRoots() {
    return !(checkpoints.getFirstDisputed() instanceof Checkpoint disputed)
        || role.getGroup().getDisputedHeightsList().contains(disputed.getHeight());
  }

  private void submitJoin(Checkpoint checkpoint) {
    Join.Builder join =
        Join.newBuilder()
            .setReplicaId(role.getReplicaId())
            .setCopyId(store.getPartition())
            .setCheckpointHeight(checkpoint.getHeight())
            .setCheckpointStateRoot(checkpoint.getStateRoot())
            .setHeight(execution.getExecutedHeight());
    if (role.isBound()) {
      join.setCheckpointOrderHash(checkpoint.getOrderHash());
    }
    context.outbox.getPayload().addJoins(join);
  }
}
