package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.CopyBinding;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.ShardQuery;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The log's rules for one shard, without sanctions or placement: tests change the group. */
final class ScriptedGroup {
  private static final long CHECKPOINT_INTERVAL_MS = 1_000;

  final List<OrderEntry> entries = new ArrayList<>();
  final List<Checkpoint> checkpoints = new ArrayList<>();
  final List<Member> formerMembers = new ArrayList<>();

  /** A former member stays listed until a later height settles, or for ever if it has none here. */
  final Map<Member, Long> removalHeights = new HashMap<>();

  final List<Join> joins = new ArrayList<>();
  final Set<CheckpointReport> reports = new LinkedHashSet<>();
  final Map<Long, Integer> hostsByReplica = new HashMap<>();
  final Set<Long> disputedHeights = new TreeSet<>();
  long renumberedHeight;
  int listedCheckpointCount = 3;
  boolean acceptsJoins = true;
  boolean acceptsReports = true;
  boolean recordsChanges;

  private final ClusterIdentity cluster;
  private final int shard;
  private final View.Builder view;
  private final List<Member> candidates = new ArrayList<>();
  private final List<CopyBinding> copyBindings = new ArrayList<>();
  private final Map<ByteString, Set<Long>> voters = new HashMap<>();
  private final Map<ByteString, Long> orderedHeights = new HashMap<>();
  private final Map<Long, Map<ByteString, Set<Long>>> reporters = new HashMap<>();
  private final Map<Long, Long> reportedHeights = new HashMap<>();
  private GroupUpdate.Builder update = GroupUpdate.newBuilder();
  private long nextReplicaNumber = 1;
  private long logTimeMs;
  private long nextCheckpointMs;

  long spareReplicaId;

  /** All candidates are learners that the shard needs urgently. */
  boolean hasUrgentSpares;

  /** Candidates move a replica to a better-ranked domain, and fill no vacancy. */
  boolean movesReplica;

  ScriptedGroup(ClusterIdentity cluster, int shard) {
    this.cluster = cluster;
    this.shard = shard;
    var spec = cluster.getGenesis().getObjects(shard);
    view = View.newBuilder().setShard(shard).setReplicaCount(spec.getReplicaCount());
    for (int host = 0; host < spec.getReplicaCount(); host++) {
      view.addMembers(createMember(host));
    }
    checkpoints.add(
        Checkpoint.newBuilder()
            .setOrderHash(cluster.computeInitialOrderHash(shard))
            .setStateRoot(spec.getInitialStateRoot())
            .build());
  }

  static int getShardOf(long replicaId) {
    return (int) (replicaId / 1000);
  }

  View getView() {
    return view.build();
  }

  Member findMember(int host) {
    return Views.findByHost(view.getMembersList(), host);
  }

  OrderHead getHead() {
    return OrderHead.newBuilder()
        .setShard(shard)
        .setHeight(entries.size())
        .setOrderHash(
            entries.isEmpty()
                ? cluster.computeInitialOrderHash(shard)
                : MessageDigests.hashOrderEntry(entries.getLast()))
        .build();
  }

  long getReportedHeight(Member member) {
    return reportedHeights.getOrDefault(member.getReplicaId(), member.getJoinHeight());
  }

  boolean hasAllReports() {
    long height = getLastCheckpointHeight();
    return view.getMembersList().stream().allMatch(member -> getReportedHeight(member) >= height);
  }

  void setLogTimeMs(long timeMs) {
    logTimeMs = timeMs;
  }

  long addCandidate(int host) {
    candidates.add(createMember(host));
    return candidates.getLast().getReplicaId();
  }

  void removeReplica(long replicaId) {
    candidates.removeIf(candidate -> candidate.getReplicaId() == replicaId);
    if (Views.findByReplicaId(view.getMembersList(), replicaId) instanceof Member member) {
      view.removeMembers(view.getMembersList().indexOf(member))
          .setNumber(view.getNumber() + 1)
          .setStartTimeMs(logTimeMs);
      formerMembers.add(member);
      removalHeights.put(member, getHead().getHeight());
    }
  }

  /** Makes {@code stateRoot} the only checkpoint, at a new height that has no batch. */
  void restoreState(ByteString stateRoot) {
    checkpoints.clear();
    checkpoints.add(
        Checkpoint.newBuilder()
            .setHeight(orderBatch(stateRoot))
            .setOrderHash(getHead().getOrderHash())
            .setStateRoot(stateRoot)
            .setRestored(true)
            .build());
  }

  void applyVote(Vote vote) {
    if (vote.getExpiryMs() >= logTimeMs && isMember(vote.getReplicaId())) {
      Set<Long> ids = voters.computeIfAbsent(vote.getBatchDigest(), _ -> new TreeSet<>());
      if (ids.add(vote.getReplicaId()) && ids.size() == Views.getQuorum(getView())) {
        orderBatch(vote.getBatchDigest());
      }
    }
  }

  void applyReport(CheckpointReport report) {
    if (!acceptsReports || report.getReplicaId() == shard) {
      // Only members' reports certify a checkpoint here.
      return;
    }
    long height = report.getHeight();
    reports.add(report);
    reportedHeights.merge(report.getReplicaId(), height, Math::max);
    Map<ByteString, Set<Long>> idsByRoot = reporters.computeIfAbsent(height, _ -> new HashMap<>());
    Set<Long> ids = idsByRoot.computeIfAbsent(report.getStateRoot(), _ -> new TreeSet<>());
    if (idsByRoot.size() > 1) {
      disputedHeights.add(height);
    }
    if (ids.add(report.getReplicaId())
        && ids.size() == Views.getQuorum(getView())
        && height > checkpoints.getLast().getHeight()) {
      checkpoints.add(
          Checkpoint.newBuilder()
              .setHeight(height)
              .setView(entries.get((int) height - 1).getView())
              .setOrderHash(report.getOrderHash())
              .setStateRoot(report.getStateRoot())
              .build());
    }
  }

  void applyJoin(Join join) {
    if (join.getCopyId() == 0) {
      // A progress report binds no copy.
      return;
    }
    boolean certified =
        checkpoints.stream()
            .anyMatch(
                checkpoint ->
                    checkpoint.getHeight() == join.getCheckpointHeight()
                        && checkpoint.getStateRoot().equals(join.getCheckpointStateRoot()));
    if (copyBindings.stream().noneMatch(binding -> binding.getReplicaId() == join.getReplicaId())) {
      copyBindings.add(
          CopyBinding.newBuilder()
              .setReplicaId(join.getReplicaId())
              .setCopyId(join.getCopyId())
              .build());
    }
    if (acceptsJoins
        && !join.getCheckpointOrderHash().isEmpty()
        && certified
        && Views.findByReplicaId(candidates, join.getReplicaId()) instanceof Member candidate) {
      candidates.remove(candidate);
      joins.add(join);
      view.addMembers(candidate.toBuilder().setJoinHeight(entries.size()));
      view.setNumber(view.getNumber() + 1).setStartTimeMs(logTimeMs);
    }
  }

  ByteString getCertifiedRoot() {
    return createGroup().getCheckpointsList().getLast().getStateRoot();
  }

  ShardStatus answerQuery(ShardQuery query) {
    ShardStatus.Builder status =
        ShardStatus.newBuilder()
            .setShard(shard)
            .setQuorum(Views.getQuorum(getView()))
            .setHeadHeight(entries.size())
            .setLastCheckpointHeight(getLastCheckpointHeight())
            .setSettledHeight(getSettledHeight())
            .setRenumberedHeight(renumberedHeight)
            .setOldestListedHeight(
                Math.min(getSettledHeight(), createGroup().getCheckpoints(0).getHeight()));
    for (Member member : view.getMembersList()) {
      status
          .addMembersBuilder()
          .setMember(member)
          .setVoterMask(1L << member.getReplicaId())
          .setReportedHeight(getReportedHeight(member));
    }
    for (Vote vote : query.getBatchesList()) {
      ByteString digest = vote.getBatchDigest();
      if (voters.containsKey(digest)
          && !orderedHeights.containsKey(digest)
          && vote.getExpiryMs() >= logTimeMs) {
        status.addTalliesBuilder().setBatch(vote).setVoterMask(getVoterMask(digest));
      }
    }
    for (long height : query.getHeightsList()) {
      entries.stream()
          .skip(height - 1)
          .limit(1)
          .forEach(
              entry ->
                  status
                      .addHeightsBuilder()
                      .setHeight(entry.getHeight())
                      .setBatchDigest(entry.getBatchDigest())
                      .setVoterMask(getVoterMask(entry.getBatchDigest()))
                      .setBatchKib(1));
    }
    if (query.hasKnownHeight()) {
      status
          .getUpdateBuilder()
          .setHead(getHead())
          .setGroup(createGroup())
          .addAllEntries(entries.stream().skip(query.getKnownHeight()).toList());
    }
    return status.build();
  }

  private long getSettledHeight() {
    return view.getMembersList().stream().mapToLong(this::getReportedHeight).min().orElse(0);
  }

  private long getVoterMask(ByteString digest) {
    return voters.getOrDefault(digest, Set.of()).stream().mapToLong(id -> 1L << id).sum();
  }

  private long getLastCheckpointHeight() {
    return entries.stream()
        .filter(OrderEntry::getCheckpoint)
        .mapToLong(OrderEntry::getHeight)
        .max()
        .orElse(0);
  }

  /** Returns what has changed since the last call. */
  GroupUpdate takeUpdate() {
    GroupUpdate taken = update.setHead(getHead()).setGroup(createGroup()).build();
    update = GroupUpdate.newBuilder();
    return taken;
  }

  GroupUpdate createFullUpdate() {
    GroupUpdate.Builder full = GroupUpdate.newBuilder().setHead(getHead()).setGroup(createGroup());
    for (OrderEntry entry :
        entries.subList((int) checkpoints.getLast().getHeight(), entries.size())) {
      full.addEntries(entry);
    }
    return full.build();
  }

  private Group createGroup() {
    int first = Math.max(0, checkpoints.size() - listedCheckpointCount);
    return Group.newBuilder()
        .addAllSpareReplicaIds(spareReplicaId == 0 ? List.of() : List.of(spareReplicaId))
        .addAllSpareReplicaIds(
            candidates.stream().filter(_ -> hasUrgentSpares).map(Member::getReplicaId).toList())
        .setUrgent(spareReplicaId == 0 && !movesReplica)
        .setQuorumAtRisk(!Views.hasQuorum(getView()))
        .setView(view)
        .setSettledHeight(getSettledHeight())
        .addAllCandidates(candidates)
        .addAllCopyBindings(copyBindings)
        .addAllDisputedHeights(disputedHeights)
        .addAllFormerMembers(
            formerMembers.stream()
                .filter(
                    former ->
                        removalHeights.getOrDefault(former, Long.MAX_VALUE) >= getSettledHeight())
                .toList())
        .addAllCheckpoints(checkpoints.subList(first, checkpoints.size()))
        .addAllReportedHeights(view.getMembersList().stream().map(this::getReportedHeight).toList())
        .build();
  }

  private long orderBatch(ByteString digest) {
    if (orderedHeights.get(digest) instanceof Long height) {
      return height;
    }
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setShard(shard)
            .setHeight(entries.size() + 1)
            .setPreviousOrderHash(getHead().getOrderHash())
            .setView(view.getNumber())
            .setBatchDigest(digest)
            .setLogTimeMs(logTimeMs)
            .setConfigDigest(MessageDigests.hashConfig(cluster.getInitialConfig()))
            .setCheckpoint(logTimeMs >= nextCheckpointMs)
            .setRecordsChanges(recordsChanges)
            .build();
    entries.add(entry);
    update.addEntries(entry);
    orderedHeights.put(digest, entry.getHeight());
    if (entry.getCheckpoint()) {
      nextCheckpointMs = logTimeMs + CHECKPOINT_INTERVAL_MS;
    }
    return entry.getHeight();
  }

  private boolean isMember(long replicaId) {
    return Views.findByReplicaId(view.getMembersList(), replicaId) != null;
  }

  private Member createMember(int host) {
    hostsByReplica.put(shard * 1000L + nextReplicaNumber, host);
    return Member.newBuilder()
        .setReplicaId(shard * 1000L + nextReplicaNumber++)
        .setHost(host)
        .setDomain(host)
        .build();
  }
}
