package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ObjectSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Sets of hosts, each of which starts with all copies of several objects. Those objects share
 * frames, syncs and header signatures. Object i is in copyset i modulo the count.
 */
final class Copysets {
  static final Copysets NONE = new Copysets(List.of());

  /**
   * With fewer member ranks for each domain, some domains would have most members. Such a cluster
   * has so few hosts that any two share objects anyway.
   */
  private static final double MIN_MEMBER_RANKS_PER_DOMAIN = 1.75;

  /** For each copyset, its hosts by domain, in order of rank. */
  private final List<Map<Integer, Integer>> hostsByDomain;

  private Copysets(List<Map<Integer, Integer>> hostsByDomain) {
    this.hostsByDomain = hostsByDomain;
  }

  /**
   * Returns as many copysets as put each host into one, or none if the objects differ in their size
   * or pins. With fewer than f + 2 copies there are none either: replacements then need transfers,
   * whose sources must be scattered.
   *
   * @param shuffler gives a new list of all domains in the pseudorandom order of one copyset
   */
  static Copysets createCopysets(
      Genesis genesis, Roster roster, IntFunction<List<Integer>> shuffler) {
    ObjectSpec spec = genesis.getObjects(0);
    int copyCount = Copies.getCopyCount(genesis.getParameters(), roster, spec.getReplicaCount());
    long hostCount =
        IntStream.range(0, roster.getHostCount())
            .filter(
                host -> roster.isActiveHost(host) && !Placement.isDedicatedStandby(roster, host))
            .count();
    long copysetCount = Math.min(genesis.getObjectsCount(), hostCount / copyCount);
    if (copysetCount == genesis.getObjectsCount()
        || copyCount < Endorsements.getRequiredDomainCount(roster)
        || copysetCount * spec.getReplicaCount()
            < MIN_MEMBER_RANKS_PER_DOMAIN * roster.getActiveDomains().size()
        || genesis.getObjectsList().stream()
            .anyMatch(
                other ->
                    other.getReplicaCount() != spec.getReplicaCount()
                        || !other.getPinnedDomainsList().equals(spec.getPinnedDomainsList()))) {
      return NONE;
    }
    int[] copyLoads = new int[roster.getDomainCount()];
    int[] memberLoads = new int[roster.getDomainCount()];
    int[] hostLoads = new int[roster.getHostCount()];
    Comparator<Integer> pinnedFirst =
        Comparator.comparing(spec.getPinnedDomainsList()::indexOf, Integer::compareUnsigned);
    List<Map<Integer, Integer>> copysets = new ArrayList<>();
    while (copysets.size() < copysetCount) {
      List<Integer> domains =
          shuffler.apply(copysets.size()).stream()
              .filter(roster::isActiveDomain)
              .sorted(pinnedFirst.thenComparingInt(domain -> copyLoads[domain]))
              .limit(copyCount)
              .sorted(pinnedFirst.thenComparingInt(domain -> memberLoads[domain]))
              .toList();
      int objectCount =
          (int) Math.ceilDiv(genesis.getObjectsCount() - copysets.size(), copysetCount);
      Map<Integer, Integer> hosts = new LinkedHashMap<>();
      for (int domain : domains) {
        memberLoads[domain] += hosts.size() < spec.getReplicaCount() ? 1 : 0;
        copyLoads[domain]++;
        int host =
            Collections.min(
                roster.getActiveHosts(domain),
                Placement.createHostOrder(roster, domain, hostLoads));
        hostLoads[host] += objectCount;
        hosts.put(domain, host);
      }
      copysets.add(hosts);
    }
    return new Copysets(copysets);
  }

  /** Returns the domains of the object's copyset in order of rank, or none. */
  List<Integer> listDomains(int object) {
    return List.copyOf(getHosts(object).keySet());
  }

  Optional<Integer> findHost(int object, int domain) {
    return Optional.ofNullable(getHosts(object).get(domain));
  }

  private Map<Integer, Integer> getHosts(int object) {
    return hostsByDomain.isEmpty() ? Map.of() : hostsByDomain.get(object % hostsByDomain.size());
  }
}
