package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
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
import io.cordon.protocol.proto.ObjectSpec;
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
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Every object's ranking of domains and its initial view, as a function of the genesis alone. */
public final class Placement {
  private static final int MIN_HOSTS_PER_DEDICATED_STANDBY = 3;

  private final Genesis genesis;
  private final Roster roster;
  private final int[] hostLoads;
  private final int[] domainLoads;
  private final List<List<Integer>> leadingDomains = new ArrayList<>();
  private final List<View> initialViews = new ArrayList<>();
  private final List<List<Member>> initialLearners = new ArrayList<>();
  private final List<List<Integer>> bundledObjects = new ArrayList<>();
  private final boolean hasLearners;
  private final Copysets copysets;

  private Placement(Genesis genesis) {
    this.genesis = genesis;
    this.roster = new Roster(genesis.getMembership());
    this.hostLoads = new int[roster.getHostCount()];
    this.domainLoads = new int[roster.getDomainCount()];
    hasLearners = ProtocolFeature.LEARNERS.isEnabled(genesis.getFormatVersion());
    copysets =
        hasLearners
            ? Copysets.createCopysets(
                genesis, roster, copyset -> shuffleDomains(copyset, roster.getDomainCount()))
            : Copysets.NONE;
  }

  /**
   * Places every object, on its pinned domains and then on the least loaded ones.
   *
   * @param genesis accepted by {@code GenesisValidator}, except possibly for its capacity
   * @throws InvalidMessageException if the hosts' capacity is too small
   */
  public static Placement createPlacement(Genesis genesis) throws InvalidMessageException {
    Placement placement = new Placement(genesis);
    List<View.Builder> views = new ArrayList<>();
    // Pinned replicas come first, so that other objects cannot use up the capacity that they need.
    for (ObjectSpec spec : genesis.getObjectsList()) {
      View.Builder view =
          View.newBuilder().setObject(views.size()).setReplicaCount(spec.getReplicaCount());
      for (int domain : spec.getPinnedDomainsList()) {
        if (view.getMembersCount() < spec.getReplicaCount()
            && !placement.tryAddMember(view, domain)) {
          throw new InvalidMessageException(
              "pinned domain %s has no capacity for object %d",
              placement.roster.getDomain(domain).getName(), view.getObject());
        }
      }
      views.add(view);
    }
    for (View.Builder view : views) {
      placement.completeView(view);
    }
    placement.rankLearnerDomains();
    placement.initialViews.forEach(placement::placeLearners);
    placement.groupBundledObjects();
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
   * Returns the objects that start with the copyset and the preferred proposer of {@code object},
   * itself included. They share their later ranks and hosts, so that a repair keeps their bundles.
   */
  public List<Integer> listBundledObjects(int object) {
    return bundledObjects.get(object);
  }

  /** Returns view 0 of every object. */
  public List<View> getInitialViews() {
    return List.copyOf(initialViews);
  }

  /** Returns the learners with which {@code object} starts, in order of rank. */
  public List<Member> getInitialLearners(int object) {
    return initialLearners.get(object);
  }

  /** Returns the initial members and learners of {@code object}. */
  public List<Member> listInitialHolders(int object) {
    return Stream.concat(
            initialViews.get(object).getMembersList().stream(), getInitialLearners(object).stream())
        .toList();
  }

  /** Returns the start of the management history: each object's view, and then the learners. */
  public List<ManagementRecord> listInitialRecords() {
    List<ManagementRecord> records = new ArrayList<>();
    for (View view : initialViews) {
      records.add(
          ManagementRecord.newBuilder()
              .setSequence(records.size())
              .setViewChange(ViewChange.newBuilder().setView(view))
              .build());
    }
    for (int object = 0; object < initialLearners.size(); object++) {
      for (Member learner : getInitialLearners(object)) {
        records.add(
            ManagementRecord.newBuilder()
                .setSequence(records.size())
                .setCandidateChange(
                    CandidateChange.newBuilder().setObject(object).setCandidate(learner))
                .build());
      }
    }
    return records;
  }

  /** Returns the object's ranking of the genesis domains, best first. */
  public List<Integer> computeRanking(int object) {
    return computeRanking(object, roster.getDomainCount());
  }

  /**
   * Returns the ranking after operators have added domains. Each added domain takes over one
   * leading rank, other than a pinned one, with probability n / D (reservoir sampling). The draw
   * depends only on the seed, the object and the domain's index, none of which a domain chooses.
   */
  public List<Integer> computeRanking(int object, int domainCount) {
    List<Integer> leaders = new ArrayList<>(leadingDomains.get(object));
    int pinnedCount = genesis.getObjects(object).getPinnedDomainsCount();
    for (int domain = roster.getDomainCount(); domain < domainCount; domain++) {
      int rank = pinnedCount + Math.floorMod(hashDomain(object, domain), domain + 1 - pinnedCount);
      if (rank < leaders.size()) {
        leaders.set(rank, domain);
      }
    }
    Set<Integer> ranking = new LinkedHashSet<>(leaders);
    ranking.addAll(shuffleDomains(listBundledObjects(object).getFirst(), domainCount));
    return List.copyOf(ranking);
  }

  /**
   * Orders a domain's hosts for a new replica: the preferred validator last, others by load. In a
   * domain with enough other hosts, a standby counts as three quarters full: it applies the whole
   * log, and after a failover its replicas would slow the domain's blocks.
   *
   * @param hostLoads members and candidates by host index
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
    int object = view.getObject();
    Set<Integer> leaders = new LinkedHashSet<>(genesis.getObjects(object).getPinnedDomainsList());
    List<Integer> domains = shuffleDomains(object, roster.getDomainCount());
    domains.sort(Comparator.comparingInt(domain -> domainLoads[domain]));
    domains.addAll(0, copysets.listDomains(object));
    for (int domain : domains) {
      if (view.getMembersCount() < view.getReplicaCount()
          && !leaders.contains(domain)
          && tryAddMember(view, domain)) {
        leaders.add(domain);
      }
    }
    if (view.getMembersCount() < view.getReplicaCount()) {
      throw new InvalidMessageException(
          "object %d has replica_count %d, but only %d domains have a host with free capacity",
          object, view.getReplicaCount(), view.getMembersCount());
    }
    leadingDomains.add(new ArrayList<>(leaders));
    initialViews.add(view.build());
  }

  /**
   * Gives each rank after the members to the object's copyset, or else to the least loaded domain.
   */
  private void rankLearnerDomains() {
    List<List<Integer>> freeDomains = new ArrayList<>();
    for (int object = 0; object < initialViews.size(); object++) {
      List<Integer> leaders = leadingDomains.get(object);
      copysets.listDomains(object).stream()
          .filter(domain -> !leaders.contains(domain))
          .forEach(leaders::add);
      freeDomains.add(shuffleDomains(object, roster.getDomainCount()));
      freeDomains.getLast().removeAll(leaders);
    }
    for (int index = 0; index < roster.getDomainCount(); index++) {
      for (View view : initialViews) {
        List<Integer> leaders = leadingDomains.get(view.getObject());
        List<Integer> domains = freeDomains.get(view.getObject());
        if (index < Math.max(1, countLearners(view))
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

  private void groupBundledObjects() {
    Map<List<Object>, List<Integer>> objectsByKey = new HashMap<>();
    for (View view : initialViews) {
      int object = view.getObject();
      List<Integer> objects = new ArrayList<>();
      if (!copysets.listDomains(object).isEmpty()) {
        Member proposer =
            Collections.min(
                view.getMembersList(),
                Comparator.comparing(Member::getDomain, Views.createProposerOrder(object)));
        objects =
            objectsByKey.computeIfAbsent(
                List.of(copysets.listDomains(object), proposer.getHost()), _ -> new ArrayList<>());
      }
      objects.add(object);
      bundledObjects.add(objects);
    }
  }

  private int countLearners(View view) {
    return hasLearners
        ? Copies.getCopyCount(genesis.getParameters(), roster, view.getReplicaCount())
            - view.getReplicaCount()
        : 0;
  }

  /** A learner leaves its host room for a member. The log places those that do not fit here. */
  private void placeLearners(View view) {
    int object = view.getObject();
    List<Member> learners = new ArrayList<>();
    for (int domain :
        leadingDomains
            .get(object)
            .subList(view.getMembersCount(), view.getMembersCount() + countLearners(view))) {
      selectHost(
              object,
              domain,
              host ->
                  hostLoads[host] + 1 < roster.getHost(host).getCapacity()
                      && !isDedicatedStandby(roster, host))
          .ifPresent(
              host ->
                  learners.add(
                      addReplica(object, view.getMembersCount() + learners.size() + 1, host)));
    }
    initialLearners.add(List.copyOf(learners));
  }

  private boolean tryAddMember(View.Builder view, int domain) {
    Optional<Integer> host =
        selectHost(
            view.getObject(),
            domain,
            index -> hostLoads[index] < roster.getHost(index).getCapacity());
    if (host.isEmpty()) {
      return false;
    }
    domainLoads[domain]++;
    view.addMembers(addReplica(view.getObject(), view.getMembersCount() + 1, host.get()));
    return true;
  }

  private Optional<Integer> selectHost(int object, int domain, Predicate<Integer> hostFilter) {
    return copysets
        .findHost(object, domain)
        .filter(hostFilter)
        .or(
            () ->
                roster.getActiveHosts(domain).stream()
                    .filter(hostFilter)
                    .min(createHostOrder(roster, domain, hostLoads)));
  }

  private Member addReplica(int object, int serial, int host) {
    hostLoads[host]++;
    return Member.newBuilder()
        .setReplicaId(ReplicaIds.createReplicaId(object, serial))
        .setHost(host)
        .setDomain(roster.getDomainOf(host))
        .build();
  }

  private List<Integer> shuffleDomains(int object, int domainCount) {
    long[] keys = new long[domainCount];
    List<Integer> domains = new ArrayList<>();
    for (int domain = 0; domain < domainCount; domain++) {
      keys[domain] = hashDomain(object, domain);
      domains.add(domain);
    }
    domains.sort(Comparator.comparingLong(domain -> keys[domain]));
    return domains;
  }

  private long hashDomain(int object, int domain) {
    return Digests.computeDigest(
            Purpose.PLACEMENT,
            genesis.getSeed(),
            Digests.encodeLong(object),
            Digests.encodeLong(domain))
        .asReadOnlyByteBuffer()
        .getLong();
  }
}
