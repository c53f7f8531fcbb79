package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ReplicaPhase;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.EndorserResults;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.changes.ChangeHistory;
import io.cordon.replica.dispute.CheckpointDispute;
import io.cordon.replica.dispute.CheckpointReporter;
import io.cordon.replica.dispute.ExecutionProver;
import io.cordon.replica.dispute.HeaderDisputes;
import io.cordon.replica.dispute.HeaderInbox;
import io.cordon.replica.dispute.OverdueReports;
import io.cordon.replica.endorsement.EndorsementRequester;
import io.cordon.replica.endorsement.StorageRequester;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.Proposal;
import io.cordon.replica.ordering.Proposer;
import io.cordon.replica.ordering.SignatureCollector;
import io.cordon.replica.ordering.Voter;
import io.cordon.replica.probe.ProbeRequester;
import io.cordon.replica.probe.Responder;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.BatchStore.StoredBatch;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.RecoveryFence;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;
import io.cordon.replica.store.SignedResults;
import io.cordon.replica.transfer.BaseStateLoader;
import io.cordon.replica.transfer.Compactor;
import io.cordon.replica.transfer.HistoryFetcher;
import io.cordon.replica.transfer.JoinRequester;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One local copy of a shard. It connects the parts and routes events to them. */
final class Replica implements ExecutionPipeline.Listener {
  private static final int COMPACTION_TICKS = 5;

  /** An older height is being replayed, and no proposer waits for its header. */
  private static final long MAX_REPLY_AGE_MS = 10_000;

  final ReplicaRole role;
  final ReplicaStore store;
  final BatchStore batches;
  final OrderLog order;
  final ExecutionPipeline execution;
  final CheckpointTracker checkpoints;
  final BaseStateLoader loader;
  final Proposer proposer;
  final HeaderInbox headers;
  final HeaderDisputes headerDisputes;
  final HistoryFetcher fetcher;
  final Responder responder;
  final ProbeRequester requester;
  final ChangeHistory changes;
  final StoredResultLimit storedResults;
  final EndorsementRequester endorsements;
  final ClientResultSizes clientResults = new ClientResultSizes();
  private final CheckpointReporter reporter;
  private final ReplicaContext context;
  private final Voter voter;
  private final StorageRequester storageRequester;
  private final RecoveryFence fence;
  private final MissingBatchClaims missingBatchClaims;
  private final SignedResults signedResults;
  private final OverdueReports overdueReports;
  private final JoinRequester joiner;
  private final ExecutionProver prover;
  private final CheckpointDispute checkpointDispute;
  private final Compactor compactor;
  private int tickCount;

  /** Opens the copy from its snapshot, or from its origin if it has none. */
  Replica(
      ReplicaContext context,
      ReplicaStore store,
      MissingBatchClaims missingBatchClaims,
      StoredResultLimit storedResults,
      ChangeHistory changes) {
    this.changes = changes;
    this.storedResults = storedResults;
    this.missingBatchClaims = missingBatchClaims;
    this.context = context;
    this.store = store;
    role = new ReplicaRole(store);
    batches = store.batches;
    order = store.order;
    Checkpoint base = store.getBase();
    execution = new ExecutionPipeline(context, order, batches, base.getHeight(), this);
    fence = new RecoveryFence(role, store);
    signedResults = new SignedResults(role, store);
    checkpoints = new CheckpointTracker(role, order);
    loader = new BaseStateLoader(context, role, store, this::startExecution);
    voter = new Voter(context, role, batches, execution);
    storageRequester = new StorageRequester(context, role);
    proposer =
        new Proposer(context, role, batches, execution, voter, storageRequester::addProposal);
    ProbeAdapter adapter = new ProbeAdapter(context, this, voter);
    endorsements =
        new EndorsementRequester(context, role, store, execution, checkpoints, proposer, adapter);
    fetcher =
        new HistoryFetcher(
            context, role, order, batches, height -> missingBatchClaims.submitClaim(this, height));
    reporter = new CheckpointReporter(context, role, order, base);
    responder = new Responder(context.probes, adapter);
    requester = new ProbeRequester(context.probes, adapter, context.metrics.probeRequests);
    overdueReports =
        new OverdueReports(
            context.cluster.getParameters(),
            !context.cluster.getInitialShards().stream()
                .anyMatch(
                    initial ->
                        initial.shard() == role.getShard() && initial.stateRoot().isEmpty()));
    joiner = new JoinRequester(context, role, store, execution, checkpoints);
    prover = new ExecutionProver(context, execution, checkpoints, store.versions);
    headerDisputes = new HeaderDisputes(context, role, order, prover);
    checkpointDispute = new CheckpointDispute(context, role, checkpoints, reporter, prover);
    headers = new HeaderInbox(context, order, execution, proposer, headerDisputes, endorsements);
    compactor = new Compactor(context, role, store, checkpoints, execution::getStateBytes);
  }

  void applyUpdate(Group group, GroupUpdate update) {
    role.updateGroup(group, update.getHead().getHeight());
    signedResults.startRecording(update.getHead().getHeight());
    fence.clearObsoleteFence();
    fence.recordOrdered(update.getEntriesList());
    order.acceptTrusted(update.getHead(), update.getEntriesList());
    update.getEntriesList().forEach(proposer::recordOrdered);
    storageRequester.applyUpdate(update);
    proposer.scheduleProposal();
    loader.addSources();
    advanceCopy();
  }

  void acceptProposal(Proposal proposal) {
    if (batches.isMissing(proposal.digest())) {
      storeBatch(proposal.digest(), proposal.batch());
      execution.advanceExecution();
    } else if (store.isWritable()) {
      storedResults.checkProposal(this, proposal, () -> voter.acceptProposal(proposal));
    }
  }

  /** Returns whether the copy needed the batch. */
  boolean acceptFetchedBatch(int host, Batch batch) {
    if (batches.getMissingHeights().isEmpty()) {
      return false;
    }
    ByteString digest = MessageDigests.hashBatch(batch);
    if (!batches.isMissing(digest)) {
      return false;
    }
    storeBatch(digest, batch);
    fetcher.recordBatchFrom(host);
    return true;
  }

  /** Returns whether the copy needed the entry. */
  boolean acceptFetchedEntry(int host, OrderEntry entry) {
    boolean accepted = order.acceptUntrusted(entry);
    if (accepted) {
      fetcher.recordEntriesFrom(host);
    }
    return accepted;
  }

  /** Acts on new entries, batches or group state. */
  void advanceCopy() {
    execution.advanceExecution();
    fetcher.requestMissing();
    handleProgress();
  }

  /** Returns whether the copy needs this tick. An idle one has no short timeout running. */
  boolean tryStartTick() {
    return ++tickCount % COMPACTION_TICKS == 0
        || !(role.isHolder()
            && execution.isIdle()
            && proposer.isIdle()
            && endorsements.isIdle()
            && responder.isIdle()
            && requester.isIdle()
            && headerDisputes.isIdle()
            && !voter.mayHaveDueVote()
            && fetcher.getMissingMs() == 0
            && role.getGroup().getDisputedHeightsCount() == 0);
  }

  void handleTick() {
    order.extendChain();
    execution.handleTick();
    if (!role.hasGroup()) {
      return;
    }
    loader.handleTick();
    fetcher.handleTick();
    voter.repeatVotes(/* all= */ false);
    proposer.handleTick();
    storageRequester.handleTick();
    endorsements.handleTick();
    endorsements.requestStalledBatches(fetcher.getStalledMs());
    responder.answerDemands();
    if (role.isMember() || role.isCandidate()) {
      requester.askWitnesses(
          new ProbeRequester.Overdue(
              proposer.listStalledBatches(),
              mayHaveFencedMembers() ? Map.of() : proposer.listMissingHeaders(),
              overdueReports.findOverdueMembers(role, context.clusterState)));
    }
    headers.compareWaitingHeaders();
    reporter.handleTick();
    joiner.requestJoin();
    headerDisputes.handleTick();
    checkpointDispute.handleTick();
    if (tickCount % COMPACTION_TICKS == 0) {
      headers.expireHeaders();
      compactor.compactCopy(
          execution.getReleasedHeight(), changes.getDurableHeight(role.getShard()));
    }
  }

  void repeatSubmissions() {
    voter.repeatVotes(/* all= */ true);
    proposer.restartWaits();
    reporter.repeatReports();
    joiner.repeatJoin();
  }

  @Override
  public void handleExecuted(OrderEntry entry, ExecutedBatch executed) {
    checkpoints.recordExecuted(entry, executed.state());
    store.versions.recordExecuted(
        entry,
        executed,
        batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch batch
            ? batch.sizeBytes
            : 0);
    changes.recordBlocks(role.getShard(), executed.changeBlocks());
    proposer.recordExecuted(entry, executed);
    endorsements.recordExecuted(entry);
    clientResults.recordExecuted(executed, entry.getLogTimeMs());
    context.activity.recordBatch(
        entry, executed.objects(), executed.clientIds(), context.clusterState.getLogTimeMs());
    if (batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored) {
      proposer.chargeBatch(stored);
      context.replays.recordExecuted(entry.getView(), stored.requestKeys);
      stored.requestKeys = new long[0];
    }
  }

  @Override
  public void handleReleased(OrderEntry entry, ResultHeader header) {
    if (entry.getCheckpoint() && order.getPosition(entry.getHeight()).signable) {
      reporter.addHeader(header);
    }
    if (canSignHeight(entry.getHeight())
        && context.clusterState.getLogTimeMs() - entry.getLogTimeMs() <= MAX_REPLY_AGE_MS
        && batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored
        && role.findRecentReplica(stored.proposerReplicaId) instanceof Member recipient) {
      signHeader(header, signed -> deliverHeader(recipient.getHost(), entry, signed));
    }
  }

  @Override
  public void handleProgress() {
    checkpoints.compareCheckpoints();
    responder.answerDemands();
    headers.compareWaitingHeaders();
    joiner.requestJoin();
  }

  /** Ends all background work. The stored data stays. */
  void closeCopy() {
    role.resignId();
    proposer.abortCalls();
    loader.stopLoading();
    execution.stopExecution();
    prover.stopProofs();
    endorsements.stopRequests();
  }

  /**
   * Returns whether the copy must be opened again from its snapshot: after a checkpoint is voided,
   * the latest one can be a version that the copy has dropped from memory. So can the one that
   * candidates download, which stops advancing when the group loses its quorum.
   */
  boolean needsReplay() {
    if (order.isReplayRequired() || checkpoints.hasDroppedListedState()) {
      return true;
    }
    Group group = role.getGroup();
    return role.hasGroup()
        && (hasDroppedState(role.getLatestCheckpoint())
            || (!Views.hasQuorum(group.getView())
                && hasDroppedState(Views.getLastUndisputed(group))));
  }

  /** Returns whether only a replay from the snapshot yields the state at {@code checkpoint}. */
  private boolean hasDroppedState(Checkpoint checkpoint) {
    return execution.hasState()
        && checkpoint.getHeight()
            >= Math.max(store.getBase().getHeight(), store.snapshots.getCommittedHeight())
        && checkpoints.findState(checkpoint.getHeight()) == null
        && checkpoints.isAgreed(checkpoint);
  }

  /**
   * Returns the size of the copy's state, or of the one that it is importing. The state of a split
   * counts only for the parent, whose pages the child links.
   */
  long getStateBytes() {
    if (loader.hasLocalParent() && execution.getExecutedHeight() == store.getBase().getHeight()) {
      return 0;
    }
    return execution.hasState() ? execution.getStateBytes() : loader.getExpectedBytes();
  }

  /** The log lists a removed replica until a checkpoint that it ordered afterwards has settled. */
  boolean isFormerHolder() {
    return Views.findByHost(role.getGroup().getFormerMembersList(), context.localHost) != null;
  }

  /** Returns whether the copy stores the batch of {@code height}, or has executed it. */
  boolean hasBatch(long height) {
    return order.findPosition(height) instanceof OrderLog.Position position
        ? batches.findBatch(position.entry.getBatchDigest()) != null
        : execution.getExecutedHeight() >= height;
  }

  /**
   * Returns a learner's results after the latest certified checkpoint. A fault is an empty digest.
   */
  EndorserResults createEndorserResults() {
    EndorserResults.Builder results =
        EndorserResults.newBuilder()
            .setFirstHeight(role.getLatestCheckpoint().getHeight() + 1)
            .addAllResultDigests(listResultDigests());
    if (execution.isFaulted() && execution.getExecutedHeight() + 1 >= results.getFirstHeight()) {
      results.addResultDigests(ByteString.EMPTY);
    }
    return results.build();
  }

  boolean isHostInPurgatory() {
    return context.clusterState.getGlobalState().getPurgatoryList().stream()
        .anyMatch(entry -> entry.getHost() == context.localHost);
  }

  ReplicaStatus getStatus() {
    return ChangeSources.getStatus(context, this).toBuilder()
        .setShard(role.getShard())
        .setReplicaId(role.getReplicaId())
        .setPhase(getPhase().getLabel())
        .setServing(
            role.isMember() && execution.isCaughtUp() && !execution.isFaulted() && !isUncertified())
        .setExecutedHeight(execution.getExecutedHeight())
        .setOrderedHeight(order.getOrderedHeight())
        .setStateBytes(execution.getStateBytes())
        .addAllObjectRanges(RetirementPolicy.listRangesBeforeSplit(this))
        .setReplayableHeight(
            RetirementPolicy.lacksState(this) ? 0 : RetirementPolicy.getLastStoredHeight(this))
        .build();
  }

  boolean canSignHeight(long height) {
    OrderLog.Position position = order.getPosition(height);
    return position.signable
        && role.canSign(position.entry)
        && !context.isSigningSuspended(role.getShard())
        && missingBatchClaims.allowsSigning(this, height)
        && (signedResults.isSigned(height)
            || (fence.allowsSigning(height) && !signedResults.hasSignedResult(height)));
  }

  void signHeader(ResultHeader header, Consumer<SignedHeader> callback) {
    signedResults.recordHeader(header);
    context.signer.signHeader(role.getReplicaId(), header, callback);
  }

  /** Fences the copy if its shard has failed, and returns its status with its results. */
  ReplicaStatus prepareRecovery() {
    if ((execution.isFaulted() || findOverdueEntry(/* baseHeight= */ 0) != null)
        && store.isWritable()) {
      fence.setFence(order.getOrderedHeight());
    }
    ReplicaStatus.Builder status =
        getStatus().toBuilder()
            .addAllResultDigests(listResultDigests())
            .setSigningRecord(signedResults.createRecord(fence.getFirstOriginalHeight()));
    fence.findDurableFence().ifPresent(status::setFence);
    return status.build();
  }

  /** Returns the digests of the executed headers after the latest certified checkpoint. */
  private List<ByteString> listResultDigests() {
    List<ByteString> digests = new ArrayList<>();
    for (long height = execution.getExecutedHeight();
        height > role.getLatestCheckpoint().getHeight()
            && order.findHeader(height) instanceof ResultHeader header;
        height--) {
      digests.add(Digests.computeDigest(Purpose.RESULT_HEADER, header));
    }
    return digests.reversed();
  }

  /**
   * Returns whether the group has stopped agreeing on results, as under a nondeterministic service.
   */
  private boolean isUncertified() {
    return findOverdueEntry(role.getJoinHeight()) instanceof OrderEntry entry
        && role.canSign(entry);
  }

  /**
   * Fenced members would get complaints for the headers that they must not sign. This copy has no
   * fence if it was unreachable, or is a learner that was placed later.
   */
  boolean mayHaveFencedMembers() {
    return fence.isSet()
        || context.freezes.isFrozen(role.getShard())
        || findOverdueEntry(/* baseHeight= */ 0) != null;
  }

  /**
   * Returns the first uncertified entry above {@code baseHeight} if it is overdue, or else null.
   */
  private @Nullable OrderEntry findOverdueEntry(long baseHeight) {
    Parameters parameters = context.cluster.getParameters();
    long timeoutMs =
        2L * parameters.getCheckpointIntervalMs() + 2L * parameters.getSuspicionTimeoutMs();
    return order.findPosition(Math.max(baseHeight, role.getLatestCheckpoint().getHeight()) + 1)
                instanceof OrderLog.Position first
            && context.clusterState.getLogTimeMs() - first.entry.getLogTimeMs() > timeoutMs
        ? first.entry
        : null;
  }

  private ReplicaPhase getPhase() {
    if (execution.isFaulted()) {
      return ReplicaPhase.FAULTED;
    } else if (checkpoints.getFirstDisputed() != null) {
      return ReplicaPhase.DISPUTING;
    } else if (role.hasEnded()) {
      return ReplicaPhase.RETIRED;
    } else if (!execution.hasState()) {
      return loader.isDownloading() ? ReplicaPhase.TRANSFERRING : ReplicaPhase.LOADING;
    } else if (!execution.isCaughtUp()) {
      return ReplicaPhase.CATCHING_UP;
    } else if (role.isSpare()) {
      return ReplicaPhase.SPARE;
    } else if (role.isMember() && isUncertified()) {
      return ReplicaPhase.UNCERTIFIED;
    }
    return role.isMember() ? ReplicaPhase.SERVING : ReplicaPhase.JOINING;
  }

  private void startExecution(ObjectState state) {
    fetcher.resetStall();
    checkpoints.addBaseState(store.getBase().getHeight(), state);
    store.versions.addBaseState(store.getBase().getHeight(), state);
    execution.startExecution(state);
    handleProgress();
  }

  private void storeBatch(ByteString digest, Batch batch) {
    if (store.isWritable()) {
      batches.addBatch(digest, batch);
    }
  }

  private void deliverHeader(int host, OrderEntry entry, SignedHeader signed) {
    if (host != context.localHost) {
      context.outbox.sendHeader(host, signed);
    } else if (proposer.findCollector(entry) instanceof SignatureCollector collector) {
      collector.addVerified(signed.getSignature());
    }
  }
}
