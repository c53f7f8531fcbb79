package io.cordon.operations.drain;

import io.cordon.cluster.state.Placement;
import io.cordon.protocol.Copies;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ObjectLearners;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.View;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Finds the objects that lack complete copies, and have a host on which the log can build one. */
record MissingCopies(
    Parameters parameters, Roster roster, GlobalState globalState, List<View> views) {
  /** Returns nothing if no copy is left to wait for. */
  List<String> listBlockers() {
    BitSet freeDomains = findFreeDomains();
    List<View> incompleteViews =
        views.stream().filter(view -> awaitsCopy(view, freeDomains)).toList();
    return incompleteViews.isEmpty()
        ? List.of()
        : List.of(
            "%d objects, such as object %d, wait for learners to be rebuilt"
                .formatted(incompleteViews.size(), incompleteViews.getFirst().getObject()));
  }

  private boolean awaitsCopy(View view, BitSet freeDomains) {
    List<Integer> holderHosts = listHolderHosts(view);
    BitSet otherDomains = (BitSet) freeDomains.clone();
    holderHosts.forEach(host -> otherDomains.clear(roster.getDomainOf(host)));
    return holderHosts.size() < Copies.getCopyCount(parameters, roster, view.getReplicaCount())
        && (getLearners(view).getIncompleteHostsCount() > 0 || !otherDomains.isEmpty());
  }

  /** Returns the domains with a host that can take a learner, and then still a member. */
  private BitSet findFreeDomains() {
    int[] loads = new int[roster.getHostCount()];
    for (View view : views) {
      listHolderHosts(view).forEach(host -> loads[host]++);
      getLearners(view).getIncompleteHostsList().forEach(host -> loads[host]++);
    }
    BitSet unavailableHosts = new BitSet();
    globalState.getDownHostsList().forEach(unavailableHosts::set);
    globalState.getDrainingHostsList().forEach(unavailableHosts::set);
    globalState.getPurgatoryList().forEach(entry -> unavailableHosts.set(entry.getHost()));
    BitSet domains = new BitSet();
    for (int host = 0; host < loads.length; host++) {
      if (roster.isActiveHost(host)
          && !unavailableHosts.get(host)
          && !Placement.isDedicatedStandby(roster, host)
          && loads[host] + 1 < roster.getHost(host).getCapacity()) {
        domains.set(roster.getDomainOf(host));
      }
    }
    return domains;
  }

  private List<Integer> listHolderHosts(View view) {
    return Stream.concat(
            view.getMembersList().stream().map(Member::getHost),
            getLearners(view).getCompleteHostsList().stream())
        .toList();
  }

  private ObjectLearners getLearners(View view) {
    return view.getObject() < globalState.getLearnersCount()
        ? globalState.getLearners(view.getObject())
        : ObjectLearners.getDefaultInstance();
  }
}
