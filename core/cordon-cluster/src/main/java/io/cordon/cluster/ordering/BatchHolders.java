package io.cordon.cluster.ordering;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DepartingHosts;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.ProtocolFeature;
import java.util.BitSet;

/** Counts the domains that store a batch that is not ordered yet. */
record BatchHolders(ClusterState state) {
  boolean requiresEndorsements(GroupState group) {
    return Endorsements.isRequired(
        state.operators.getProtocolVersion(), state.roster, group.getQuorum());
  }

  /** Returns the domains that have voted for a batch, in this commit or before. */
  BitSet collectVotingDomains(
      GroupState group, VoteTallies.Key key, long voterMask, Voters voters) {
    BitSet domains = group.tallies.collectStorageDomains(key);
    domains.or(voters.storageDomains);
    for (MemberState member : group.members) {
      if ((member.voterMask & voterMask) != 0
          && !DepartingHosts.isFencedVoter(state, group, member.host)) {
        domains.set(member.domain);
      }
    }
    return domains;
  }

  /**
   * Returns whether two correct hosts store a batch that has a quorum of votes. Nothing can safely
   * skip an ordered batch, so hostile voters must not suffice.
   */
  boolean hasEnoughHolders(GroupState group, VoteTallies.Key key, long voterMask, Voters voters) {
    if (!requiresEndorsements(group) && !DepartingHosts.hasFence(group)) {
      return true;
    }
    int domainCount =
        state.roster.countActiveDomains(collectVotingDomains(group, key, voterMask, voters));
    return state.isEnabled(ProtocolFeature.LEARNERS)
        ? domainCount >= Endorsements.getRequiredDomainCount(state.roster)
        : Long.bitCount(voterMask) >= getGroupSize(group)
            || domainCount > state.roster.getMaxFaulty();
  }

  /** A vacancy counts, because the attacker can have the last correct member removed. */
  static int getGroupSize(GroupState group) {
    return Math.max(group.getView().getReplicaCount(), group.members.size());
  }
}
