package io.cordon.replica.endorsement;

import io.cordon.protocol.Complaint;
import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.SignatureCollector;
import io.cordon.replica.probe.ProbedCopy;
import io.cordon.replica.proto.SignerQuery;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.ReplicaRole;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the log that a shard has enough copies, and its receipts still need proofs. The log adds
 * learners if several members keep saying so. Usually one member proposes, so it asks the others to
 * <em>check</em> that: each requests one header from all holders, and counts the signatures.
 */
public final class LearnerComplainant {
  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final ExecutionPipeline execution;
  private final ProbedCopy copy;
  private final long suspicionMs;

  /** The members that have had a header since {@link #nextAnswerMs} was set. */
  private final Set<Integer> answeredHosts = new HashSet<>();

  private long nextAnswerMs = Long.MIN_VALUE;
  private long nextComplaintMs = Long.MIN_VALUE;

  /** Until then, one check follows another. */
  private long checksEndMs = Long.MIN_VALUE;

  private @Nullable Check check;

  private static final class Check {
    final long height;
    final SignatureCollector collector;
    final long startMs;
    boolean queried;

    Check(long height, SignatureCollector collector, long startMs) {
      this.height = height;
      this.collector = collector;
      this.startMs = startMs;
    }
  }

  LearnerComplainant(
      ReplicaContext context,
      ReplicaRole role,
      OrderLog order,
      ExecutionPipeline execution,
      ProbedCopy copy) {
    this.context = context;
    this.role = role;
    this.order = order;
    this.execution = execution;
    this.copy = copy;
    suspicionMs = context.cluster.getParameters().getSuspicionTimeoutMs();
  }

  /** Records a receipt that needed an endorser without a copy. */
  void recordEndorsedReceipt() {
    if (trySubmitComplaint()) {
      sendQuery(role.getGroup().getView().getMembersList(), SignerQuery.newBuilder());
    }
  }

  /** Takes an untrusted query of {@code host}. */
  void acceptQuery(int host, SignerQuery query) {
    if (!role.isHolder()
        || Views.findByHost(role.getGroup().getView().getMembersList(), host) == null) {
      return;
    }
    long nowMs = context.getNowMs();
    if (query.getHeight() == 0) {
      checksEndMs = nowMs + suspicionMs / 2;
      return;
    }
    if (nowMs >= nextAnswerMs) {
      nextAnswerMs = nowMs + suspicionMs / 8;
      answeredHosts.clear();
    }
    if (answeredHosts.add(host)) {
      copy.trySignHeader(query.getHeight(), header -> context.outbox.sendHeader(host, header));
    }
  }

  /** Takes a header that equals this copy's, with a signature that is not verified yet. */
  public void acceptHeader(int source, SignedHeader header) {
    if (check != null && check.height == header.getHeader().getHeight()) {
      check.collector.addUnverified(header, source);
    }
  }

  /** A check gives the holders T/4 to execute its height, and ends after T/2. */
  void handleTick() {
    long nowMs = context.getNowMs();
    if (check != null && nowMs >= check.startMs + suspicionMs / 2) {
      if (check.queried && check.collector.countMissingEndorsements() > 0) {
        trySubmitComplaint();
      }
      check = null;
    }
    if (check == null) {
      check = nowMs < checksEndMs && role.isMember() ? createCheck(nowMs) : null;
    } else if (!check.queried && nowMs >= check.startMs + suspicionMs / 4) {
      check.queried = true;
      sendQuery(role.getHolders(), SignerQuery.newBuilder().setHeight(check.height));
    }
  }

  /**
   * Returns null if correct holders may be unable to sign the latest height: this copy cannot, or
   * the height is old, and so may precede their joins.
   */
  private @Nullable Check createCheck(long nowMs) {
    long height = execution.getReleasedHeight();
    if (!(order.findPosition(height) instanceof OrderLog.Position position)
        || context.clusterState.getLogTimeMs() - position.entry.getLogTimeMs() > suspicionMs) {
      return null;
    }
    SignatureCollector collector = new SignatureCollector(context, role, position.entry, _ -> {});
    return copy.trySignHeader(height, header -> collector.addVerified(header.getSignature()))
        ? new Check(height, collector, nowMs)
        : null;
  }

  private void sendQuery(List<Member> replicas, SignerQuery.Builder query) {
    context.outbox.sendSignerQuery(
        ReplicaRole.listOtherHosts(replicas, context.localHost), query.setShard(role.getShard()));
  }

  private boolean trySubmitComplaint() {
    Roster roster = context.clusterState.getRoster();
    int requiredCount = Endorsements.getRequiredDomainCount(roster);
    int replicaCount = role.getGroup().getView().getReplicaCount();
    // The log adds no copy beyond 2f + 2.
    if (context.getNowMs() < nextComplaintMs
        || role.getHolders().size() < requiredCount
        || Copies.getCopyCount(context.cluster.getParameters(), roster, replicaCount)
            >= requiredCount + roster.getMaxFaulty()) {
      return false;
    }
    nextComplaintMs = context.getNowMs() + suspicionMs / 4;
    context
        .outbox
        .getPayload()
        .addComplaintReplicaIds(Complaint.createAboutLearners(role.getShard()).encodeComplaint());
    return true;
  }
}
