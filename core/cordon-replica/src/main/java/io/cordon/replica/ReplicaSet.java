package io.cordon.replica;

import io.cordon.protocol.Invariants;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemoryReport;
import io.cordon.replica.changes.ChangeHistory;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ReplicaRecord;
import io.cordon.replica.store.DiskPressure;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;
import io.cordon.replica.store.ReplicaStores;
import io.cordon.replica.store.RoleState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, reuses, resigns and deletes the host's copies so that they match the placement. Every
 * tick compares the two, because a group that waits for this host gets no further update.
 */
final class ReplicaSet {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSet.class);
  private static final long RESIGNATION_REPEAT_MS = 300;

  final ChangeHistory changes;
  private final ReplicaContext context;
  private final ReplicaStores stores;
  private final MissingBatchClaims missingBatchClaims;
  private final StoredResultLimit storedResults;
  private final MemoryPolicy memory;
  private final ReplayOrder replayOrder = new ReplayOrder();

  /** Each list is immutable, and the oldest copy comes first. */
  private final TreeMap<Integer, List<Replica>> copiesByShard = new TreeMap<>();

  /** The id that this host has resigned, for each shard whose group still lists it. */
  private final Map<Integer, Long> resignedIds = new TreeMap<>();

  /** For each shard, the last candidate id whose new copy got stuck and was replaced. */
  private final Map<Integer, Long> repeatingIds = new TreeMap<>();

  /** It is repeated with the resignations that it explains. */
  private @Nullable MemoryReport memoryReport;

  /** An immutable list of {@link #copiesByShard}, or null after a change. */
  private @Nullable List<Replica> allCopies;

  private long nextResignationMs = Long.MIN_VALUE;

  private boolean placementSeen;

  ReplicaSet(ReplicaContext context) {
    this.context = context;
    stores = new ReplicaStores(context.environment, context.batchCache, context.metrics.snapshots);
    changes = ChangeSources.createHistory(context, this);
    missingBatchClaims = new MissingBatchClaims(context, this::getCopies);
    memory = new MemoryPolicy(context);
    storedResults = new StoredResultLimit(context, this);
  }

  void recoverCopies() {
    stores.recoverStores().forEach(this::openCopy);
    listCopies().forEach(this::loadState);
    replayOrder.addCopies(listCopies());
  }

  boolean isDiskLost() {
    return stores.isLost();
  }

  List<Replica> getCopies(int shard) {
    return copiesByShard.getOrDefault(shard, List.of());
  }

  /** Returns the shard's copies, and its parent's if {@code height} is that of their split. */
  List<Replica> listCopiesWithState(int shard, long height) {
    List<Replica> copies = new ArrayList<>(getCopies(shard));
    if (context.clusterState.isKnownShard(shard)) {
      context.clusterState.getGroup(shard).getCheckpointsList().stream()
          .filter(checkpoint -> checkpoint.getHeight() == height)
          .forEach(checkpoint -> copies.addAll(listParentCopies(checkpoint)));
    }
    return copies;
  }

  private List<Replica> listParentCopies(Checkpoint checkpoint) {
    return checkpoint.hasParentShard() ? getCopies(checkpoint.getParentShard()) : List.of();
  }

  StoredResultLimit getStoredResultLimit() {
    return storedResults;
  }

  DiskPressure getDiskPressure() {
    return stores.getDiskPressure();
  }

  boolean lacksVersionMemory(Replica member) {
    return memory.lacksVersionMemory(member);
  }

  List<Replica> listCopies() {
    if (allCopies == null) {
      allCopies = copiesByShard.values().stream().flatMap(List::stream).toList();
    }
    return allCopies;
  }

  @Nullable Replica findMember(int shard) {
    return findHolder(shard) instanceof Replica copy && copy.role.isMember() ? copy : null;
  }

  /** Returns the copy of the host's member or complete learner of {@code shard}, or null. */
  @Nullable Replica findHolder(int shard) {
    for (Replica copy : getCopies(shard)) {
      if (copy.role.isHolder()) {
        return copy;
      }
    }
    return null;
  }

  /** Returns whether the copy's id has already got stuck with another new copy. */
  boolean isRepeatedTransfer(Replica copy) {
    return repeatingIds.get(copy.role.getShard()) instanceof Long replicaId
        && replicaId == copy.role.getReplicaId();
  }

  void applyUpdate(ClusterUpdate update) {
    for (GroupUpdate groupUpdate : update.getGroupsList()) {
      int shard = groupUpdate.getHead().getShard();
      for (Replica copy : getCopies(shard)) {
        updateCopy(copy, groupUpdate);
      }
      reconcileShard(groupUpdate);
    }
    placementSeen = true;
  }

  void handleTick() {
    context.handleTick();
    if (placementSeen) {
      reconcileShards();
    }
    for (Replica copy : listCopies()) {
      if (copy.tryStartTick()) {
        if (!RetirementPolicy.isAbandoned(copy)) {
          copy.handleTick();
        }
        reviewCopy(copy);
      } else if (copy.role.isMember()) {
        // Its rates are averages over ticks.
        copy.proposer.admission.handleTick();
      }
    }
    // A host that was added after genesis can first see a state that does not list it.
    Roster roster = context.clusterState.getRoster();
    if (roster.isKnownHost(context.localHost)
        && RetirementPolicy.selectExcessCopy(
                listCopies(), roster.getHost(context.localHost).getCapacity())
            instanceof Replica excess) {
      deleteCopy(excess, "the host has too many retired copies");
    }
    resignExcessCandidate();
    freeDiskSpace();
    List<Replica> copies = listCopies();
    memory.handleTick(copies, stores.getDiskPressure());
    List<Replica> waitingCopies = replayOrder.selectWaitingCopies(context, copies);
    for (Replica copy : copies) {
      copy.execution.setPaused(
          changes.isFull() || memory.awaitsWrite(copy) || waitingCopies.contains(copy));
    }
    if (context.getNowMs() >= nextResignationMs) {
      submitResignations();
    }
  }

  /** Creates a copy without an id from the state file of {@code origin}, to serve as a source. */
  void createRetiredCopy(int shard, Checkpoint origin) {
    LOG.info("Loading the state file of shard {} as a source", shard);
    createCopy(createHeadUpdate(shard), /* replicaId= */ 0, origin, /* maySign= */ false);
  }

  void submitResignations() {
    nextResignationMs = context.getNowMs() + RESIGNATION_REPEAT_MS;
    if (resignedIds.isEmpty()) {
      memoryReport = null;
      return;
    }
    context.outbox.getPayload().addAllResignedReplicaIds(resignedIds.values());
    if (memoryReport != null) {
      context.outbox.getPayload().addMemoryReports(memoryReport);
    }
  }

  /** The report makes the log place the candidate, and further ones, on other hosts. */
  private void resignExcessCandidate() {
    long capacityBytes = context.environment.getStateCapacityBytes();
    if (RetirementPolicy.selectExcessCandidate(listCopies(), capacityBytes)
        instanceof Replica excess) {
      String reason = "the host's disk can hold only " + capacityBytes + " bytes of states";
      excess.role.resignId();
      resignId(excess.role.getShard(), excess.role.getReplicaId(), reason);
      memoryReport =
          MemoryReport.newBuilder()
              .setHost(context.localHost)
              .setCopyLimit(RetirementPolicy.countActiveObjects(listCopies()))
              .build();
      context.outbox.getPayload().addMemoryReports(memoryReport);
      if (RetirementPolicy.isDeletable(excess)) {
        deleteCopy(excess, reason);
      }
    }
  }

  private void freeDiskSpace() {
    DiskPressure disk = stores.getDiskPressure();
    long capacityBytes = context.environment.getStateCapacityBytes();
    if (DiskSpacePolicy.selectStaleCopy(listCopies(), disk) instanceof Replica stale) {
      deleteCopy(stale, "it is retired, and the disk is low");
    } else if (DiskSpacePolicy.selectUnwritableCopy(
            listCopies(), disk, capacityBytes, context.clusterState.getCommitIndex())
        instanceof Replica unwritable) {
      replaceCopy(unwritable, "its changed pages do not fit beside its snapshot");
    }
  }

  private void loadState(Replica copy) {
    List<Replica> parents = listParentCopies(copy.store.getBase());
    // The import links the parent's last version, and copies only the pages that differ from it.
    parents.forEach(
        parent -> parent.store.versions.writeVersionAt(copy.store.getBase().getHeight()));
    copy.loader.startLoading(
        /* hasOtherCopy= */ getCopies(copy.role.getShard()).size() + parents.size() > 1,
        this::resignExcessCandidate);
  }

  /** After a restart the feed can begin before the commit at which the copy took its id. */
  private boolean isCurrent(Replica copy) {
    return context.clusterState.getCommitIndex() >= copy.store.getRecord().getCommitIndex();
  }

  private void reconcileShards() {
    BitSet shards = context.clusterState.getPlacedShards(context.localHost);
    // Nothing is left to do for a shard whose only copy is a holder in the current group.
    copiesByShard.forEach(
        (shard, copies) ->
            shards.set(
                shard,
                copies.size() > 1
                    || !resignedIds.isEmpty()
                    || !copies.getFirst().role.isHolder()
                    || !copies
                        .getFirst()
                        .role
                        .getGroup()
                        .equals(context.clusterState.getGroup(shard))));
    for (int shard : shards.stream().toArray()) {
      Group group = context.clusterState.getGroup(shard);
      for (Replica copy : getCopies(shard)) {
        if (!copy.role.getGroup().equals(group)) {
          updateCopy(copy, createHeadUpdate(shard));
        }
      }
      if (Views.isPlacedOn(group, context.localHost)) {
        reconcileShard(createHeadUpdate(shard));
      }
    }
  }

  /** An abandoned copy tracks only the group, which can lose its quorum and need it again. */
  private void updateCopy(Replica copy, GroupUpdate update) {
    if (isCurrent(copy)) {
      Group group = context.clusterState.getGroup(copy.role.getShard());
      if (RetirementPolicy.isAbandoned(copy)) {
        copy.role.updateGroup(group, update.getHead().getHeight());
      }
      if (!RetirementPolicy.isAbandoned(copy)) {
        copy.applyUpdate(group, update);
      }
    }
  }

  /** Gives the id that the group has on this host a copy, or resigns it. */
  private void reconcileShard(GroupUpdate update) {
    int shard = update.getHead().getShard();
    Group group = context.clusterState.getGroup(shard);
    Member member = Views.findByHost(group.getView().getMembersList(), context.localHost);
    Member local =
        member != null ? member : Views.findByHost(group.getCandidatesList(), context.localHost);
    if (resignedIds.get(shard) instanceof Long resignedId) {
      if (local != null && local.getReplicaId() == resignedId) {
        return;
      }
      resignedIds.remove(shard);
    }
    if (local == null || !getCopies(shard).stream().allMatch(this::isCurrent)) {
      return;
    }
    long replicaId = local.getReplicaId();
    if (findCopy(shard, replicaId) instanceof Replica copy) {
      if (member != null ? !copy.role.isMember() : copy.role.hasJoinedWithOtherCopy()) {
        resignId(shard, replicaId, "it did not join with this copy");
      }
    } else if (member != null) {
      startMember(update, member);
    } else if (Views.findCompleteLearner(group, replicaId) == null
        && (placementSeen || isUnboundOnIntactDisk(group, replicaId))) {
      startCandidate(update, replicaId);
    } else {
      // The id has signed with data that is now lost, or may have if the feed is old.
      resignId(shard, replicaId, "it can have signed with a copy that is gone");
    }
  }

  /**
   * A member that joined at height 0 has signed only what follows from the initial state, so a new
   * copy of that state cannot contradict it.
   */
  private void startMember(GroupUpdate update, Member member) {
    int shard = update.getHead().getShard();
    if (member.getJoinHeight() > 0 || stores.isLost() || !getCopies(shard).isEmpty()) {
      resignId(shard, member.getReplicaId(), "its data is gone");
      return;
    }
    Checkpoint initial =
        Checkpoint.newBuilder()
            .setOrderHash(context.cluster.computeInitialOrderHash(shard))
            .setStateRoot(context.cluster.getInitialShards().get(shard).stateRoot())
            .build();
    createCopy(update, member.getReplicaId(), initial, /* maySign= */ true);
  }

  /** Holds for the learners of a new cluster, which are placed before its first start. */
  private boolean isUnboundOnIntactDisk(Group group, long replicaId) {
    return !stores.isLost()
        && group.getCopyBindingsList().stream()
            .noneMatch(binding -> binding.getReplicaId() == replicaId);
  }

  private void startCandidate(GroupUpdate update, long replicaId) {
    int shard = update.getHead().getShard();
    Group group = context.clusterState.getGroup(shard);
    Replica reusable =
        getCopies(shard).stream()
            .filter(RetirementPolicy::isWorthReusing)
            .max(Comparator.comparingLong(copy -> copy.execution.getExecutedHeight()))
            .orElse(null);
    if (reusable == null) {
      createCopy(update, replicaId, Views.getLastUndisputed(group), /* maySign= */ false);
    } else {
      reuseCopy(reusable, replicaId);
    }
  }

  private void reuseCopy(Replica copy, long replicaId) {
    int shard = copy.role.getShard();
    LOG.info("Replica {} of shard {} reuses a retired copy", replicaId, shard);
    copy.role.rebindId(replicaId, context.clusterState.getCommitIndex());
    copy.fetcher.restartRequests();
    copy.applyUpdate(context.clusterState.getGroup(shard), createHeadUpdate(shard));
  }

  private void createCopy(GroupUpdate update, long replicaId, Checkpoint origin, boolean maySign) {
    int shard = update.getHead().getShard();
    ReplicaRecord.Builder record =
        ReplicaRecord.newBuilder()
            .setShard(shard)
            .setReplicaId(replicaId)
            .setCommitIndex(context.clusterState.getCommitIndex())
            .setMaySign(maySign)
            .setOrigin(origin);
    Replica copy = openCopy(stores.createStore(record));
    loadState(copy);
    copy.applyUpdate(context.clusterState.getGroup(shard), update);
  }

  private Replica openCopy(ReplicaStore store) {
    Replica copy = new Replica(context, store, missingBatchClaims, storedResults, changes);
    List<Replica> copies = new ArrayList<>(getCopies(copy.role.getShard()));
    copies.add(copy);
    copiesByShard.put(copy.role.getShard(), List.copyOf(copies));
    allCopies = null;
    return copy;
  }

  private void reviewCopy(Replica copy) {
    ReplicaRole role = copy.role;
    if (RetirementPolicy.findFailure(copy) instanceof String failure) {
      replaceCopy(copy, failure);
    } else if (RetirementPolicy.findDeletionReason(copy, getCopies(role.getShard()))
        instanceof String reason) {
      deleteCopy(copy, reason);
    } else if (copy.needsReplay()
        || (copy.loader.isReopeningDue() && RetirementPolicy.mayBeOnlySource(copy))) {
      reopenCopy(copy);
    } else if (findSupersedingCopy(copy) instanceof Replica retired) {
      long replicaId = role.getReplicaId();
      role.rebindId(/* replicaId= */ 0, context.clusterState.getCommitIndex());

      reuseCopy(retired, replicaId);
    }
  }

  private @Nullable Replica findSupersedingCopy(Replica candidate) {
    return getCopies(candidate.role.getShard()).stream()
        .filter(other -> RetirementPolicy.supersedesDownload(other, candidate))
        .findFirst()
        .orElse(null);
  }

  /** Ends the use of a copy by its id. An id that has not asked to join can take another copy. */
  private void replaceCopy(Replica copy, String failure) {
    ReplicaRole role = copy.role;
    int shard = role.getShard();
    long replicaId = role.getReplicaId();
    boolean canRestart = role.isCandidate() && !copy.store.maySign();
    if (canRestart) {
      LOG.info("Replica {} of shard {} starts a transfer: {}", replicaId, shard, failure);
      if (copy.store.isUnused()
          && RetirementPolicy.isStuck(copy, RetirementPolicy.CANDIDATE_STALL_MS)) {
        repeatingIds.put(shard, replicaId);
      }
      role.rebindId(/* replicaId= */ 0, context.clusterState.getCommitIndex());
      reviewCopy(copy);
      Checkpoint latest = Views.getLastUndisputed(role.getGroup());
      createCopy(createHeadUpdate(shard), replicaId, latest, /* maySign= */ false);
    } else {
      role.resignId();
      resignId(shard, replicaId, failure);
    }
  }

  /** The copy's votes leave first, because the reopened copy has not caught up. */
  private void reopenCopy(Replica copy) {
    context.outbox.flushItems();
    int shard = copy.role.getShard();
    boolean resigned = copy.role.getState() == RoleState.RESIGNED;
    removeCopy(copy);
    Replica reopened = openCopy(stores.reopenStore(copy.store));
    if (resigned) {
      reopened.role.resignId();
    }
    loadState(reopened);
    if (copy.role.hasGroup()) {
      reopened.applyUpdate(context.clusterState.getGroup(shard), createHeadUpdate(shard));
    }
  }

  private void deleteCopy(Replica copy, String reason) {
    Invariants.checkInvariant(
        RetirementPolicy.isDeletable(copy),
        "a copy of shard %d may be the last holder of a write",
        copy.role.getShard());
    LOG.info("Deleting a copy of shard {}: {}", copy.role.getShard(), reason);
    removeCopy(copy);
    stores.deleteStore(copy.store);
  }

  private void removeCopy(Replica copy) {
    copy.closeCopy();
    int shard = copy.role.getShard();
    List<Replica> others = getCopies(shard).stream().filter(other -> other != copy).toList();
    copiesByShard.compute(shard, (_, _) -> others.isEmpty() ? null : others);
    allCopies = null;
  }

  private void resignId(int shard, long replicaId, String reason) {
    LOG.warn("Replica {} of shard {} resigns: {}", replicaId, shard, reason);
    resignedIds.put(shard, replicaId);
    context.outbox.getPayload().addResignedReplicaIds(replicaId);
  }

  private @Nullable Replica findCopy(int shard, long replicaId) {
    for (Replica copy : getCopies(shard)) {
      if (copy.role.getReplicaId() == replicaId) {
        return copy;
      }
    }
    return null;
  }

  private GroupUpdate createHeadUpdate(int shard) {
    return GroupUpdate.newBuilder().setHead(context.clusterState.getHead(shard)).build();
  }
}
