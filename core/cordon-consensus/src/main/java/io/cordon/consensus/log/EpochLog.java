package io.cordon.consensus.log;

import io.cordon.consensus.Commit;
import io.cordon.consensus.CommitOutcome;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.commit.Certifier;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.commit.LogCheckpoint;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.intake.BlockIntake;
import io.cordon.consensus.intake.CompactBlocks;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.proto.StatementAttestation;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.HostContext;
import org.jspecify.annotations.Nullable;

/** The in-memory log of one epoch, from its start or from a snapshot. */
public final class EpochLog {
  /** These two bound the retained blocks even if the application asks for no checkpoint. */
  public static final int MAX_CHECKPOINT_INTERVAL_ROUNDS = 400;

  static final int MAX_CHECKPOINT_INTERVAL_BYTES = 16 << 20;

  /** The rounds after its decision in which the last commit's blocks reach every validator. */
  private static final int MAX_FINAL_ROUNDS = 64;

  public final Committer committer;
  public final Dag dag;
  public final BlockIntake intake;
  public final CompactBlocks compactBlocks;
  public final Certifier certifier;

  private final CommitMetrics metrics;
  private long checkpointRound;
  private long payloadBytesSinceCheckpoint;
  private @Nullable LogCheckpoint finalCheckpoint;
  private long finalRound = Long.MAX_VALUE;

  EpochLog(
      HostContext context,
      Roster roster,
      ConsensusState state,
      BlockIntake.Listener listener,
      CommitMetrics metrics) {
    this.metrics = metrics;
    committer = new Committer(roster, state);
    dag = committer.getDag();
    intake = new BlockIntake(context, dag, listener);
    compactBlocks = new CompactBlocks(dag, intake);
    certifier =
        new Certifier(context, roster, state.getCommitIndex(), metrics.getDivergenceCounter());
    checkpointRound = state.getRound();
  }

  /** Applies the decided commits up to {@code lastIndex}, or to the one that ends the epoch. */
  void applyCommits(LogApplication application, long lastIndex) {
    do {
      long startIndex = committer.getCommitIndex();
      while (finalCheckpoint == null && committer.getCommitIndex() < lastIndex) {
        Commit commit = committer.tryCommit();
        if (commit == null) {
          break;
        }
        metrics.measureCost(() -> applyCommit(commit, application));
        metrics.recordCommit(commit, committer);
      }
      if (committer.getCommitIndex() == startIndex) {
        return;
      }
    } while (intake.releaseAboveGarbage());
  }

  private void applyCommit(Commit commit, LogApplication application) {
    CommitOutcome outcome = application.applyCommit(commit);
    commit.blocks().forEach(block -> payloadBytesSinceCheckpoint += block.payload().size());
    if (outcome.checkpoint()
        || commit.index() == committer.getTimelines().getFirstCommitIndex()
        || payloadBytesSinceCheckpoint >= MAX_CHECKPOINT_INTERVAL_BYTES
        || outcome.nextMembership() != null
        || committer.getCommittedRound() >= checkpointRound + MAX_CHECKPOINT_INTERVAL_ROUNDS) {
      checkpointRound = committer.getCommittedRound();
      payloadBytesSinceCheckpoint = 0;
      LogCheckpoint checkpoint =
          new LogCheckpoint(
              committer.saveState(), application.createSnapshot(), outcome.nextMembership());
      certifier.addCheckpoint(checkpoint);
      if (outcome.nextMembership() != null) {
        finalCheckpoint = checkpoint;
        finalRound = dag.getQuorumRound() + MAX_FINAL_ROUNDS;
      }
    }
  }

  public long getEpoch() {
    return dag.getRoster().getEpoch();
  }

  /**
   * Returns the checkpoint of the epoch's last commit, once it is applied. The DAG keeps growing
   * until that commit is certified, so that every correct domain can decide and attest it.
   */
  public @Nullable LogCheckpoint getFinalCheckpoint() {
    return finalCheckpoint;
  }

  /**
   * Returns whether the epoch needs no further block. Hostile domains can create blocks and
   * withhold their attestations, and nothing is pruned while the epoch waits for other attesters.
   */
  public boolean isComplete() {
    return dag.getQuorumRound() >= finalRound;
  }

  /** Counts an attestation that is in no block, if it is a new one of the epoch's last commit. */
  public boolean tryCountFinalAttestation(int domain, StatementAttestation entry)
      throws InvalidMessageException {
    if (!(getFinalCheckpoint() instanceof LogCheckpoint last)
        || entry.getCommitIndex() != last.state.getCommitIndex()
        || last.isAttestedBy(domain)) {
      return false;
    }
    Block.validateAttestation(dag.getRoster(), domain, entry);
    certifier.recordAttestation(domain, entry);
    return true;
  }
}
