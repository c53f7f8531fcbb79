package io.cordon.replica.endorsement;

import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.probe.WitnessSelection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Ranks the endorsers of one object. All members rank them alike, so they share the endorsers'
 * work. So do the objects with one preferred proposer, whose proofs and signatures thus share
 * frames.
 */
final class EndorserSelector {
  private final ReplicaContext context;
  private List<Integer> rankedDomains = List.of();
  private long rankedView = -1;
  private long rankedEpoch = -1;

  EndorserSelector(ReplicaContext context) {
    this.context = context;
  }

  /** Returns up to {@code count} endorsers besides {@code askedHosts}. Slow ones rank last. */
  List<Integer> selectHosts(View view, Set<Integer> askedHosts, int count) {
    List<Integer> hosts = new ArrayList<>();
    List<Integer> slowHosts = new ArrayList<>();
    for (Iterator<Integer> domains = rankDomains(view).iterator();
        domains.hasNext() && hosts.size() < count; ) {
      int host =
          WitnessSelection.selectWitness(context.clusterState, domains.next(), view.getObject());
      if (!askedHosts.contains(host)) {
        (isSlow(host) ? slowHosts : hosts).add(host);
      }
    }
    slowHosts.stream().limit(count - hosts.size()).forEach(hosts::add);
    return hosts;
  }

  boolean isSlow(int host) {
    return context.slowSigners.isSlow(host, context.getNowMs())
        || context.clusterState.getStanding().getPurgatoryList().stream()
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
          .min(Views.createProposerOrder(view.getObject()))
          .ifPresent(proposer -> Collections.rotate(domains, -domains.indexOf(proposer)));
      domains.removeAll(memberDomains);
      rankedDomains = domains;
    }
    return rankedDomains;
  }
}
