package io.cordon.replica.ordering;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExecutedBatch;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.RoundSchedule;
import io.cordon.replica.ordering.ClientCall.Rejection;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.BatchStore.StoredBatch;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches one shard's requests and returns their receipts.
 *
 * <p>A lone request leaves at once, and a busy shard sends one batch a round, at the time that
 * {@link RoundSchedule} gives. A backlog makes batches larger, not more frequent. Stalled batches
 * are the subject of probes.
 */
public final class Proposer {
  /** Below the number of own batches whose votes the log keeps for a member. */
  static final int MAX_UNORDERED_BATCHES = 28;

  /** The batches that can leave at once after idle rounds. */
  static final int BURST_BATCHES = 6;

  /**
   * The unused tokens that a proposer saves for charges; see {@link ProposalBudget#chargeBatch}.
   */
  static final int RESERVE_TOKENS = MAX_UNORDERED_BATCHES * RedundancyCharges.MIN_ROUNDS;

  public static final Rejection NOT_MEMBER =
      new Rejection(RefusalReason.REFUSAL_REASON_NOT_MEMBER, "this host has no member replica");
  public static final Rejection NO_QUORUM =
      new Rejection(RefusalReason.REFUSAL_REASON_NO_QUORUM, "the group has fewer than q members");

  private static final Rejection EXCESS_REPEAT =
      createUnavailable(
          "repeated and expired requests exceed their share of the proposer's batches");

  private static final long INTERVAL_PER_UNORDERED_BATCH_MS = 6;

  /** With this many unordered batches, the next one may wait for a whole round. */
  private static final int UNORDERED_BATCHES_PER_ROUND = 2;

  /** Longer than a reservation, so that probes work off the backlog of stalled batches. */
  private static final int ROUNDS_PER_SLOWED_BATCH = 3;

  private static final int CONGESTED_ORDER_ROUNDS = 7;
  private static final int SMALL_BATCH_REQUESTS = 32;
  private static final long MIN_PROBED_LIFETIME_MS = 1_000;
  private static final long MAX_PENDING_MS = 15_000;

  public final AdmissionQueue admission;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final BatchStore batches;
  private final ExecutionPipeline execution;
  private final Voter voter;
  private final BiConsumer<ByteString, Batch> proposalListener;

  private final ProposalBudget budget;
  private final CallQueue calls = new CallQueue();
  private final Map<ByteString, PendingBatch> pendingBatches = new LinkedHashMap<>();
  private final Map<ByteString, PendingBatch> unorderedBatches = new LinkedHashMap<>();
  private long lastProposalMs;
  private long lastExpiryMs;
  private boolean proposalScheduled;

  /** The log time at which the last executed batch was ordered. */
  private long lastOrderTimeMs;

  /**
   * For {@link #CONGESTED_ORDER_ROUNDS}, every batch has taken that many to be ordered, where five
   * are normal. One late commit delays the batches of fewer rounds.
   */
  private boolean congested;

  private long timelyOrderCommitIndex;

  public Proposer(
      ReplicaContext context,
      ReplicaRole role,
      BatchStore batches,
      ExecutionPipeline execution,
      Voter voter,
      BiConsumer<ByteString, Batch> proposalListener) {
    this.context = context;
    this.role = role;
    this.batches = batches;
    this.execution = execution;
    this.voter = voter;
    this.proposalListener = proposalListener;
    budget = new ProposalBudget(context, role);
    admission = new AdmissionQueue(context, this::getLocalDelayMs, this::getHolderDelayMs);
  }

  /** Takes an authentic call that {@link #admission} has admitted. */
  public void enqueueCall(ClientCall call) {
    calls.addCall(call, context.getNowMs());
    scheduleProposal();
  }

  public void recordOrdered(OrderEntry entry) {
    if (unorderedBatches.remove(entry.getBatchDigest()) instanceof PendingBatch pending) {
      long commitIndex = context.clusterState.getCommitIndex();
      context.metrics.orderWaitMs.accept(context.getNowMs() - pending.proposedAtMs);
      pending.orderedAtMs = context.getNowMs();
      admission.recordOrderLatency(context.getNowMs() - pending.proposedAtMs);
      if (pending.countWaitedRounds(context) < CONGESTED_ORDER_ROUNDS) {
        timelyOrderCommitIndex = commitIndex;
      }
      congested = commitIndex - timelyOrderCommitIndex > CONGESTED_ORDER_ROUNDS;
      scheduleProposal();
    }
  }

  /** A batch that is ordered again after a checkpoint has covered it executes a second time. */
  public void recordExecuted(OrderEntry entry, ExecutedBatch executed) {
    recordOrdered(entry);
    lastOrderTimeMs = entry.getLogTimeMs();
    context.load.recordBatch(executed.results().size());
    admission.recordExecuted(
        executed.results().size(), pendingBatches.containsKey(entry.getBatchDigest()));
    budget.recordExecuted(entry, executed, pendingBatches.get(entry.getBatchDigest()));

    if (pendingBatches.get(entry.getBatchDigest()) instanceof PendingBatch pending) {
      PendingBatch.Outcome outcome = new PendingBatch.Outcome(executed);
      pending.outcome = outcome;
      context.metrics.executionWaitMs.accept(context.getNowMs() - pending.proposedAtMs);
      pending.collector =
          new SignatureCollector(
              context, role, entry, signatures -> sendReceipts(pending, outcome, signatures));
      // Members that had to be probed for their votes are probed for their headers at once.
      if (!pending.stalled) {
        pending.restartWait(context);
      }
    }
  }

  /** Returns the collector of an executed entry whose batch has calls that wait, or null. */
  public @Nullable SignatureCollector findCollector(OrderEntry entry) {
    PendingBatch pending = pendingBatches.get(entry.getBatchDigest());
    return pending != null
            && pending.outcome != null
            && pending.outcome.header().getHeight() == entry.getHeight()
        ? pending.collector
        : null;
  }

  public void handleTick() {
    for (PendingBatch pending : List.copyOf(pendingBatches.values())) {
      pending.stalled = isStalled(pending);
      boolean unordered = unorderedBatches.containsKey(pending.getDigest());
      if (context.getNowMs() - pending.proposedAtMs > MAX_PENDING_MS) {
        abandonBatch(pending, /* retry= */ false);
      } else if (unordered && pending.stored.expiryMs < context.clusterState.getLogTimeMs()) {
        abandonBatch(pending, /* retry= */ true);
      } else if (pending.stalled && pending.viewNumber != getViewNumber()) {
        // A new member neither votes for an earlier batch unasked, nor signs an earlier height.
        abandonBatch(pending, /* retry= */ true);
      } else if (pending.stalled && !pending.repeated && precedesListedCheckpoints(pending)) {
        pending.repeated = true;
        pending.calls.forEach(this::retryCall);
      }
    }
    if (admission.getWaitingCount() > 0 && findRejection() instanceof Rejection rejection) {
      admission.refuseCalls(rejection);
    }
    admission.handleTick();
    scheduleProposal();
  }

  /** Restarts the stall timers, because the log may have lost votes. */
  public void restartWaits() {
    pendingBatches.values().forEach(pending -> pending.restartWait(context));
  }

  /**
   * Returns the stalled batches that are neither ordered nor about to expire, by digest and oldest
   * first.
   */
  public Map<ByteString, Batch> listStalledBatches() {
    Map<ByteString, Batch> stalledBatches = new LinkedHashMap<>();
    for (PendingBatch pending : unorderedBatches.values()) {
      if (pending.stalled
          && pending.stored.expiryMs
              > context.clusterState.getLogTimeMs() + MIN_PROBED_LIFETIME_MS) {
        stalledBatches.put(pending.getDigest(), pending.batch);
      }
    }
    return stalledBatches;
  }

  /** Returns, by member, the heights of the stalled batches that lack its header. */
  public Map<Long, List<Long>> listMissingHeaders() {
    Map<Long, List<Long>> heightsByReplica = new TreeMap<>();
    for (PendingBatch pending : pendingBatches.values()) {
      if (pending.stalled
          && !pending.repeated
          && pending.outcome != null
          && pending.collector != null) {
        for (long replicaId : pending.collector.listMissingSigners()) {
          heightsByReplica
              .computeIfAbsent(replicaId, _ -> new ArrayList<>())
              .add(pending.outcome.header().getHeight());
        }
      }
    }
    return heightsByReplica;
  }

  /**
   * Slows the proposer of a batch that repeated requests, as replays and useless hedges do. Call it
   * after {@link #recordExecuted}, which exempts newly signed repeats.
   */
  public void chargeBatch(StoredBatch stored) {
    // The log decides which batches have stalled, so that the proposer and its voters agree.
    long orderWaitMs = lastOrderTimeMs - (stored.expiryMs - getBatchLifetimeMs());
    ProposalBudget.Charge charge = budget.chargeBatch(stored, orderWaitMs >= CreditWindow.STALL_MS);
    voter.chargeProposer(stored, charge.tokenCount(), charge.maxReserveCount());
  }

  /** Replies to every unanswered call, because the copy is being closed. */
  public void abortCalls() {
    List.copyOf(pendingBatches.values())
        .forEach(pending -> abandonBatch(pending, /* retry= */ false));
    refuseWaitingCalls(NOT_MEMBER);
    admission.refuseCalls(NOT_MEMBER);
  }

  /** Returns whether the copy has no call and no batch of its own. */
  public boolean isIdle() {
    return pendingBatches.isEmpty() && !calls.hasWaitingCalls() && admission.getWaitingCount() == 0;
  }

  public int getUnansweredCount() {
    return calls.getUnansweredCount();
  }

  /** Fewer calls shorten neither the wait for the next round nor the wait for a withheld batch. */
  private long getLocalDelayMs() {
    return Math.max(
        calls.hasFullBatch() ? calls.getWaitMs(context.getNowMs()) : 0,
        batches.getMissingHeights().isEmpty() ? execution.getLagMs() : 0);
  }

  /** Returns the longest time for which an executed batch has lacked headers since its order. */
  private long getHolderDelayMs() {
    for (PendingBatch pending : pendingBatches.values()) {
      if (pending.collector != null && !pending.collector.hasEnoughDomains()) {
        return context.getNowMs() - pending.orderedAtMs;
      }
    }
    return 0;
  }

  /** Returns why this copy cannot propose now, or null. */
  public @Nullable Rejection findRejection() {
    if (!role.isHolder()) {
      return NOT_MEMBER;
    }
    if (!Views.hasQuorum(role.getGroup().getView())) {
      return NO_QUORUM;
    }
    if (execution.isFaulted()) {
      return createUnavailable("the shard is faulted: its service has failed or does not return");
    }
    if (!context.environment.getLogStorage().isWritable()) {
      return createUnavailable("the log storage is not writable");
    }
    // A backlog of execution only withholds credits.
    return execution.isCaughtUp()
            || (execution.hasReachedCatchUpHeight() && execution.isExecuting())
        ? null
        : createUnavailable("the replica is catching up");
  }

  /** Call it at each update of the group too, because a new round allows another batch. */
  public void scheduleProposal() {
    if (proposalScheduled || !calls.hasWaitingCalls()) {
      return;
    }
    proposalScheduled = true;
    Runnable task =
        () -> {
          proposalScheduled = false;
          proposeDueBatches();
        };
    long delayMs =
        Math.max(getProposalDelayMs(), calls.hasFullBatch() ? 0 : context.schedule.getBackoffMs());
    if (delayMs <= 0) {
      context.environment.defer(task);
    } else {
      context.schedule.scheduleProposal(delayMs, task);
    }
  }

  private long getProposalDelayMs() {
    // While other proposers keep the shard busy, an earlier batch would reach no earlier block.
    boolean shared = batches.countActiveProposers() > (unorderedBatches.isEmpty() ? 0 : 1);
    if (calls.hasFullBatch() || (unorderedBatches.isEmpty() && !shared)) {
      return 0;
    }
    long delayMs = context.schedule.getProposalDelayMs(lastProposalMs);
    if (shared) {
      return context.schedule.extendForLoad(delayMs, calls.getWaitMs(context.getNowMs()));
    }
    long intervalMs =
        Math.max(
            INTERVAL_PER_UNORDERED_BATCH_MS,
            context.feed.getRoundIntervalMs() / UNORDERED_BATCHES_PER_ROUND);
    long limitMs = lastProposalMs + intervalMs * unorderedBatches.size() - context.getNowMs();
    return Math.min(limitMs, delayMs);
  }

  private void proposeDueBatches() {
    if (findRejection() instanceof Rejection rejection) {
      refuseWaitingCalls(rejection);
    }
    while (calls.hasWaitingCalls()
        && unorderedBatches.size()
            < (role.isMember() ? MAX_UNORDERED_BATCHES : Limits.MAX_UNORDERED_LEARNER_BATCHES)
        && budget.hasToken()) {
      ProposalBudget.Selection selection = budget.selectCalls(calls);
      List<ClientCall> batchCalls = selection.calls();
      if (batchCalls.isEmpty()
          || !context.replays.tryAdmitProposal(
              context.localHost,
              role.getShard(),
              getViewNumber(),
              batchCalls.stream().map(call -> call.request).toList(),
              /* isAddressed= */ () -> false)) {
        // They leave with the next new request, or when the budget allows.
        batchCalls.forEach(calls::deferCall);
        break;
      }
      // While votes wait for room in blocks, small batches, such as those of hedges, are merged.
      boolean slowed =
          (congested && batchCalls.size() < SMALL_BATCH_REQUESTS)
              || !listStalledBatches().isEmpty();
      // However many proposers the clients try, a congested shard gets one batch a round. If
      // members block the shard instead, that debt would only delay its recovery.
      int proposerCount = congested ? batches.countActiveProposers() : 1;
      int tokenCount = slowed ? Math.max(ROUNDS_PER_SLOWED_BATCH, proposerCount) : 1;
      budget.recordProposal(proposeBatch(batchCalls), selection, tokenCount);
    }
    calls.limitDeferredCalls(context.getNowMs()).forEach(call -> refuseCall(call, EXCESS_REPEAT));
    if (calls.hasDeferredCalls()) {
      admission.admitCalls();
    }
  }

  /**
   * A batch outlasts a probe, so one request to a witness suffices for a complaint. Validators
   * whose log time lags accept it too.
   */
  private long getBatchLifetimeMs() {
    return context.cluster.getParameters().getBatchLifetimeMs() * 3L / 2;
  }

  private StoredBatch proposeBatch(List<ClientCall> batchCalls) {
    // Distinct expiries give repeated requests distinct digests.
    lastExpiryMs =
        Math.max(lastExpiryMs + 1, context.clusterState.getLogTimeMs() + getBatchLifetimeMs());

    Batch.Builder builder =
        Batch.newBuilder()
            .setShard(role.getShard())
            .setProposerReplicaId(role.getReplicaId())
            .setExpiryMs(lastExpiryMs);
    ByteString configDigest = context.clusterState.getClients().getConfigDigest();
    boolean authentic = true;
    for (ClientCall call : batchCalls) {
      builder.addRequests(call.request);
      builder.setExtraPurgeUnits(Math.max(builder.getExtraPurgeUnits(), call.extraPurgeUnits));
      call.forwarded = true;
      authentic &= configDigest.equals(call.authenticConfigDigest);
    }
    Batch batch = builder.build();
    StoredBatch stored = batches.addBatch(MessageDigests.hashBatch(batch), batch);
    stored.authenticated = authentic;
    stored.authenticConfigDigest = authentic ? configDigest : null;
    PendingBatch pending = new PendingBatch(batch, stored, batchCalls, getViewNumber(), context);
    pendingBatches.put(stored.digest, pending);
    unorderedBatches.put(stored.digest, pending);
    lastProposalMs = context.getNowMs();
    context.schedule.recordProposal();
    context.metrics.proposedBatches.accept(1);
    Group group = role.getGroup();
    List<Member> recipients = new ArrayList<>(group.getView().getMembersList());
    recipients.addAll(group.getCandidatesList());
    context.outbox.sendBatch(
        ReplicaRole.listOtherHosts(recipients, context.localHost),
        batch,
        stored.digest,
        host -> ClientCall.collectTags(batchCalls, host),
        (bundleDigest, index) -> {
          stored.bundleDigest = bundleDigest;
          stored.bundleIndex = index;
        });
    proposalListener.accept(stored.digest, batch);
    context.schedule.syncBeforeSubmission(batches, () -> voter.startVoting(stored));
    return stored;
  }

  private boolean isStalled(PendingBatch pending) {
    boolean waitsForPeers = !pending.stored.isOrdered() || pending.outcome != null;
    return waitsForPeers && execution.isCaughtUp() && pending.countTick(context);
  }

  /** Witnesses demand no header of such a height, because members need not keep it. */
  private boolean precedesListedCheckpoints(PendingBatch pending) {
    return pending.outcome != null
        && pending.outcome.header().getHeight() < role.getGroup().getCheckpoints(0).getHeight();
  }

  private long getViewNumber() {
    return role.getGroup().getView().getNumber();
  }

  private void sendReceipts(
      PendingBatch pending, PendingBatch.Outcome outcome, Receipt signatures) {
    if (!pendingBatches.remove(pending.getDigest(), pending)) {
      return;
    }
    ReceiptSender sender =
        new ReceiptSender(context.load.getBusyPercent(), admission.getShardRequestsPerSecond());
    for (int index = 0; index < pending.calls.size(); index++) {
      ClientCall call = pending.calls.get(index);
      calls.finishCall(call);
      call.sendReceipt(outcome.createReceipt(index, signatures), sender);
    }
    sender.flushReplies();
    context.metrics.receipts.accept(pending.calls.size());
    // The group answers again, so a new batch is faster than probes for those that it has missed.
    for (PendingBatch earlier : List.copyOf(unorderedBatches.values())) {
      if (earlier.stalled
          && !pending.stalled
          && pending.proposedAtMs - earlier.proposedAtMs >= CreditWindow.STALL_MS) {
        abandonBatch(earlier, /* retry= */ true);
      }
    }
    context.metrics.receiptWaitMs.accept(context.getNowMs() - pending.proposedAtMs);
    admission.admitCalls();
  }

  private void abandonBatch(PendingBatch pending, boolean retry) {
    pendingBatches.remove(pending.getDigest());
    unorderedBatches.remove(pending.getDigest());
    budget.refundBatch(pending.stored);
    if (!pending.repeated) {
      pending.calls.forEach(retry ? this::retryCall : this::abandonCall);
    }
  }

  private void retryCall(ClientCall call) {
    if (call.isExpired(context)) {
      abandonCall(call);
    } else {
      calls.requeueCall(call, context.getNowMs());
    }
  }

  private void abandonCall(ClientCall call) {
    calls.finishCall(call);
    call.sendUnknownOutcome();
  }

  private void refuseWaitingCalls(Rejection rejection) {
    calls.removeWaitingCalls().forEach(call -> refuseCall(call, rejection));
  }

  private void refuseCall(ClientCall call, Rejection rejection) {
    calls.finishCall(call);
    context.metrics.refusals.accept(1);
    call.sendRefusal(rejection);
  }

  private static Rejection createUnavailable(String detail) {
    return new Rejection(RefusalReason.REFUSAL_REASON_UNAVAILABLE, detail);
  }
}
