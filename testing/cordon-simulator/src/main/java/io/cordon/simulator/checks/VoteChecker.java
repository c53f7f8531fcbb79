package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.node.Node;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** Checks the votes and joins that one process of a correct host submits. */
public final class VoteChecker {
  /** A replica has caught up once it has executed all that was ordered this long before. */
  private static final long MAX_LAG_ACTIVE_MS = 2_000;

  private final SimulatedHost host;
  private final ShardHistories histories;
  private final LongUnaryOperator executedHeights;
  private final Map<ByteString, ByteString> digestsByStoredValue = new HashMap<>();
  private final Set<Long> caughtUpReplicaIds = new HashSet<>();
  private long firstUpdateActiveTimeMs = -1;

  VoteChecker(SimulatedHost host, ShardHistories histories, LongUnaryOperator executedHeights) {
    this.executedHeights = executedHeights;
    this.host = host;
    this.histories = histories;
  }

  /** Records the active time of a cluster state that the process has received. */
  public void observeActiveTime(long activeTimeMs) {
    if (firstUpdateActiveTimeMs < 0) {
      firstUpdateActiveTimeMs = activeTimeMs;
    }
  }

  /**
   * Checks a replica's first vote at its cast. Its copy can be reopened before the vote is sent.
   */
  public void checkCastVote(Vote vote) {
    long replicaId = vote.getReplicaId();
    if (!Endorsements.isEndorserId(replicaId) && caughtUpReplicaIds.add(replicaId)) {
      checkCaughtUp(replicaId);
    }
  }

  public void checkSentVote(Vote vote) {
    long replicaId = vote.getReplicaId();
    boolean isStorageVote = Endorsements.isEndorserId(replicaId);
    Invariant.DURABLE_BEFORE_VOTE.checkCondition(
        isDurable(
            isStorageVote ? Table.PROPOSED_BATCHES : Table.REPLICA_BATCHES, vote.getBatchDigest()),
        "replica %d on host %d votes for a batch that a crash would lose",
        replicaId,
        host.getIndex());
    // A vote that bypassed the submission listener is checked now.
    checkCastVote(vote);
  }

  void checkJoin(Join join) {
    long executedHeight = executedHeights.applyAsLong(join.getReplicaId());
    Invariant.CAUGHT_UP_BEFORE_JOIN.checkCondition(
        join.getHeight() <= executedHeight,
        "replica %d on host %d asks to join at height %d, but has executed %d",
        join.getReplicaId(),
        host.getIndex(),
        join.getHeight(),
        executedHeight);
  }

  private void checkCaughtUp(long replicaId) {
    ShardHistories.PlacedReplica placed = histories.findPlacedReplica(replicaId);
    if (placed == null || placed.member().getHost() != host.getIndex()) {
      throw new InvariantViolation(
          Invariant.CAUGHT_UP_BEFORE_VOTE,
          "replica %d votes on host %d, where the log has not placed it",
          replicaId,
          host.getIndex());
    }
    long startActiveTimeMs = Math.max(firstUpdateActiveTimeMs, placed.startActiveTimeMs());
    long requiredHeight =
        histories.findHeightAt(
            ReplicaIds.getShard(replicaId), startActiveTimeMs - MAX_LAG_ACTIVE_MS);
    long executedHeight = executedHeights.applyAsLong(replicaId);
    Invariant.CAUGHT_UP_BEFORE_VOTE.checkCondition(
        executedHeight >= requiredHeight,
        "replica %d on host %d votes at executed height %d, expected at least %d",
        replicaId,
        host.getIndex(),
        executedHeight,
        requiredHeight);
  }

  /**
   * A vote or join can leave just after its replica has ended; it is then not checked by height.
   */
  static long getExecutedHeight(Node node, long replicaId) {
    return node.getStatus().getReplicasList().stream()
        .filter(status -> status.getReplicaId() == replicaId)
        .mapToLong(ReplicaStatus::getExecutedHeight)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private boolean isDurable(Table table, ByteString digest) {
    for (ByteString value :
        host.getLogStorage().getDurableEntries(table).descendingMap().values()) {
      ByteString storedDigest =
          digestsByStoredValue.computeIfAbsent(
              value, bytes -> histories.addBatch(Messages.parseTrusted(Batch.parser(), bytes)));
      if (storedDigest.equals(digest)) {
        return true;
      }
    }
    return false;
  }
}
