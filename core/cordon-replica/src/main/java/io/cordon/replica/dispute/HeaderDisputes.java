package io.cordon.replica.dispute;

import com.google.protobuf.ByteString;
import io.cordon.evidence.BlockRecords;
import io.cordon.evidence.EvidenceBuilders;
import io.cordon.evidence.EvidenceLimits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.HeaderMarker;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.replica.host.ComputeQueue;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.ReplicaRole;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns validly signed headers that differ from one copy's own into evidence against their signers.
 * A signing host has one dispute of each {@link Kind}, so a flood of wrong headers costs a bounded
 * amount of work, and one that is hard to prove hides no other.
 */
public final class HeaderDisputes {
  private static final long RETRY_INTERVAL_MS = 500;

  /** In active time, because a proof about the order needs further commits. */
  private static final long DISPUTE_LIFETIME_MS = 8_000;

  private enum Kind {
    /** The shard does not have the view yet. The header waits, because this host can lag. */
    FUTURE_VIEW,
    /** The height is above the head. An entry that marks the header proves that it came first. */
    UNORDERED,
    /** The order hash or view is wrong. A certified head proves that. */
    WRONG_ORDER,
    /** The previous root is right or follows from the genesis, so the proof covers one height. */
    WRONG_RESULT,
    /** The previous root is wrong, so the proof starts at the signer's last report or join. */
    WRONG_START
  }

  /** A wrong order from before a restart excludes nobody, so it must not hide a later one. */
  private record Key(int host, Kind kind, boolean precedesRestart) {}

  private static final class Dispute {
    final SignedHeader header;
    long nextAttemptMs;
    long expiryActiveMs;
    int attemptCount;

    /** This host is accusing the signer's domain. */
    boolean isSuspended;

    /** No entry below this height marks the header. */
    long markerHeight;

    Dispute(SignedHeader header, long nowMs, long activeMs, long markerHeight) {
      this.expiryActiveMs = activeMs + DISPUTE_LIFETIME_MS;
      this.header = header;
      this.nextAttemptMs = nowMs;
      this.markerHeight = markerHeight;
    }
  }

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final ExecutionProver prover;
  private final Map<Key, Dispute> disputes = new LinkedHashMap<>();
  private long handledEpoch;
  private long handledRestartView;

  public HeaderDisputes(
      ReplicaContext context, ReplicaRole role, OrderLog order, ExecutionProver prover) {
    this.context = context;
    this.role = role;
    this.order = order;
    this.prover = prover;
  }

  /** Takes a header, whose signature is not verified, from the peer {@code source}. */
  void reportHeader(int source, SignedHeader header) {
    if (findNewKey(header) != null
        && context.disputeLimiter.tryAcquire(
            context.clusterState.getRoster(), source, 1, context.getNowMs())) {
      context.disputeQueue.addJob(source, new VerificationJob(header));
    }
  }

  /**
   * Takes a header from a client's receipt. One that {@code mayPrecedeStart} of this process is not
   * compared with the order: if most disks were rolled back, correct hosts signed it in the lost
   * history.
   */
  public void reportReceiptHeader(long connectionId, SignedHeader header, boolean mayPrecedeStart) {
    if (findNewKey(header) instanceof Key key
        && (!mayPrecedeStart
            || key.kind() == Kind.WRONG_RESULT
            || key.kind() == Kind.WRONG_START)) {
      context.disputeQueue.addJob(~connectionId, new VerificationJob(header));
    }
  }

  public void handleTick() {
    long epoch = context.clusterState.getRoster().getEpoch();
    long restartView = context.clusterState.getGlobalState().getRestartView();
    if (epoch != handledEpoch || restartView != handledRestartView) {
      handledRestartView = restartView;
      handledEpoch = epoch;
      disputes.values().stream()
          .filter(dispute -> dispute.isSuspended)
          .forEach(
              dispute ->
                  dispute.expiryActiveMs =
                      context.clusterState.getActiveTimeMs() + DISPUTE_LIFETIME_MS);
    }
    disputes.values().removeIf(this::isFinished);
    disputes.values().forEach(this::advanceDispute);
  }

  /**
   * A dispute about the order outlasts its accusation. If an epoch retires an attester of the
   * evidence's certificate, or a restart renumbers the views, the accusation ends and the dispute
   * resumes with a later certificate.
   */
  private boolean isFinished(Dispute dispute) {
    int host = dispute.header.getSignature().getHost();
    Kind kind = classifyHeader(dispute.header);
    if (kind == null || !context.clusterState.getRoster().isActiveHost(host)) {
      return true;
    }
    return context.canAccuse(host)
        ? context.clusterState.getActiveTimeMs() > dispute.expiryActiveMs
        : !isAboutOrder(kind);
  }

  private static boolean isAboutOrder(Kind kind) {
    return kind == Kind.WRONG_ORDER || kind == Kind.UNORDERED;
  }

  private boolean precedesRestart(SignedHeader signed) {
    return Views.mayPrecedeRollback(
        context.clusterState.getGlobalState(), signed.getHeader().getView());
  }

  /** Returns whether a wrong order in the header would exclude or displace its signer. */
  private boolean isOrderProvable(SignedHeader signed) {
    HeaderSignature signature = signed.getSignature();
    return !precedesRestart(signed)
        || (!context.clusterState.getGlobalState().getTimeUnconfirmed()
            && Views.hasMember(
                role.getGroup().getView(), signature.getHost(), signature.getReplicaId()));
  }

  public boolean isIdle() {
    return disputes.isEmpty();
  }

  private @Nullable Key findNewKey(SignedHeader header) {
    int host = header.getSignature().getHost();
    if (!context.canAccuse(host) || !(classifyHeader(header) instanceof Kind kind)) {
      return null;
    }
    Key key = new Key(host, kind, isAboutOrder(kind) && precedesRestart(header));
    // The start record of an old header may have expired, so a later header replaces it.
    return !(disputes.get(key) instanceof Dispute open)
            || (kind == Kind.WRONG_START
                && open.attemptCount > 1
                && header.getHeader().getHeight() > open.header.getHeader().getHeight())
        ? key
        : null;
  }

  /** Returns null for a header that is right, or that this copy cannot prove wrong at present. */
  private @Nullable Kind classifyHeader(SignedHeader signed) {
    ResultHeader header = signed.getHeader();
    long height = header.getHeight();
    boolean orderProvable = isOrderProvable(signed);
    if (ResultHeaders.isStartHeader(header)) {
      return null;
    } else if (Views.isFutureView(
        context.clusterState.getGroup(role.getShard()), header.getView())) {
      return Kind.FUTURE_VIEW;
    } else if (height > order.getOrderedHeight()) {
      return orderProvable && role.isMember() ? Kind.UNORDERED : null;
    }
    if (height > order.getConfirmedHeight()
        || !(order.findPosition(height) instanceof OrderLog.Position position)) {
      return null;
    } else if (!header.getOrderHash().equals(position.orderHash)
        || header.getView() != position.entry.getView()) {
      return orderProvable && order.getOrderedHeight() - height < EvidenceLimits.MAX_ORDER_ENTRIES
          ? Kind.WRONG_ORDER
          : null;
    }
    if (!(order.findHeader(height) instanceof ResultHeader own)
        || own.equals(header)
        || !prover.canRecompute(height - 1)) {
      return null;
    } else if (height == 1 || header.getPreviousStateRoot().equals(own.getPreviousStateRoot())) {
      return Kind.WRONG_RESULT;
    }
    return role.findRecentReplica(signed.getSignature().getReplicaId()) instanceof Member signer
            && signer.getHost() == signed.getSignature().getHost()
        ? Kind.WRONG_START
        : null;
  }

  private void advanceDispute(Dispute dispute) {
    SignedHeader disputed = dispute.header;
    dispute.isSuspended = !context.canAccuse(disputed.getSignature().getHost());
    if (dispute.isSuspended) {
      dispute.nextAttemptMs = context.getNowMs();
      return;
    }
    if (context.getNowMs() < dispute.nextAttemptMs
        || !(classifyHeader(disputed) instanceof Kind kind)) {
      return;
    }
    dispute.nextAttemptMs += RETRY_INTERVAL_MS;
    boolean retry = dispute.attemptCount++ > 0;
    long height = disputed.getHeader().getHeight();
    switch (kind) {
      case FUTURE_VIEW -> {}
      case UNORDERED -> proveUnordered(dispute);
      case WRONG_ORDER ->
          context.outputs.fetchCertifiedState(state -> proveContradiction(disputed, height, state));
      case WRONG_RESULT ->
          prover.proveStatement(
              disputed.getSignature().getHost(),
              WrongExecution.newBuilder().setDisputed(disputed).build(),
              height - 1,
              height,
              () -> context.canAccuse(disputed.getSignature().getHost()));
      case WRONG_START ->
          context.outputs.fetchRecords(
              RecordQuery.newBuilder()
                  .setShard(role.getShard())
                  .setHeight(height)
                  .setReplicaId(disputed.getSignature().getReplicaId())
                  .build(),
              retry,
              start -> proveFromRecord(start, disputed));
    }
  }

  /** A start with a wrong root is itself a wrong report, which {@link CheckpointDispute} proves. */
  private void proveFromRecord(BlockRecord start, SignedHeader disputed) {
    int host = disputed.getSignature().getHost();
    if (start.getBlock().getHeader().getDomain()
        == context.clusterState.getRoster().getDomainOf(host)) {
      prover.proveStatement(
          host,
          WrongExecution.newBuilder().setStartRecord(start).setDisputed(disputed).build(),
          BlockRecords.getStatedCheckpoint(start).getHeight(),
          disputed.getHeader().getHeight(),
          () -> context.canAccuse(host));
    }
  }

  private void proveUnordered(Dispute dispute) {
    ByteString digest = MessageDigests.hashResultHeader(dispute.header.getHeader());
    while (order.findPosition(dispute.markerHeight) instanceof OrderLog.Position position) {
      if (position.entry.getMarkedHeaderDigest().equals(digest)) {
        context.outputs.fetchCertifiedState(
            state -> proveContradiction(dispute.header, dispute.markerHeight, state));
        return;
      }
      dispute.markerHeight++;
    }
    // At the first attempt the feed may only be late.
    if (dispute.attemptCount > 1) {
      context
          .outbox
          .getPayload()
          .addHeaderMarkers(
              HeaderMarker.newBuilder().setReplicaId(role.getReplicaId()).setHeaderDigest(digest));
    }
  }

  /** Does nothing until a certified head covers {@code firstHeight}; the dispute tries again. */
  private void proveContradiction(SignedHeader disputed, long firstHeight, CertifiedState state) {
    if (role.getShard() >= state.getHeadsCount()
        || !context.canAccuse(disputed.getSignature().getHost())) {
      return;
    }
    long headHeight = state.getHeads(role.getShard()).getHeight();
    if (firstHeight >= order.getFirstHeight()
        && firstHeight <= headHeight
        && headHeight - firstHeight < EvidenceLimits.MAX_ORDER_ENTRIES
        && headHeight <= order.getConfirmedHeight()) {
      context.submitAccusation(
          EvidenceBuilders.buildOrderContradiction(
              disputed,
              state.getCertificate(),
              state.getHeadsList(),
              order.getEntries(firstHeight, headHeight)));
    }
  }

  private final class VerificationJob implements ComputeQueue.Job<Boolean> {
    private final SignedHeader header;

    VerificationJob(SignedHeader header) {
      this.header = header;
    }

    /** Another header may have led to an accusation while this one waited. */
    @Override
    public @Nullable Supplier<Boolean> prepareTask() {
      Roster roster = context.clusterState.getRoster();
      return findNewKey(header) == null
          ? null
          : () -> context.isValidDisputedHeader(roster, header);
    }

    @Override
    public void acceptResult(Boolean valid) {
      if (!valid) {
        context.metrics.rejectedItems.accept(1);
      } else if (findNewKey(header) instanceof Key key) {
        Dispute dispute =
            new Dispute(
                header,
                context.getNowMs(),
                context.clusterState.getActiveTimeMs(),
                order.getLastHeight() + 1);
        disputes.put(key, dispute);
        advanceDispute(dispute);
      }
    }
  }
}
