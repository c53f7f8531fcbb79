package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import io.cordon.replica.host.FeedMonitor;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.store.ReplicaRole;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks endorsers to store one proposer's batches, where the log cannot order them because too few
 * members and learners have voted.
 */
public final class StorageRequester {
  private static final long MIN_EAGER_PERIOD_MS = 2_000;
  private static final long MAX_EAGER_PERIOD_MS = 32_000;

  /** Takes two spare endorsers to every domain. */
  private static final int MAX_DOUBLINGS = 6;

  private static final class Proposal {
    final Batch batch;

    /** The domains of the holders and endorsers that have had the batch. */
    final BitSet askedDomains = new BitSet();

    long firstNoticeMs = Long.MAX_VALUE;
    long nextSendCommitIndex;
    int sendCount;
    int doublingCount;

    Proposal(Batch batch) {
      this.batch = batch;
    }
  }

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final EndorserSelector selector;
  private final Map<ByteString, Proposal> proposalsByDigest = new LinkedHashMap<>();

  /** Until then, endorsers get each new batch at once. The period doubles while a fault lasts. */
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
        && (context.getNowMs() < eagerEndMs || selector.countMissingHolders() > 0)) {
      sendBatch(proposal);
    }
  }

  public void applyUpdate(GroupUpdate update) {
    update.getEntriesList().forEach(entry -> proposalsByDigest.remove(entry.getBatchDigest()));
    long logTimeMs = context.clusterState.getLogTimeMs();
    proposalsByDigest.values().removeIf(proposal -> proposal.batch.getExpiryMs() < logTimeMs);
    for (int index = 0; index < update.getUnderreplicatedBatchDigestsCount(); index++) {
      if (proposalsByDigest.get(update.getUnderreplicatedBatchDigests(index))
              instanceof Proposal proposal
          && index < update.getUnderreplicatedVoterDomainsCount()) {
        handleNotice(
            proposal, BitSet.valueOf(update.getUnderreplicatedVoterDomains(index).toByteArray()));
      }
    }
  }

  private void handleNotice(Proposal proposal, BitSet voterDomains) {
    long nowMs = context.getNowMs();
    proposal.firstNoticeMs = Math.min(proposal.firstNoticeMs, nowMs);
    if (context.clusterState.getCommitIndex() < proposal.nextSendCommitIndex
        || (((proposal.sendCount == 0 && selector.hasSurplusHolders())
                || context.probes.saturation().getAsDouble() >= 1)
            && nowMs - proposal.firstNoticeMs < EndorserSelector.HOLDER_TIMEOUT_MS)) {
      return;
    }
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
    proposal.firstNoticeMs = Long.MAX_VALUE;
    proposal.nextSendCommitIndex =
        context.clusterState.getCommitIndex()
            + (long) proposal.sendCount * FeedMonitor.MIN_STALL_ROUNDS;
    for (int host : selectEndorsers()) {
      proposal.askedDomains.set(context.clusterState.getRoster().getDomainOf(host));
      context.outbox.sendEndorsement(
          host, EndorsementMessage.newBuilder().addProposals(proposal.batch));
    }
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
