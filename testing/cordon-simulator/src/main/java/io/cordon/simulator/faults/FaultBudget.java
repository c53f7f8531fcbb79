package io.cordon.simulator.faults;

import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Genesis;
import java.util.BitSet;
import java.util.Collection;

/**
 * Keeps faults within the assumptions of the promises. A host is <em>missing</em> if it is
 * compromised, has lost its disk since the cluster was last healthy, or is down in the outage
 * phase.
 *
 * <ul>
 *   <li>At most q - 1 domains have a missing host, for the smallest q, so each ordered batch keeps
 *       a correct holder.
 *   <li>At most f domains are compromised, have a standby that lost its disk, or are down as a
 *       whole in the outage phase. A lost disk counts even in a domain of several standbys, because
 *       the others may crash before it has recovered, and the domain then rolls back.
 * </ul>
 */
public final class FaultBudget {
  private final Roster roster;
  private final int minGroupQuorum;
  private final BitSet compromisedDomains = new BitSet();
  private final BitSet reconfiguredDomains = new BitSet();
  private final BitSet domainsThatLostState = new BitSet();
  private BitSet domainsWithoutData;
  private BitSet domainsWithoutVote;

  public FaultBudget(Genesis genesis, Collection<Integer> compromised) {
    roster = new Roster(genesis.getMembership());
    minGroupQuorum = computeMinGroupQuorum(genesis);
    compromised.forEach(compromisedDomains::set);
    domainsWithoutData = (BitSet) compromisedDomains.clone();
    domainsWithoutVote = (BitSet) compromisedDomains.clone();
  }

  /** Returns the number of whole domains that may be missing. */
  public static int computeDomainLimit(Genesis genesis) {
    return Math.min(
        Quorums.getMaxFaulty(genesis.getMembership().getDomainsCount()),
        computeMinGroupQuorum(genesis) - 1);
  }

  /** Charges a lost disk of {@code host}, or returns false if the budget does not allow it. */
  boolean tryChargeLostDisk(int host, int domain) {
    boolean mayBeStandby =
        !roster.isKnownHost(host) || roster.isStandby(host) || reconfiguredDomains.get(domain);
    boolean allowed = tryCharge(domain, mayBeStandby);
    if (allowed) {
      domainsThatLostState.set(domain);
    }
    return allowed;
  }

  /** Charges a replacement of standbys, or returns false if the budget does not allow it. */
  boolean tryChargeNewStandbys(int domain) {
    boolean allowed = tryCharge(domain, true);
    if (allowed) {
      reconfiguredDomains.set(domain);
      domainsThatLostState.set(domain);
    }
    return allowed;
  }

  boolean hasLostState(int domain) {
    return domainsThatLostState.get(domain);
  }

  /** Charges a missing host of {@code domain}, or returns false if the budget does not allow it. */
  boolean tryCharge(int domain, boolean losesVote) {
    BitSet withoutData = (BitSet) domainsWithoutData.clone();
    BitSet withoutVote = (BitSet) domainsWithoutVote.clone();
    withoutData.set(domain);
    if (losesVote) {
      withoutVote.set(domain);
    }
    if (withoutData.cardinality() >= minGroupQuorum
        || withoutVote.cardinality() > roster.getMaxFaulty()) {
      return false;
    }
    domainsWithoutData = withoutData;
    domainsWithoutVote = withoutVote;
    return true;
  }

  /** Returns whether a host of {@code domain} is charged. */
  boolean isCharged(int domain) {
    return domainsWithoutData.get(domain);
  }

  boolean hasReleasableCharges() {
    return !domainsWithoutData.equals(compromisedDomains);
  }

  /** Releases all charges but those of compromised domains. The cluster must be healthy. */
  void releaseCharges() {
    domainsWithoutData = (BitSet) compromisedDomains.clone();
    domainsWithoutVote = (BitSet) compromisedDomains.clone();
  }

  private static int computeMinGroupQuorum(Genesis genesis) {
    return genesis.getObjectsList().stream()
        .mapToInt(object -> Quorums.getGroupQuorum(object.getReplicaCount()))
        .min()
        .orElseThrow();
  }
}
