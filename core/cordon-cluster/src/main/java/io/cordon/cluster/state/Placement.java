package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CandidateChange;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.ViewChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Every shard's ranking of domains and its initial view, as a function of the genesis alone. */
public final class Placement {
  private static final int MIN_HOSTS_PER_DEDICATED_STANDBY = 3;

  private final Genesis genesis;
  private final List<InitialShard> shards;
  private final Roster roster;
  private final int[] hostLoads;
  private final int[] domainLoads;
  private final List<List<Integer>> leadingDomains = new ArrayList<>();
  private final List<View> initialViews = new ArrayList<>();
  private final List<List<Member>> initialLearners = new ArrayList<>();
  private final List<List<Integer>> bundledShards = new ArrayList<>();
  private final boolean hasLearners;
  private final Sites sites;
  private final boolean isSpread;
  private final Copysets copysets;

  private Placement(Genesis genesis) {
    this.genesis = genesis;
    this.shards = InitialShard.listShards(genesis);
    this.roster = new Roster(genesis.getMembership());
    this.hostLoads = new int[roster.getHostCount()];
    this.domainLoads = new int[roster.getDomainCount()];
    hasLearners = ProtocolFeature.LEARNERS.isEnabled(genesis.getFormatVersion());
    sites = new Sites(roster);
    isSpread =
        ProtocolFeature.SHARDS.isEnabled(genesis.getFormatVersion())
            && (genesis.getShardsCount() > 0 || sites.getSiteCount() > 1);
    IntFunction<List<Integer>> shuffler = shard -> shuffleDomains(shard, roster.getDomainCount());
    if (isSpread) {
      copysets = new SpreadCopysets(genesis, roster, sites, shuffler).createCopysets();
    } else {
      copysets = hasLearners ? Copysets.createCopysets(genesis, roster, shuffler) : Copysets.NONE;
    }
  }

  /**
   * Places every shard, on its pinned domains and then on the least loaded ones.
   *
   * @param genesis accepted by {@code GenesisValidator}, except possibly for its capacity
   * @throws InvalidMessageException if the hosts' capacity is too small
   */
  public static Placement createPlacement(Genesis genesis) throws InvalidMessageException {
    Placement placement = new Placement(genesis);
    List<View.Builder> views = new ArrayList<>();
    // Pinned replicas come first, so that other shards cannot use up the capacity that they need.
    for (InitialShard spec : placement.shards) {
      View.Builder view =
          View.newBuilder()
              .setShard(views.size())
              .setReplicaCount(spec.replicaCount())
              .addAllObjectRanges(spec.objectRanges());
      for (int domain : spec.pinnedDomains()) {
        if (view.getMembersCount() < spec.replicaCount() && !placement.tryAddMember(view, domain)) {
          throw new InvalidMessageException(
              "pinned domain %s has no capacity for shard %d",
              placement.roster.getDomain(domain).getName(), view.getShard());
        }
      }
      views.add(view);
    }
    for (View.Builder view : views) {
      placement.completeView(view);
    }
    placement.rankLearnerDomains();
    placement.initialViews.forEach(placement::placeLearners);
    placement.groupBundledShards();
    return placement;
  }

  /** As {@link #createPlacement}, for a {@code genesis} whose capacity has been validated too. */
  public static Placement createTrustedPlacement(Genesis genesis) {
    try {
      return createPlacement(genesis);
    } catch (InvalidMessageException e) {
      throw new IllegalArgumentException(
          "the genesis has no valid placement: " + e.getMessage(), e);
    }
  }

  /**
   * Returns the shards that start in the copyset of {@code shard}, itself included. Without listed
   * shards or sites, they also have its preferred proposer. They share their later ranks and hosts,
   * so that a repair adds few peers to a host.
   */
  public List<Integer> listBundledShards(int shard) {
    return bundledShards.get(shard);
  }

  /** Returns the host of the copyset of {@code shard} in {@code domain}. */
  Optional<Integer> findCopysetHost(int shard, int domain) {
    return copysets.findHost(shard, domain);
  }

  /** Returns view 0 of every shard. */
  public List<View> getInitialViews() {
    return List.copyOf(initialViews);
  }

  /** Returns the learners with which {@code shard} starts, in order of rank. */
  public List<Member> getInitialLearners(int shard) {
    return initialLearners.get(shard);
  }

  /** Returns the initial members and learners of {@code shard}. */
  public List<Member> listInitialHolders(int shard) {
    return Stream.concat(
            initialViews.get(shard).getMembersList().stream(), getInitialLearners(shard).stream())
        .toList();
  }

  /** Returns the start of the management history: each shard's view, and then the learners. */
  public List<ManagementRecord> listInitialRecords() {
    List<ManagementRecord> records = new ArrayList<>();
    for (View view : initialViews) {
      records.add(
          ManagementRecord.newBuilder()
              .setSequence(records.size())
              .setViewChange(ViewChange.newBuilder().setView(view))
              .build());
    }
    for (int shard = 0; shard < initialLearners.size(); shard++) {
      for (Member learner : getInitialLearners(shard)) {
        records.add(
            ManagementRecord.newBuilder()
                .setSequence(records.size())
                .setCandidateChange(
                    CandidateChange.newBuilder().setShard(shard).setCandidate(learner))
                .build());
      }
    }
    return records;
  }

  /** Returns the shard's ranking of the genesis domains, best first. */
  public List<Integer> computeRanking(int shard) {
    return computeRanking(shard, roster.getDomainCount());
  }

  /**
   * Returns the ranking after operators have added domains. Each added domain takes over one
   * leading rank, other than a pinned one, with probability n / D (reservoir sampling). The draw
   * depends only on the seed, the shard and the domain's index, none of which a domain chooses.
   */
  public List<Integer> computeRanking(int shard, int domainCount) {
    List<Integer> leaders = new ArrayList<>(leadingDomains.get(shard));
    int pinnedCount = shards.get(shard).pinnedDomains().size();
    for (int domain = roster.getDomainCount(); domain < domainCount; domain++) {
      int rank = pinnedCount + Math.floorMod(hashDomain(shard, domain), domain + 1 - pinnedCount);
      if (rank < leaders.size()) {
        leaders.set(rank, domain);
      }
    }
    List<Integer> domains = shuffleDomains(listBundledShards(shard).getFirst(), domainCount);
    return List.copyOf(sites.extendPrefix(leaders, domains, domainCount));
  }

  /**
   * Orders a domain's hosts for a new replica: the preferred validator last, others by load. In a
   * domain with enough other hosts, a standby counts as three quarters full: it applies the whole
   * log, and after a failover its replicas would slow the domain's blocks.
   *
   * @param hostLoads the objects of the members and candidates, by host index
   */
  public static Comparator<Integer> createHostOrder(Roster roster, int domain, int[] hostLoads) {
    List<Integer> standbys = roster.getStandbys(domain);
    int validatorHost = standbys.getFirst();
    boolean dedicated = hasDedicatedStandbys(roster, domain);
    return Comparator.<Integer, Boolean>comparing(host -> host == validatorHost)
        .thenComparingLong(
            host ->
                hostLoads[host]
                    + (dedicated && standbys.contains(host)
                        ? 3L * roster.getHost(host).getCapacity() / 4
                        : 0))
        .thenComparingInt(host -> host);
  }

  /** Returns whether the domain has enough other hosts to keep replicas off its standbys. */
  public static boolean hasDedicatedStandbys(Roster roster, int domain) {
    return roster.getActiveHosts(domain).size()
        >= MIN_HOSTS_PER_DEDICATED_STANDBY * roster.getStandbys(domain).size();
  }

  public static boolean isDedicatedStandby(Roster roster, int host) {
    return roster.isStandby(host) && hasDedicatedStandbys(roster, roster.getDomainOf(host));
  }

  private void completeView(View.Builder view) throws InvalidMessageException {
    int shard = view.getShard();
    Set<Integer> leaders = new LinkedHashSet<>(shards.get(shard).pinnedDomains());
    List<Integer> domains = shuffleDomains(shard, roster.getDomainCount());
    domains.sort(Comparator.comparingInt(domain -> domainLoads[domain]));
    domains.addAll(0, copysets.listDomains(shard));
    for (int domain : domains) {
      if (view.getMembersCount() < view.getReplicaCount()
          && !leaders.contains(domain)
          && tryAddMember(view, domain)) {
        leaders.add(domain);
      }
    }
    if (view.getMembersCount() < view.getReplicaCount()) {
      throw new InvalidMessageException(
          "shard %d has replica_count %d, but only %d domains have a host with free capacity",
          shard, view.getReplicaCount(), view.getMembersCount());
    }
    leadingDomains.add(new ArrayList<>(leaders));
    initialViews.add(view.build());
  }

  /**
   * Gives each rank after the members to the shard's copyset, or else to the least loaded domain.
   */
  private void rankLearnerDomains() {
    List<List<Integer>> freeDomains = new ArrayList<>();
    for (int shard = 0; shard < initialViews.size(); shard++) {
      List<Integer> leaders = leadingDomains.get(shard);
      copysets.listDomains(shard).stream()
          .filter(domain -> !leaders.contains(domain))
          .forEach(leaders::add);
      freeDomains.add(shuffleDomains(shard, roster.getDomainCount()));
      freeDomains.getLast().removeAll(leaders);
    }
    for (int index = 0; index < roster.getDomainCount(); index++) {
      for (View view : initialViews) {
        List<Integer> leaders = leadingDomains.get(view.getShard());
        List<Integer> domains = freeDomains.get(view.getShard());
        if (index < Math.max(isSpread ? 0 : 1, countLearners(view))
            && leaders.size() == view.getReplicaCount() + index
            && !domains.isEmpty()) {
          Integer domain =
              Collections.min(domains, Comparator.comparingInt(other -> domainLoads[other]));
          domains.remove(domain);
          leaders.add(domain);
          domainLoads[domain]++;
        }
      }
    }
  }

  private void groupBundledShards() {
    Map<List<Object>, List<Integer>> shardsByKey = new HashMap<>();
    for (View view : initialViews) {
      int shard = view.getShard();
      List<Integer> shards = new ArrayList<>();
      if (!copysets.listDomains(shard).isEmpty()) {
        Member proposer =
            Collections.min(
                view.getMembersList(),
                Comparator.comparing(Member::getDomain, Views.createProposerOrder(shard)));
        List<Object> key =
            isSpread
                ? List.of(copysets.getCopyset(shard))
                : List.of(copysets.listDomains(shard), proposer.getHost());
        shards = shardsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
      }
      shards.add(shard);
      bundledShards.add(shards);
    }
  }

  private int countLearners(View view) {
    return hasLearners
        ? Copies.getCopyCount(genesis.getParameters(), roster, view.getReplicaCount())
            - view.getReplicaCount()
        : 0;
  }

  /** The log places the learners that do not fit here. */
  private void placeLearners(View view) {
    int shard = view.getShard();
    int weight = CopyWeights.getLearnerWeight(view.getObjectRangesList());
    List<Member> learners = new ArrayList<>();
    for (int domain :
        leadingDomains
            .get(shard)
            .subList(view.getMembersCount(), view.getMembersCount() + countLearners(view))) {
      selectHost(
              shard, domain, host -> hasCapacity(host, weight) && !isDedicatedStandby(roster, host))
          .ifPresent(
              host ->
                  learners.add(
                      addReplica(shard, view.getMembersCount() + learners.size() + 1, host)));
    }
    initialLearners.add(List.copyOf(learners));
  }

  private boolean tryAddMember(View.Builder view, int domain) {
    Optional<Integer> host =
        selectHost(
            view.getShard(),
            domain,
            index -> hasCapacity(index, CopyWeights.getWeight(view.getObjectRangesList())));
    if (host.isEmpty()) {
      return false;
    }
    domainLoads[domain]++;
    view.addMembers(addReplica(view.getShard(), view.getMembersCount() + 1, host.get()));
    return true;
  }

  private boolean hasCapacity(int host, int weight) {
    return weight <= roster.getHost(host).getCapacity() - hostLoads[host];
  }

  private Optional<Integer> selectHost(int shard, int domain, Predicate<Integer> hostFilter) {
    return copysets
        .findHost(shard, domain)
        .filter(hostFilter)
        .or(
            () ->
                roster.getActiveHosts(domain).stream()
                    .filter(hostFilter)
                    .min(createHostOrder(roster, domain, hostLoads)));
  }

  private Member addReplica(int shard, int serial, int host) {
    hostLoads[host] += CopyWeights.getWeight(shards.get(shard).objectRanges());
    return Member.newBuilder()
        .setReplicaId(ReplicaIds.createReplicaId(shard, serial))
        .setHost(host)
        .setDomain(roster.getDomainOf(host))
        .build();
  }

  private List<Integer> shuffleDomains(int shard, int domainCount) {
    long[] keys = new long[domainCount];
    List<Integer> domains = new ArrayList<>();
    for (int domain = 0; domain < domainCount; domain++) {
      keys[domain] = hashDomain(shard, domain);
      domains.add(domain);
    }
    domains.sort(Comparator.comparingLong(domain -> keys[domain]));
    return domains;
  }

  private long hashDomain(int shard, int domain) {
    return Digests.computeDigest(
            Purpose.PLACEMENT,
            genesis.getSeed(),
            Digests.encodeLong(shard),
            Digests.encodeLong(domain))
        .asReadOnlyByteBuffer()
        .getLong();
  }
}
