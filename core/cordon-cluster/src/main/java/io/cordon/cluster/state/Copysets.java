package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Genesis;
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
 * Sets of hosts, each of which starts with all copies of several shards. Those shards share frames,
 * syncs and header signatures. Shard i is in copyset i modulo the count.
 */
final class Copysets {
  static final Copysets NONE = new Copysets(List.of(), 0);

  /**
   * With fewer member ranks for each domain, some domains would have most members. Such a cluster
   * has so few hosts that any two share shards anyway.
   */
  private static final double MIN_MEMBER_RANKS_PER_DOMAIN = 1.75;

  /** For each copyset, or for each shard, its hosts by domain, in order of rank. */
  private final List<Map<Integer, Integer>> hostsByDomain;

  private final int copysetCount;

  Copysets(List<Map<Integer, Integer>> hostsByDomain, int copysetCount) {
    this.hostsByDomain = hostsByDomain;
    this.copysetCount = copysetCount;
  }

  /**
   * Returns as many copysets as put each host into one, or none if the shards differ in their size
   * or pins. This is for a genesis file without listed shards or sites. With fewer than f + 2
   * copies there are none either: replacements then need transfers, whose sources must be
   * scattered.
   *
   * @param shuffler gives a new list of all domains in the pseudorandom order of one copyset
   */
  static Copysets createCopysets(
      Genesis genesis, Roster roster, IntFunction<List<Integer>> shuffler) {
    List<InitialShard> shards = InitialShard.listShards(genesis);
    InitialShard spec = shards.getFirst();
    int copyCount = Copies.getCopyCount(genesis.getParameters(), roster, spec.replicaCount());
    int copysetCount = Math.min(shards.size(), countReplicaHosts(roster) / copyCount);
    if (copysetCount == shards.size()
        || copyCount < Endorsements.getRequiredDomainCount(roster)
        || copysetCount * spec.replicaCount()
            < MIN_MEMBER_RANKS_PER_DOMAIN * roster.getActiveDomains().size()
        || !haveSameSettings(shards)) {
      return NONE;
    }
    int[] copyLoads = new int[roster.getDomainCount()];
    int[] memberLoads = new int[roster.getDomainCount()];
    int[] hostLoads = new int[roster.getHostCount()];
    Comparator<Integer> pinnedFirst =
        Comparator.comparing(spec.pinnedDomains()::indexOf, Integer::compareUnsigned);
    List<Map<Integer, Integer>> copysets = new ArrayList<>();
    while (copysets.size() < copysetCount) {
      List<Integer> domains =
          shuffler.apply(copysets.size()).stream()
              .filter(roster::isActiveDomain)
              .sorted(pinnedFirst.thenComparingInt(domain -> copyLoads[domain]))
              .limit(copyCount)
              .sorted(pinnedFirst.thenComparingInt(domain -> memberLoads[domain]))
              .toList();
      int shardCount = Math.ceilDiv(shards.size() - copysets.size(), copysetCount);
      Map<Integer, Integer> hosts = new LinkedHashMap<>();
      for (int domain : domains) {
        memberLoads[domain] += hosts.size() < spec.replicaCount() ? 1 : 0;
        copyLoads[domain]++;
        int host =
            Collections.min(
                roster.getActiveHosts(domain),
                Placement.createHostOrder(roster, domain, hostLoads));
        hostLoads[host] += shardCount;
        hosts.put(domain, host);
      }
      copysets.add(hosts);
    }
    return new Copysets(copysets, copysetCount);
  }

  static int countReplicaHosts(Roster roster) {
    return (int)
        IntStream.range(0, roster.getHostCount())
            .filter(
                host -> roster.isActiveHost(host) && !Placement.isDedicatedStandby(roster, host))
            .count();
  }

  static boolean haveSameSettings(List<InitialShard> shards) {
    InitialShard first = shards.getFirst();
    return shards.stream()
        .allMatch(
            other ->
                other.replicaCount() == first.replicaCount()
                    && other.pinnedDomains().equals(first.pinnedDomains()));
  }

  /** Returns the index of the copyset of {@code shard}, which must have one. */
  int getCopyset(int shard) {
    return shard % copysetCount;
  }

  /** Returns the domains of the shard's copyset in order of rank, or none. */
  List<Integer> listDomains(int shard) {
    return List.copyOf(getHosts(shard).keySet());
  }

  Optional<Integer> findHost(int shard, int domain) {
    return Optional.ofNullable(getHosts(shard).get(domain));
  }

  private Map<Integer, Integer> getHosts(int shard) {
    return hostsByDomain.isEmpty() ? Map.of() : hostsByDomain.get(shard % hostsByDomain.size());
  }
}
