package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.View;
import io.cordon.replica.host.FeedMonitor;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.store.ReplicaRole;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Asks endorsers to store one proposer's batches, where the log cannot order them because too few
 * members and learners have voted.
 */
public final class StorageRequester {
  private static final long MIN_EAGER_PERIOD_MS = 2_000;
  private static final long MAX_EAGER_PERIOD_MS = 32_000;

  /** Takes two endorsers to every domain. */
  private static final int MAX_DOUBLINGS = 6;

  private static final class Proposal {
    final Batch batch;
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

  /** How often the number of endorsers has had to be doubled during the current fault. */
  private int doublingCount;

  public StorageRequester(ReplicaContext context, ReplicaRole role) {
    this.context = context;
    this.role = role;
    selector = new EndorserSelector(context, role);
  }

  public void addProposal(ByteString digest, Batch batch) {
    Proposal proposal = new Proposal(batch);
    proposalsByDigest.put(digest, proposal);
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
    for (ByteString digest : update.getUnderreplicatedBatchDigestsList()) {
      if (proposalsByDigest.get(digest) instanceof Proposal proposal) {
        handleNotice(proposal);
      }
    }
  }

  private void handleNotice(Proposal proposal) {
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
      doublingCount = isFaultRecent() ? doublingCount : 0;
      eagerEndMs = nowMs + eagerPeriodMs;
    }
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

  /** Asks one endorser more than q voters leave missing. A repeat also replaces lost votes. */
  private void sendBatch(Proposal proposal) {
    View view = role.getGroup().getView();
    int missingCount =
        Endorsements.getRequiredDomainCount(context.clusterState.getRoster())
            - Views.getQuorum(view);
    proposal.doublingCount = isFaultRecent() ? doublingCount : 0;
    proposal.sendCount++;
    proposal.firstNoticeMs = Long.MAX_VALUE;
    proposal.nextSendCommitIndex =
        context.clusterState.getCommitIndex()
            + (long) proposal.sendCount * FeedMonitor.MIN_STALL_ROUNDS;
    for (int host :
        selector.selectHosts(Set.of(), Math.max(0, missingCount + 1) << proposal.doublingCount)) {
      context.outbox.sendEndorsement(
          host, EndorsementMessage.newBuilder().addProposals(proposal.batch));
    }
  }
}
