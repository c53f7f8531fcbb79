package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.protocol.Batches;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Vote;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Gives heights to batches that have a quorum of votes or are published inline. */
final class Ordering {
  /** Bounds the batches that one piece of wrong-execution evidence must hold. */
  static final int MAX_CHECKPOINT_DISTANCE = 128;

  /** An object whose members certify nothing stops ordering at these limits. */
  static final int MAX_UNCERTIFIED_HEIGHTS = 4096;

  private static final int MAX_PENDING_CHECKPOINTS = 256;

  /** A height that stays pending pins every later certified checkpoint. */
  private static final int MAX_CERTIFIED_CHECKPOINTS = 512;

  private record VotedBatch(int object, VoteTallies.Key key) {}

  /** The voters of each batch that has reached its quorum in the commit that is being applied. */
  private final Map<VotedBatch, Long> quorumVoterMasks = new LinkedHashMap<>();

  private final ClusterState state;
  private final Suspicion suspicion;
  private final Budgets budgets;
  private final long checkpointIntervalMs;

  /** Twice the batch lifetime, for proposers that estimate log time with their own clock. */
  private final long maxExpiryDistanceMs;

  Ordering(ClusterState state, Suspicion suspicion, Budgets budgets) {
    this.state = state;
    this.suspicion = suspicion;
    this.budgets = budgets;
    checkpointIntervalMs = state.cluster.getParameters().getCheckpointIntervalMs();
    maxExpiryDistanceMs = 2L * state.cluster.getParameters().getBatchLifetimeMs();
  }

  void applyVote(DomainBlock block, Vote vote) {
    GroupState group = state.findGroupOfReplica(vote.getReplicaId());
    Replica voter = group == null ? null : group.findMember(vote.getReplicaId(), block.domain());
    if (group == null
        || voter == null
        || vote.getBatchDigest().size() != Digests.DIGEST_BYTES
        || !isValidExpiry(vote.getExpiryMs())) {
      return;
    }
    suspicion.noteReplicaHeard(block, group, voter);
    OrderedBatch ordered = group.chain.findByDigest(vote.getBatchDigest());
    if (ordered != null) {
      ordered.voterMask |= voter.isAccountable(ordered.entry.getHeight()) ? voter.voterMask : 0;
      return;
    }
    VoteTallies.Key key = new VoteTallies.Key(vote.getBatchDigest(), vote.getExpiryMs());
    VotedBatch batch = new VotedBatch(group.object, key);
    if (quorumVoterMasks.get(batch) instanceof Long voterMask) {
      quorumVoterMasks.put(batch, voterMask | voter.voterMask);
    } else if (group.tallies.addVote(key, voter) >= group.getQuorum() && canOrder(group)) {
      quorumVoterMasks.put(batch, group.tallies.removeTally(key));
    }
  }

  /** Follows the last block of a commit, so that the votes beyond a batch's quorum count too. */
  void orderVotedBatches() {
    quorumVoterMasks.forEach(
        (batch, voterMask) -> {
          GroupState group = state.groups.get(batch.object());
          ByteString digest = batch.key().batchDigest();
          if (group.chain.findByDigest(digest) instanceof OrderedBatch ordered) {
            ordered.voterMask |= voterMask;
          } else if (canOrder(group)) {
            boolean authenticated = isAuthenticated(group, voterMask, batch.key().expiryMs());
            appendEntry(
                group,
                OrderEntry.newBuilder().setBatchDigest(digest).setAuthenticated(authenticated),
                voterMask);
          }
        });
    quorumVoterMasks.clear();
  }

  /**
   * Returns whether the voters include a correct member, if the group has any, and that member
   * authenticated the batch under the configuration in force. A member votes only for an expiry
   * within {@code maxExpiryDistanceMs} of its own log time, so for a later one it knew the change.
   */
  private boolean isAuthenticated(GroupState group, long voterMask, long expiryMs) {
    int voterCount = Long.bitCount(voterMask);
    int groupSize = Math.max(group.getView().getReplicaCount(), group.members.size());
    return (voterCount >= groupSize || voterCount > state.roster.getMaxFaulty())
        && expiryMs > state.progress.getLastConfigChangeLogTimeMs() + maxExpiryDistanceMs;
  }

  /** Orders the batch unless it has a height already, and makes the members owe their headers. */
  void applyInlineBatch(int domain, Batch batch) {
    GroupState group = state.findGroup(batch.getObject());
    if (group == null
        || group.findMember(batch.getProposerReplicaId(), domain) == null
        || !isValidExpiry(batch.getExpiryMs())
        || !Batches.isWithinLimits(batch)
        || !canOrder(group)) {
      return;
    }
    ByteString digest = MessageDigests.hashBatch(batch);
    OrderedBatch ordered = group.chain.findByDigest(digest);
    if ((ordered != null && ordered.inline)
        || !budgets.tryChargeInlineBatch(domain, batch, group.members.size())) {
      return;
    }
    if (ordered == null) {
      long voterMask = group.tallies.removeTally(new VoteTallies.Key(digest, batch.getExpiryMs()));
      ordered = appendEntry(group, OrderEntry.newBuilder().setBatchDigest(digest), voterMask);
    }
    ordered.inline = true;
    publishBatch(group, ordered, batch);
    long height = ordered.entry.getHeight();
    for (Replica member : group.members) {
      if (member.isAccountable(height)) {
        state.addObligation(group, member, ObligationKind.OBLIGATION_KIND_INLINE_HEADER, height);
      }
    }
  }

  /** Sends the batch to the group's hosts and releases its voters from publishing it. */
  void publishBatch(GroupState group, OrderedBatch ordered, Batch batch) {
    long height = ordered.entry.getHeight();
    ordered.published = true;
    if (height > group.checkpoints.getLatestHeight()) {
      ordered.content = batch;
    }
    for (Replica member : group.members) {
      member.removeOwedItem(ObligationKind.OBLIGATION_KIND_BATCH, height);
      member.lackedHeights.remove(height);
    }
    state.changes.getGroupUpdate(group).addBatches(batch);
    state.changes.markGroupChanged(group);
  }

  /** Orders an empty batch if no request has come to carry a checkpoint that is due. */
  void checkpointIdleObject(GroupState group) {
    OrderChain chain = group.chain;
    boolean uncovered = chain.checkpointRequired || chain.getHeight() > chain.lastCheckpointHeight;
    if (uncovered
        && group.hasQuorum()
        && hasRoomForCheckpoint(group)
        && state.getLogTimeMs() - chain.lastCheckpointLogTimeMs >= 2 * checkpointIntervalMs) {
      orderEmptyBatch(group, OrderEntry.newBuilder().setCheckpoint(true));
    }
  }

  /** Orders the entry that abandons {@code height}. Its batch can no longer be demanded. */
  void orderAbandonment(GroupState group, long height) {
    Objects.requireNonNull(group.chain.findByHeight(height)).published = true;
    orderEmptyBatch(group, OrderEntry.newBuilder().setAbandonedHeight(height));
  }

  private void orderEmptyBatch(GroupState group, OrderEntry.Builder entry) {
    Batch emptyBatch = Batch.newBuilder().setObject(group.object).build();
    entry.setBatchDigest(MessageDigests.hashBatch(emptyBatch));
    publishBatch(group, appendEntry(group, entry, /* voterMask= */ 0), emptyBatch);
  }

  private boolean isValidExpiry(long expiryMs) {
    return expiryMs >= state.getLogTimeMs()
        && expiryMs <= state.getLogTimeMs() + maxExpiryDistanceMs;
  }

  private static boolean hasRoomForCheckpoint(GroupState group) {
    return group.checkpoints.pending.size() < MAX_PENDING_CHECKPOINTS
        && group.checkpoints.certified.size() < MAX_CERTIFIED_CHECKPOINTS;
  }

  private static boolean canOrder(GroupState group) {
    return group.hasQuorum()
        && group.chain.getHeight() - group.checkpoints.getLatestHeight() < MAX_UNCERTIFIED_HEIGHTS
        && hasRoomForCheckpoint(group);
  }

  private OrderedBatch appendEntry(GroupState group, OrderEntry.Builder entry, long voterMask) {
    OrderChain chain = group.chain;
    boolean checkpoint =
        entry.getCheckpoint()
            || chain.getHeight() == 0
            || chain.getHeight() + 1 - chain.lastCheckpointHeight >= MAX_CHECKPOINT_DISTANCE
            || state.getLogTimeMs() - chain.lastCheckpointLogTimeMs >= checkpointIntervalMs;
    long configVersion = state.configs.getCurrent().getVersion();
    entry
        .setView(group.getView().getNumber())
        .setLogTimeMs(state.getLogTimeMs())
        .setConfigDigest(state.configs.getDigest(configVersion))
        .setCheckpoint(checkpoint);
    OrderedBatch ordered = chain.appendEntry(entry, configVersion, voterMask);
    state.changes.getGroupUpdate(group).addEntries(ordered.entry);
    if (checkpoint) {
      startCheckpoint(group);
    }
    return ordered;
  }

  private void startCheckpoint(GroupState group) {
    OrderHead head = group.chain.getHead();
    group.chain.lastCheckpointHeight = head.getHeight();
    group.chain.lastCheckpointLogTimeMs = state.getLogTimeMs();
    group.chain.checkpointRequired = false;
    group.checkpoints.pending.put(
        head.getHeight(),
        PendingCheckpoint.newBuilder()
            .setQuorum(group.getQuorum())
            .setCheckpoint(
                Checkpoint.newBuilder()
                    .setHeight(head.getHeight())
                    .setView(group.getView().getNumber())
                    .setOrderHash(head.getOrderHash())));
    for (Replica member : group.members) {
      state.addObligation(
          group, member, ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER, head.getHeight());
    }
  }
}
