package io.cordon.cluster.state;

import static io.cordon.protocol.Invariants.checkInvariant;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.DomainPenalty;
import io.cordon.cluster.proto.FormerLearner;
import io.cordon.cluster.proto.FormerMember;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.proto.LostBatchRecord;
import io.cordon.cluster.proto.PlacementRecord;
import io.cordon.cluster.proto.ReturnBackoff;
import io.cordon.cluster.proto.SplitRecord;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.RedundancyLoss;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of one shard. */
public final class GroupState {
  private static final int NO_HOST = -1;

  public final int shard;
  public final PlacementRecord.Builder placement;

  /** Differs from the current view only within a commit, until {@code ViewChanges} publishes it. */
  public final List<MemberState> members = new ArrayList<>();

  private final List<CandidateRecord.Builder> mutableCandidates = new ArrayList<>();

  /** The learners, in order of rank, and at most one in a domain. */
  public final List<CandidateRecord.Builder> candidates =
      Collections.unmodifiableList(mutableCandidates);

  /** By domain, the copies that are being built to replace its member or learner. */
  public final TreeMap<Integer, CandidateRecord.Builder> successors = new TreeMap<>();

  public final List<FormerLearner> formerLearners;
  public final List<FormerMember> formerMembers;
  public final TreeMap<Integer, DomainPenalty> penalties = new TreeMap<>();
  public final TreeMap<Integer, ReturnBackoff> backoffs = new TreeMap<>();
  public final LostBatchRecord.Builder lostBatch;
  public final SplitRecord.Builder split;
  public final OrderChain chain;
  public final VoteTallies tallies;
  public final CheckpointSet checkpoints;

  /** The views that were current within the view window; the last is current. */
  private ShardViews views;

  // Those of the current view, which every commit reads.
  private int quorum;
  private long viewNumber;

  // An index of the candidates by domain, which each learner's vote reads.
  private CandidateRecord.@Nullable Builder[] candidatesByDomain = {};
  private long[] candidateIdsByDomain = {};
  private int[] candidateHostsByDomain = {};

  private List<Integer> ranking = List.of();
  private int[] ranks = new int[0];

  GroupState(int shard, GroupRecord record, ConfigHistory configs) {
    this.shard = shard;
    placement = record.getPlacement().toBuilder();
    setViews(record.getViews());
    lostBatch = record.getLostBatch().toBuilder();
    split = record.getSplit().toBuilder();
    record.getMembersList().forEach(member -> members.add(new MemberState(member)));
    record.getCandidatesList().forEach(candidate -> appendCandidate(candidate.toBuilder()));
    record
        .getSuccessorsList()
        .forEach(item -> successors.put(item.getMember().getDomain(), item.toBuilder()));
    formerLearners = new ArrayList<>(record.getFormerLearnersList());
    formerMembers = new ArrayList<>(record.getFormerMembersList());
    record.getPenaltiesList().forEach(penalty -> penalties.put(penalty.getDomain(), penalty));
    record.getBackoffsList().forEach(backoff -> backoffs.put(backoff.getDomain(), backoff));
    chain = new OrderChain(shard, record.getChain(), configs);
    tallies = new VoteTallies(record);
    checkpoints = new CheckpointSet(record);
  }

  GroupRecord toRecord() {
    GroupRecord.Builder record =
        GroupRecord.newBuilder()
            .setPlacement(placement)
            .setLostBatch(lostBatch)
            .setViews(views)
            .setChain(chain.toRecord())
            .addAllFormerLearners(formerLearners)
            .addAllFormerMembers(formerMembers)
            .addAllBackoffs(backoffs.values())
            .addAllPenalties(penalties.values());
    if (split.getDeadlineMs() != 0) {
      record.setSplit(split);
    }
    members.forEach(member -> record.addMembers(member.toRecord()));
    candidates.forEach(record::addCandidates);
    successors.values().forEach(record::addSuccessors);
    tallies.addToRecord(record);
    checkpoints.addToRecord(record);
    return record.build();
  }

  /** Returns the total size of the tables whose growth members can influence. */
  public long countItems() {
    return chain.getHeight()
        + 1
        - chain.getFirstHeight()
        + tallies.getTallyCount()
        + candidates.size()
        + successors.size()
        + formerMembers.size()
        + formerLearners.size()
        + views.getViewsCount()
        + checkpoints.certified.size()
        + checkpoints.pending.size();
  }

  public ShardViews getViews() {
    return views;
  }

  public void setViews(ShardViews newViews) {
    views = newViews;
    quorum = Views.getQuorum(getView());
    viewNumber = getView().getNumber();
  }

  public long getViewNumber() {
    return viewNumber;
  }

  public View getView() {
    return views.getViews(views.getViewsCount() - 1);
  }

  public ObjectSet getObjects() {
    return ObjectSet.decodeRanges(shard, chain.getObjectRanges());
  }

  /** Returns the shard of the genesis file that this one is, or descends from. */
  public int getAncestorShard() {
    return placement.hasAncestorShard() ? placement.getAncestorShard() : shard;
  }

  /** Returns the weight of one copy in {@link ClusterState#hostLoads}. */
  public int getObjectCount() {
    return CopyWeights.getWeight(chain.getObjectRanges());
  }

  public int getQuorum() {
    return quorum;
  }

  public boolean hasQuorum() {
    return members.size() >= getQuorum();
  }

  /** Returns whether the last plan found a vacancy. */
  public boolean hasVacancy() {
    return placement.getAttemptDeadlineMs() != 0;
  }

  public List<Integer> getRanking() {
    return ranking;
  }

  public int getRank(int domain) {
    return ranks[domain];
  }

  void setRanking(List<Integer> domains) {
    ranking = domains;
    ranks = new int[domains.size()];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[domains.get(rank)] = rank;
    }
  }

  public @Nullable MemberState findMember(long replicaId) {
    for (MemberState member : members) {
      if (member.id == replicaId) {
        return member;
      }
    }
    return null;
  }

  /** Returns the member only if it is in {@code domain}, which alone may speak for it. */
  public @Nullable MemberState findMember(long replicaId, int domain) {
    MemberState member = findMember(replicaId);
    return member != null && member.domain == domain ? member : null;
  }

  public @Nullable MemberState findMemberInDomain(int domain) {
    for (MemberState member : members) {
      if (member.domain == domain) {
        return member;
      }
    }
    return null;
  }

  public CandidateRecord.@Nullable Builder findCandidate(long replicaId, int domain) {
    return domain < candidateIdsByDomain.length && candidateIdsByDomain[domain] == replicaId
        ? candidatesByDomain[domain]
        : null;
  }

  public CandidateRecord.@Nullable Builder findSuccessor(long replicaId, int domain) {
    CandidateRecord.Builder successor = successors.get(domain);
    return successor != null && successor.getMember().getReplicaId() == replicaId
        ? successor
        : null;
  }

  public CandidateRecord.@Nullable Builder findCandidateInDomain(int domain) {
    return domain < candidatesByDomain.length ? candidatesByDomain[domain] : null;
  }

  /** Returns the host of the candidate in {@code domain}, or a negative number. */
  public int getCandidateHost(int domain) {
    return domain < candidateHostsByDomain.length ? candidateHostsByDomain[domain] : NO_HOST;
  }

  public void addCandidate(CandidateRecord.Builder candidate) {
    appendCandidate(candidate);
    mutableCandidates.sort(
        Comparator.comparingInt(other -> getRank(other.getMember().getDomain())));
  }

  public void removeCandidate(int domain) {
    mutableCandidates.removeIf(candidate -> candidate.getMember().getDomain() == domain);
    candidatesByDomain[domain] = null;
    candidateHostsByDomain[domain] = NO_HOST;
  }

  private void extendArrays(int domainCount) {
    int oldCount = candidatesByDomain.length;
    if (oldCount < domainCount) {
      candidatesByDomain = Arrays.copyOf(candidatesByDomain, domainCount);
      candidateIdsByDomain = Arrays.copyOf(candidateIdsByDomain, domainCount);
      candidateHostsByDomain = Arrays.copyOf(candidateHostsByDomain, domainCount);
      Arrays.fill(candidateHostsByDomain, oldCount, domainCount, NO_HOST);
    }
  }

  private void appendCandidate(CandidateRecord.Builder candidate) {
    int domain = candidate.getMember().getDomain();
    extendArrays(domain + 1);
    checkInvariant(
        candidatesByDomain[domain] == null,
        "shard %d already has a candidate in domain %d",
        shard,
        domain);
    mutableCandidates.add(candidate);
    candidatesByDomain[domain] = candidate;
    candidateIdsByDomain[domain] = candidate.getMember().getReplicaId();
    candidateHostsByDomain[domain] = candidate.getMember().getHost();
  }

  /**
   * Returns the number of domains whose member or learner has reported a complete copy at {@code
   * height} or later.
   */
  public int countHolders(long height) {
    return countHolders(height, _ -> false);
  }

  /** As {@link #countHolders(long)}, without the copies on hosts that match {@code isIgnored}. */
  public int countHolders(long height, IntPredicate isIgnored) {
    BitSet domains = new BitSet();
    for (MemberState member : members) {
      domains.set(member.domain, member.reportedHeight >= height && !isIgnored.test(member.host));
    }
    for (CandidateRecord.Builder candidate : candidates) {
      if (Candidates.isComplete(candidate)
          && candidate.getReportedHeight() >= height
          && !isIgnored.test(candidate.getMember().getHost())) {
        domains.set(candidate.getMember().getDomain());
      }
    }
    return domains.cardinality();
  }

  /** Returns the last pending checkpoint that {@code holderCount} holders have reported, or 0. */
  public long findReportedHeight(int holderCount) {
    for (long height : checkpoints.pending.descendingKeySet()) {
      if (countHolders(height) >= holderCount) {
        return height;
      }
    }
    return 0;
  }

  /** Returns the loss by operator changes that no settled checkpoint has repaired yet. */
  public RedundancyLoss getUnsettledLoss() {
    return checkpoints.getSettled().getHeight() > placement.getRedundancyLossHeight()
        ? RedundancyLoss.getDefaultInstance()
        : placement.getRedundancyLoss();
  }

  ShardLearners buildLearners(boolean withTargets) {
    ShardLearners.Builder learners =
        ShardLearners.newBuilder().setLacksHolders(placement.getLacksHolders());
    if (withTargets) {
      successors.values().forEach(other -> learners.addSuccessorHosts(other.getMember().getHost()));
      if (placement.getTargetCount() != getView().getReplicaCount()) {
        learners.setTargetReplicaCount(placement.getTargetCount());
      }
    }
    for (CandidateRecord.Builder candidate : candidates) {
      if (Candidates.hasCurrentCopy(candidate)) {
        learners.addCompleteHosts(candidate.getMember().getHost());
      } else {
        learners.addIncompleteHosts(candidate.getMember().getHost());
      }
    }
    return learners.build();
  }

  /** Returns the checkpoints that members must serve, oldest first. */
  public List<Checkpoint> getListedCheckpoints() {
    TreeMap<Long, CertifiedCheckpoint.Builder> listed =
        new TreeMap<>(checkpoints.certified.tailMap(checkpoints.getFirstRecentHeight()));
    for (long height : listPinnedHeights()) {
      listed.put(height, checkpoints.certified.get(height));
    }
    return listed.values().stream().map(CertifiedCheckpoint.Builder::getCheckpoint).toList();
  }

  public long getOldestListedHeight() {
    long height = checkpoints.getFirstRecentHeight();
    for (long pinnedHeight : listPinnedHeights()) {
      height = Math.min(height, pinnedHeight);
    }
    return height;
  }

  /** Returns the settled checkpoint and those that candidates keep listed, with repeats. */
  public List<Long> listPinnedHeights() {
    List<Long> heights = new ArrayList<>();
    for (CandidateRecord.Builder candidate : candidates) {
      if (Candidates.pinsCheckpoint(candidate)) {
        heights.add(candidate.getPinnedHeight());
      }
    }
    if (!heights.isEmpty()) {
      heights.addAll(checkpoints.listJoinableHeights(Collections.min(heights)));
    }
    heights.add(checkpoints.getSettled().getHeight());

    return heights;
  }

  public Group buildGroup(Roster roster) {
    Group.Builder group =
        Group.newBuilder()
            .setView(getView())
            .setSettledHeight(checkpoints.getSettled().getHeight())
            .setUrgent(placement.getUrgent())
            .setLacksHolders(placement.getLacksHolders())
            .setQuorumAtRisk(placement.getQuorumAtRisk())
            .addAllCheckpoints(getListedCheckpoints());
    checkpoints.addDisputes(group);
    if (lostBatch.hasQuery()) {
      group.setLostBatchQuery(lostBatch.getQuery());
    }
    List<CandidateRecord.Builder> listedCandidates = new ArrayList<>(candidates);
    listedCandidates.addAll(successors.values());
    for (CandidateRecord.Builder candidate : listedCandidates) {
      group.addCandidates(candidate.getMember());
      if (!Candidates.pinsCheckpoint(candidate)) {
        group.addSpareReplicaIds(candidate.getMember().getReplicaId());
      }
      if (Candidates.isComplete(candidate)) {
        group
            .addCompleteLearnersBuilder()
            .setReplicaId(candidate.getMember().getReplicaId())
            .setExpired(!Candidates.hasCurrentCopy(candidate))
            .setReportedHeight(candidate.getReportedHeight());
      }
      if (candidate.getCopyId() != 0) {
        group
            .addCopyBindingsBuilder()
            .setReplicaId(candidate.getMember().getReplicaId())
            .setCopyId(candidate.getCopyId());
      }
    }
    for (MemberState member : members) {
      group.addReportedHeights(member.reportedHeight);
      if (member.copyId != 0) {
        group.addCopyBindingsBuilder().setReplicaId(member.id).setCopyId(member.copyId);
      }
    }
    streamFormerHolders()
        .filter(former -> roster.isActiveHost(former.getHost()))
        .forEach(group::addFormerMembers);
    return group.build();
  }

  /** Returns the members and learners that were removed since the settled checkpoint. */
  public Stream<Member> streamFormerHolders() {
    return Stream.concat(
        formerMembers.stream().map(FormerMember::getMember),
        formerLearners.stream().map(FormerLearner::getMember));
  }
}
