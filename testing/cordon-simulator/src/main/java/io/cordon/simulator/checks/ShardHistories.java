package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.ordering.PackedVotes;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.BundledBatch;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ShardSplit;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Each shard's views, order and batches, from the reference log. It checks the order. A shard's
 * history starts with the entries that it has inherited in a split.
 */
final class ShardHistories implements ReferenceLog.Listener {
  /** One ordered height. */
  record Position(OrderEntry entry, ByteString orderHash, long activeTimeMs, long commitIndex) {}

  /** A member or learner, and the active time at which it was placed or became a member. */
  record PlacedReplica(Member member, long startActiveTimeMs) {}

  private record ViewKey(int shard, long number) {}

  private final ClusterIdentity cluster;
  private final Service service;
  private final IntFunction<ObjectState> initialStates;
  private final Map<ByteString, ClientDirectory> clientsByDigest = new HashMap<>();
  private final Set<OrderEntry> abandonedEntries = new HashSet<>();
  private final Set<OrderEntry> restoringEntries = new HashSet<>();
  private final List<List<Position>> positions = new ArrayList<>();
  private final List<ByteString> startOrderHashes = new ArrayList<>();
  private final Map<Integer, Long> emptyStartHeights = new HashMap<>();
  private final Map<Integer, SequentialReplay> replays = new HashMap<>();
  private final Map<ViewKey, View> views = new HashMap<>();
  private final Map<Long, PlacedReplica> placedReplicas = new HashMap<>();
  private final Set<Long> memberIds = new HashSet<>();
  private final Set<Long> learnerIds = new HashSet<>();
  private final CommittedBundles bundles = new CommittedBundles();
  private final Map<ByteString, Batch> batches = new HashMap<>();
  private final Set<ByteString> emptyBatchDigests = new HashSet<>();
  private final Map<ByteString, Set<Long>> votersByDigest = new HashMap<>();
  private final Map<ByteString, BitSet> votingDomainsByDigest = new HashMap<>();
  private final LocalClusterState state;
  private final ShardLineage lineage;
  private final RestoreActions restores;

  /** The roster before the commit that is being checked. */
  private Roster roster;

  ShardHistories(
      ClusterIdentity cluster,
      Service service,
      IntFunction<ObjectState> initialStates,
      ReferenceLog log,
      ShardLineage lineage,
      RestoreActions restores) {
    this.restores = restores;
    this.lineage = lineage;
    state = log.getView();
    recordClients();
    this.initialStates = initialStates;
    this.cluster = cluster;
    this.service = service;
    for (int shard = 0; shard < lineage.getShardCount(); shard++) {
      positions.add(new ArrayList<>());
      startOrderHashes.add(cluster.computeInitialOrderHash(shard));
    }
    addViews(log.getRecords());
    roster = state.getRoster();
  }

  /** Returns q. It does not call the production code, whose mistakes it must detect. */
  static int computeQuorum(View view) {
    return 2 * view.getReplicaCount() / 3 + 1;
  }

  @Override
  public void onCommit(List<DomainBlock> blocks, CommitEffects effects) {
    recordClients();
    addViews(effects.records());
    blocks.forEach(this::addVotes);
    restores.startCommit(effects.records());
    List<ShardSplit> splits =
        effects.records().stream()
            .filter(ManagementRecord::hasShardSplit)
            .map(ManagementRecord::getShardSplit)
            .toList();
    for (GroupUpdate update : effects.update().getGroupsList()) {
      emptyBatchDigests.add(
          addBatch(Batch.newBuilder().setShard(update.getHead().getShard()).build()));
      for (OrderEntry entry : update.getEntriesList()) {
        appendEntry(entry, effects.update().getActiveTimeMs());
        checkObjects(
            entry, splits.stream().anyMatch(split -> split.getParent() == entry.getShard()));
      }
      if (update.hasGroup()
          && Views.getSettledCheckpoint(update.getGroup()) instanceof Checkpoint settled
          && settled.getStateRoot().equals(ObjectState.EMPTY.getRoot())) {
        emptyStartHeights.merge(update.getHead().getShard(), settled.getHeight(), Math::max);
      }
    }
    restores.checkAllOrdered();
    splits.forEach(this::addChild);
    roster = state.getRoster();
  }

  ShardLineage getLineage() {
    return lineage;
  }

  /** Returns the order hash at a height that {@code shard} starts from or has ordered, or null. */
  @Nullable ByteString findOrderHash(int shard, long height) {
    if (height == lineage.getStartHeight(shard)) {
      return startOrderHashes.get(shard);
    }
    return findPosition(shard, height) instanceof Position position
            && position.entry.getShard() == shard
        ? position.orderHash
        : null;
  }

  /** Remembers a batch for the replay, and returns its digest. */
  ByteString addBatch(Batch batch) {
    ByteString digest = MessageDigests.hashBatch(batch);
    batches.putIfAbsent(digest, batch);
    return digest;
  }

  /**
   * Returns the last height from which {@code shard} has started or settled with the empty state,
   * or 0. Hosts store nothing for that state.
   */
  long getEmptyStartHeight(int shard) {
    return emptyStartHeights.getOrDefault(shard, 0L);
  }

  long getCommitIndex() {
    return state.getCommitIndex();
  }

  long getHeight(int shard) {
    return positions.get(shard).size();
  }

  /** Returns the shard's height when the active time was {@code activeTimeMs}. */
  long findHeightAt(int shard, long activeTimeMs) {
    List<Position> history = positions.get(shard);
    int height = history.size();
    while (height > 0 && history.get(height - 1).activeTimeMs > activeTimeMs) {
      height--;
    }
    return height;
  }

  @Nullable Position findPosition(int shard, long height) {
    return height < 1 || height > getHeight(shard)
        ? null
        : positions.get(shard).get((int) height - 1);
  }

  /** Returns whether a replay of {@code entry} needs a stored batch. */
  boolean needsBatch(OrderEntry entry) {
    return !emptyBatchDigests.contains(entry.getBatchDigest())
        && !abandonedEntries.contains(entry)
        && !restoringEntries.contains(entry);
  }

  @Nullable PlacedReplica findPlacedReplica(long replicaId) {
    return placedReplicas.get(replicaId);
  }

  /** Returns whether the log has placed {@code replicaId} on {@code host} as a learner. */
  boolean wasLearner(long replicaId, int host) {
    return learnerIds.contains(replicaId)
        && findPlacedReplica(replicaId) instanceof PlacedReplica placed
        && placed.member.getHost() == host;
  }

  View getView(OrderEntry entry) {
    View view = views.get(new ViewKey(entry.getShard(), entry.getView()));
    if (view == null) {
      throw new InvariantViolation(
          Invariant.VALID_VIEW,
          "height %d of shard %d names view %d, which is not in the history",
          entry.getHeight(),
          entry.getShard(),
          entry.getView());
    }
    return view;
  }

  /**
   * Replays all that is ordered, and returns the request's result, or null if it has not executed.
   */
  @Nullable Result findResult(Request request) {
    return replayShard(lineage.getOwner(request.getObject()))
        .findResult(MessageDigests.hashRequest(request));
  }

  /** Replays all that is ordered, and returns the results of the object's writes, in order. */
  List<Result> listChanges(int object) {
    return replayShard(lineage.getOwner(object)).getChanges(object);
  }

  /** Counts only the batches that have been replayed. */
  long countFullBatches() {
    return replays.values().stream().mapToLong(SequentialReplay::getFullBatchCount).sum();
  }

  private SequentialReplay replayShard(int shard) {
    SequentialReplay replay = replays.computeIfAbsent(shard, this::createReplay);
    while (findPosition(shard, replay.getHeight() + 1) instanceof Position next) {
      if (restoringEntries.contains(next.entry)) {
        replay.clearState();
      }
      Batch batch =
          abandonedEntries.contains(next.entry) || restoringEntries.contains(next.entry)
              ? Batch.getDefaultInstance()
              : batches.get(next.entry.getBatchDigest());
      if (batch == null) {
        throw new InvariantViolation(
            Invariant.DURABLE_BEFORE_VOTE,
            "no correct host stored the batch at height %d of shard %d",
            next.entry.getHeight(),
            next.entry.getShard());
      }
      replay.executeBatch(next.entry, batch, lineage.getObjectsAt(shard, next.entry.getHeight()));
    }
    return replay;
  }

  private SequentialReplay createReplay(int shard) {
    return new SequentialReplay(
        cluster,
        service,
        new ReferenceExecution(
            cluster,
            service,
            initialStates.apply(lineage.getInitialAncestor(shard)),
            clientsByDigest));
  }

  /** The child inherits every entry that has bound its objects, and has ordered none yet. */
  private void addChild(ShardSplit split) {
    List<Position> parentHistory = positions.get(split.getParent());
    long height = split.getHeight();
    OrderHead head = state.getHead(split.getChild());
    Invariant.ONE_SHARD_PER_OBJECT.checkCondition(
        height <= parentHistory.size() && head.getHeight() == height,
        "shard %d starts at height %d after a split at height %d of %d",
        split.getChild(),
        head.getHeight(),
        height,
        parentHistory.size());
    parentHistory.stream()
        .skip(height)
        .forEach(position -> checkObjects(position.entry, /* mayPrecedeSplit= */ true));
    positions.add(new ArrayList<>(parentHistory.subList(0, (int) height)));
    startOrderHashes.add(head.getOrderHash());
    ByteString root = state.getGroup(split.getChild()).getCheckpoints(0).getStateRoot();
    emptyStartHeights.put(
        split.getChild(),
        root.equals(ObjectState.EMPTY.getRoot()) ? height : getEmptyStartHeight(split.getParent()));
  }

  /** Until the commit of a split, the parent may order empty batches above its height. */
  private void checkObjects(OrderEntry entry, boolean mayPrecedeSplit) {
    BitSet objects = ShardLineage.decodeObjects(entry.getShard(), entry.getObjectRangesList());
    BitSet expected = lineage.getObjectsAt(entry.getShard(), entry.getHeight());
    Invariant.ONE_SHARD_PER_OBJECT.checkCondition(
        objects.equals(expected)
            || (mayPrecedeSplit && emptyBatchDigests.contains(entry.getBatchDigest())),
        "height %d of shard %d binds objects %s, expected %s",
        entry.getHeight(),
        entry.getShard(),
        objects,
        expected);
  }

  private void recordClients() {
    clientsByDigest.putIfAbsent(state.getClients().getConfigDigest(), state.getClients());
  }

  private void addViews(List<ManagementRecord> records) {
    for (ManagementRecord record : records) {
      if (record.hasViewChange()) {
        View view = record.getViewChange().getView();
        views.put(new ViewKey(view.getShard(), view.getNumber()), view);
        for (Member member : view.getMembersList()) {
          if (memberIds.add(member.getReplicaId())) {
            placedReplicas.put(
                member.getReplicaId(), new PlacedReplica(member, record.getActiveTimeMs()));
          }
        }
      } else if (record.hasCandidateChange()) {
        Member learner = record.getCandidateChange().getCandidate();
        learnerIds.add(learner.getReplicaId());
        placedReplicas.putIfAbsent(
            learner.getReplicaId(), new PlacedReplica(learner, record.getActiveTimeMs()));
      }
    }
  }

  private void addVotes(DomainBlock block) {
    Payload payload;
    try {
      payload = Messages.parseMessage(Payload.parser(), block.payload());
    } catch (InvalidMessageException e) {
      return; // A compromised domain's malformed payload has no votes.
    }
    addVotes(block.domain(), PackedVotes.listVotes(payload));
    bundles.addPayload(block.domain(), payload, this::addBundledVote);
  }

  private void addBundledVote(int domain, int host, BundledBatch batch) {
    addVotes(
        domain,
        placedReplicas.values().stream()
            .map(replica -> replica.member)
            .filter(
                voter ->
                    voter.getHost() == host
                        && ReplicaIds.getShard(voter.getReplicaId()) == batch.getShard())
            .map(
                voter ->
                    Vote.newBuilder()
                        .setReplicaId(voter.getReplicaId())
                        .setBatchDigest(batch.getBatchDigest())
                        .build())
            .toList());
  }

  private void addVotes(int domain, List<Vote> votes) {
    for (Vote vote : votes) {
      votingDomainsByDigest.computeIfAbsent(vote.getBatchDigest(), _ -> new BitSet()).set(domain);
      PlacedReplica voter = placedReplicas.get(vote.getReplicaId());
      if (voter != null && voter.member.getDomain() == domain) {
        votersByDigest
            .computeIfAbsent(vote.getBatchDigest(), _ -> new HashSet<>())
            .add(vote.getReplicaId());
      }
    }
  }

  private void checkVoters(OrderEntry entry) {
    View view = getView(entry);
    Set<Long> voters = votersByDigest.getOrDefault(entry.getBatchDigest(), Set.of());
    long voteCount =
        view.getMembersList().stream().filter(m -> voters.contains(m.getReplicaId())).count();
    Invariant.ORDER_QUORUM.checkCondition(
        voteCount >= computeQuorum(view) || emptyBatchDigests.contains(entry.getBatchDigest()),
        "height %d of shard %d is ordered with %d votes of view %d, expected %d",
        entry.getHeight(),
        entry.getShard(),
        voteCount,
        view.getNumber(),
        computeQuorum(view));
  }

  private void checkVotingDomains(OrderEntry entry) {
    int domainCount = roster.getActiveDomains().size();
    int requiredCount = Math.min(domainCount, (domainCount - 1) / 3 + 2);
    int votingCount =
        votingDomainsByDigest.getOrDefault(entry.getBatchDigest(), new BitSet()).cardinality();
    Invariant.ORDER_QUORUM.checkCondition(
        votingCount >= requiredCount || emptyBatchDigests.contains(entry.getBatchDigest()),
        "height %d of shard %d is ordered with the votes of %d domains, expected %d",
        entry.getHeight(),
        entry.getShard(),
        votingCount,
        requiredCount);
  }

  private boolean isEmptyAbove(int shard, long height) {
    return positions.get(shard).stream()
        .skip(height)
        .allMatch(position -> emptyBatchDigests.contains(position.entry.getBatchDigest()));
  }

  private void appendEntry(OrderEntry entry, long activeTimeMs) {
    int shard = entry.getShard();
    Invariant.ONE_SHARD_PER_OBJECT.checkCondition(
        shard < positions.size(), "shard %d orders an entry before its split has committed", shard);
    List<Position> history = positions.get(shard);
    ByteString previousHash = findOrderHash(shard, history.size());
    Invariant.ONE_BATCH_PER_HEIGHT.checkCondition(
        entry.getHeight() == history.size() + 1
            && entry.getPreviousOrderHash().equals(previousHash),
        "height %d of shard %d does not extend the order at height %d",
        entry.getHeight(),
        shard,
        history.size());

    if (restores.tryMatchEntry(entry, height -> isEmptyAbove(shard, height))) {
      restoringEntries.add(entry);
      emptyStartHeights.put(shard, entry.getHeight());
    } else {
      checkVoters(entry);
      checkVotingDomains(entry);
    }
    if (findPosition(shard, entry.getAbandonedHeight()) instanceof Position lost) {
      abandonedEntries.add(lost.entry);
      if (entry.getAbandonsRange()) {
        history.stream()
            .skip(entry.getAbandonedHeight())
            .forEach(later -> abandonedEntries.add(later.entry));
      }
      replays
          .keySet()
          .removeIf(other -> lineage.haveSameHistory(shard, other, entry.getAbandonedHeight()));
    }
    history.add(
        new Position(entry, MessageDigests.hashOrderEntry(entry), activeTimeMs, getCommitIndex()));
  }
}
