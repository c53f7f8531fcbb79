package io.cordon.cluster;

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
final class GroupState {
  final int object;
  final PlacementRecord.Builder placement;

  /** Differs from the current view only within a commit, until {@link ViewChanges} publishes it. */
  final List<MemberState> members = new ArrayList<>();

  final List<CandidateRecord.Builder> candidates = new ArrayList<>();
  final List<FormerMember> formerMembers;
  final TreeMap<Integer, DomainPenalty> penalties = new TreeMap<>();
  final LostBatchRecord.Builder lostBatch;
  final OrderChain chain;
  final VoteTallies tallies;
  final CheckpointSet checkpoints;

  /** The views that were current within the view window; the last is current. */
  ObjectViews views;

  private List<Integer> ranking = List.of();
  private int[] ranks = new int[0];

  GroupState(int object, GroupRecord record, ConfigHistory configs) {
    this.object = object;
    placement = record.getPlacement().toBuilder();
    views = record.getViews();
    lostBatch = record.getLostBatch().toBuilder();
    record.getMembersList().forEach(member -> members.add(new MemberState(member)));
    record.getCandidatesList().forEach(candidate -> candidates.add(candidate.toBuilder()));
    formerMembers = new ArrayList<>(record.getFormerMembersList());
    record.getPenaltiesList().forEach(penalty -> penalties.put(penalty.getDomain(), penalty));
    chain = new OrderChain(object, record.getChain(), configs);
    tallies = new VoteTallies(record.getTalliesList());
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
            .addAllTallies(tallies.toRecords())
            .addAllFormerMembers(formerMembers)
            .addAllPenalties(penalties.values());
    members.forEach(member -> record.addMembers(member.toRecord()));
    candidates.forEach(record::addCandidates);
    checkpoints.certified.values().forEach(record::addCheckpoints);
    checkpoints.pending.values().forEach(record::addPendingCheckpoints);
    return record.build();
  }

  /** Returns the total size of the tables whose growth members can influence. */
  long countItems() {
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

  View getView() {
    return views.getViews(views.getViewsCount() - 1);
  }

  int getQuorum() {
    return Views.getQuorum(getView());
  }

  boolean hasQuorum() {
    return members.size() >= getQuorum();
  }

  /** Returns whether the last plan found a vacancy. */
  boolean hasVacancy() {
    return placement.getAttemptDeadlineMs() != 0;
  }

  List<Integer> getRanking() {
    return ranking;
  }

  int getRank(int domain) {
    return ranks[domain];
  }

  void setRanking(List<Integer> domains) {
    ranking = domains;
    ranks = new int[domains.size()];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[domains.get(rank)] = rank;
    }
  }

  @Nullable MemberState findMember(long replicaId) {
    for (MemberState member : members) {
      if (member.id == replicaId) {
        return member;
      }
    }
    return null;
  }

  /** Returns the member only if it is in {@code domain}, which alone may speak for it. */
  @Nullable MemberState findMember(long replicaId, int domain) {
    MemberState member = findMember(replicaId);
    return member != null && member.domain == domain ? member : null;
  }

  @Nullable MemberState findMemberInDomain(int domain) {
    for (MemberState member : members) {
      if (member.domain == domain) {
        return member;
      }
    }
    return null;
  }

  CandidateRecord.@Nullable Builder findCandidate(long replicaId, int domain) {
    CandidateRecord.Builder candidate = findCandidateInDomain(domain);
    return candidate != null && candidate.getMember().getReplicaId() == replicaId
        ? candidate
        : null;
  }

  CandidateRecord.@Nullable Builder findCandidateInDomain(int domain) {
    for (CandidateRecord.Builder candidate : candidates) {
      if (candidate.getMember().getDomain() == domain) {
        return candidate;
      }
    }
    return null;
  }

  /** Returns the checkpoints that members must serve, oldest first. */
  List<Checkpoint> getListedCheckpoints() {
    TreeMap<Long, CertifiedCheckpoint.Builder> listed =
        new TreeMap<>(checkpoints.certified.tailMap(checkpoints.getFirstRecentHeight()));
    for (long height : listPinnedHeights()) {
      listed.put(height, checkpoints.certified.get(height));
    }
    return listed.values().stream().map(CertifiedCheckpoint.Builder::getCheckpoint).toList();
  }

  long getOldestListedHeight() {
    long height = checkpoints.getFirstRecentHeight();
    for (long pinnedHeight : listPinnedHeights()) {
      height = Math.min(height, pinnedHeight);
    }
    return height;
  }

  /** Returns the checkpoints that candidates keep listed, with repeats. */
  List<Long> listPinnedHeights() {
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

  Group buildGroup(Roster roster) {
    Group.Builder group =
        Group.newBuilder()
            .setView(getView())
            .setSettledHeight(checkpoints.getSettled().getHeight())
            .setUrgent(placement.getUrgent())
            .setQuorumAtRisk(placement.getQuorumAtRisk())
            .addAllCheckpoints(getListedCheckpoints());
    checkpoints.addDisputes(group);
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
