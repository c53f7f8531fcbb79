package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.View;
import io.cordon.replica.host.AnswerClock;
import io.cordon.replica.host.FeedMonitor;
import io.cordon.replica.host.ProofShare;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.store.ReplicaRole;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks endorsers to store one proposer's batches, where the log cannot order them because too few
 * members and learners have voted.
 */
public final class StorageRequester {
  /** The log first names a batch this long after q members have voted for it. */
  private static final int NOTICE_DELAY_ROUNDS = 3;

  /** A busy host submits its votes every third round. */
  private static final int MIN_HOLDER_TIMEOUT_ROUNDS = NOTICE_DELAY_ROUNDS + 2;

  private static final long MIN_REPEAT_DELAY_MS = 100;
  private static final long MIN_EAGER_PERIOD_MS = 2_000;
  private static final long MAX_EAGER_PERIOD_MS = 32_000;

  /** Takes two spare endorsers to every domain. */
  private static final int MAX_DOUBLINGS = 6;

  private static final class Proposal {
    final Batch batch;

    /** The domains of the holders and endorsers that have had the batch. */
    final BitSet askedDomains = new BitSet();

    /** From the latest notice, or null if none has come since the last send. */
    @Nullable BitSet voterDomains;

    /** On the {@link AnswerClock}. */
    long firstNoticeMs;

    long nextSendCommitIndex;
    int sendCount;
    int doublingCount;

    /** Its last messages wait for the host's share. */
    boolean queued;

    Proposal(Batch batch) {
      this.batch = batch;
    }
  }

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final EndorserSelector selector;
  private final Map<ByteString, Proposal> proposalsByDigest = new LinkedHashMap<>();

  /** When holders alone last got a batch ordered, on the {@link AnswerClock}. */
  private long holderOrderMs;

  /**
   * Holders have missed a second timeout of this fault, although their headers had arrived. The log
   * does not show when they vote again, so new batches go to endorsers until {@link #eagerEndMs}.
   */
  private boolean votesWithheld;

  /** The period doubles while a fault lasts. */
  private long eagerEndMs = Long.MIN_VALUE / 2;

  private long eagerPeriodMs;

  /** The domains whose votes were missing during the current fault. */
  private final BitSet failedDomains = new BitSet();

  /** How often the number of spare endorsers has had to be doubled during the current fault. */
  private int doublingCount;

  public StorageRequester(ReplicaContext context, ReplicaRole role) {
    this.context = context;
    this.role = role;
    selector = new EndorserSelector(context, role);
  }

  public void addProposal(ByteString digest, Batch batch) {
    Proposal proposal = new Proposal(batch);
    proposalsByDigest.put(digest, proposal);
    role.getHolders().forEach(holder -> proposal.askedDomains.set(holder.getDomain()));
    View view = role.getGroup().getView();
    if (Endorsements.isRequired(context.clusterState, view)
        && ((votesWithheld && context.getNowMs() < eagerEndMs)
            || selector.countMissingHolders() > 0)) {
      sendBatch(proposal);
    }
  }

  public void applyUpdate(GroupUpdate update) {
    for (OrderEntry entry : update.getEntriesList()) {
      if (proposalsByDigest.remove(entry.getBatchDigest()) instanceof Proposal ordered
          && ordered.sendCount == 0) {
        holderOrderMs = context.answerClock.getTimeMs();
      }
    }
    long logTimeMs = context.clusterState.getLogTimeMs();
    proposalsByDigest.values().removeIf(proposal -> proposal.batch.getExpiryMs() < logTimeMs);
    for (int index = 0; index < update.getUnderreplicatedBatchDigestsCount(); index++) {
      if (proposalsByDigest.get(update.getUnderreplicatedBatchDigests(index))
              instanceof Proposal proposal
          && index < update.getUnderreplicatedVoterDomainsCount()) {
        if (proposal.voterDomains == null || proposal.queued) {
          proposal.firstNoticeMs = context.answerClock.getTimeMs();
        }
        proposal.voterDomains =
            BitSet.valueOf(update.getUnderreplicatedVoterDomains(index).toByteArray());
      }
    }
    handleTick();
  }

  public void handleTick() {
    for (Proposal proposal : proposalsByDigest.values()) {
      if (proposal.voterDomains instanceof BitSet voterDomains && isOverdue(proposal)) {
        handleTimeout(proposal, voterDomains);
      }
    }
  }

  private void handleTimeout(Proposal proposal, BitSet voterDomains) {
    long nowMs = context.getNowMs();
    selector.recordSilentHolders(voterDomains);
    votesWithheld = isFaultRecent() && (votesWithheld || proposal.sendCount == 0);
    if (nowMs >= eagerEndMs) {
      eagerPeriodMs =
          isFaultRecent() ? Math.min(MAX_EAGER_PERIOD_MS, 2 * eagerPeriodMs) : MIN_EAGER_PERIOD_MS;
      forgetOldFault();
      eagerEndMs = nowMs + eagerPeriodMs;
    }
    failedDomains.or(proposal.askedDomains);
    failedDomains.andNot(voterDomains);
    if (proposal.sendCount > 0) {
      doublingCount = Math.clamp(proposal.doublingCount + 1L, doublingCount, MAX_DOUBLINGS);
    }
    sendBatch(proposal);
    proposalsByDigest.values().stream()
        .filter(other -> other.sendCount == 0)
        .forEach(this::sendBatch);
  }

  private boolean isOverdue(Proposal proposal) {
    if (proposal.queued || selector.awaitsJoins()) {
      return false;
    }
    if (proposal.sendCount > 0) {
      return context.clusterState.getCommitIndex() >= proposal.nextSendCommitIndex
          && context.answerClock.getTimeMs() - proposal.firstNoticeMs >= MIN_REPEAT_DELAY_MS;
    }
    long roundMs = context.feed.getRoundIntervalMs();
    return selector.countMissingHolders() > 0
        || context.answerClock.isOverdue(
            proposal.firstNoticeMs - NOTICE_DELAY_ROUNDS * roundMs,
            holderOrderMs,
            Math.max(AnswerClock.HOLDER_TIMEOUT_MS, MIN_HOLDER_TIMEOUT_ROUNDS * roundMs));
  }

  private boolean isFaultRecent() {
    return context.getNowMs() < eagerEndMs + eagerPeriodMs;
  }

  private void forgetOldFault() {
    if (!isFaultRecent()) {
      doublingCount = 0;
      failedDomains.clear();
    }
  }

  /** A repeat also replaces lost votes. */
  private void sendBatch(Proposal proposal) {
    forgetOldFault();
    proposal.doublingCount = doublingCount;
    proposal.sendCount++;
    proposal.voterDomains = null;
    proposal.queued = true;
    List<Integer> hosts = selectEndorsers();
    hosts.forEach(
        host -> proposal.askedDomains.set(context.clusterState.getRoster().getDomainOf(host)));
    selector.runWithinShare(
        hosts.size() * ProofShare.getSendCostUs(proposal.batch.getSerializedSize()),
        () -> {
          proposal.queued = false;
          proposal.nextSendCommitIndex =
              context.clusterState.getCommitIndex()
                  + (long) proposal.sendCount * FeedMonitor.MIN_STALL_ROUNDS;
          for (int host : hosts) {
            context.outbox.sendEndorsement(
                host, EndorsementMessage.newBuilder().addProposals(proposal.batch));
          }
        });
  }

  /** Every endorser verifies all signatures and takes room in a block, so only a few are spares. */
  private List<Integer> selectEndorsers() {
    Roster roster = context.clusterState.getRoster();
    // A leaving member and its substitute can be in one domain.
    List<Integer> holderDomains =
        role.getHolders().stream().map(Member::getDomain).distinct().toList();
    long voterCount = holderDomains.stream().filter(domain -> !failedDomains.get(domain)).count();
    long missingCount =
        Math.max(
            selector.countMissingHolders(),
            Endorsements.getRequiredDomainCount(roster) - voterCount);
    int hostCount = (int) (missingCount + ((2 + missingCount / 4) << doublingCount));
    BitSet lastDomains = (BitSet) failedDomains.clone();
    holderDomains.forEach(lastDomains::set);
    return selector
        .selectHosts(Set.of(), hostCount + lastDomains.cardinality() - holderDomains.size())
        .stream()
        .sorted(Comparator.comparing(host -> lastDomains.get(roster.getDomainOf(host))))
        .limit(hostCount)
        .toList();
  }
}
