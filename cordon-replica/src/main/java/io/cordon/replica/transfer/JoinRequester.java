package io.cordon.replica.transfer;

import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Join;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;

/**
 * Asks for a candidate to join once it has caught up and a crash would not lose its copy.
 *
 * <p>The first request binds the id to the copy, and only later ones have the checkpoint's order
 * hash. Otherwise one copy's join and another copy's results could be evidence against a correct
 * host.
 */
public final class JoinRequester {
  private static final long REPEAT_INTERVAL_MS = 200;

  /** A spare asks only to show that it is alive, well within the lifetime of a candidate. */
  private static final long SPARE_REPEAT_INTERVAL_MS = 5_000;

  public static final long MAX_JOIN_LAG_MS = 300;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final ReplicaStore store;
  private final ExecutionPipeline execution;
  private final CheckpointTracker checkpoints;
  private final BaseStateLoader loader;
  private long nextRequestMs = Long.MIN_VALUE;
  private boolean requestedAsSpare;
  private boolean requestedAsBound;

  public JoinRequester(
      ReplicaContext context,
      ReplicaRole role,
      ReplicaStore store,
      ExecutionPipeline execution,
      CheckpointTracker checkpoints,
      BaseStateLoader loader) {
    this.context = context;
    this.role = role;
    this.store = store;
    this.execution = execution;
    this.checkpoints = checkpoints;
    this.loader = loader;
    loader.setDurabilityListener(this::requestJoin);
  }

  public void requestJoin() {
    if (!role.isCandidate()
        || (context.getNowMs() < nextRequestMs
            && requestedAsSpare == role.isSpare()
            && requestedAsBound == role.isBound())
        || loader.getState() != DataState.LOADED
        || !execution.isCaughtUp()
        || execution.getLagMs() > MAX_JOIN_LAG_MS
        || !canReportOwnRoots()
        || !(checkpoints.getLastAgreed() instanceof Checkpoint checkpoint)
        || !store.isWritable()) {
      return;
    }
    if (store.isBindingDurable()) {
      requestedAsSpare = role.isSpare();
      requestedAsBound = role.isBound();
      nextRequestMs =
          context.getNowMs() + (requestedAsSpare ? SPARE_REPEAT_INTERVAL_MS : REPEAT_INTERVAL_MS);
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
