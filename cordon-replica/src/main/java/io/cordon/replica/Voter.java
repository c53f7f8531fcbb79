package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Vote;
import io.cordon.replica.BatchStore.StoredBatch;
import io.cordon.replica.SessionAuthenticator.Verdict;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores proposed batches, and votes for those that are authentic and durable. */
final class Voter {
  /** Twice what a correct proposer has in flight, because this host's feed can lag its feed. */
  static final int MAX_UNORDERED_PER_PROPOSER = 2 * Proposer.MAX_UNORDERED_BATCHES;

  private static final long REPEAT_INTERVAL_MS = 500;
  private static final int MAX_TAG_BYTES = Limits.MAX_BATCH_REQUESTS * SessionKeys.TAG_BYTES;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final BatchStore batches;
  private final ExecutionPipeline execution;

  /** For each batch that is authentic, durable and not ordered, when the vote is next submitted. */
  private final Map<StoredBatch, Long> dueTimesMs = new LinkedHashMap<>();

  Voter(ReplicaContext context, ReplicaRole role, BatchStore batches, ExecutionPipeline execution) {
    this.context = context;
    this.role = role;
    this.batches = batches;
    this.execution = execution;
  }

  /** Handles a batch that is not known to be ordered. A candidate only keeps it. */
  void acceptProposal(int host, ByteString digest, Batch batch, ByteString tags) {
    if (batches.findBatch(digest) != null || !(role.isMember() || role.isCandidate())) {
      return;
    }
    if (!isValidProposal(host, batch)) {
      context.metrics.rejectedItems.accept(1);
      return;
    }
    StoredBatch stored = batches.addBatch(digest, batch);
    if (role.isMember()) {
      context.schedule.syncBeforeSubmission(batches, () -> startVoting(stored));
      context.batchQueue.addJob(host, new AuthenticationJob(host, stored, batch, tags));
    }
  }

  /** Votes for {@code stored} if it has become both authentic and durable. */
  void startVoting(StoredBatch stored) {
    if (stored.authenticated
        && batches.isDurable(stored)
        && !dueTimesMs.containsKey(stored)
        && !isSettled(stored)) {
      dueTimesMs.put(stored, submitVote(stored));
    }
  }

  /** Submits the votes that are due, or with {@code all} every vote that has had no effect yet. */
  void repeatVotes(boolean all) {
    dueTimesMs.keySet().removeIf(this::isSettled);
    long nowMs = context.getNowMs();
    dueTimesMs.replaceAll((stored, dueMs) -> all || dueMs <= nowMs ? submitVote(stored) : dueMs);
  }

  private boolean isValidProposal(int host, Batch batch) {
    Member proposer = Views.findByHost(role.getGroup().getView().getMembersList(), host);
    long logTimeMs = context.clusterState.getLogTimeMs();
    long lifetimeMs = context.cluster.getParameters().getBatchLifetimeMs();
    return proposer != null
        && proposer.getReplicaId() == batch.getProposerReplicaId()
        && batch.getRequestsCount() > 0
        && Batches.isWithinLimits(batch)
        && batch.getExpiryMs() >= logTimeMs
        && batch.getExpiryMs() <= logTimeMs + 2 * lifetimeMs
        && batches.getUnorderedCount(proposer.getReplicaId()) < MAX_UNORDERED_PER_PROPOSER;
  }

  private boolean isSettled(StoredBatch stored) {
    return stored.isOrdered()
        || stored.expiryMs < context.clusterState.getLogTimeMs()
        || !role.isMember();
  }

  /** Returns when to try again. A replica that is behind withholds the vote until it catches up. */
  private long submitVote(StoredBatch stored) {
    if (!execution.isCaughtUp()) {
      return context.getNowMs();
    }
    context
        .outbox
        .getPayload()
        .addVotes(
            Vote.newBuilder()
                .setReplicaId(role.getReplicaId())
                .setBatchDigest(stored.digest)
                .setExpiryMs(stored.expiryMs));
    context.recordVote();
    return context.getNowMs() + context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS);
  }

  private final class AuthenticationJob implements ComputeQueue.Job<Verdict> {
    private final int host;
    private final StoredBatch stored;
    private final Batch batch;
    private final ByteString tags;

    /** The log relies on this being the configuration at the check of the batch's expiry. */
    private final ClientDirectory clients = context.clusterState.getClients();

    AuthenticationJob(int host, StoredBatch stored, Batch batch, ByteString tags) {
      this.host = host;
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
          : () -> context.sessions.authenticateBatch(batch, tags, clients);
    }

    @Override
    public void acceptResult(Verdict verdict) {
      if (verdict == Verdict.NOT_AUTHENTIC) {
        context.metrics.rejectedItems.accept(1);
        return;
      }
      stored.authenticated = true;
      if (verdict == Verdict.SIGNATURES) {
        stored.authenticConfigDigest = clients.getConfigDigest();
      }
      startVoting(stored);
    }
  }
}
