package io.cordon.cluster.state;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.AbuseRecord;
import io.cordon.cluster.proto.Accusation;
import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.proto.OperatorRecord;
import io.cordon.cluster.proto.ProgressRecord;
import io.cordon.cluster.proto.RecentBundle;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Copies;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PendingExclusion;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The replicated state on which the rules operate, and its encoding. */
public final class ClusterState {
  private static final int FORMAT_VERSION = 2;

  public final ClusterIdentity cluster;
  public final Timeouts timeouts;
  public final ProgressRecord.Builder progress;
  public final OperatorRecord.Builder operators;
  public final ConfigHistory configs;
  public final List<DomainRecord.Builder> domains = new ArrayList<>();
  public final List<HostRecord.Builder> hosts = new ArrayList<>();
  public final List<GroupState> groups = new ArrayList<>();

  /** By digest, oldest first. */
  public final LinkedHashMap<ByteString, RecentBundle.Builder> bundles = new LinkedHashMap<>();

  /** The objects of the members, candidates and successors, by host index. */
  public int[] hostLoads;

  public Roster roster;
  public CommitChanges changes = new CommitChanges();

  private final Placement placement;
  private int requiredHolderCount;

  public ClusterState(ClusterIdentity cluster, Placement placement, StateRecord record) {
    checkInvariant(
        record.getFormatVersion() == FORMAT_VERSION,
        "cluster state has format_version %d, expected %d",
        record.getFormatVersion(),
        FORMAT_VERSION);
    this.cluster = cluster;
    this.placement = placement;
    timeouts = new Timeouts(cluster.getParameters());
    progress = record.getProgress().toBuilder();
    operators = record.getOperators().toBuilder();
    checkProtocolVersion(operators.getProtocolVersion());
    configs = new ConfigHistory(record);
    record.getDomainsList().forEach(domain -> domains.add(domain.toBuilder()));
    record.getHostsList().forEach(host -> hosts.add(host.toBuilder()));
    hostLoads = new int[record.getMembership().getHostsCount()];
    for (GroupRecord groupRecord : record.getGroupsList()) {
      groups.add(new GroupState(groups.size(), groupRecord, configs));
    }
    recountHostLoads();
    record.getBundlesList().forEach(bundle -> bundles.put(bundle.getDigest(), bundle.toBuilder()));
    roster = new Roster(record.getMembership());
    extendToRoster();
  }

  /** A split changes the weights of a shard's copies. */
  private void recountHostLoads() {
    Arrays.fill(hostLoads, 0);
    for (GroupState group : groups) {
      int weight = group.getObjectCount();
      group.members.forEach(member -> hostLoads[member.host] += weight);
      group.candidates.forEach(candidate -> hostLoads[candidate.getMember().getHost()] += weight);
      group.successors.values().forEach(other -> hostLoads[other.getMember().getHost()] += weight);
    }
  }

  /** Returns the state at commit 0, before the records of the initial views. */
  public static StateRecord createInitialRecord(ClusterIdentity cluster, Placement placement) {
    Genesis genesis = cluster.getGenesis();
    StateRecord.Builder state =
        StateRecord.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setProgress(ProgressRecord.newBuilder().setHistoryDigest(cluster.getClusterId()))
            .setMembership(genesis.getMembership())
            .setOperators(
                OperatorRecord.newBuilder()
                    .setPolicy(genesis.getOperators())
                    .addAllDelegates(Delegates.listInitialDelegates(genesis))
                    .setProtocolVersion(cluster.getInitialProtocolVersion()))
            .addConfigs(cluster.getInitialConfig());
    long learnerDeadlineMs = new Timeouts(genesis.getParameters()).candidateLifetimeMs;
    for (View view : placement.getInitialViews()) {
      ByteString orderHash = cluster.computeInitialOrderHash(view.getShard());
      List<Member> learners = placement.getInitialLearners(view.getShard());
      GroupRecord.Builder group = state.addGroupsBuilder();
      for (Member learner : learners) {
        group.addCandidatesBuilder().setMember(learner).setDeadlineMs(learnerDeadlineMs);
      }
      group
          .getPlacementBuilder()
          .setTargetCount(view.getReplicaCount())
          .setLastSerial((long) view.getMembersCount() + learners.size());
      group.getViewsBuilder().addViews(view);
      group.getChainBuilder().setFirstHeight(1).setPreviousOrderHash(orderHash);
      if (cluster.hasObjectDirectories()) {
        group
            .getChainBuilder()
            .addOwnershipsBuilder()
            .addAllObjectRanges(view.getObjectRangesList());
      }
      group
          .addCheckpointsBuilder()
          .getCheckpointBuilder()
          .setOrderHash(orderHash)
          .setStateRoot(cluster.getInitialShards().get(view.getShard()).stateRoot());
      for (int i = 0; i < view.getMembersCount(); i++) {
        group.addMembersBuilder().setMember(view.getMembers(i)).setVoterBit(i);
      }
    }
    return state.build();
  }

  /** A build that lacks the active rules stops, because it would attest a different state. */
  public static void checkProtocolVersion(int version) {
    if (version < Limits.MIN_PROTOCOL_VERSION || version > Limits.MAX_PROTOCOL_VERSION) {
      throw new IllegalStateException(Limits.describeUnsupportedVersion(version));
    }
  }

  /** Returns whether the active protocol version has {@code feature}. */
  public boolean isEnabled(ProtocolFeature feature) {
    return feature.isEnabled(operators.getProtocolVersion());
  }

  public PayloadLimits getPayloadLimits() {
    return isEnabled(ProtocolFeature.LEARNERS)
        ? cluster.getPayloadLimits()
        : new PayloadLimits(cluster.getGenesis(), operators.getProtocolVersion());
  }

  /** Returns the number of members and learners that {@code group} should have. */
  public int getCopyCount(GroupState group) {
    int replicaCount = group.placement.getTargetCount();
    return isEnabled(ProtocolFeature.LEARNERS)
        ? Copies.getCopyCount(cluster.getParameters(), roster, replicaCount)
        : replicaCount + cluster.getParameters().getSpareCount();
  }

  /** Returns the number of complete copies below which the repair of {@code group} is urgent. */
  public int getUrgentCopyCount(GroupState group) {
    return RepairGoals.getUrgentCopyCount(
        roster, getCopyCount(group), group.placement.getTargetCount());
  }

  /**
   * Returns how many domains must have a complete copy of a checkpoint before it settles: f + 2, or
   * f + 1 without the capacity for that, or 0 if operators have waived it.
   */
  public int getRequiredHolderCount(GroupState group) {
    if (!isEnabled(ProtocolFeature.LEARNERS)
        || getCopyCount(group) < Endorsements.getRequiredDomainCount(roster)) {
      return 0;
    }
    return hasCopyCapacity()
            || !isEnabled(ProtocolFeature.CONFIRMED_HOLDERS)
            || group.placement.getHoldersWaived()
        ? requiredHolderCount
        : roster.getMaxFaulty() + 1;
  }

  /** Returns whether the hosts' capacity suffices for f + 2 copies of every shard. */
  boolean hasCopyCapacity() {
    return requiredHolderCount > 0;
  }

  public void recordLoad(GroupState group, int batchKib) {
    if (isEnabled(ProtocolFeature.BALANCING)) {
      group.placement.setOrderedKib(group.placement.getOrderedKib() + batchKib);
    }
  }

  /** Returns the same index for all shards that are bundled with the group's. */
  public int getFirstBundledShard(GroupState group) {
    return placement.listBundledShards(group.getAncestorShard()).getFirst();
  }

  /** Returns whether {@code host} was in the group's copyset at genesis. */
  public boolean isCopysetHost(GroupState group, int host) {
    return placement
        .findCopysetHost(getFirstBundledShard(group), roster.getDomainOf(host))
        .equals(Optional.of(host));
  }

  /** Returns whether {@code host} has a replica of a shard that is bundled with the group's. */
  public boolean hasBundledReplica(GroupState group, int host) {
    int domain = roster.getDomainOf(host);
    return placement.listBundledShards(group.getAncestorShard()).stream()
        .map(groups::get)
        .anyMatch(
            other ->
                (other.findMemberInDomain(domain) instanceof MemberState member
                        && member.host == host)
                    || (other.findCandidateInDomain(domain)
                            instanceof CandidateRecord.Builder learner
                        && learner.getMember().getHost() == host));
  }

  public StateRecord toRecord() {
    StateRecord.Builder record =
        StateRecord.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setProgress(progress)
            .setMembership(roster.getMembership())
            .setOperators(operators);
    configs.addToRecord(record);
    domains.forEach(record::addDomains);
    hosts.forEach(record::addHosts);
    bundles.values().forEach(record::addBundles);
    groups.forEach(group -> record.addGroups(group.toRecord()));
    return record.build();
  }

  public long getActiveMs() {
    return progress.getActiveMs();
  }

  /** Records that hosts can store change blocks, up to the present, that are on no chain. */
  public void recordDiscard() {
    if (isEnabled(ProtocolFeature.DISCARD_TIME)) {
      operators.setDiscardTimeMs(getLogTimeMs());
      changes.markGlobalStateChanged();
    }
  }

  public long getLogTimeMs() {
    return progress.getLogTimeMs();
  }

  /** Adds the next shard, which has no replica yet. */
  public GroupState addGroup(GroupRecord record) {
    groups.add(new GroupState(groups.size(), record, configs));
    recountHostLoads();
    extendToRoster();
    return groups.getLast();
  }

  /** Sets the group size that operators have asked for. */
  public void setTargetCount(GroupState group, int replicaCount) {
    group.placement.setTargetCount(replicaCount);
    if (replicaCount < group.getView().getReplicaCount()) {
      changes.markViewChanged(group);
    }
  }

  public boolean isFrozen(GroupState group) {
    return operators.getFrozenShardsCount() > 0
        && operators.getFrozenShardsList().stream()
            .anyMatch(frozen -> frozen.getShard() == group.shard);
  }

  public @Nullable GroupState findGroup(int shard) {
    return shard >= 0 && shard < groups.size() ? groups.get(shard) : null;
  }

  public GroupState getGroupOfObject(int object) {
    return groups.stream()
        .filter(group -> group.getObjects().contains(object))
        .findFirst()
        .orElseThrow();
  }

  public @Nullable GroupState findGroupOfReplica(long replicaId) {
    return findGroup(ReplicaIds.getShard(replicaId));
  }

  /** Returns whether {@code host} can get a new replica. */
  public boolean isAvailableHost(int host) {
    HostRecord.Builder record = hosts.get(host);
    return !record.hasPurgatory()
        && !record.getDown()
        && !record.getDraining()
        && !record.getQuarantined();
  }

  /** Returns whether all hosts of the active {@code domain} are quarantined. */
  public boolean isQuarantinedDomain(int domain) {
    return operators.getQuarantinesCount() > 0
        && roster.getActiveHosts(domain).stream()
            .allMatch(host -> hosts.get(host).getQuarantined());
  }

  /** Returns whether {@code host} is an active host of {@code domain}. */
  public boolean isHostOfDomain(int host, int domain) {
    return roster.isActiveHost(host) && roster.getDomainOf(host) == domain;
  }

  /** Appends {@code event} to the management history. */
  public void addRecord(ManagementRecord.Builder event) {
    ManagementRecord record =
        event
            .setSequence(progress.getHistoryLength())
            .setCommitIndex(progress.getCommitIndex())
            .setLogTimeMs(getLogTimeMs())
            .setActiveTimeMs(getActiveMs())
            .build();
    progress
        .setHistoryLength(record.getSequence() + 1)
        .setHistoryDigest(MessageDigests.extendHistory(progress.getHistoryDigest(), record));
    changes.records.add(record);
  }

  /** Creates the state of the roster's new domains and hosts, each with a grace period. */
  public void extendToRoster() {
    requiredHolderCount = RequiredHolders.countRequiredHolders(roster, cluster.getObjectCount());
    long graceEndMs = getActiveMs() + timeouts.graceMs;
    while (domains.size() < roster.getDomainCount()) {
      domains.add(DomainRecord.newBuilder().setGraceEndMs(graceEndMs));
    }
    hostLoads = Arrays.copyOf(hostLoads, roster.getHostCount());
    while (hosts.size() < roster.getHostCount()) {
      hosts.add(HostRecord.newBuilder().setGraceEndMs(graceEndMs));
    }
    for (GroupState group : groups) {
      if (group.getRanking().size() != roster.getDomainCount()) {
        group.setRanking(
            placement.computeRanking(group.getAncestorShard(), roster.getDomainCount()));
      }
    }
  }

  /**
   * Returns whether a majority has recently found members slow on several hosts of {@code domain}.
   */
  public boolean isSlowDomain(int domain) {
    return getActiveMs() < domains.get(domain).getSlowEndMs();
  }

  /** Adds the learners, which hosts know from their groups and clients do not. */
  public GlobalState buildCertifiedGlobalState() {
    GlobalState.Builder globalState =
        buildGlobalState().toBuilder().setFirstTimeMs(operators.getFirstTimeMs());
    if (isEnabled(ProtocolFeature.LEARNERS)) {
      groups.forEach(
          group ->
              globalState.addLearners(
                  group.buildLearners(isEnabled(ProtocolFeature.CERTIFIED_TARGETS))));
    }
    return globalState.build();
  }

  /** The accusations of an earlier epoch remain until the next sweep, and no longer count. */
  private List<PendingExclusion> listPendingExclusions() {
    List<PendingExclusion> pending = new ArrayList<>();
    if (operators.getExclusionAlarm() && isEnabled(ProtocolFeature.PENDING_EXCLUSIONS)) {
      for (int domain : roster.getActiveDomains()) {
        List<Corroborator> corroborators =
            domains.get(domain).getAccusationsList().stream()
                .filter(accusation -> accusation.getEpoch() == roster.getEpoch())
                .limit(roster.getMaxFaulty() + 1)
                .map(Accusation::getCorroborator)
                .toList();
        if (corroborators.size() > roster.getMaxFaulty()) {
          pending.add(
              PendingExclusion.newBuilder()
                  .setDomain(domain)
                  .addAllCorroborators(corroborators)
                  .build());
        }
      }
    }
    return pending;
  }

  public GlobalState buildGlobalState() {
    GlobalState.Builder globalState =
        GlobalState.newBuilder()
            .setOperatorSequence(operators.getSequence())
            .setOperators(operators.getPolicy())
            .setProtocolVersion(operators.getProtocolVersion())
            .setService(configs.getCurrent().getService())
            .setTimeUnconfirmed(progress.getTimeUnconfirmed())
            .setRestartView(progress.getRestartView())
            .setDiscardTimeMs(operators.getDiscardTimeMs())
            .addAllDowntimes(progress.getDowntimesList())
            .addAllFrozenShards(operators.getFrozenShardsList())
            .addAllSplitRequests(operators.getSplitRequestsList())
            .addAllDelegates(operators.getDelegatesList())
            .setRegistrarChangeCount(operators.getRegistrarChangeCount())
            .addAllQuarantines(operators.getQuarantinesList())
            .addAllQuarantineSlots(operators.getQuarantineSlotsList())
            .addAllPendingExclusions(listPendingExclusions())
            .setExclusionAlarm(operators.getExclusionAlarm());
    domains.stream()
        .flatMap(domain -> domain.getAbusesList().stream())
        .filter(AbuseRecord::hasSuspicion)
        .forEach(abuse -> globalState.addSuspectedDomains(abuse.getSuspicion()));
    for (int host = 0; host < hosts.size(); host++) {
      HostRecord.Builder record = hosts.get(host);
      if (record.hasPurgatory()) {
        globalState.addPurgatory(record.getPurgatory());
      }
      if (record.getDown()) {
        globalState.addDownHosts(host);
      }
      if (record.getDraining()) {
        globalState.addDrainingHosts(host);
      }
    }
    return globalState.build();
  }
}
