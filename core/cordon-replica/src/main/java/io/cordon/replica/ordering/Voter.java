package io.cordon.replica.ordering;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Vote;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.BatchBudget;
import io.cordon.replica.host.ComputeQueue;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.RoundBucket;
import io.cordon.replica.host.SessionAuthenticator.Verdict;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.BatchStore.StoredBatch;
import io.cordon.replica.store.ReplicaRole;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores proposed batches, and votes for those that are authentic and durable. Each proposer gets
 * one vote a round, so that none can fill the domain's vote quota.
 */
public final class Voter {
  /** Twice what a correct proposer has in flight, because this host's feed can lag its feed. */
  public static final int MAX_UNORDERED_PER_PROPOSER = 2 * Proposer.MAX_UNORDERED_BATCHES;

  /** Above a proposer's burst, because this host's feed can lag the proposer's. */
  public static final int BURST_VOTES = 3 * Proposer.BURST_BATCHES;

  private static final long REPEAT_INTERVAL_MS = 500;
  private static final NextVote FIRST_VOTE = new NextVote(Long.MIN_VALUE, 0);
  private static final int MAX_TAG_BYTES = Limits.MAX_BATCH_REQUESTS * SessionKeys.TAG_BYTES;

  /** The time of a vote's next submission, and the delay since its last one. */
  private record NextVote(long dueMs, long delayMs) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final BatchStore batches;
  private final ExecutionPipeline execution;

  /** For each batch that is authentic, durable and not ordered, when the vote is next submitted. */
  private final Map<StoredBatch, NextVote> nextVotes = new LinkedHashMap<>();

  /** The unexpired batches for which a witness has demanded a vote. */
  private final Set<StoredBatch> demandedBatches = new LinkedHashSet<>();

  /** After a split, the first batches reach most copies before they have seen their joins. */
  private final Map<StoredBatch, Proposal> proposalsBeforeJoin = new LinkedHashMap<>();

  private final Map<Integer, RoundBucket> tokensByDomain = new HashMap<>();

  /** No vote of {@link #nextVotes} is due before this time. */
  private long earliestDueMs = Long.MAX_VALUE;

  public Voter(
      ReplicaContext context, ReplicaRole role, BatchStore batches, ExecutionPipeline execution) {
    this.context = context;
    this.role = role;
    this.batches = batches;
    this.execution = execution;
  }

  /**
   * Handles a batch that is not known to be ordered. An incomplete learner votes once it has
   * joined.
   */
  public void acceptProposal(Proposal proposal) {
    int host = proposal.host();
    ByteString digest = proposal.digest();
    Batch batch = proposal.batch();
    if (batches.findBatch(digest) != null || !(role.isMember() || role.isCandidate())) {
      return;
    }
    if (!isValidProposal(host, batch, proposal.tags())) {
      context.metrics.rejectedItems.accept(1);
      return;
    }
    StoredBatch stored = batches.addBatch(digest, batch);
    if (role.isHolder()) {
      stored.bundleDigest = proposal.bundleDigest();
      stored.bundleIndex = proposal.bundleIndex();
      authenticateProposal(stored, proposal);
    } else if (proposalsBeforeJoin.size() < Proposer.MAX_UNORDERED_BATCHES) {
      proposalsBeforeJoin.put(stored, proposal);
    }
  }

  private void authenticateProposal(StoredBatch stored, Proposal proposal) {
    context.schedule.syncBeforeSubmission(batches, () -> startVoting(stored));
    // A copy with a gap in its order cannot tell which batches the log has ordered.
    BatchBudget.Reservation reservation =
        context.voterBudget.reserveBatch(
            proposal.host(),
            proposal.batch(),
            execution.hasCompleteOrder() ? stored::isOrdered : () -> true);
    context.batchQueue.addJob(
        proposal.host(),
        new AuthenticationJob(stored, proposal.batch(), proposal.tags(), reservation));
  }

  /** Votes for {@code stored} if it has become both authentic and durable. */
  void startVoting(StoredBatch stored) {
    if (stored.authenticated
        && batches.isDurable(stored)
        && !nextVotes.containsKey(stored)
        && !isSettled(stored)) {
      nextVotes.put(stored, submitIfDue(stored, FIRST_VOTE));
    }
  }

  /** See {@link io.cordon.replica.probe.ProbedCopy#voteForBatch}. Reservations limit the rate. */
  public void voteOnDemand(ByteString digest, Batch batch, IntConsumer onRejected) {
    if (!context.hasValidExpiry(batch)) {
      return;
    }
    if (batches.findBatch(digest) instanceof StoredBatch known
        && known.authenticated
        && batches.isDurable(known)) {
      // A late member is usually short of processor time, and signatures would prove nothing new.
      submitDemandedVote(known);
      return;
    }
    ClientDirectory clients = context.clusterState.getClients();
    context.batchQueue.addJob(
        batch.getProposerReplicaId(),
        () -> context.sessions.findInvalidRequest(batch, clients),
        index -> {
          if (index >= 0) {
            onRejected.accept(index);
          } else if (role.isMember() && context.environment.getLogStorage().isWritable()) {
            StoredBatch stored = batches.addBatch(digest, batch);
            stored.authenticConfigDigest = clients.getConfigDigest();
            batches.syncWrites(() -> submitDemandedVote(stored));
          }
        });
  }

  /** A copy that is catching up executes many rounds' batches in one, so it charges nothing. */
  void chargeProposer(StoredBatch stored, int tokenCount, int maxReserveCount) {
    if (execution.isCaughtUp()
        && role.findRecentReplica(stored.proposerReplicaId) instanceof Member proposer) {
      getTokens(proposer.getDomain())
          .takeTokens(tokenCount, context.clusterState.getCommitIndex(), maxReserveCount);
    }
  }

  /** Submits the votes that are due, or with {@code all} every vote that has had no effect yet. */
  public void repeatVotes(boolean all) {
    proposalsBeforeJoin.keySet().removeIf(stored -> stored.isOrdered() || isExpired(stored));
    if (role.isHolder()) {
      proposalsBeforeJoin.forEach(this::authenticateProposal);
      proposalsBeforeJoin.clear();
    }
    nextVotes.keySet().removeIf(this::isSettled);
    demandedBatches.removeIf(this::isExpired);
    if (all) {
      tokensByDomain.clear();
      nextVotes.replaceAll((_, _) -> FIRST_VOTE);
      List.copyOf(demandedBatches).forEach(this::submitDemandedVote);
    }
    earliestDueMs = Long.MAX_VALUE;
    nextVotes.replaceAll(this::submitIfDue);
  }

  /** Returns false if {@link #repeatVotes} has nothing to submit yet. */
  public boolean mayHaveDueVote() {
    return earliestDueMs <= context.getNowMs() || !proposalsBeforeJoin.isEmpty();
  }

  private boolean isValidProposal(int host, Batch batch, ByteString tags) {
    Member proposer = Views.findReplicaOn(role.getGroup(), host);
    return proposer != null
        && proposer.getReplicaId() == batch.getProposerReplicaId()
        && batch.getRequestsCount() > 0
        && Batches.isWithinLimits(batch)
        && context.hasValidExpiry(batch)
        // Only redundant batches cause a debt, and a batch without a vote is not worth storing.
        && getTokens(proposer.getDomain()).getTokenCount(context.clusterState.getCommitIndex()) >= 0
        && batches.getUnorderedCount(proposer.getReplicaId()) < MAX_UNORDERED_PER_PROPOSER
        && context.voterBudget.admitsBatch(host, batch)
        && context.replays.tryAdmitProposal(
            host,
            role.getShard(),
            role.getGroup().getView().getNumber(),
            batch.getRequestsList(),
            () -> context.sessions.hasValidFirstTag(batch, tags));
  }

  private boolean isSettled(StoredBatch stored) {
    return stored.isOrdered() || isExpired(stored) || !role.isHolder();
  }

  private RoundBucket getTokens(int domain) {
    return tokensByDomain.computeIfAbsent(
        domain, _ -> new RoundBucket(BURST_VOTES, Proposer.RESERVE_TOKENS));
  }

  private boolean isExpired(StoredBatch stored) {
    return stored.expiryMs < context.clusterState.getLogTimeMs();
  }

  /** The delay doubles, because a hostile proposer can keep its batches from being ordered. */
  private NextVote submitIfDue(StoredBatch stored, NextVote vote) {
    // Repeats leave half of the tokens to new batches.
    if (vote.dueMs() > context.getNowMs()
        || !trySubmitVote(stored, vote.equals(FIRST_VOTE) ? 0 : BURST_VOTES / 2)) {
      earliestDueMs = Math.min(earliestDueMs, vote.dueMs());
      return vote;
    }
    long delayMs =
        Math.max(2 * vote.delayMs(), context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS));
    earliestDueMs = Math.min(earliestDueMs, context.getNowMs() + delayMs);
    return new NextVote(context.getNowMs() + delayMs, delayMs);
  }

  /**
   * A replica that is behind withholds the vote until it catches up. The head of an unconfirmed
   * feed can be that of an old disk, so reaching it does not count.
   */
  private boolean trySubmitVote(StoredBatch stored, int reservedTokenCount) {
    int domain =
        role.findRecentReplica(stored.proposerReplicaId) instanceof Member proposer
            ? proposer.getDomain()
            : 0;
    RoundBucket tokens = getTokens(domain);
    long round = context.clusterState.getCommitIndex();
    if (!execution.isCaughtUp()
        || !context.outputs.isHistoryConfirmed()
        || tokens.getTokenCount(round) <= reservedTokenCount) {
      return false;
    }
    tokens.takeTokens(1, round);
    submitVote(stored, /* queueKey= */ domain);
    return true;
  }

  /** Replica ids are above all domain indexes, so these votes wait behind no others. */
  private void submitDemandedVote(StoredBatch stored) {
    if (role.isMember() && !isExpired(stored)) {
      demandedBatches.add(stored);
      stored.bundleDigest = ByteString.EMPTY;
      if (context.outputs.isHistoryConfirmed()) {
        submitVote(stored, /* queueKey= */ stored.proposerReplicaId);
      }
    }
  }

  private void submitVote(StoredBatch stored, long queueKey) {
    context
        .outbox
        .getPayload()
        .addVotes(
            Vote.newBuilder()
                .setReplicaId(role.getReplicaId())
                .setBatchDigest(stored.digest)
                .setExpiryMs(stored.expiryMs)
                .setBatchKib(stored.sizeKib)
                .setByProposer(stored.proposerReplicaId == role.getReplicaId())
                .setQueueKey(queueKey)
                .setBundleDigest(stored.bundleDigest)
                .setBundleIndex(stored.bundleDigest.isEmpty() ? 0 : stored.bundleIndex));
    // A repeat must not depend on the proposer's bundle.
    stored.bundleDigest = ByteString.EMPTY;
  }

  private final class AuthenticationJob implements ComputeQueue.Job<Verdict> {
    private final StoredBatch stored;
    private final Batch batch;
    private final ByteString tags;
    private final BatchBudget.Reservation reservation;

    /** The worker counts, and the event loop reads it after the task. */
    private int signatureCount;

    /** The log relies on this being the configuration at the check of the batch's expiry. */
    private final ClientDirectory clients = context.clusterState.getClients();

    AuthenticationJob(
        StoredBatch stored, Batch batch, ByteString tags, BatchBudget.Reservation reservation) {
      this.reservation = reservation;
      this.stored = stored;
      this.batch = batch;
      this.tags = tags.size() <= MAX_TAG_BYTES ? tags : ByteString.EMPTY;
    }

    @Override
    public int getCost() {
      return batch.getRequestsCount();
    }

    @Override
    public @Nullable Supplier<Verdict> prepareTask() {
      return isSettled(stored)
          ? null
          : () -> context.sessions.authenticateBatch(batch, tags, clients, () -> signatureCount++);
    }

    @Override
    public void acceptResult(Verdict verdict) {
      if (verdict == Verdict.NOT_AUTHENTIC) {
        reservation.chargeCost();
        context.metrics.rejectedItems.accept(1);
        return;
      }
      reservation.setSignatureCount(signatureCount);
      stored.authenticated = true;
      if (verdict == Verdict.SIGNATURES) {
        stored.authenticConfigDigest = clients.getConfigDigest();
      }
      startVoting(stored);
    }
  }
}
