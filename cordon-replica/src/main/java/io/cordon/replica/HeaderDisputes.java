package io.cordon.replica;

import io.cordon.evidence.EvidenceBuilders;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.ExecutionProver.Forged;
import io.cordon.replica.ExecutionProver.Outcome;
import io.cordon.replica.ExecutionProver.Proven;
import io.cordon.replica.ExecutionProver.Unproven;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns validly signed headers that differ from one copy's own into evidence against their signers.
 *
 * <p>A header with another order, or with the right previous root, is evidence by itself. One with
 * a wrong previous root needs an earlier header of its signer that has the right root, such as the
 * start header of its join; challenges obtain one, and bisect a range that is too large. There is
 * one dispute per signing host, so a flood of wrong headers costs a bounded amount of work.
 */
final class HeaderDisputes {
  private static final long RETRY_INTERVAL_MS = 500;
  private static final long DISPUTE_LIFETIME_MS = 8_000;

  private static final class Dispute {
    final long createdAtMs;
    SignedHeader header;
    long retryAtMs;

    Dispute(SignedHeader header, long nowMs) {
      this.header = header;
      createdAtMs = nowMs;
      retryAtMs = nowMs;
    }
  }

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final CheckpointTracker checkpoints;
  private final ExecutionProver prover;
  private final HeaderArchive archive;
  private final StartHeaders starts;
  private final Map<Integer, Dispute> disputesByHost = new TreeMap<>();
  private boolean stopped;

  HeaderDisputes(
      ReplicaContext context,
      ReplicaRole role,
      OrderLog order,
      CheckpointTracker checkpoints,
      ExecutionProver prover,
      HeaderArchive archive) {
    this.context = context;
    this.role = role;
    this.order = order;
    this.checkpoints = checkpoints;
    this.prover = prover;
    this.archive = archive;
    starts = new StartHeaders(context, role, order, checkpoints);
  }

  /** Takes a header from the log for a height that the copy has executed. */
  void recordPublished(SignedHeader header) {
    Dispute dispute = disputesByHost.get(header.getSignature().getHost());
    Checkpoint disputed = checkpoints.getFirstDisputed();
    if (dispute != null
        || order.getPosition(header.getHeader().getHeight()).entry.getCheckpoint()) {
      archive.addHeader(header, disputed == null ? Long.MAX_VALUE : disputed.getHeight());
    }
    if (header.getHeader().equals(order.findHeader(header.getHeader().getHeight()))) {
      starts.recordAgreeing(header);
    }
  }

  /** Takes a header that differs from the copy's own and whose signature is not verified. */
  void reportHeader(int source, SignedHeader header) {
    if (!isWorthDisputing(header)
        || (source >= 0
            && !context.disputeLimiter.tryAcquire(
                context.clusterState.getRoster(), source, 1, context.getNowMs()))) {
      return;
    }
    context.disputeQueue.addJob(source, new VerificationJob(source, header));
  }

  void handleTick() {
    for (Dispute dispute : List.copyOf(disputesByHost.values())) {
      int host = dispute.header.getSignature().getHost();
      if (!canAccuse(host) || context.getNowMs() - dispute.createdAtMs > DISPUTE_LIFETIME_MS) {
        disputesByHost.remove(host);
      } else {
        advanceDispute(dispute);
      }
    }
    starts.expireStarts();
    if (checkpoints.getFirstDisputed() == null) {
      archive.getReplicaIds().removeIf(replicaId -> role.findRecentMember(replicaId) == null);
    }
  }

  /** A verification that is still running must not start a proof: the batches may be deleted. */
  void stopDisputes() {
    stopped = true;
  }

  private boolean canAccuse(int host) {
    Roster roster = context.clusterState.getRoster();
    return host != context.localHost
        && roster.isActiveHost(host)
        && !context.outputs.isAccusing(roster.getDomainOf(host));
  }

  /** A header replaces the disputed one of its host only if it is closer to a proof. */
  private boolean isWorthDisputing(SignedHeader header) {
    if (!canAccuse(header.getSignature().getHost())) {
      return false;
    }
    Dispute dispute = disputesByHost.get(header.getSignature().getHost());
    if (dispute == null) {
      return true;
    }
    ResultHeader current = dispute.header.getHeader();
    if (isSelfContained(current) || isSelfContained(header.getHeader())) {
      return !isSelfContained(current);
    }
    boolean hasStart = canObtainStart(header);
    if (hasStart != canObtainStart(dispute.header)) {
      return hasStart;
    }
    return header.getHeader().getHeight() < current.getHeight()
        && prover.canRecompute(header.getHeader().getHeight() - 1);
  }

  /**
   * Returns the first listed checkpoint before {@code header} that its signer can be made to sign.
   */
  private OptionalLong findStartHeight(SignedHeader header) {
    return findAccused(header) instanceof Member accused
        ? role.getGroup().getCheckpointsList().stream()
            .mapToLong(Checkpoint::getHeight)
            .filter(
                height ->
                    height > accused.getJoinHeight()
                        && height < header.getHeader().getHeight()
                        && prover.canRecompute(height))
            .findFirst()
        : OptionalLong.empty();
  }

  private boolean canObtainStart(SignedHeader header) {
    return findJoinStart(header) != null || findStartHeight(header).isPresent();
  }

  /** Returns the start header from the join of the signer of {@code disputed}, if it is usable. */
  private @Nullable SignedHeader findJoinStart(SignedHeader disputed) {
    for (SignedHeader start : role.getGroup().getStartHeadersList()) {
      ResultHeader header = start.getHeader();
      if (start.getSignature().getReplicaId() == disputed.getSignature().getReplicaId()
          && start.getSignature().getHost() == disputed.getSignature().getHost()
          && header.getHeight() < disputed.getHeader().getHeight()
          && checkpoints.findState(header.getHeight()) instanceof ObjectState state
          && state.hasRoot(header.getStateRoot())) {
        return start;
      }
    }
    return null;
  }

  private @Nullable Member findAccused(SignedHeader header) {
    Member member =
        Views.findByReplicaId(
            role.getGroup().getView().getMembersList(), header.getSignature().getReplicaId());
    return member != null && member.getHost() == header.getSignature().getHost() ? member : null;
  }

  private boolean isSelfContained(ResultHeader header) {
    return order.findHeader(header.getHeight()) instanceof ResultHeader own
        && (contradictsOrder(header, own)
            || (startsFromOwnState(header, own) && prover.canRecompute(header.getHeight() - 1)));
  }

  private static boolean contradictsOrder(ResultHeader header, ResultHeader own) {
    return !header.getOrderHash().equals(own.getOrderHash()) || header.getView() != own.getView();
  }

  private static boolean startsFromOwnState(ResultHeader header, ResultHeader own) {
    return header.getPreviousStateRoot().equals(own.getPreviousStateRoot());
  }

  private void advanceDispute(Dispute dispute) {
    SignedHeader disputed = dispute.header;
    ResultHeader header = disputed.getHeader();
    if (stopped
        || context.getNowMs() < dispute.retryAtMs
        || !(order.findHeader(header.getHeight()) instanceof ResultHeader own)) {
      return;
    }
    dispute.retryAtMs = context.getNowMs() + RETRY_INTERVAL_MS;
    if (archive.findHeader(disputed.getSignature().getReplicaId(), header.getHeight())
            instanceof SignedHeader other
        && other.getSignature().getHost() == disputed.getSignature().getHost()
        && !other.getHeader().equals(header)) {
      proveConflict(other, disputed);
    } else if (contradictsOrder(header, own)) {
      context.outputs.fetchCertifiedState(state -> proveContradiction(disputed, state));
    } else if (startsFromOwnState(header, own)) {
      prover.proveHeader(null, disputed, outcome -> handleOutcome(disputed, outcome));
    } else if (findStart(disputed) instanceof SignedHeader start) {
      SignedHeader first = findFirstDiffering(start, disputed);
      prover.proveHeader(start, first, outcome -> handleOutcome(first, outcome));
    }
  }

  /** Returns the signer's latest header before {@code disputed} that has this copy's root. */
  private @Nullable SignedHeader findStart(SignedHeader disputed) {
    for (SignedHeader earlier :
        archive
            .getHeaders(disputed.getSignature().getReplicaId())
            .headMap(disputed.getHeader().getHeight(), false)
            .descendingMap()
            .values()) {
      long height = earlier.getHeader().getHeight();
      if (earlier.getSignature().getHost() == disputed.getSignature().getHost()
          && earlier.getHeader().equals(order.findHeader(height))
          && prover.canRecompute(height)) {
        return earlier;
      }
    }
    return starts.findStart(disputed.getSignature().getReplicaId()) instanceof SignedHeader start
            && start.getSignature().getHost() == disputed.getSignature().getHost()
            && start.getHeader().getHeight() < disputed.getHeader().getHeight()
        ? start
        : findJoinStart(disputed);
  }

  /** Returns the signer's first differing header after {@code start}, which shortens the range. */
  private SignedHeader findFirstDiffering(SignedHeader start, SignedHeader disputed) {
    var next =
        archive
            .getHeaders(start.getSignature().getReplicaId())
            .higherEntry(start.getHeader().getHeight());
    return next != null
            && next.getKey() < disputed.getHeader().getHeight()
            && next.getValue().getSignature().getHost() == start.getSignature().getHost()
            && order.findHeader(next.getKey()) instanceof ResultHeader own
            && !own.equals(next.getValue().getHeader())
            && !contradictsOrder(next.getValue().getHeader(), own)
        ? next.getValue()
        : disputed;
  }

  private void handleOutcome(SignedHeader disputed, Outcome outcome) {
    switch (outcome) {
      case Proven(Evidence evidence) -> accuseSigner(disputed, evidence);
      case Forged(SignedHeader forged) -> {
        archive.removeHeader(forged);
        if (disputesByHost.get(forged.getSignature().getHost()) instanceof Dispute dispute) {
          dispute.retryAtMs = context.getNowMs();
        }
      }
      case Unproven _ -> {}
    }
  }

  private void proveConflict(SignedHeader published, SignedHeader disputed) {
    Roster roster = context.clusterState.getRoster();
    context.disputeQueue.addJob(
        HeaderInbox.LOG_SOURCE,
        () -> context.isValidDisputedHeader(roster, published),
        valid -> {
          if (valid) {
            accuseSigner(disputed, EvidenceBuilders.buildConflictingHeaders(published, disputed));
          } else {
            archive.removeHeader(published);
          }
        });
  }

  /** Does nothing until a certified head covers the header; the dispute tries again. */
  private void proveContradiction(SignedHeader disputed, CertifiedState state) {
    if (stopped || role.getObject() >= state.getHeadsCount()) {
      return;
    }
    long height = disputed.getHeader().getHeight();
    long headHeight = state.getHeads(role.getObject()).getHeight();
    if (height >= order.getFirstHeight()
        && height <= headHeight
        && headHeight <= order.getConfirmedHeight()) {
      accuseSigner(
          disputed,
          EvidenceBuilders.buildOrderContradiction(
              disputed,
              state.getCertificate(),
              state.getHeadsList(),
              order.getEntries(height, headHeight)));
    }
  }

  private void accuseSigner(SignedHeader disputed, Evidence evidence) {
    int host = disputed.getSignature().getHost();
    disputesByHost.remove(host);
    if (canAccuse(host)) {
      context.metrics.accusations.accept(1);
      context.outputs.submitAccusation(evidence);
    }
  }

  private final class VerificationJob implements ComputeQueue.Job<Boolean> {
    private final int source;
    private final SignedHeader header;

    VerificationJob(int source, SignedHeader header) {
      this.source = source;
      this.header = header;
    }

    /** Another header may have led to an accusation while this one waited. */
    @Override
    public @Nullable Supplier<Boolean> prepareTask() {
      Roster roster = context.clusterState.getRoster();
      return isWorthDisputing(header) ? () -> context.isValidDisputedHeader(roster, header) : null;
    }

    @Override
    public void acceptResult(Boolean valid) {
      if (!valid) {
        context.metrics.rejectedItems.accept(1);
      } else if (isWorthDisputing(header)) {
        Dispute dispute =
            disputesByHost.computeIfAbsent(
                header.getSignature().getHost(), _ -> new Dispute(header, context.getNowMs()));
        dispute.header = header;
        advanceDispute(dispute);
      }
    }
  }
}
