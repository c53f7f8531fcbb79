package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.ExecutionProver.Forged;
import io.cordon.replica.ExecutionProver.Outcome;
import io.cordon.replica.ExecutionProver.Proven;
import io.cordon.replica.ExecutionProver.Unproven;
import org.jspecify.annotations.Nullable;

/**
 * Proves wrong a checkpoint that a captured group certified, so that the log voids it. The evidence
 * runs from a signer's header at the last agreed checkpoint to its header at the wrong one. It is
 * stored, because the log publishes those headers once, and repeated until the checkpoint is void.
 */
final class CheckpointDispute {
  private static final long RETRY_INTERVAL_MS = 500;
  private static final long REPEAT_INTERVAL_MS = 5_000;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final CheckpointTracker checkpoints;
  private final ExecutionProver prover;
  private final HeaderArchive archive;
  private final Storage storage;
  private final StorageKey evidenceKey;
  private @Nullable Evidence evidence;
  private long nextAttemptMs = Long.MIN_VALUE;
  private boolean stopped;

  CheckpointDispute(
      ReplicaContext context,
      ReplicaRole role,
      CheckpointTracker checkpoints,
      ExecutionProver prover,
      HeaderArchive archive) {
    this.context = context;
    this.role = role;
    this.checkpoints = checkpoints;
    this.prover = prover;
    this.archive = archive;
    storage = context.environment.getLogStorage();
    evidenceKey = new StorageKey(Table.REPLICA_STATE, role.getPartition(), 1);
    if (storage.get(evidenceKey) instanceof ByteString bytes) {
      evidence = Messages.parseTrusted(Evidence.parser(), bytes);
    }
  }

  void handleTick() {
    Checkpoint agreed = checkpoints.getLastAgreed();
    Checkpoint disputed = checkpoints.getFirstDisputed();
    if (evidence != null && agreed != null && isObsolete(evidence, disputed)) {
      evidence = null;
      storage.delete(evidenceKey);
    }
    if (disputed == null || context.getNowMs() < nextAttemptMs) {
      return;
    }
    nextAttemptMs = context.getNowMs() + RETRY_INTERVAL_MS;
    if (evidence != null) {
      accuseGroup(evidence);
    } else if (agreed != null) {
      startProof(agreed, disputed);
    }
  }

  void stopDispute() {
    stopped = true;
  }

  private static boolean isObsolete(Evidence proof, @Nullable Checkpoint disputed) {
    return disputed == null
        || proof.getWrongExecution().getDisputed().getHeader().getHeight() != disputed.getHeight();
  }

  private void startProof(Checkpoint agreed, Checkpoint disputed) {
    boolean needsStart = disputed.getHeight() > 1;
    for (long replicaId : archive.getReplicaIds()) {
      SignedHeader start = needsStart ? findHeader(replicaId, agreed) : null;
      if (findHeader(replicaId, disputed) instanceof SignedHeader wrong
          && (start != null || !needsStart)) {
        prover.proveHeader(start, wrong, this::handleOutcome);
        return;
      }
    }
  }

  private @Nullable SignedHeader findHeader(long replicaId, Checkpoint checkpoint) {
    return archive.findHeader(replicaId, checkpoint.getHeight()) instanceof SignedHeader header
            && header.getHeader().getStateRoot().equals(checkpoint.getStateRoot())
            && header.getHeader().getOrderHash().equals(checkpoint.getOrderHash())
        ? header
        : null;
  }

  private void handleOutcome(Outcome outcome) {
    switch (outcome) {
      case Proven(Evidence proof) -> {
        if (evidence == null && !stopped) {
          evidence = proof;
          storage.put(evidenceKey, proof.toByteString());
          context.metrics.accusations.accept(1);
          accuseGroup(proof);
        }
      }
      case Forged(SignedHeader forged) -> {
        archive.removeHeader(forged);
        nextAttemptMs = context.getNowMs();
      }
      case Unproven _ -> nextAttemptMs = context.getNowMs() + REPEAT_INTERVAL_MS;
    }
  }

  private void accuseGroup(Evidence proof) {
    nextAttemptMs = context.getNowMs() + REPEAT_INTERVAL_MS;
    context.outputs.submitAccusation(proof);
  }
}
