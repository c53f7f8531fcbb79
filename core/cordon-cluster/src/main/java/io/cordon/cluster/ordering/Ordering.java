package io.cordon.cluster.ordering;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.cluster.proto.SplitRecord.Stage;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ConfirmedHolders;
import io.cordon.cluster.state.DepartingHosts;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.OrderChain;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.cluster.suspicion.Suspicion;
import io.cordon.protocol.Batches;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.HeaderMarker;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Payload;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives heights to batches that have a quorum of votes, and that a correct host stores. */
public final class Ordering {
  /** Bounds the batches that one piece of wrong-execution evidence must hold. */
  static final int MAX_CHECKPOINT_DISTANCE = 128;

  /** A proof from a join covers up to six checkpoints, and at most 4,096 heights. */
  private static final int MAX_RESERVE_DISTANCE = 512;

  /** The state proof for this many KiB of requests still fits in one piece of evidence. */
  static final int MAX_CHECKPOINT_KIB = 512;

  /** How long a batch that asks for it waits, after its quorum, for the remaining votes. */
  public static final int MAX_WAIT_COMMITS = 3;

  /** A shard whose members certify nothing stops ordering at these limits. */
  public static final int MAX_UNCERTIFIED_HEIGHTS = 4096;

  private static final int MAX_PENDING_CHECKPOINTS = 256;

  /** The last this many of them must outlast an unconfirmed checkpoint. */
  private static final int RESERVED_CHECKPOINTS = MAX_PENDING_CHECKPOINTS / 2;

  /** A height that stays pending pins every later certified checkpoint. */
  private static final int MAX_CERTIFIED_CHECKPOINTS = 512;

  /**
   * With 4 MiB that some member has not reported, a shard orders 128 KiB/s for each correct witness
   * that a majority of complaints needs. Voters can choose to serve only those.
   */
  private static final int MAX_UNTHROTTLED_PENDING = 8;

  private static final long PENDING_INTERVAL_MS = 4_000;

  /** With 1.5 MiB that no quorum has reported, it orders 256 KiB/s at most. */
  private static final int MAX_UNTHROTTLED_UNCERTIFIED = 3;

  private static final long UNCERTIFIED_INTERVAL_MS = 2_000;

  private final CommitVotes votes;
  private final BundleVotes bundleVotes;
  private final BatchHolders holders;
  private final ClusterState state;
  private final Suspicion suspicion;
  private final long checkpointIntervalMs;
  private final Parameters parameters;

  public Ordering(ClusterState state, Suspicion suspicion) {
    this.state = state;
    this.suspicion = suspicion;
    votes = new CommitVotes(InitialShard.getMaxShardCount(state.cluster.getGenesis()));
    bundleVotes = new BundleVotes(state, votes);
    holders = new BatchHolders(state);
    checkpointIntervalMs = state.cluster.getParameters().getCheckpointIntervalMs();
    parameters = state.cluster.getParameters();
  }

  public void collectVotes(DomainBlock block, Payload payload) {
    votes.addVotes(block, payload);
    bundleVotes.collectVotes(block, payload);
  }

  /** Follows the last block of a commit, so that the votes beyond a batch's quorum count too. */
  public void orderVotedBatches() {
    bundleVotes.expandVotes();
    LinkedHashMap<VoteTallies.Key, Voters> votersByBatch = new LinkedHashMap<>();
    for (int shard = 0; shard < state.groups.size(); shard++) {
      GroupState group = state.groups.get(shard);
      if (votes.getFirstVote(shard) != CommitVotes.NO_VOTE) {
        mergeVotes(group, votersByBatch);
        while (!votersByBatch.isEmpty()) {
          Map.Entry<VoteTallies.Key, Voters> batch = votersByBatch.pollFirstEntry();
          if (!batch.getValue().isEmpty()) {
            applyVotes(group, batch.getKey(), batch.getValue());
          }
        }
        if (holders.requiresEndorsements(group) && !state.isEnabled(ProtocolFeature.LEARNERS)) {
          applyStorageVotes(group);
        }
      }
      for (VoteTallies.Key key : group.tallies.listDueTallies(state.progress.getCommitIndex())) {
        if (isValidExpiry(key.expiryMs())) {
          applyVotes(group, key, new Voters());
        }
      }
    }
    votes.clear();
  }

  /**
   * Adds the group's valid votes to {@code votersByBatch}. A run of equal keys needs one lookup.
   */
  private void mergeVotes(GroupState group, Map<VoteTallies.Key, Voters> votersByBatch) {
    Voters voters = null;
    int previous = CommitVotes.NO_VOTE;
    for (int vote = votes.getFirstVote(group.shard);
        vote != CommitVotes.NO_VOTE;
        vote = votes.getNextVote(vote)) {
      List<BundleVoter> bundleVoters = votes.getBundleVoters(vote);
      if (!isValidExpiry(votes.getExpiryMs(vote))
          || (bundleVoters == null
              && !isVoter(group, votes.getReplicaId(vote), votes.getBlock(vote).domain()))) {
        continue;
      }
      if (voters == null || !votes.haveSameKey(previous, vote)) {
        voters = votersByBatch.computeIfAbsent(votes.createKey(vote), _ -> new Voters());
      }
      previous = vote;
      if (bundleVoters != null) {
        addBundleVoters(group, voters, bundleVoters, votes.getBatchBit(vote));
      } else if (votes.getReplicaId(vote) == Endorsements.getEndorserId(group.shard)) {
        int domain = votes.getBlock(vote).domain();
        if (!DepartingHosts.isFencedDomain(state, group, domain)) {
          voters.storageDomains.set(domain);
        }
      } else {
        addVoter(
            group,
            voters,
            votes.getBlock(vote),
            group.findMember(votes.getReplicaId(vote)),
            votes.isByProposer(vote));
      }
    }
  }

  /**
   * Returns whether {@code replicaId} is that of a member, a learner or an endorser of {@code
   * domain}.
   */
  private boolean isVoter(GroupState group, long replicaId, int domain) {
    return group.findMember(replicaId, domain) != null
        || (state.isEnabled(ProtocolFeature.LEARNERS)
            && (group.findCandidate(replicaId, domain) != null
                || (replicaId == Endorsements.getEndorserId(group.shard)
                    && holders.requiresEndorsements(group))));
  }

  private void addBundleVoters(
      GroupState group, Voters voters, List<BundleVoter> bundleVoters, int batchBit) {
    for (BundleVoter voter : bundleVoters) {
      if ((voter.batchMask() & batchBit) == 0) {
        continue;
      }
      int domain = voter.block().domain();
      if (group.getCandidateHost(domain) == voter.host()) {
        if (!isIncompleteLearner(group, domain)) {
          addVoter(group, voters, voter.block(), /* member= */ null, voter.byProposer());
        }
      } else if (group.findMemberInDomain(domain) instanceof MemberState member
          && member.host == voter.host()) {
        addVoter(group, voters, voter.block(), member, voter.byProposer());
      }
    }
  }

  /** Such a learner casts no vote, so a bundled one of its host is that of a retired copy. */
  private boolean isIncompleteLearner(GroupState group, int domain) {
    return state.isEnabled(ProtocolFeature.CURRENT_BUNDLE_VOTERS)
        && group.findCandidateInDomain(domain) instanceof CandidateRecord.Builder learner
        && !Candidates.isComplete(learner);
  }

  /** Adds {@code member} or, if that is null, the learner of the block's domain. */
  private void addVoter(
      GroupState group,
      Voters voters,
      DomainBlock block,
      @Nullable MemberState member,
      boolean byProposer) {
    if (member != null) {
      suspicion.recordReplicaHeard(block, member);
      voters.voterMask |= member.voterMask;
      voters.proposerMask |= byProposer ? member.voterMask : 0;
    } else {
      int host = group.getCandidateHost(block.domain());
      suspicion.recordLearnerHeard(block, host);
      if (DepartingHosts.isFencedVoter(state, group, host)) {
        return;
      }
      voters.storageDomains.set(block.domain());
      if (byProposer) {
        voters.learnerProposerDomains.set(block.domain());
      }
    }
  }

  /**
   * Without {@link ProtocolFeature#LEARNERS}, storage votes count one at a time, after the
   * members'.
   */
  private void applyStorageVotes(GroupState group) {
    for (int vote = votes.getFirstVote(group.shard);
        vote != CommitVotes.NO_VOTE;
        vote = votes.getNextVote(vote)) {
      if (votes.getReplicaId(vote) != Endorsements.getEndorserId(group.shard)
          || !isValidExpiry(votes.getExpiryMs(vote))) {
        continue;
      }
      VoteTallies.Key key = votes.createKey(vote);
      if (group.chain.findHeight(key.batchDigest()) == OrderChain.NO_HEIGHT) {
        BitSet domains = new BitSet();
        domains.set(votes.getBlock(vote).domain());
        group.tallies.addStorageVotes(key, domains);
        if (Long.bitCount(group.tallies.getVoterMask(key)) >= group.getQuorum()) {
          applyVotes(group, key, new Voters());
        }
      }
    }
  }

  private void applyVotes(GroupState group, VoteTallies.Key key, Voters voters) {
    long height = group.chain.findHeight(key.batchDigest());
    if (height != OrderChain.NO_HEIGHT) {
      long accountableMask = 0;
      for (MemberState member : group.members) {
        accountableMask |= member.isAccountable(height) ? member.voterMask : 0;
      }
      group.chain.addVoters(height, key.batchKib(), voters.voterMask & accountableMask);
      return;
    }
    long commitIndex = state.progress.getCommitIndex();
    long voterMask = voters.voterMask | group.tallies.getVoterMask(key);
    int voterCount = Long.bitCount(voterMask);
    boolean hasQuorum = voterCount >= group.getQuorum() && canOrder(group);
    boolean stored = hasQuorum && holders.hasEnoughHolders(group, key, voterMask, voters);
    boolean throttled =
        stored
            && (group.placement.getLacksHolders()
                || group.split.getStage() == Stage.PAUSED
                || isThrottled(group));
    if (stored && !throttled && !awaitsVotes(group, key, voterCount)) {
      group.tallies.removeTally(key);
      appendEntry(
          group,
          OrderEntry.newBuilder()
              .setBatchDigest(key.batchDigest().toByteString())
              .setBatchKib(key.batchKib())
              .setAuthenticated(isAuthenticated(group, voterCount, key.expiryMs())),
          voterMask);
      DepartingHosts.recordOrderedBatch(state, group);
      return;
    }
    group.tallies.addVotes(key, voters.voterMask, voters.proposerMask, commitIndex);
    if (!voters.storageDomains.isEmpty()) {
      voters.learnerProposerDomains.stream()
          .forEach(domain -> group.tallies.addLearnerProposer(key, domain, commitIndex));
      group.tallies.addStorageVotes(key, voters.storageDomains);
    }
    if (hasQuorum && !stored && group.tallies.isWaitOver(key, commitIndex)) {
      DepartingHosts.recordBlockedBatch(state, group);
      state
          .changes
          .getGroupUpdate(group)
          .addUnderreplicatedBatchDigests(key.batchDigest().toByteString())
          .addUnderreplicatedVoterDomains(
              ByteString.copyFrom(
                  holders.collectVotingDomains(group, key, voterMask, voters).toByteArray()));
    }
    if (hasQuorum) {
      group.tallies.startWait(key, commitIndex, commitIndex + (throttled ? 1 : MAX_WAIT_COMMITS));
    }
  }

  /**
   * Returns whether the batch asks to wait for further votes, and they can still authenticate it.
   * Only proposers without {@link ProtocolFeature#LEARNERS} asked that, with an odd expiry.
   */
  private boolean awaitsVotes(GroupState group, VoteTallies.Key key, int voterCount) {
    return !state.isEnabled(ProtocolFeature.LEARNERS)
        && (key.expiryMs() & 1) != 0
        && !isAuthenticated(group, voterCount, key.expiryMs())
        && isAuthenticated(group, group.members.size(), key.expiryMs())
        && !group.tallies.isWaitOver(key, state.progress.getCommitIndex());
  }

  /**
   * Returns whether the voters of a batch that can be ordered include a correct one, and that voter
   * authenticated it under the configuration in force. With {@link ProtocolFeature#LEARNERS} they
   * span f + 2 domains, and all of them authenticate. A host votes only for an expiry within {@link
   * Batches#getMaxExpiryDistanceMs} of its own log time, so for a later one it knew the change.
   */
  private boolean isAuthenticated(GroupState group, int voterCount, long expiryMs) {
    boolean trustsGroup = !state.isEnabled(ProtocolFeature.ENDORSEMENTS);
    return (state.isEnabled(ProtocolFeature.LEARNERS)
            || (trustsGroup && voterCount >= BatchHolders.getGroupSize(group))
            || voterCount > state.roster.getMaxFaulty())
        && expiryMs
            > state.progress.getLastConfigChangeLogTimeMs()
                + Batches.getMaxExpiryDistanceMs(parameters);
  }

  /** Orders an empty batch if no request has come to carry a checkpoint that is due. */
  public void checkpointIdleShard(GroupState group) {
    OrderChain chain = group.chain;
    boolean uncovered = chain.checkpointRequired || chain.getHeight() > chain.lastCheckpointHeight;
    // Votes that lead to no entry can show a blocked group. Reports then tell which learners run.
    boolean blocked =
        group.tallies.getTallyCount() > 0 && state.isEnabled(ProtocolFeature.LEARNERS);
    long intervalMs = getCheckpointIntervalMs(group);
    long delayMs = blocked ? Math.min(intervalMs, state.timeouts.maxLagMs) : intervalMs;
    if (uncovered
        && group.hasQuorum()
        && hasRoomForCheckpoint(group)
        && (ConfirmedHolders.needsCheckpoint(group)
            || DepartingHosts.needsCheckpoint(group)
            || Candidates.needsCheckpoint(state, group)
            || state.getLogTimeMs() - chain.lastCheckpointLogTimeMs >= intervalMs + delayMs)) {
      orderCheckpoint(group);
    }
  }

  public void orderCheckpoint(GroupState group) {
    orderEmptyBatch(group, OrderEntry.newBuilder().setCheckpoint(true));
  }

  /** Orders the entry that abandons {@code height}. */
  public void orderAbandonment(GroupState group, long height, boolean abandonsRange) {
    state.recordDiscard();
    orderEmptyBatch(
        group, OrderEntry.newBuilder().setAbandonedHeight(height).setAbandonsRange(abandonsRange));
  }

  /** Orders an entry that marks a header, at most once in {@code suspicionMs} for each member. */
  public void applyMarker(int domain, HeaderMarker marker) {
    if (state.findGroupOfReplica(marker.getReplicaId()) instanceof GroupState group
        && group.findMember(marker.getReplicaId(), domain) instanceof MemberState member
        && state.getActiveMs() >= member.nextMarkerMs
        && marker.getHeaderDigest().size() == Digests.DIGEST_BYTES
        && hasRoomForCheckpoint(group)) {
      member.nextMarkerMs = state.getActiveMs() + state.timeouts.suspicionMs;
      orderEmptyBatch(
          group, OrderEntry.newBuilder().setMarkedHeaderDigest(marker.getHeaderDigest()));
    }
  }

  private void orderEmptyBatch(GroupState group, OrderEntry.Builder entry) {
    Batch emptyBatch = Batch.newBuilder().setShard(group.shard).build();
    entry.setBatchDigest(MessageDigests.hashBatch(emptyBatch));
    appendEntry(group, entry, /* voterMask= */ 0);
  }

  private boolean isValidExpiry(long expiryMs) {
    return Batches.isValidExpiry(expiryMs, state.getLogTimeMs(), parameters);
  }

  /** The second half of the limit lasts twice as long as a checkpoint can be unconfirmed. */
  private long getCheckpointIntervalMs(GroupState group) {
    return usesReserve(group)
        ? Math.max(checkpointIntervalMs, 2 * state.timeouts.disputeMs / RESERVED_CHECKPOINTS)
        : checkpointIntervalMs;
  }

  /** The time for a dispute's steps, one a height, grows with the suspicion timeout too. */
  private int getCheckpointDistance(GroupState group) {
    long scaledDistance =
        MAX_CHECKPOINT_DISTANCE
            * state.timeouts.suspicionMs
            / Limits.DEFAULT_PARAMETERS.getSuspicionTimeoutMs();
    return usesReserve(group)
        ? Math.clamp(scaledDistance, MAX_CHECKPOINT_DISTANCE, MAX_RESERVE_DISTANCE)
        : MAX_CHECKPOINT_DISTANCE;
  }

  private boolean usesReserve(GroupState group) {
    return group.checkpoints.pending.size() >= MAX_PENDING_CHECKPOINTS - RESERVED_CHECKPOINTS
        && state.isEnabled(ProtocolFeature.CHECKPOINT_RESERVE);
  }

  private boolean isCheckpointDistanceReached(GroupState group) {
    return group.chain.getHeight() + 1 - group.chain.lastCheckpointHeight
        >= getCheckpointDistance(group);
  }

  private static boolean hasRoomForCheckpoint(GroupState group) {
    return group.checkpoints.pending.size() < MAX_PENDING_CHECKPOINTS
        && group.checkpoints.certified.size() < MAX_CERTIFIED_CHECKPOINTS;
  }

  /**
   * Delays the batch that would force a checkpoint, so that witnesses can supply starved members
   * and the reserved checkpoints last.
   */
  private boolean isThrottled(GroupState group) {
    long elapsedMs = state.getLogTimeMs() - group.chain.lastCheckpointLogTimeMs;
    if (usesReserve(group)
        && elapsedMs < state.timeouts.disputeMs / RESERVED_CHECKPOINTS
        && (isCheckpointDistanceReached(group) || isCheckpointSizeNear(group))) {
      return true;
    }
    if (!isCheckpointSizeNear(group)) {
      return false;
    }
    int witnessCount = state.roster.getActiveDomains().size() / 2 + 1 - state.roster.getMaxFaulty();
    var awaited = Candidates.selectAwaitedCheckpoints(state, group);
    long uncertifiedCount =
        awaited.stream().filter(height -> height > group.checkpoints.getLatestHeight()).count();
    return (awaited.size() >= MAX_UNTHROTTLED_PENDING
            && elapsedMs < PENDING_INTERVAL_MS / witnessCount)
        || (uncertifiedCount >= MAX_UNTHROTTLED_UNCERTIFIED && elapsedMs < UNCERTIFIED_INTERVAL_MS);
  }

  private static boolean isCheckpointSizeNear(GroupState group) {
    return group.chain.kibSinceCheckpoint + (Limits.MAX_BATCH_BYTES >> 10) >= MAX_CHECKPOINT_KIB;
  }

  private boolean canOrder(GroupState group) {
    return group.hasQuorum()
        && !state.progress.getTimeUnconfirmed()
        && !state.isFrozen(group)
        && group.chain.getHeight() - group.checkpoints.getLatestHeight() < MAX_UNCERTIFIED_HEIGHTS
        && hasRoomForCheckpoint(group);
  }

  private void appendEntry(GroupState group, OrderEntry.Builder entry, long voterMask) {
    OrderChain chain = group.chain;
    chain.kibSinceCheckpoint += entry.getBatchKib();
    state.recordLoad(group, entry.getBatchKib());
    boolean checkpoint =
        entry.getCheckpoint()
            || chain.kibSinceCheckpoint >= MAX_CHECKPOINT_KIB
            || chain.getHeight() == 0
            || isCheckpointDistanceReached(group)
            || state.getLogTimeMs() - chain.lastCheckpointLogTimeMs
                >= getCheckpointIntervalMs(group);
    long configVersion = state.configs.getCurrent().getVersion();
    entry
        .setView(group.getViewNumber())
        .setRecordsChanges(state.isEnabled(ProtocolFeature.CHANGE_CHAINS))
        .setRecordsResults(state.isEnabled(ProtocolFeature.RETAINED_RESULTS))
        .setIsolatesRequests(
            state.isEnabled(ProtocolFeature.REQUEST_ISOLATION) && state.configs.hasOlderJar())
        .setLogTimeMs(state.getLogTimeMs())
        .setConfigDigest(state.configs.getDigest(configVersion))
        .setCheckpoint(checkpoint);
    state
        .changes
        .getGroupUpdate(group)
        .addEntries(chain.appendEntry(entry, configVersion, voterMask));
    if (checkpoint) {
      startCheckpoint(group);
    }
  }

  private void startCheckpoint(GroupState group) {
    OrderHead head = group.chain.getHead();
    group.chain.lastCheckpointHeight = head.getHeight();
    group.chain.lastCheckpointLogTimeMs = state.getLogTimeMs();
    group.chain.checkpointRequired = false;
    group.chain.kibSinceCheckpoint = 0;
    group.checkpoints.pending.put(
        head.getHeight(),
        PendingCheckpoint.newBuilder()
            .setCheckpoint(
                Checkpoint.newBuilder()
                    .setHeight(head.getHeight())
                    .setView(group.getView().getNumber())
                    .setOrderHash(head.getOrderHash())));
  }
}
