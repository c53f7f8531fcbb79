package io.cordon.cluster;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.cluster.attribution.Attribution;
import io.cordon.cluster.checkpoint.Checkpoints;
import io.cordon.cluster.checkpoint.LostBatches;
import io.cordon.cluster.operator.ChangeContext;
import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.cluster.operator.OperatorChanges;
import io.cordon.cluster.operator.TimeConfirmation;
import io.cordon.cluster.ordering.DeferredVotes;
import io.cordon.cluster.ordering.OrderQueries;
import io.cordon.cluster.ordering.Ordering;
import io.cordon.cluster.ordering.StaleItems;
import io.cordon.cluster.placement.HostSelector;
import io.cordon.cluster.placement.Joins;
import io.cordon.cluster.placement.Penalties;
import io.cordon.cluster.placement.PlacementReconciler;
import io.cordon.cluster.placement.Purgatory;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.ProgressRecord;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.cluster.split.SplitQueue;
import io.cordon.cluster.state.AcceptedRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.CommitChanges;
import io.cordon.cluster.state.ConfirmedHolders;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.Placement;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.cluster.suspicion.Complaints;
import io.cordon.cluster.suspicion.Epochs;
import io.cordon.cluster.suspicion.Exclusions;
import io.cordon.cluster.suspicion.Restarts;
import io.cordon.cluster.suspicion.Suspicion;
import io.cordon.cluster.upgrade.CapacityUpgrade;
import io.cordon.cluster.upgrade.JdkElection;
import io.cordon.cluster.upgrade.VersionActivation;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.EnrolledClients;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ClientNames;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.GroupTransition;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.StateSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated cluster state: a deterministic function of the genesis and the commit sequence.
 *
 * <p>A commit has three phases. Its blocks order batches and report checkpoints under the views in
 * force; sanctions and joins then change the views; last, candidates are placed for the vacancies.
 * Work that scans all shards or hosts runs only in a periodic sweep or after a management event.
 */
public final class ClusterStateMachine {
  /** View changes in quick succession share a commit certificate. */
  private static final long MIN_SNAPSHOT_INTERVAL_MS = 60;

  /** Hostile members can change views all the time, and a snapshot costs several rounds' work. */
  private static final int COMMITS_PER_SNAPSHOT = 5;

  /** Covers the replacement of f domains, whose receipts wait for their views to be certified. */
  private static final int SNAPSHOT_BURST = 20;

  private final Placement placement;
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Purgatory purgatory;
  private final Suspicion suspicion;
  private final Ordering ordering;
  private final Checkpoints checkpoints;
  private final LostBatches lostBatches;
  private final Complaints complaints;
  private final Joins joins;
  private final HostSelector hostSelector;
  private final PlacementReconciler reconciler;
  private final Epochs epochs;
  private final Exclusions exclusions;
  private final OperatorChanges operatorChanges;
  private final TimeConfirmation timeConfirmation;
  private final Restarts restarts;
  private final VersionActivation activation;
  private final DeferredVotes deferredVotes;
  private final SplitQueue splitQueue;
  private final Attribution attribution;

  /** Creates the state at commit 0. The genesis must satisfy {@link GenesisValidator}. */
  public ClusterStateMachine(ClusterIdentity cluster) {
    this(cluster, null);
    getInitialRecords().forEach(record -> state.addRecord(record.toBuilder()));
    ConfirmedHolders.recordGenesis(state);
  }

  private ClusterStateMachine(ClusterIdentity cluster, @Nullable StateRecord record) {
    placement = Placement.createTrustedPlacement(cluster.getGenesis());
    state =
        new ClusterState(
            cluster,
            placement,
            record == null ? ClusterState.createInitialRecord(cluster, placement) : record);
    viewChanges = new ViewChanges(state);
    purgatory = new Purgatory(state, viewChanges);
    suspicion = new Suspicion(state, purgatory);
    ordering = new Ordering(state, suspicion);
    hostSelector = new HostSelector(state);
    checkpoints = new Checkpoints(state, viewChanges);
    lostBatches = new LostBatches(state, viewChanges, ordering, checkpoints);
    complaints = new Complaints(state);
    joins = new Joins(state);
    reconciler = new PlacementReconciler(state, viewChanges, purgatory, hostSelector, joins);
    epochs = new Epochs(state, viewChanges, suspicion);
    exclusions = new Exclusions(state, epochs);
    operatorChanges = new OperatorChanges(state, epochs, viewChanges, lostBatches);
    timeConfirmation = new TimeConfirmation(state);
    restarts = new Restarts(state);
    activation = new VersionActivation(state);
    deferredVotes = new DeferredVotes(state, ordering::collectVotes);
    splitQueue = new SplitQueue(state, viewChanges, ordering, checkpoints);
    attribution = new Attribution(state);
  }

  /** Continues from the {@link ClusterSnapshot#state} of this host or of a certified commit. */
  public static ClusterStateMachine restoreSnapshot(ClusterIdentity cluster, ByteString state) {
    return new ClusterStateMachine(cluster, Messages.parseTrusted(StateRecord.parser(), state));
  }

  /** Returns the start of the management history. */
  public List<ManagementRecord> getInitialRecords() {
    return placement.listInitialRecords();
  }

  /** Checks that a change has the next sequence number and enough signatures to be recorded. */
  public void verifyOperatorChange(SignedOperatorChange change) throws InvalidMessageException {
    operatorChanges.verifyChange(change);
  }

  /** Applies a next commit that starts no timeline. */
  public CommitEffects applyCommit(long index, long logTimeMs, List<DomainBlock> blocks) {
    return applyCommit(index, logTimeMs, /* startsTimeline= */ false, blocks);
  }

  /** Applies the next commit. A payload that is malformed or over a quota counts as empty. */
  public CommitEffects applyCommit(
      long index, long logTimeMs, boolean startsTimeline, List<DomainBlock> blocks) {
    ProgressRecord.Builder progress = state.progress;
    checkInvariant(
        index == progress.getCommitIndex() + 1 && logTimeMs >= progress.getLogTimeMs(),
        "commit %d at log time %d does not follow commit %d at %d",
        index,
        logTimeMs,
        progress.getCommitIndex(),
        progress.getLogTimeMs());
    ClusterState.checkProtocolVersion(state.operators.getProtocolVersion());
    CommitChanges changes = new CommitChanges();
    state.changes = changes;
    progress.setCommitIndex(index);
    if (activation.tryActivateVersion(blocks)) {
      restarts.scheduleRenumbering();
    }
    long gapMs = logTimeMs - progress.getLogTimeMs();
    suspicion.advanceTime(logTimeMs, blocks);
    restarts.recordCommit(gapMs, startsTimeline, blocks);
    deferredVotes.releaseVotes();
    for (int i = 0; i < blocks.size(); i++) {
      if (state.roster.isActiveDomain(blocks.get(i).domain())) {
        applyBlock(i, blocks.get(i));
      }
    }
    if (timeConfirmation.countReports()) {
      // The unconfirmed log time may have been below the view numbers of a lost history.
      restarts.renumberViews();
    }
    ordering.orderVotedBatches();
    // The sweep can discard the checkpoint that a refutation started from.
    checkpoints.voidRefutedCheckpoints();
    lostBatches.abandonLostBatches();
    boolean sweepDue = state.getActiveMs() - progress.getLastSweepMs() >= state.timeouts.sweepMs;
    if (sweepDue) {
      sweepDeadlines();
    }
    applySanctions(sweepDue, blocks);
    splitQueue.advanceSplits(sweepDue);
    if (sweepDue || changes.placementRequired) {
      reconciler.reconcileGroups(sweepDue);
    }
    if (sweepDue) {
      state.groups.forEach(ordering::checkpointIdleShard);
    }
    attribution.finishCommit();
    return finishCommit(changes);
  }

  /** Returns all that a host needs, with the entries that no certified checkpoint covers. */
  public ClusterUpdate createFullUpdate() {
    ClusterUpdate.Builder update =
        setTimes(ClusterUpdate.newBuilder())
            .setFull(true)
            .setMembership(state.roster.getMembership())
            .setGlobalState(state.buildGlobalState());
    for (GroupState group : state.groups) {
      GroupUpdate.Builder groupUpdate =
          GroupUpdate.newBuilder()
              .setHead(group.chain.getHead())
              .setGroup(group.buildGroup(state.roster))
              .setPlacementChanged(true)
              .addAllEntries(group.chain.listEntriesAbove(group.checkpoints.getLatestHeight()));
      update.addGroups(groupUpdate);
    }
    state.configs.addToUpdate(update);
    return update.build();
  }

  /** Answers a witness of {@code domain}. */
  public OrderStatus answerQuery(int domain, OrderQuery query) {
    return OrderQueries.answerQuery(state, domain, query);
  }

  /**
   * Returns whether a replica's accepted record of {@code height} is unsettled, or is its last one.
   */
  public boolean isCurrentRecord(long replicaId, long height) {
    GroupState group = state.groups.get(ReplicaIds.getShard(replicaId));
    return group.checkpoints.findReportedRoot(height, replicaId) != null
        || (group.findMember(replicaId) instanceof MemberState member
            && member.reportedHeight == height)
        || group.candidates.stream()
            .anyMatch(
                candidate ->
                    candidate.getMember().getReplicaId() == replicaId
                        && Candidates.isComplete(candidate)
                        && candidate.getReportedHeight() == height);
  }

  /**
   * Returns whether {@code domain} has a member, a candidate or a former holder of {@code shard}.
   */
  public boolean hasReplicaIn(int shard, int domain) {
    GroupState group = state.groups.get(shard);
    return group.findMemberInDomain(domain) != null
        || group.findCandidateInDomain(domain) != null
        || group.streamFormerHolders().anyMatch(former -> former.getDomain() == domain);
  }

  StaleItems getStaleItems() {
    return new StaleItems(state);
  }

  /** See {@link Suspicion#needsCatchUpReport}. */
  public boolean needsCatchUpReport(int domain, int reporter) {
    return state.roster.isActiveDomain(domain) && suspicion.needsCatchUpReport(domain, reporter);
  }

  int getMaxPayloadBytes() {
    return state.cluster.getPayloadLimits().getMaxPayloadBytes(state.roster);
  }

  int getQuota(PayloadSection section) {
    return state.getPayloadLimits().getQuota(section, state.roster);
  }

  /** Returns the number of table entries of the shard that has the most. */
  public long getMaxShardItemCount() {
    return state.groups.stream().mapToLong(GroupState::countItems).max().orElse(0);
  }

  /** Returns a description of a group that is not on its first n eligible domains, or null. */
  public @Nullable String findPlacementProblem() {
    return reconciler.findProblem();
  }

  /** Returns the domains that rank last for {@code shard} because of their offences. */
  public List<Integer> listIneligibleDomains(int shard) {
    return state.roster.getActiveDomains().stream()
        .filter(domain -> Penalties.isIneligible(state, state.groups.get(shard), domain))
        .toList();
  }

  public List<GroupTransition> listGroupTransitions() {
    return ChangeContext.listGroupTransitions(state);
  }

  /** Returns the time that operators last confirmed, or 0. */
  public long getConfirmedTimeMs() {
    return state.operators.getConfirmedTimeMs();
  }

  /** Returns the log time of the last restart of over f domains, from protocol version 3. */
  public long getRestartTimeMs() {
    return state.progress.getRestartView() / Restarts.VIEWS_PER_MS;
  }

  /** Returns whether the log has yet to activate this build's protocol version. */
  public boolean isUpgradePending() {
    return activation.isPending();
  }

  public int getProtocolVersion() {
    return state.operators.getProtocolVersion();
  }

  /** Returns the last committed clock report of {@code domain}. */
  public boolean isClockAhead(int domain) {
    return domain < state.domains.size() && state.domains.get(domain).getClockAhead();
  }

  /** Returns whether more than f domains report a clock ahead of log time. */
  public boolean isDowntimeReported() {
    return state.roster.getActiveDomains().stream().filter(this::isClockAhead).count()
        > state.roster.getMaxFaulty();
  }

  public ClusterSnapshot createSnapshot() {
    ByteString encodedState = state.toRecord().toByteString();
    List<ShardViews> views = state.groups.stream().map(group -> group.getViews()).toList();
    List<OrderHead> heads = state.groups.stream().map(group -> group.chain.getHead()).toList();
    GlobalState globalState = state.buildCertifiedGlobalState();
    ClientNames clientNames =
        EnrolledClients.listNames(
            state.cluster.getGenesis(), state.configs.getCurrent().getClientOverridesList());
    boolean requiresEndorsements =
        views.stream()
            .flatMap(recent -> recent.getViewsList().stream())
            .map(Views::getQuorum)
            .anyMatch(
                quorum -> Endorsements.isRequired(getProtocolVersion(), state.roster, quorum));
    StateSummary summary =
        StateSummary.newBuilder()
            .setStateDigest(Digests.computeDigest(Purpose.CLUSTER_STATE, encodedState))
            .setMembershipDigest(state.roster.getDigest())
            .setViewsRoot(MessageDigests.buildViewsTree(views).getRoot())
            .setHeadsRoot(MessageDigests.buildHeadsTree(heads).getRoot())
            .setStandingDigest(MessageDigests.hashGlobalState(globalState))
            .setHistoryLength(state.progress.getHistoryLength())
            .setHistoryDigest(state.progress.getHistoryDigest())
            .setRequiresEndorsements(requiresEndorsements)
            .setClientNamesDigest(EnrolledClients.hashNames(clientNames))
            .build();
    return new ClusterSnapshot(encodedState, summary, views, heads, globalState);
  }

  private void applyBlock(int blockIndex, DomainBlock block) {
    int domain = block.domain();
    suspicion.applyBlock(block);
    Payload payload = activation.parsePayload(block);
    deferredVotes.offerVotes(block, payload);
    applyStatements(blockIndex, domain, payload);
    payload.getHeaderMarkersList().forEach(marker -> ordering.applyMarker(domain, marker));
    payload
        .getComplaintReplicaIdsList()
        .forEach(encoding -> complaints.applyComplaint(domain, encoding));
    payload
        .getMissingBatchesList()
        .forEach(missing -> lostBatches.applyMissingBatch(domain, missing));
    payload
        .getResignedReplicaIdsList()
        .forEach(replicaId -> viewChanges.applyResignation(domain, replicaId));
    payload.getHostReportsList().forEach(report -> suspicion.applyHostReport(block, report));
    payload.getDrainRequestsList().forEach(request -> suspicion.applyDrainRequest(domain, request));
    payload
        .getMemoryReportsList()
        .forEach(report -> hostSelector.applyMemoryReport(domain, report));
    payload.getJdkReportsList().forEach(report -> JdkElection.applyReport(state, domain, report));
    payload
        .getClockAheadReportsList()
        .forEach(ahead -> timeConfirmation.applyReport(domain, ahead));
    payload.getAbuseReportsList().forEach(report -> attribution.applyReport(domain, report));
    for (Corroboration corroboration : payload.getCorroborationsList()) {
      if (corroboration.hasWrongRoot()) {
        checkpoints.applyRefutation(domain, corroboration.getWrongRoot());
      } else {
        exclusions.applyCorroboration(domain, corroboration);
      }
    }
    payload
        .getChangeFragmentsList()
        .forEach(fragment -> operatorChanges.applyFragment(block, fragment));
  }

  private void applyStatements(int blockIndex, int domain, Payload payload) {
    List<AcceptedRecord> accepted = state.changes.acceptedRecords;
    for (CheckpointReport report : payload.getCheckpointReportsList()) {
      if (checkpoints.applyReport(domain, report)) {
        accepted.add(
            new AcceptedRecord(blockIndex, BlockRecord.newBuilder().setReport(report).build()));
      }
    }
    for (Join join : payload.getJoinsList()) {
      if (joins.applyJoin(domain, join)) {
        accepted.add(
            new AcceptedRecord(blockIndex, BlockRecord.newBuilder().setJoin(join).build()));
      }
    }
  }

  private void sweepDeadlines() {
    long elapsedMs = state.getActiveMs() - state.progress.getLastSweepMs();
    state.progress.setLastSweepMs(state.getActiveMs());
    suspicion.discountSlowRounds(elapsedMs);
    complaints.expireComplaints(elapsedMs);
    complaints.findLateDomains().forEach(purgatory::convictLateDomain);
    complaints.findSlowDomains().forEach(purgatory::markSlowDomain);
    complaints.updateLevels();
    suspicion.sweepHosts();
    purgatory.releaseHosts();
    if (state.isEnabled(ProtocolFeature.BOUNDED_CONFIGS)) {
      state.configs.discardExcessContent();
    }
    for (GroupState group : state.groups) {
      group.tallies.removeExpired(state.getLogTimeMs());
      checkpoints.settleCheckpoints(group);
      viewChanges.removeExpiredViews(group);
    }
  }

  private void applySanctions(boolean sweepDue, List<DomainBlock> blocks) {
    // An epoch change can lower the threshold or raise the cap, so the sweep checks too.
    if (sweepDue || state.changes.accusationsChanged) {
      exclusions.excludeDomains();
    }
    suspicion.convictSuspects();
    viewChanges.removeResignedReplicas();
    CapacityUpgrade.applyIfPending(state, epochs);
    activation.stateQuorumRule(epochs, blocks);
    operatorChanges.applyChanges(sweepDue);
    if (state.changes.update.hasMembership()) {
      complaints.updateLevels();
    }
  }

  private CommitEffects finishCommit(CommitChanges changes) {
    ProgressRecord.Builder progress = state.progress;
    ClusterUpdate.Builder update = setTimes(changes.update);
    if (changes.globalStateChanged) {
      update.setGlobalState(state.buildGlobalState());
    }
    changes.addGroupUpdates(state.groups, state.roster);
    long snapshotAgeMs = progress.getLogTimeMs() - progress.getLastSnapshotLogTimeMs();
    boolean checkpoint =
        progress.getCommitIndex() == 1
            || update.hasMembership()
            || snapshotAgeMs >= state.cluster.getParameters().getCheckpointIntervalMs()
            || (progress.getViewsChanged()
                && snapshotAgeMs >= MIN_SNAPSHOT_INTERVAL_MS
                && tryChargeSnapshot());
    if (checkpoint) {
      progress.setLastSnapshotLogTimeMs(progress.getLogTimeMs()).setViewsChanged(false);
    }
    return new CommitEffects(
        update.build(),
        List.copyOf(changes.records),
        List.copyOf(changes.acceptedRecords),
        checkpoint,
        update.hasMembership() ? update.getMembership() : null);
  }

  private boolean tryChargeSnapshot() {
    ProgressRecord.Builder progress = state.progress;
    long debtIndex = Math.max(progress.getSnapshotDebtCommitIndex(), progress.getCommitIndex());
    if (debtIndex - progress.getCommitIndex() > SNAPSHOT_BURST * COMMITS_PER_SNAPSHOT) {
      return false;
    }
    progress.setSnapshotDebtCommitIndex(debtIndex + COMMITS_PER_SNAPSHOT);
    return true;
  }

  private ClusterUpdate.Builder setTimes(ClusterUpdate.Builder update) {
    return update
        .setCommitIndex(state.progress.getCommitIndex())
        .setLogTimeMs(state.getLogTimeMs())
        .setActiveTimeMs(state.getActiveMs());
  }
}
