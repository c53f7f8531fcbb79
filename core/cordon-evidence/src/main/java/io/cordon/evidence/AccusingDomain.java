package io.cordon.evidence;

import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.Offer;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A verifier's queue and budget for one accusing domain, which has one turn at a time. */
final class AccusingDomain {
  static final int MAX_QUEUED_OFFERS = 16;
  private static final long MIN_PENALTY_MS = 2_000;
  private static final long MAX_PENALTY_MS = 300_000;
  private static final long MIN_TIMEOUT_PAUSE_MS = 120_000;
  private static final long MAX_TIMEOUT_PAUSE_MS = 7_200_000;

  /** An offer and its progress: requested, then delivered, then being verified. */
  static final class Turn {
    final int host;
    final Offer offer;
    long timeoutAtMs;
    @Nullable ClaimedEvidence delivery;
    boolean isVerifying;

    /** The verification has not returned in time, so it no longer holds its task slot. */
    boolean isOverdue;

    Turn(int host, Offer offer) {
      this.host = host;
      this.offer = offer;
    }
  }

  final int domain;
  final LinkedHashMap<Subject, Turn> queuedTurns = new LinkedHashMap<>();
  @Nullable Turn currentTurn;

  /** The domain's next turn does not start earlier. */
  long eligibleAtMs = Long.MIN_VALUE;

  /** The pause after the last invalid evidence; 0 for a domain that has sent none. */
  long penaltyMs;

  boolean isWakeUpScheduled;

  /** The sender of the last invalid evidence, its time, and the time of the one before it. */
  int invalidEvidenceHost = -1;

  long lastInvalidMs = Long.MIN_VALUE;
  long previousInvalidMs = Long.MIN_VALUE;
  private long timeoutPauseMs;

  AccusingDomain(int domain) {
    this.domain = domain;
  }

  void recordForgery(int host, long nowMs) {
    invalidEvidenceHost = host;
    previousInvalidMs = lastInvalidMs;
    lastInvalidMs = nowMs;
  }

  void endTurn(long nowMs, long pauseMs, boolean isHostile) {
    currentTurn = null;
    eligibleAtMs = nowMs + pauseMs;
    if (isHostile) {
      penaltyMs = Math.clamp(2 * penaltyMs, MIN_PENALTY_MS, MAX_PENALTY_MS);
      eligibleAtMs += penaltyMs;
      queuedTurns.clear();
    }
  }

  /**
   * Returns the pause after an overdue verification that proved nothing, whose work no meter has.
   */
  long recordTimeout() {
    timeoutPauseMs = Math.clamp(2 * timeoutPauseMs, MIN_TIMEOUT_PAUSE_MS, MAX_TIMEOUT_PAUSE_MS);
    return timeoutPauseMs;
  }

  /** Returns whether invalid evidence has arrived twice, as often as the penalty allows. */
  boolean repeatsInvalidEvidence(long nowMs) {
    long maxGapMs = MAX_PENALTY_MS + MAX_PENALTY_MS / 5;
    return lastInvalidMs >= nowMs - penaltyMs - MAX_PENALTY_MS / 5
        && previousInvalidMs >= lastInvalidMs - maxGapMs;
  }

  /** Returns the size of the evidence that waits for verification, or -1 if none does. */
  int getWaitingBytes() {
    Turn turn = currentTurn;
    return turn == null || turn.delivery == null || turn.isVerifying
        ? -1
        : turn.offer.getEvidenceBytes();
  }
}
