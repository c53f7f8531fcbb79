package io.cordon.simulator.checks;

import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.suspicion.Restarts;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CandidateChange;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.View;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Checks views, capacity, purgatory and exclusions at each commit of the reference log. */
final class ManagementChecker implements ReferenceLog.Listener {

  private final LocalClusterState state;
  private final IntPredicate correctDomain;
  private final Set<Integer> purgatoryHosts = new HashSet<>();
  private final Set<Long> usedReplicaIds = new HashSet<>();
  private final Set<Long> readyReplicaIds = new HashSet<>();
  private final Map<Integer, View> currentViews = new HashMap<>();

  ManagementChecker(ReferenceLog log, IntPredicate correctDomain) {

    this.state = log.getView();
    this.correctDomain = correctDomain;
    log.getRecords().forEach(this::checkRecord);
    checkCapacity();
  }

  /** Returns the number of objects that have a member or a candidate on {@code host}. */
  static long countReplicas(LocalClusterState state, int host) {
    return state.listGroups().stream()
        .mapToLong(
            group ->
                countObjects(group.getView())
                    * Stream.concat(
                            group.getView().getMembersList().stream(),
                            group.getCandidatesList().stream())
                        .filter(member -> member.getHost() == host)
                        .count())
        .sum();
  }

  static int countObjects(View view) {
    return ShardLineage.decodeObjects(view.getShard(), view.getObjectRangesList()).cardinality();
  }

  /** Records that a correct candidate has asked to join. */
  void markReady(long replicaId) {
    readyReplicaIds.add(replicaId);
  }

  @Override
  public void onCommit(List<DomainBlock> blocks, CommitEffects effects) {
    effects.records().forEach(this::checkRecord);
    if (!effects.records().isEmpty()) {
      checkCapacity();
    }
    if (!effects.records().isEmpty() || effects.update().hasGlobalState()) {
      List<Integer> listedHosts =
          state.getGlobalState().getPurgatoryList().stream().map(PurgatoryEntry::getHost).toList();
      Invariant.NO_JOIN_IN_PURGATORY.checkCondition(
          purgatoryHosts.containsAll(listedHosts),
          "the global state has hosts %s in purgatory, the history %s",
          listedHosts,
          purgatoryHosts);
    }
  }

  private void checkRecord(ManagementRecord record) {
    if (record.hasViewChange()) {
      // Only a substituted or displaced member keeps its id as a learner.
      record.getViewChange().getRemovalsList().stream()
          .filter(removal -> removal.getCause() != Cause.CAUSE_SUBSTITUTED)
          .filter(removal -> removal.getCause() != Cause.CAUSE_DISPLACED)
          .forEach(removal -> usedReplicaIds.add(removal.getMember().getReplicaId()));
      checkView(record.getViewChange().getView(), /* isInitial= */ record.getCommitIndex() == 0);
    } else if (record.hasCandidateChange()) {
      recordCandidate(record.getCandidateChange());
    } else if (record.hasPurgatoryChange() && record.getPurgatoryChange().getEntered()) {
      purgatoryHosts.addAll(record.getPurgatoryChange().getHostsList());
    } else if (record.hasPurgatoryChange()) {
      record.getPurgatoryChange().getHostsList().forEach(purgatoryHosts::remove);
    } else if (record.hasMembershipChange()) {
      List<Domain> domains = record.getMembershipChange().getMembership().getDomainsList();
      for (int domain = 0; domain < domains.size(); domain++) {
        Invariant.NO_CORRECT_DOMAIN_EXCLUDED.checkCondition(
            !domains.get(domain).hasExclusion() || !correctDomain.test(domain),
            "domain %d is excluded",
            domain);
      }
    }
  }

  /** A current member that becomes a learner keeps its copy, and may join once more. */
  private void recordCandidate(CandidateChange change) {
    long replicaId = change.getCandidate().getReplicaId();
    if (change.getCancelled()) {
      usedReplicaIds.add(replicaId);
    } else if (currentViews.get(change.getShard()) instanceof View view
        && Views.hasMember(view, change.getCandidate().getHost(), replicaId)) {
      usedReplicaIds.remove(replicaId);
      readyReplicaIds.add(replicaId);
    }
  }

  private void checkView(View view, boolean isInitial) {
    View previous = currentViews.put(view.getShard(), view);
    BitSet domains = new BitSet();
    for (Member member : view.getMembersList()) {
      int domain = state.getRoster().getDomainOf(member.getHost());
      Invariant.VALID_VIEW.checkCondition(
          domain == member.getDomain() && !domains.get(domain),
          "view %d of shard %d has a second or mislabelled member in domain %d",
          view.getNumber(),
          view.getShard(),
          domain);
      domains.set(domain);
      if (previous == null && isInitial) {
        usedReplicaIds.add(member.getReplicaId());
      } else if (previous == null || !previous.getMembersList().contains(member)) {
        checkJoin(member);
      }
    }
    Invariant.VALID_VIEW.checkCondition(
        view.getMembersCount() <= view.getReplicaCount()
            && (previous == null
                || view.getNumber() == previous.getNumber() + 1
                || (view.getNumber() > previous.getNumber()
                    && (view.getNumber() == view.getStartTimeMs()
                        || view.getNumber() == view.getStartTimeMs() * Restarts.VIEWS_PER_MS))),
        "view %d of shard %d has too many members or does not follow the previous view",
        view.getNumber(),
        view.getShard());
  }

  private void checkJoin(Member member) {
    long replicaId = member.getReplicaId();
    Invariant.VALID_VIEW.checkCondition(
        usedReplicaIds.add(replicaId), "replica %d joins a second time", replicaId);
    Invariant.NO_JOIN_IN_PURGATORY.checkCondition(
        !purgatoryHosts.contains(member.getHost()),
        "replica %d joins while host %d is in purgatory",
        replicaId,
        member.getHost());
    Invariant.CAUGHT_UP_BEFORE_JOIN.checkCondition(
        readyReplicaIds.contains(replicaId) || !correctDomain.test(member.getDomain()),
        "replica %d joins without having asked",
        replicaId);
  }

  private void checkCapacity() {
    for (int host = 0; host < state.getRoster().getHostCount(); host++) {
      long replicaCount = countReplicas(state, host);
      Invariant.HOST_CAPACITY.checkCondition(
          replicaCount <= state.getRoster().getHost(host).getCapacity(),
          "host %d has %d replicas, capacity %d",
          host,
          replicaCount,
          state.getRoster().getHost(host).getCapacity());
    }
  }
}
