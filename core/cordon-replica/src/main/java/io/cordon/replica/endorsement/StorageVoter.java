package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.BatchBudget;
import io.cordon.replica.host.ReplicaContext;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Stores and authenticates the batches that one shard's proposers send to this endorser, and tells
 * the log so. A batch stays until it has expired and the host has seen every entry that could name
 * it.
 */
final class StorageVoter {
  private static final long REPEAT_INTERVAL_MS = 500;

  private static final class Proposal {
    final StorageKey key;
    final long expiryMs;
    long nextVoteMs = Long.MIN_VALUE;
    boolean authenticated;

    /** The first commit that the host has seen after {@link #expiryMs}. */
    long expiredCommitIndex = Long.MAX_VALUE;

    Proposal(StorageKey key, long expiryMs) {
      this.key = key;
      this.expiryMs = expiryMs;
    }
  }

  private final ReplicaContext context;
  private final Storage storage;
  private final ProposalBudget budget;
  private final TrustedChain chain;
  private final EndorsedBatches orderedBatches;
  private final Map<ByteString, Proposal> proposalsByDigest = new LinkedHashMap<>();
  private long nextSequence;

  StorageVoter(
      ReplicaContext context,
      ProposalBudget budget,
      TrustedChain chain,
      EndorsedBatches orderedBatches) {
    this.context = context;
    this.budget = budget;
    this.chain = chain;
    this.orderedBatches = orderedBatches;
    storage = context.environment.getLogStorage();
  }

  boolean isEmpty() {
    return proposalsByDigest.isEmpty();
  }

  void recordStored(StorageKey key) {
    Batch batch = readBatch(key);
    proposalsByDigest.put(MessageDigests.hashBatch(batch), new Proposal(key, batch.getExpiryMs()));
    nextSequence = Math.max(nextSequence, key.sequence() + 1);
  }

  void acceptProposal(Member sender, Batch batch) {
    if (batch.getProposerReplicaId() != sender.getReplicaId()
        || !Batches.isWithinLimits(batch)
        || !context.hasValidExpiry(batch)
        || !storage.isWritable()) {
      context.metrics.rejectedItems.accept(1);
      return;
    }
    ByteString digest = MessageDigests.hashBatch(batch);
    Proposal proposal = proposalsByDigest.get(digest);
    if ((proposal == null || !proposal.authenticated)
        && !context.endorserBudget.admitsBatch(sender.getHost(), batch)) {
      return;
    }
    if (proposal == null) {
      if (chain.isRecentlyOrdered(digest)
          || !budget.tryCharge(
              sender.getDomain(), digest, Batches.getSizeKib(batch), context.getNowMs())) {
        return;
      }
      proposal =
          new Proposal(
              new StorageKey(Table.PROPOSED_BATCHES, batch.getShard(), nextSequence++),
              batch.getExpiryMs());
      proposalsByDigest.put(digest, proposal);
      storage.put(proposal.key, batch.toByteString());
    }
    if (context.getNowMs() >= proposal.nextVoteMs) {
      proposal.nextVoteMs = context.getNowMs() + REPEAT_INTERVAL_MS;
      // With keys of their own, storage votes cannot take the share of the members' votes.
      Vote.Builder vote =
          Batches.createVote(batch, digest)
              .setReplicaId(Endorsements.getEndorserId(batch.getShard()))
              .setQueueKey((long) Integer.MAX_VALUE + sender.getDomain());
      authenticateBatch(sender, proposal, batch, () -> storage.sync(() -> submitVote(vote)));
    }
  }

  /** The log relies on the clients being those at the check of the batch's expiry. */
  private void authenticateBatch(
      Member sender, Proposal proposal, Batch batch, Runnable onAuthentic) {
    if (proposal.authenticated) {
      onAuthentic.run();
      return;
    }
    ClientDirectory clients = context.clusterState.getClients();
    BatchBudget.Reservation reservation =
        context.endorserBudget.reserveBatch(sender.getHost(), batch, () -> proposal.authenticated);
    context.batchQueue.addJob(
        sender.getHost(),
        () -> context.sessions.findInvalidRequest(batch, clients),
        invalidIndex -> {
          if (invalidIndex >= 0) {
            reservation.chargeCost();
            proposal.nextVoteMs = Long.MAX_VALUE;
            context.metrics.rejectedItems.accept(1);
          } else {
            proposal.authenticated = true;
            onAuthentic.run();
          }
        });
  }

  void recordOrdered(OrderEntry entry) {
    if (proposalsByDigest.get(entry.getBatchDigest()) instanceof Proposal proposal) {
      budget.refundCharge(entry.getBatchDigest());
      if (!orderedBatches.hasBatch(entry.getHeight())) {
        orderedBatches.storeBatch(entry, readBatch(proposal.key));
      }
    }
  }

  /** {@link #recordOrdered} must have had every unsettled entry up to {@code knownCommitIndex}. */
  void deleteExpired(long knownCommitIndex) {
    for (Iterator<Proposal> iterator = proposalsByDigest.values().iterator();
        iterator.hasNext(); ) {
      Proposal proposal = iterator.next();
      if (proposal.expiryMs < context.clusterState.getLogTimeMs()) {
        proposal.expiredCommitIndex =
            Math.min(proposal.expiredCommitIndex, context.clusterState.getCommitIndex());
      }
      if (proposal.expiredCommitIndex <= knownCommitIndex) {
        storage.delete(proposal.key);
        iterator.remove();
      }
    }
  }

  private void submitVote(Vote.Builder vote) {
    if (vote.getExpiryMs() >= context.clusterState.getLogTimeMs()) {
      context.metrics.storageVotes.accept(1);
      context.outbox.getPayload().addVotes(vote);
    }
  }

  private Batch readBatch(StorageKey key) {
    return Messages.parseTrusted(Batch.parser(), storage.getExisting(key));
  }
}
