package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Genesis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Builds the copysets of a genesis file that lists shards or sites. The copies, the members and the
 * preferred proposers are each spread over the hosts, and every prefix of a ranking over the sites.
 */
final class SpreadCopysets {
  /** Copysets may give the fullest host this many eighths of the shards that it has without. */
  private static final int MAX_LOAD_EIGHTHS = 9;

  private final Genesis genesis;
  private final Roster roster;
  private final Sites sites;
  private final IntFunction<List<Integer>> shuffler;
  private final List<InitialShard> shards;

  private final int[] copyLoadsByDomain;
  private final int[] copyLoadsByHost;
  private final int[] memberCountsByDomain;
  private final int[] memberCountsByHost;
  private final int[] proposerCountsByHost;

  /** {@code shuffler} gives a new list of all domains in the pseudorandom order of one shard. */
  SpreadCopysets(Genesis genesis, Roster roster, Sites sites, IntFunction<List<Integer>> shuffler) {
    this.genesis = genesis;
    this.roster = roster;
    this.sites = sites;
    this.shuffler = shuffler;
    shards = InitialShard.listShards(genesis);
    copyLoadsByDomain = new int[roster.getDomainCount()];
    copyLoadsByHost = new int[roster.getHostCount()];
    memberCountsByDomain = new int[roster.getDomainCount()];
    memberCountsByHost = new int[roster.getHostCount()];
    proposerCountsByHost = new int[roster.getHostCount()];
  }

  Copysets createCopysets() {
    int copysetCount = computeCopysetCount();
    List<Map<Integer, Integer>> hostsByShard =
        new ArrayList<>(Collections.nCopies(shards.size(), Map.of()));
    for (int copyset = 0; copyset < copysetCount; copyset++) {
      List<InitialShard> copysetShards =
          IntStream.iterate(copyset, shard -> shard < shards.size(), shard -> shard + copysetCount)
              .mapToObj(shards::get)
              .toList();
      Map<Integer, Integer> hosts = selectHosts(copysetShards, copysetCount < shards.size());
      int[] memberCountsBySite = new int[sites.getSiteCount()];
      for (InitialShard shard : copysetShards) {
        Map<Integer, Integer> rankedHosts = new LinkedHashMap<>();
        rankDomains(shard, hosts, memberCountsBySite)
            .forEach(domain -> rankedHosts.put(domain, hosts.get(domain)));
        hostsByShard.set(shard.shard(), rankedHosts);
      }
    }
    return new Copysets(hostsByShard, copysetCount);
  }

  /**
   * Returns as many copysets as put each host into one, or else one for each shard. With fewer than
   * f + 2 copies, replacements need transfers, whose sources must be scattered.
   */
  private int computeCopysetCount() {
    InitialShard first = shards.getFirst();
    int copyCount = getCopyCount(first);
    int hostCount = Copysets.countReplicaHosts(roster);
    int copysetCount = Math.clamp(hostCount / copyCount, 1, shards.size());
    boolean isEven =
        8 * Math.ceilDiv(shards.size(), copysetCount)
            <= MAX_LOAD_EIGHTHS * Math.ceilDiv(shards.size() * copyCount, hostCount);
    return isEven
            && copyCount >= Endorsements.getRequiredDomainCount(roster)
            && Copysets.haveSameSettings(shards)
        ? copysetCount
        : shards.size();
  }

  /** Returns the hosts of one copyset by domain. Shared copysets occupy one host each. */
  private Map<Integer, Integer> selectHosts(List<InitialShard> copysetShards, boolean isShared) {
    InitialShard first = copysetShards.getFirst();
    int weight =
        copysetShards.stream().mapToInt(shard -> CopyWeights.getWeight(shard.objectRanges())).sum();
    List<Integer> candidates =
        shuffler.apply(first.shard()).stream()
            .filter(roster::isActiveDomain)
            .sorted(Comparator.comparingInt(domain -> copyLoadsByDomain[domain]))
            .toList();
    Map<Integer, Integer> hosts = new HashMap<>();
    for (int domain : sites.extendPrefix(first.pinnedDomains(), candidates, getCopyCount(first))) {
      int host =
          Collections.min(
              roster.getActiveHosts(domain),
              Comparator.<Integer, Boolean>comparing(
                      other -> Placement.isDedicatedStandby(roster, other))
                  .thenComparing(Placement.createHostOrder(roster, domain, copyLoadsByHost)));
      copyLoadsByDomain[domain] += isShared ? 1 : weight;
      copyLoadsByHost[host] += weight;
      hosts.put(domain, host);
    }
    return hosts;
  }

  /** Returns the domains of {@code hosts}: the pinned ones, the other members, and the learners. */
  private List<Integer> rankDomains(
      InitialShard shard, Map<Integer, Integer> hosts, int[] memberCountsBySite) {
    List<Integer> domains =
        shuffler.apply(shard.shard()).stream().filter(hosts::containsKey).toList();
    int[] hostsByDomain = new int[roster.getDomainCount()];
    hosts.forEach((domain, host) -> hostsByDomain[domain] = host);
    List<Integer> candidates = new ArrayList<>(domains);
    candidates.sort(
        Comparator.<Integer>comparingInt(domain -> memberCountsByHost[hostsByDomain[domain]])
            .thenComparingInt(domain -> memberCountsBySite[sites.getSite(domain)])
            .thenComparingInt(domain -> memberCountsByDomain[domain]));
    List<Integer> members = selectMembers(shard, candidates, hostsByDomain);
    for (int domain : members) {
      memberCountsByHost[hostsByDomain[domain]]++;
      memberCountsBySite[sites.getSite(domain)]++;
      memberCountsByDomain[domain]++;
    }
    int proposer = Collections.min(members, Views.createProposerOrder(shard.shard()));
    proposerCountsByHost[hostsByDomain[proposer]]++;
    List<Integer> leaders = sites.extendPrefix(shard.pinnedDomains(), members, members.size());
    return sites.extendPrefix(leaders, domains, domains.size());
  }

  /**
   * Clients prefer the member that is first in a fixed order. So a host that proposes least becomes
   * the proposer if enough domains follow it in that order for an even spread over the sites.
   */
  private List<Integer> selectMembers(
      InitialShard shard, List<Integer> candidates, int[] hostsByDomain) {
    int memberCount = shard.replicaCount();
    List<Integer> pinned = shard.pinnedDomains().stream().limit(memberCount).toList();
    List<Integer> unconstrained = sites.extendPrefix(pinned, candidates, memberCount);
    List<Integer> order = new ArrayList<>(candidates);
    order.sort(Views.createProposerOrder(shard.shard()));
    List<Integer> proposers = new ArrayList<>(order);
    proposers.sort(
        Comparator.<Integer>comparingInt(domain -> proposerCountsByHost[hostsByDomain[domain]])
            .thenComparingInt(domain -> memberCountsByHost[hostsByDomain[domain]]));
    for (Integer proposer : proposers) {
      List<Integer> followers = new ArrayList<>(candidates);
      followers.removeAll(order.subList(0, order.indexOf(proposer)));
      List<Integer> prefix = new ArrayList<>(pinned);
      if (!prefix.contains(proposer)) {
        prefix.add(proposer);
      }
      List<Integer> members = sites.extendPrefix(prefix, followers, memberCount);
      if (followers.containsAll(pinned)
          && members.size() == unconstrained.size()
          && sites.computeConcentration(members) <= sites.computeConcentration(unconstrained)) {
        return members;
      }
    }
    return unconstrained;
  }

  private int getCopyCount(InitialShard shard) {
    return Copies.getCopyCount(genesis.getParameters(), roster, shard.replicaCount());
  }
}
