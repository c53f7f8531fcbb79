package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An immutable indexed {@link Membership}. A domain is active unless it is excluded or removed, and
 * a host is active if it is not removed and its domain is active. The predicates accept any index.
 */
public final class Roster {
  private final Membership membership;
  private final ByteString digest;
  private final List<Integer> activeDomains;
  private final int configuredDomainCount;
  private final BitSet activeDomainSet = new BitSet();
  private final List<List<Integer>> activeHostsByDomain;

  public Roster(Membership membership) {
    this.membership = membership;
    this.digest = MessageDigests.hashMembership(membership);
    this.activeDomains =
        IntStream.range(0, getDomainCount()).filter(this::isActiveDomain).boxed().toList();
    activeDomains.forEach(activeDomainSet::set);
    this.configuredDomainCount =
        (int) membership.getDomainsList().stream().filter(domain -> !domain.getRemoved()).count();
    List<List<Integer>> hostLists = new ArrayList<>();
    for (int domain = 0; domain < getDomainCount(); domain++) {
      hostLists.add(new ArrayList<>());
    }
    for (int host = 0; host < getHostCount(); host++) {
      if (isActiveHost(host)) {
        hostLists.get(getDomainOf(host)).add(host);
      }
    }
    this.activeHostsByDomain = hostLists.stream().map(List::copyOf).toList();
  }

  public Membership getMembership() {
    return membership;
  }

  public ByteString getDigest() {
    return digest;
  }

  public long getEpoch() {
    return membership.getEpoch();
  }

  /** Returns the number of domain indexes, inactive ones included. */
  public int getDomainCount() {
    return membership.getDomainsCount();
  }

  /** Returns the number of domains that are active or excluded, and not removed. */
  public int getConfiguredDomainCount() {
    return configuredDomainCount;
  }

  /** Returns the number of host indexes, inactive ones included. */
  public int getHostCount() {
    return membership.getHostsCount();
  }

  public Domain getDomain(int domain) {
    return membership.getDomains(domain);
  }

  public Host getHost(int host) {
    return membership.getHosts(host);
  }

  public int getDomainOf(int host) {
    return getHost(host).getDomain();
  }

  public boolean isKnownHost(int host) {
    return host >= 0 && host < getHostCount();
  }

  public boolean isKnownDomain(int domain) {
    return domain >= 0 && domain < getDomainCount();
  }

  public boolean isActiveDomain(int domain) {
    return isKnownDomain(domain)
        && !getDomain(domain).getRemoved()
        && !getDomain(domain).hasExclusion();
  }

  public boolean isActiveHost(int host) {
    return isKnownHost(host) && !getHost(host).getRemoved() && isActiveDomain(getDomainOf(host));
  }

  public boolean isStandby(int host) {
    return isActiveHost(host) && getStandbys(getDomainOf(host)).contains(host);
  }

  public int countActiveDomains(BitSet domains) {
    BitSet active = (BitSet) activeDomainSet.clone();
    active.and(domains);
    return active.cardinality();
  }

  public List<Integer> getActiveDomains() {
    return activeDomains;
  }

  /** Returns no hosts for a domain that a later epoch adds. */
  public List<Integer> getActiveHosts(int domain) {
    return isKnownDomain(domain) ? activeHostsByDomain.get(domain) : List.of();
  }

  /** Returns no hosts for a domain that a later epoch adds. */
  public List<Integer> getStandbys(int domain) {
    return isKnownDomain(domain) ? getDomain(domain).getStandbysList() : List.of();
  }

  /** Returns a standby of a uniformly chosen active domain. */
  public int chooseStandby(RandomGenerator random) {
    List<Integer> standbys = getStandbys(activeDomains.get(random.nextInt(activeDomains.size())));
    return standbys.get(random.nextInt(standbys.size()));
  }

  /** Returns f. */
  public int getMaxFaulty() {
    return Quorums.getMaxFaulty(activeDomains.size());
  }

  /** Returns Q. */
  public int getQuorum() {
    return Quorums.getDomainQuorum(activeDomains.size());
  }

  /** Returns the index of the domain with this name that is not removed. */
  public OptionalInt findDomain(String name) {
    return IntStream.range(0, getDomainCount())
        .filter(i -> !getDomain(i).getRemoved() && getDomain(i).getName().equalsIgnoreCase(name))
        .findFirst();
  }

  /** Returns the index of the host with this name that is not removed. */
  public OptionalInt findHost(String name) {
    return IntStream.range(0, getHostCount())
        .filter(i -> !getHost(i).getRemoved() && getHost(i).getName().equalsIgnoreCase(name))
        .findFirst();
  }
}
