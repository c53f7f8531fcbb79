package io.cordon.replica.endorsement;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.probe.WitnessSelection;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Ranks the endorsers of one shard. All members rank them alike, so they share the endorsers' work.
 * So do the shards with one preferred proposer, whose proofs and signatures thus share frames.
 */
final class EndorserSelector {
  /** After a split, all of the new shard's copies join within this time. */
  private static final long START_PERIOD_MS = 3_000;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final long startMs;
  private List<Integer> rankedDomains = List.of();
  private long rankedView = -1;
  private long rankedEpoch = -1;

  EndorserSelector(ReplicaContext context, ReplicaRole role) {
    this.context = context;
    this.role = role;
    startMs = context.answerClock.getTimeMs();
  }

  /** Returns whether the shard lacks only copies that are as new as this one, and about to join. */
  boolean awaitsJoins() {
    return context.answerClock.getTimeMs() - startMs < START_PERIOD_MS
        && role.getHolders().size() < getRequiredCount()
        && hasEnoughCopies();
  }

  /** Records that the holders outside {@code answeredDomains} have missed a timeout. */
  void recordSilentHolders(BitSet answeredDomains) {
    role.getHolders().stream()
        .filter(holder -> !answeredDomains.get(holder.getDomain()))
        .forEach(holder -> context.slowSigners.recordSlow(holder.getHost(), context.getNowMs()));
  }

  /**
   * Runs {@code action} within the host's share for proofs. With too few copies, endorsers are the
   * ordinary path of a request, which admission limits.
   */
  void runWithinShare(long costUs, Runnable action) {
    if (hasEnoughCopies()) {
      context.proofShare.addTask(costUs, action);
    } else {
      action.run();
    }
  }

  /** Returns how many domains the members and complete learners that are not slow leave missing. */
  int countMissingHolders() {
    int missingCount = awaitsJoins() ? 0 : getRequiredCount();
    for (Member holder : role.getHolders()) {
      missingCount -= context.slowSigners.isSlow(holder.getHost(), context.getNowMs()) ? 0 : 1;
    }
    return Math.max(0, missingCount);
  }

  /**
   * Returns up to {@code count} endorsers besides {@code askedHosts}. Slow ones rank after the
   * others, and those whose domain has a complete learner last.
   */
  List<Integer> selectHosts(Set<Integer> askedHosts, int count) {
    List<Integer> hosts = new ArrayList<>();
    List<Integer> slowHosts = new ArrayList<>();
    List<Integer> learnerDomainHosts = new ArrayList<>();
    for (Iterator<Integer> domains = rankDomains(role.getGroup().getView()).iterator();
        domains.hasNext() && hosts.size() < count; ) {
      int domain = domains.next();
      int host = WitnessSelection.selectEndorser(context.clusterState, domain, role.getShard());
      if (!askedHosts.contains(host) && !context.clusterState.isQuarantined(host)) {
        boolean hasLearner =
            role.getHolders().stream().anyMatch(holder -> holder.getDomain() == domain);
        (hasLearner ? learnerDomainHosts : isSlow(host) ? slowHosts : hosts).add(host);
      }
    }
    Stream.concat(slowHosts.stream(), learnerDomainHosts.stream())
        .limit(count - hosts.size())
        .forEach(hosts::add);
    return hosts;
  }

  private boolean hasEnoughCopies() {
    return role.getGroup().getView().getMembersCount() + role.getGroup().getCandidatesCount()
        >= getRequiredCount();
  }

  private int getRequiredCount() {
    return Endorsements.getReceiptDomainCount(context.clusterState.getRoster());
  }

  private boolean isSlow(int host) {
    return context.slowSigners.isSlow(host, context.getNowMs())
        || context.clusterState.getGlobalState().getPurgatoryList().stream()
            .anyMatch(entry -> entry.getHost() == host);
  }

  private List<Integer> rankDomains(View view) {
    Roster roster = context.clusterState.getRoster();
    if (view.getNumber() != rankedView || roster.getEpoch() != rankedEpoch) {
      rankedView = view.getNumber();
      rankedEpoch = roster.getEpoch();
      List<Integer> memberDomains = view.getMembersList().stream().map(Member::getDomain).toList();
      List<Integer> domains = new ArrayList<>(roster.getActiveDomains());
      // Rotations of one permutation give every domain the same load.
      domains.sort(Views.createProposerOrder(0));
      memberDomains.stream()
          .min(Views.createProposerOrder(view.getShard()))
          .ifPresent(proposer -> Collections.rotate(domains, -domains.indexOf(proposer)));
      domains.removeAll(memberDomains);
      rankedDomains = domains;
    }
    return rankedDomains;
  }
}
