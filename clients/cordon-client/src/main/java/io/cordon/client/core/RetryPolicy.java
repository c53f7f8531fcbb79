package io.cordon.client.core;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_UNAVAILABLE;

import io.cordon.client.core.PendingRequest.Attempt;
import io.cordon.client.core.PendingRequest.Progress;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.RefusalReason;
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
  /** From this age, a request that is presumed lost is sent again before any hedge. */
  private static final long RETRY_DELAY_MS = 2_000;

  /** Hosts that attract the slots can all ignore one request, so its later attempts go anywhere. */
  private static final int MAX_WEIGHTED_ATTEMPTS = 2;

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
    pending.turn = proposers.takeTurn(view, nowMs);
    Send send = planUsualSend(pending, view, nowMs);
    return pushback.hasBacklog(send.host(), nowMs)
        ? planBypass(pending, send.host(), view, nowMs)
        : send;
  }

  /**
   * Avoids a host with a backlog, whose refusal could follow the request's timeout. So the shedding
   * starts without that refusal, as soon as no other host remains to be asked.
   */
  private Send planBypass(PendingRequest pending, int backloggedHost, View view, long nowMs) {
    pending.leavesSlowHost = false;
    pending.probesSuspectedHost = false;
    OptionalInt idleHost = selectIdleHost(REFUSAL_REASON_OVERLOADED, pending, view, nowMs);
    if (idleHost.isPresent()) {
      return new Send(idleHost.getAsInt(), Admission.ADMISSION_IF_IDLE);
    }
    IntPredicate isRefusing =
        host -> pushback.isRefusing(REFUSAL_REASON_OVERLOADED, pending, host, nowMs);
    // The other members may have refused only repeats, so a minority's claims prove no overload.
    long backlogCount =
        view.getMembersList().stream()
            .filter(member -> pushback.hasBacklog(member.getHost(), nowMs))
            .count();
    if (backlogCount > view.getMembersCount() - Views.getQuorum(view)
        && fallback.selectConfirmingLearner(pending, view, isRefusing, nowMs).isEmpty()) {
      pending.window.recordBacklog(nowMs);
    }
    // A member that refuses is not down.
    OptionalInt host =
        proposers.findRankedHost(
            view, isRefusing.and(member -> !pushback.hasBacklog(member, nowMs)), nowMs);
    return new Send(host.orElse(backloggedHost), getQueueingAdmission(pending, nowMs));
  }

  private Send planUsualSend(PendingRequest pending, View view, long nowMs) {
    if (pushback.isShedding(pending.shard, nowMs)
        || isQuorumRefusing(REFUSAL_REASON_OVERLOADED, pending, view, nowMs)) {
      return planQueueing(pending, view, nowMs);
    }
    OptionalInt owner =
        proposers.findSlotOwner(view, host -> isAvoided(pending, host, nowMs), nowMs);
    if (owner.isPresent()) {
      pending.probesSuspectedHost =
          health.isSuspected(owner.getAsInt()) && !health.isDelivering(owner.getAsInt(), nowMs);
      return new Send(owner.getAsInt());
    }
    OptionalInt first = proposers.findFirstHost(view, pending.turn, nowMs);
    if (first.isEmpty()) {
      return planQueueing(pending, view, nowMs);
    }
    int host = first.getAsInt();
    OptionalInt usualHost = proposers.findUsualHost(view, pending.turn, nowMs);
    if (usualHost.isPresent()
        && health.isSuspected(usualHost.getAsInt())
        && !health.isSuspected(host)) {
      // A slow proposer is left only for an idle one. Another would be as slow, and add batches.
      pending.leavesSlowHost = true;
      return pushback.isRefusing(REFUSAL_REASON_OVERLOADED, pending, host, nowMs)
          ? planMove(pending, view, nowMs)
          : new Send(host, Admission.ADMISSION_IF_IDLE);
    }
    pending.probesSuspectedHost = health.isSuspected(host);
    return new Send(host);
  }

  private boolean isAvoided(PendingRequest pending, int host, long nowMs) {
    return pending.isTriedInPass(host)
        || pushback.isRefusing(REFUSAL_REASON_OVERLOADED, pending, host, nowMs)
        || pushback.isRefusing(REFUSAL_REASON_UNAVAILABLE, pending, host, nowMs);
  }

  private Send planMove(PendingRequest pending, View view, long nowMs) {
    OptionalInt host = selectIdleHost(REFUSAL_REASON_OVERLOADED, pending, view, nowMs);
    pending.leavesSlowHost = host.isPresent() && !health.isSuspected(host.getAsInt());
    return pending.leavesSlowHost
        ? new Send(host.getAsInt(), Admission.ADMISSION_IF_IDLE)
        : planQueueing(pending, view, nowMs);
  }

  /** Without an idle member, all clients return to the same proposers. */
  private Send planQueueing(PendingRequest pending, View view, long nowMs) {
    OptionalInt owner = proposers.findSheddingOwner(view, pending.turn, nowMs);
    if (owner.isPresent()) {
      return new Send(owner.getAsInt(), getQueueingAdmission(pending, nowMs));
    }
    int host =
        proposers
            .findUsualHost(view, pending.turn, nowMs)
            .orElseGet(
                () ->
                    fallback
                        .findAnsweringLearner(view, nowMs)
                        .orElseGet(
                            () -> proposers.selectNextHost(view, _ -> false, nowMs).orElseThrow()));
    return new Send(host, getQueueingAdmission(pending, nowMs));
  }

  private static Admission getQueueingAdmission(PendingRequest pending, long nowMs) {
    return pending.window.isThrottling(nowMs)
        ? Admission.ADMISSION_DURING_OVERLOAD
        : Admission.ADMISSION_DEFAULT;
  }

  /** Returns null if the request must not be sent now. Otherwise its budget has been taken. */
  @Nullable Send planNextSend(PendingRequest pending, Attempt last, View view, long nowMs) {
    // A refused repeat says nothing about the attempt that it was to overtake.
    Attempt current =
        last.progress == Progress.SHED && pending.findWaitingAttempt() instanceof Attempt waiting
            ? waiting
            : last;
    long delayMs = hedging.getHedgeDelayMs(view, nowMs);
    // Otherwise each silent member with an earlier receipt would cost a whole delay.
    boolean shardSilent =
        pending.attempts.size() > 1 && !proposers.hasReceiptSince(pending.shard, nowMs - delayMs);
    boolean answering =
        (!shardSilent && health.hasRecentReceipt(current.host, nowMs))
            || health.isAnswering(current.host, current.lastSendMs - delayMs);
    boolean overdue =
        nowMs - last.lastSendMs >= (answering ? delayMs : hedging.getUnprovenHedgeDelayMs());
    if (current.progress == Progress.WAITING) {
      return overdue ? planHedge(pending, current, view, nowMs) : null;
    }
    if (pending.countRejections() >= Views.getQuorum(view)) {
      OptionalInt host =
          fallback.selectConfirmingLearner(pending, view, pending::isRejectedBy, nowMs);
      if (host.isPresent()) {
        return new Send(host.getAsInt());
      }
    }
    if (pending.leavesSlowHost
        && last.progress == Progress.SHED
        && pending.attempts.stream()
            .allMatch(attempt -> attempt.admission == Admission.ADMISSION_IF_IDLE)) {
      return planMove(pending, view, nowMs);
    }
    if (planFailover(pending, view, nowMs) instanceof Send send) {
      return send;
    }
    if (isRefusedByQuorum(pending, view, nowMs)) {
      OptionalInt host = selectIdleLearner(pending, view, nowMs);
      if (host.isEmpty()) {
        host = pushback.tryAcquireProbe(pending, view, nowMs);
      }
      return host.isPresent() ? new Send(host.getAsInt(), Admission.ADMISSION_IF_IDLE) : null;
    }
    return overdue && tryAcquirePass(pending, last, view, nowMs)
        ? new Send(selectAnyHost(pending, view, nowMs), pending.getFailoverAdmission())
        : null;
  }

  /** Updates what the policy knows of the hosts, after {@code attempt} has ended the request. */
  void recordReceipt(
      PendingRequest pending, Attempt attempt, Receipt receipt, View view, long nowMs) {
    if (pending.moved) {
      recordReceiptAfterMove(pending, attempt, receipt, nowMs);
      return;
    }
    long latencyMs = nowMs - attempt.firstSendMs;
    boolean slow = latencyMs > hedging.getHedgeDelayMs(view, nowMs);
    // Every proposer of a saturated group is slow, and a change would only start another queue.
    boolean saturated = isQuorumRefusing(REFUSAL_REASON_OVERLOADED, pending, view, nowMs);
    health.recordSuccess(attempt.host, attempt.firstSendMs, nowMs, !saturated && slow);
    if (attempt.admission == Admission.ADMISSION_IF_IDLE && !slow) {
      pushback.recordIdleHost(pending, attempt.host);
    }
    pushback.recordReceipt(attempt.host, attempt.firstSendMs);
    hedging.recordLatency(attempt.host, latencyMs, nowMs);
    hedging.recordReceipt(receipt.getPath().getLeafCount(), nowMs);
    for (Attempt overtaken : pending.attempts.subList(0, pending.attempts.indexOf(attempt))) {
      if (!saturated || !health.hasRecentReceipt(overtaken.host, nowMs)) {
        health.recordFailure(overtaken.host, overtaken.firstSendMs, nowMs);
      }
    }
    pending.attempts.forEach(other -> health.recordUnusedHedge(other.host, attempt.firstSendMs));
    proposers.recordReceipt(receipt, attempt.host, saturated, attempt.firstSendMs, nowMs);
  }

  /** A split explains the request's latency and its refusals, so they count against no host. */
  private void recordReceiptAfterMove(
      PendingRequest pending, Attempt attempt, Receipt receipt, long nowMs) {
    long firstSendMs = pending.attempts.getFirst().firstSendMs;
    pending.attempts.forEach(other -> health.recordUnusedHedge(other.host, firstSendMs));
    health.recordSuccess(attempt.host, attempt.lastSendMs, nowMs, /* slow= */ false);
    proposers.recordReceipt(
        receipt, attempt.host, /* saturated= */ false, attempt.lastSendMs, nowMs);
  }

  /** Returns whether q hosts have rejected the request, and no learner need confirm that. */
  boolean isRejected(PendingRequest pending, View view, long nowMs) {
    return pending.countRejections() >= Views.getQuorum(view)
        && fallback.selectConfirmingLearner(pending, view, pending::isRejectedBy, nowMs).isEmpty();
  }

  /** Returns whether q members are refusing, and the request has no receipt to wait for. */
  boolean isRefusedByQuorum(PendingRequest pending, View view, long nowMs) {
    return pending.refusedQueueing
        && pending.shedReason != REFUSAL_REASON_UNAVAILABLE
        && pending.findWaitingAttempt() == null
        && isQuorumRefusing(pending.shedReason, pending, view, nowMs);
  }

  private boolean tryAcquirePass(PendingRequest pending, Attempt last, View view, long nowMs) {
    boolean recovered =
        (pending.shedReason == REFUSAL_REASON_UNAVAILABLE || pending.misrouted)
            && proposers.hasReceiptSince(pending.shard, last.lastSendMs)
            && !isQuorumRefusing(REFUSAL_REASON_UNAVAILABLE, pending, view, nowMs);
    return recovered || nowMs - last.lastSendMs >= RETRY_DELAY_MS || hedging.tryAcquireHedge(nowMs);
  }

  private @Nullable Send planFailover(PendingRequest pending, View view, long nowMs) {
    // A refusal without a wait shows no queue that the next host would have too.
    if ((!pending.refusedQueueing
            || (pending.shedReason == REFUSAL_REASON_OVERLOADED
                && nowMs - pending.attempts.getFirst().firstSendMs
                    < hedging.getUnprovenHedgeDelayMs()))
        && pending.countRejections() == 0
        && findNextOwner(pending, view, nowMs) instanceof OptionalInt owner
        && owner.isPresent()) {
      return new Send(owner.getAsInt());
    }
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
    return new Send(host.getAsInt(), pending.getFailoverAdmission());
  }

  private @Nullable Send planHedge(PendingRequest pending, Attempt waiting, View view, long nowMs) {
    // New requests test every host of a rotation, so a hedge can help only once one is answered.
    boolean waitsForShard =
        proposers.isRotatingSince(pending.shard, nowMs - hedging.getUnprovenHedgeDelayMs())
            && proposers.getOvertakenMs(pending.shard, waiting.lastSendMs) <= 0;
    OptionalInt owner =
        waitsForShard || pending.refusedQueueing
            ? OptionalInt.empty()
            : findNextOwner(pending, view, nowMs);
    OptionalInt proposer = findProposerAfterProbe(pending, view, nowMs);
    int host = owner.orElseGet(() -> proposer.orElseGet(() -> selectAnyHost(pending, view, nowMs)));
    boolean silent =
        !waitsForShard
            && !pending.isTriedInPass(host)
            && (proposer.isPresent() || isSilent(waiting.host, host, nowMs))
            && !pushback.isShedding(pending.shard, nowMs);
    if (silent && health.getSilenceMs(waiting.host) >= RETRY_DELAY_MS) {
      return new Send(host);
    }
    if (proposers.tryAcquireFreeHedge(
        pending.shard, waiting.lastSendMs, hedging.getUnprovenHedgeDelayMs(), nowMs)) {
      return new Send(host);
    }
    if (waitsForShard) {
      return null;
    }
    if (owner.isEmpty()
        && (isQuorumRefusing(REFUSAL_REASON_OVERLOADED, pending, view, nowMs)
            || pushback.isRefusing(REFUSAL_REASON_OVERLOADED, pending, host, nowMs))) {
      OptionalInt idleHost = selectIdleHost(REFUSAL_REASON_OVERLOADED, pending, view, nowMs);
      if (idleHost.isEmpty() && pending.refusedQueueing) {
        idleHost = selectIdleLearner(pending, view, nowMs);
      }
      if (idleHost.isEmpty()) {
        return null;
      }
      host = idleHost.getAsInt();
    }
    return silent
            || ((isLost(pending, waiting, nowMs)
                    || (owner.isPresent()
                        && proposers.getOvertakenMs(pending.shard, waiting.lastSendMs)
                            >= hedging.getHedgeDelayMs(view, nowMs)))
                && hedging.tryAcquireRetry(pending.shard, host, nowMs))
            || hedging.tryAcquireHedge(nowMs)
        ? new Send(
            host, owner.isPresent() ? Admission.ADMISSION_DEFAULT : Admission.ADMISSION_IF_IDLE)
        : null;
  }

  /**
   * Returns the slot's best host, if possible one that has answered a later request, unless the
   * shard may be overloaded. It proposes for the shard anyway, so it need not be idle.
   */
  private OptionalInt findNextOwner(PendingRequest pending, View view, long nowMs) {
    if (pushback.isShedding(pending.shard, nowMs)
        || isQuorumRefusing(REFUSAL_REASON_OVERLOADED, pending, view, nowMs)) {
      return OptionalInt.empty();
    }
    IntPredicate isExcluded =
        host ->
            isAvoided(pending, host, nowMs)
                || (health.isSuspected(host) && !health.isDelivering(host, nowMs));
    if (pending.attempts.size() >= MAX_WEIGHTED_ATTEMPTS) {
      OptionalInt host =
          proposers.findArbitraryHost(
              view,
              pending.callId * Limits.MAX_DOMAINS + pending.attempts.size(),
              isExcluded.or(health::isSuspected));
      if (host.isPresent()) {
        return host;
      }
    }
    long firstSendMs = pending.attempts.getFirst().firstSendMs;
    OptionalInt provenHost =
        proposers.findSlotOwner(
            view, isExcluded.or(host -> !health.hasAnsweredLaterCall(host, firstSendMs)), nowMs);
    return provenHost.isPresent() ? provenHost : proposers.findSlotOwner(view, isExcluded, nowMs);
  }

  /**
   * A request that probes a suspected host must not depend on a budget that slow groups use up. Its
   * hedge adds no batch, because the shard's other requests go to that member too.
   */
  private OptionalInt findProposerAfterProbe(PendingRequest pending, View view, long nowMs) {
    return pending.probesSuspectedHost && pending.attempts.size() == 1
        ? proposers.selectNextHost(
            view, host -> pending.isTriedInPass(host) || health.isSuspected(host), nowMs)
        : OptionalInt.empty();
  }

  /** Returns whether the shard has answered requests that were sent after every attempt. */
  private boolean isLost(PendingRequest pending, Attempt waiting, long nowMs) {
    long firstSendMs = pending.attempts.getFirst().firstSendMs;
    return nowMs - firstSendMs >= RETRY_DELAY_MS
        && proposers.getOvertakenMs(pending.shard, firstSendMs) >= hedging.getMaxSilenceMs()
        && proposers.getOvertakenMs(pending.shard, waiting.lastSendMs) > 0;
  }

  /** All hosts of a blocked group are silent, and each would get a copy of every request. */
  private boolean isSilent(int host, int nextHost, long nowMs) {
    return (health.getSilenceMs(host) >= hedging.getMaxSilenceMs()
            && health.getSilenceMs(nextHost) < hedging.getMaxSilenceMs())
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
    boolean quorumRefusing = isQuorumRefusing(reason, pending, view, nowMs);
    return proposers.selectNextHost(
        view,
        host ->
            pending.isTriedInPass(host)
                || pushback.isRefusing(reason, pending, host, nowMs)
                || (quorumRefusing && health.isSuspected(host)),
        nowMs);
  }

  private OptionalInt selectIdleLearner(PendingRequest pending, View view, long nowMs) {
    return fallback.selectConfirmingLearner(
        pending,
        view,
        host -> pushback.isRefusing(pending.shedReason, pending, host, nowMs),
        nowMs);
  }

  private boolean isQuorumRefusing(
      RefusalReason reason, PendingRequest pending, View view, long nowMs) {
    return pushback.isQuorumRefusing(reason, pending, view, nowMs);
  }
}
