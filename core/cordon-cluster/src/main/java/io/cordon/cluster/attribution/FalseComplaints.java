package io.cordon.cluster.attribution;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Finds the domains whose complaints of the current period too few others share. */
record FalseComplaints(ClusterState state) {
  /**
   * Hostile members can withhold from one witness alone, so its unshared complaints count only if
   * they concern more than f domains, and beyond those a third of the others with members.
   */
  BitSet findComplainants() {
    Map<Integer, BitSet> complainantsByDomain = new HashMap<>();
    Map<Integer, BitSet> currentComplainantsByDomain = new HashMap<>();
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        complainantsByDomain
            .computeIfAbsent(member.domain, _ -> new BitSet())
            .or(member.getComplainants());
        currentComplainantsByDomain
            .computeIfAbsent(member.domain, _ -> new BitSet())
            .or(member.complaints);
      }
    }
    int maxFaulty = state.roster.getMaxFaulty();
    int[] accusedCounts = new int[state.domains.size()];
    currentComplainantsByDomain.forEach(
        (domain, complainants) -> {
          if (complainantsByDomain.getOrDefault(domain, complainants).cardinality() <= maxFaulty) {
            complainants.stream().forEach(complainant -> accusedCounts[complainant]++);
          }
        });
    int maxAccusedCount = maxFaulty + Math.max(1, (complainantsByDomain.size() - maxFaulty) / 3);
    BitSet result = new BitSet();
    state
        .roster
        .getActiveDomains()
        .forEach(domain -> result.set(domain, accusedCounts[domain] > maxAccusedCount));
    return result;
  }
}
