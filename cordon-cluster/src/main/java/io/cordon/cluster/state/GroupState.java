package io.cordon.cluster.state;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.DomainPenalty;
import io.cordon.cluster.proto.FormerMember;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.proto.LostBatchRecord;
import io.cordon.cluster.proto.PlacementRecord;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.ObjectViews;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated state of one object. */
public final class GroupState {
  public final int object;
  public final PlacementRecord.Builder placement;

  /** Differs from the current view only within a commit, until {@code ViewChanges} publishes it. */
  public final List<MemberState> members = new ArrayList<>();

  public final List<CandidateRecord.Builder> candidates = new ArrayList<>();
  public final List<FormerMember> formerMembers;
  public final TreeMap<Integer, DomainPenalty> penalties = new TreeMap<>();
  public final LostBatchRecord.Builder lostBatch;
  public final OrderChain chain;
  public final VoteTallies tallies;
  public final CheckpointSet checkpoints;

  /** The views that were current within the view window; the last is current. */
  private ObjectViews views;

  // Those of the current view, which every commit reads.
  private int quorum;
  private long viewNumber;

  private List<Integer> ranking = List.of();
  private int[] ranks = new int[0];

  GroupState(int object, GroupRecord record, ConfigHistory configs) {
    this.object = object;
    placement = record.getPlacement().toBuilder();
    setViews(record.getViews());
    lostBatch = record.getLostBatch().toBuilder();
    record.getMembersList().forEach(member -> members.add(new MemberState(member)));
    record.getCandidatesList().forEach(candidate -> candidates.add(candidate.toBuilder()));
    formerMembers = new ArrayList<>(record.getFormerMembersList());
    record.getPenaltiesList().forEach(penalty -> penalties.put(penalty.getDomain(), penalty));
    chain = new OrderChain(object, record.getChain(), configs);
    tallies = new VoteTallies(record.getTallies(), record.getStorageVoteMasksList());
    checkpoints = new CheckpointSet(record);
  }

  GroupRecord toRecord() {
    GroupRecord.Builder record =
        GroupRecord.newBuilder()
            .setPlacement(placement)
            .setLostBatch(lostBatch)
            .setContiguousHeight(checkpoints.contiguousHeight)
            .setViews(views)
            .setChain(chain.toRecord())
            .setTallies(tallies.encodeTallies())
            .addAllStorageVoteMasks(tallies.listStorageMasks())
            .addAllFormerMembers(formerMembers)
            .addAllPenalties(penalties.values());
    members.forEach(member -> record.addMembers(member.toRecord()));
    candidates.forEach(record::addCandidates);
    checkpoints.certified.values().forEach(record::addCheckpoints);
    checkpoints.pending.values().forEach(record::addPendingCheckpoints);
    return record.build();
  }

  /** Returns the total size of the tables whose growth members can influence. */
  public long countItems() {
    return chain.getHeight()
        + 1
        - chain.getFirstHeight()
        + tallies.getTallyCount()
        + candidates.size()
        + formerMembers.size()
        + views.getViewsCount()
        + checkpoints.certified.size()
        + checkpoints.pending.size();
  }

  public ObjectViews getViews() {
    return views;
  }

  public void setViews(ObjectViews newViews) {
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
    CandidateRecord.Builder candidate = findCandidateInDomain(domain);
    return candidate != null && candidate.getMember().getReplicaId() == replicaId
        ? candidate
        : null;
  }

  public CandidateRecord.@Nullable Builder findCandidateInDomain(int domain) {
    for (CandidateRecord.Builder candidate : candidates) {
      if (candidate.getMember().getDomain() == domain) {
        return candidate;
      }
    }
    return null;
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

  /** Returns the checkpoints that candidates keep listed, with repeats. */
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

    return heights;
  }

  public Group buildGroup(Roster roster) {
    Group.Builder group =
        Group.newBuilder()
            .setView(getView())
            .setSettledHeight(checkpoints.getSettled().getHeight())
            .setUrgent(placement.getUrgent())
            .setQuorumAtRisk(placement.getQuorumAtRisk())
            .addAllCheckpoints(getListedCheckpoints());
    checkpoints.addDisputes(group);
    if (lostBatch.hasQuery()) {
      group.setLostBatchQuery(lostBatch.getQuery());
    }
    candidates.stream()
        .filter(candidate -> !Candidates.pinsCheckpoint(candidate))
        .forEach(spare -> group.addSpareReplicaIds(spare.getMember().getReplicaId()));
    for (CandidateRecord.Builder candidate : candidates) {
      group.addCandidates(candidate.getMember());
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
    for (FormerMember former : formerMembers) {
      if (roster.isActiveHost(former.getMember().getHost())) {
        group.addFormerMembers(former.getMember());
      }
    }
    return group.build();
  }
}
