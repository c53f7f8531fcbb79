package io.cordon.evidence;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.WrongRoot;

/**
 * What a claim is about: the exclusion of a domain, one wrong root, or one member. A domain
 * corroborates a subject once, whichever evidence proves it.
 */
sealed interface Subject {
  record AccusedDomain(int domain) implements Subject {}

  record DisputedRoot(WrongRoot wrongRoot) implements Subject {}

  record AccusedMember(long replicaId) implements Subject {}

  static boolean isExclusion(Corroboration claim) {
    return !claim.hasWrongRoot() && !claim.hasDisputedMember();
  }

  /** The claim's accused host must be known to {@code roster}. */
  static Subject getSubject(Corroboration claim, Roster roster) {
    if (claim.hasDisputedMember()) {
      return new AccusedMember(claim.getDisputedMember().getReplicaId());
    }
    return claim.hasWrongRoot()
        ? new DisputedRoot(claim.getWrongRoot())
        : new AccusedDomain(roster.getDomainOf(claim.getAccusedHost()));
  }

  /** Returns whether the claim asks for an exclusion that has happened or can no longer happen. */
  static boolean isSettled(Corroboration claim, Roster roster) {
    return !claim.hasWrongRoot()
        && (isRetired(claim.getAccusedHost(), roster)
            || (claim.hasSecondHost() && isRetired(claim.getSecondHost(), roster)));
  }

  private static boolean isRetired(int host, Roster roster) {
    return roster.isKnownHost(host) && !roster.isActiveHost(host);
  }
}
