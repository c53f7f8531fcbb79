package io.cordon.client.core;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_UNAVAILABLE;

import io.cordon.client.core.PendingRequest.Attempt;
import io.cordon.client.core.PendingRequest.Progress;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.View;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a request goes, and whether it is sent again; see docs/overload.md. Leaving a host
 * that did no work is free, once for each member and pass. Any other repeat adds work, so it needs
 * the budget of {@link HedgePolicy} or a member with idle capacity, and mostly both.
 */
final class RetryPolicy {
  /** From this age, a request that is presumed lost is sent again without budget. */
  private static final long RETRY_DELAY_MS = 2_000;

  private static final int MAX_FREE_RETRIES = 8;
  private static final long FREE_RETRY_DELAY_MS = 100;

  /** The next attempt of a request. */
  record Send(int host, Admission admission) {
    Send(int host) {
      this(host, Admission.ADMISSION_DEFAULT);
    }
  }

  private final HostHealth health;
  private final HedgePolicy hedging;
  private final ProposerSelector proposers;
  private final Pushback pushback;
  private final LearnerFallback fallback;

  RetryPolicy(
      HostHealth health,
      HedgePolicy hedging,
      ProposerSelector proposers,
      Pushback pushback,
      LearnerFallback fallback) {
    this.health = health;
    this.hedging = hedging;
    this.proposers = proposers;
    this.pushback = pushback;
    this.fallback = fallback;
  }

  Send planFirstSend(PendingRequest pending, View view, long nowMs) {
    boolean shedding = pushback.isShedding(pending.getObject(), nowMs);
    if (shedding && pending.attempts.isEmpty()) {
      pushback.sampleClient(pending.request.getRequest().getClient(), nowMs);
    }
    if (shedding || isQuorumRefusing(REFUSAL_REASON_OVERLOADED, pending, view, nowMs)) {
      return new Send(
          proposers.selectOverloadedHost(view, getResponsiveHosts(pending, nowMs), nowMs),
          shedding ? Admission.ADMISSION_DURING_OVERLOAD : Admission.ADMISSION_DEFAULT);
    }
    int host = proposers.selectFirstHost(view, () -> fallback.findAnsweringLearner(view), nowMs);
    pending.probesSuspectedHost = health.isSuspected(host);
    return new Send(host);
  }

  /** Returns null if the request must not be sent now. Otherwise its budget has been taken. */
  @Nullable Send planNextSend(PendingRequest pending, Attempt last, View view, long nowMs) {
    // A refused repeat says nothing about the attempt that it was to overtake.
    Attempt current =
        last.progress == Progress.SHED && pending.findWaitingAttempt() instanceof Attempt waiting
            ? waiting
            : last;
    // Otherwise each silent member with an earlier receipt would cost a whole delay.
    boolean objectSilent =
        pending.attempts.size() > 1
            && !proposers.hasReceiptSince(pending.getObject(), nowMs - hedging.getHedgeDelayMs());
    boolean answering =
        (!objectSilent && health.hasRecentReceipt(current.host, nowMs))
            || health.isAnswering(current.host, current.lastSendMs - hedging.getHedgeDelayMs());
    boolean overdue =
        nowMs - last.lastSendMs
            >= (answering ? hedging.getHedgeDelayMs() : hedging.getUnprovenHedgeDelayMs());
    if (current.progress == Progress.WAITING) {
      return overdue ? planHedge(pending, current, view, nowMs) : null;
    }
    if (planFailover(pending, view, nowMs) instanceof Send send) {
      return send;
    }
    if (isRefusedByQuorum(pending, view, nowMs)) {
      OptionalInt host = fallback.selectConfirmingLearner(pending, view, nowMs);
      if (host.isEmpty()) {
        host = pushback.tryAcquireProbe(pending.request.getRequest(), view, nowMs);
      }
      return host.isPresent()
          ? new Send(host.getAsInt(), Admission.ADMISSION_IF_IDLE)
          : planShedRetry(pending, last, view, nowMs);
    }
    return overdue && tryAcquirePass(pending, last, view, nowMs)
        ? new Send(selectAnyHost(pending, view, nowMs))
        : null;
  }

  /** Returns whether a request for which {@link #planNextSend} has no send ends now. */
  boolean isShed(PendingRequest pending, View view, long nowMs) {
    return isRefusedByQuorum(pending, view, nowMs) && !hasFreeRetry(pending, nowMs);
  }

  /** Returns whether q members are refusing, and the request has no receipt to wait for. */
  private boolean isRefusedByQuorum(PendingRequest pending, View view, long nowMs) {
    return pending.refusedQueueing
        && pending.shedReason != REFUSAL_REASON_UNAVAILABLE
        && pending.findWaitingAttempt() == null
        && isQuorumRefusing(pending.shedReason, pending, view, nowMs);
  }

  private boolean tryAcquirePass(PendingRequest pending, Attempt last, View view, long nowMs) {
    boolean recovered =
        pending.shedReason == REFUSAL_REASON_UNAVAILABLE
            && proposers.hasReceiptSince(pending.getObject(), last.lastSendMs)
            && !isQuorumRefusing(REFUSAL_REASON_UNAVAILABLE, pending, view, nowMs);
    return recovered || nowMs - last.lastSendMs >= RETRY_DELAY_MS || hedging.tryAcquireHedge(nowMs);
  }

  private @Nullable Send planFailover(PendingRequest pending, View view, long nowMs) {
    // Refused hedges do not keep a request from the queue of another member.
    RefusalReason reason =
        pending.refusedQueueing ? pending.shedReason : REFUSAL_REASON_UNAVAILABLE;
    OptionalInt host =
        isQuorumRefusing(reason, pending, view, nowMs)
            ? selectIdleHost(reason, pending, view, nowMs)
            : fallback.selectNextHost(pending, view, nowMs);
    if (host.isEmpty()) {
      return null;
    }
    return reason == REFUSAL_REASON_OVERLOADED
        ? new Send(host.getAsInt(), Admission.ADMISSION_IF_IDLE)
        : new Send(host.getAsInt());
  }

  /**
   * A short queue can drop a request of a client that is below its fair share. Its retry is free if
   * it displaces the request of a dominant client.
   */
  private @Nullable Send planShedRetry(
      PendingRequest pending, Attempt last, View view, long nowMs) {
    boolean due =
        hasFreeRetry(pending, nowMs)
            ? nowMs - last.lastSendMs >= FREE_RETRY_DELAY_MS * (pending.shedRetryCount + 1)
            : isBelowFairShare(pending)
                && pending.shedRetryCount == 0
                && hedging.tryAcquireHedge(nowMs);
    if (!due) {
      return null;
    }
    pending.shedRetryCount++;
    return planFirstSend(pending, view, nowMs);
  }

  private boolean hasFreeRetry(PendingRequest pending, long nowMs) {
    return pushback.hasDominantClient(nowMs)
        && pending.shedRetryCount < MAX_FREE_RETRIES
        && isBelowFairShare(pending);
  }

  private boolean isBelowFairShare(PendingRequest pending) {
    return pending.shedReason == REFUSAL_REASON_OVERLOADED
        && !pushback.isDominantClient(pending.request.getRequest().getClient());
  }

  private @Nullable Send planHedge(PendingRequest pending, Attempt waiting, View view, long nowMs) {
    OptionalInt proposer = findProposerAfterProbe(pending, view, nowMs);
    int host = proposer.orElseGet(() -> selectAnyHost(pending, view, nowMs));
    boolean silent =
        !pending.isTriedInPass(host)
            && (proposer.isPresent() || isSilent(waiting.host, host, nowMs))
            && !pushback.isShedding(pending.getObject(), nowMs);
    if (silent && health.getSilenceMs(waiting.host) >= RETRY_DELAY_MS) {
      return new Send(host);
    }
    if (proposers.tryAcquireFreeHedge(
        pending.getObject(), waiting.lastSendMs, hedging.getUnprovenHedgeDelayMs(), nowMs)) {
      return new Send(host);
    }
    if (isQuorumRefusing(REFUSAL_REASON_OVERLOADED, pending, view, nowMs)
        || pushback.isRefusing(
            REFUSAL_REASON_OVERLOADED, pending.request.getRequest(), host, nowMs)) {
      OptionalInt idleHost = selectIdleHost(REFUSAL_REASON_OVERLOADED, pending, view, nowMs);
      if (idleHost.isEmpty()) {
        return null;
      }
      host = idleHost.getAsInt();
    }
    return silent || isLost(pending, waiting, nowMs) || hedging.tryAcquireHedge(nowMs)
        ? new Send(host, Admission.ADMISSION_IF_IDLE)
        : null;
  }

  /**
   * A request that probes a suspected host must not depend on a budget that slow groups use up. Its
   * hedge adds no batch, because the object's other requests go to that member too.
   */
  private OptionalInt findProposerAfterProbe(PendingRequest pending, View view, long nowMs) {
    return pending.probesSuspectedHost && pending.attempts.size() == 1
        ? proposers.selectNextHost(
            view, host -> pending.isTriedInPass(host) || health.isSuspected(host), nowMs)
        : OptionalInt.empty();
  }

  /** Returns whether the object has answered requests that were sent after every attempt. */
  private boolean isLost(PendingRequest pending, Attempt waiting, long nowMs) {
    long firstSendMs = pending.attempts.getFirst().firstSendMs;
    return nowMs - firstSendMs >= RETRY_DELAY_MS
        && proposers.getOvertakenMs(pending.getObject(), firstSendMs) >= hedging.getMaxSilenceMs()
        && proposers.getOvertakenMs(pending.getObject(), waiting.lastSendMs) > 0;
  }

  private boolean isSilent(int host, int nextHost, long nowMs) {
    return health.getSilenceMs(host) >= hedging.getMaxSilenceMs()
        || (health.isSuspected(host)
            && !health.hasRecentReceipt(host, nowMs)
            && health.hasRecentReceipt(nextHost, nowMs));
  }

  /** Returns the next host of this pass, or else the first of another. */
  private int selectAnyHost(PendingRequest pending, View view, long nowMs) {
    return fallback
        .selectNextHost(pending, view, nowMs)
        .orElseGet(() -> proposers.selectNextHost(view, _ -> false, nowMs).orElseThrow());
  }

  /** If q members refuse, a suspected one that does not is more probably down than idle. */
  private OptionalInt selectIdleHost(
      RefusalReason reason, PendingRequest pending, View view, long nowMs) {
    Request request = pending.request.getRequest();
    boolean quorumRefusing = isQuorumRefusing(reason, pending, view, nowMs);
    return proposers.selectNextHost(
        view,
        host ->
            pending.isTriedInPass(host)
                || pushback.isRefusing(reason, request, host, nowMs)
                || (quorumRefusing && health.isSuspected(host)),
        nowMs);
  }

  private IntPredicate getResponsiveHosts(PendingRequest pending, long nowMs) {
    Request request = pending.request.getRequest();
    return host ->
        !health.isSuspected(host)
            || (health.hasRecentReceipt(host, nowMs)
                && pushback.isRefusing(REFUSAL_REASON_OVERLOADED, request, host, nowMs));
  }

  private boolean isQuorumRefusing(
      RefusalReason reason, PendingRequest pending, View view, long nowMs) {
    return pushback.isQuorumRefusing(reason, pending.request.getRequest(), view, nowMs);
  }
}
