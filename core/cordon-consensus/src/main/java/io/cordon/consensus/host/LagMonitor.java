package io.cordon.consensus.host;

import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.paxos.Replicator;
import org.jspecify.annotations.Nullable;

/** Decides when a lagging validator resigns. See journal/slow-validator.md. */
final class LagMonitor {
  private static final int MAX_LAG_ROUNDS = 8;

  /** It is larger because it includes the round trip to the other validators. */
  private static final int MAX_OWN_BLOCK_LAG_ROUNDS = 2 * MAX_LAG_ROUNDS;

  /** A shorter lag, such as the catch-up after a pause, costs less than a takeover. */
  static final int LAG_TIMEOUT_MS = 2_000;

  /** A saturated host has few ticks, so the timeout counts time, but at most this for a pause. */
  static final int MAX_TICK_DURATION_MS = 250;

  /** It doubles with each handover, so that equally slow standbys stop exchanging the role. */
  static final int MIN_BACKOFF_MS = 30_000;

  static final int MAX_BACKOFF_MS = 128 * MIN_BACKOFF_MS;

  /** A successor inherits its predecessor's lag, and needs seconds to catch up. */
  static final int CATCH_UP_TIMEOUT_MS = 6_000;

  private long previousTickMs;
  private long lagDurationMs;
  private long nextHandoverMs = Long.MIN_VALUE;
  private long backoffMs = MIN_BACKOFF_MS;

  /**
   * A backlog in the sockets also delays the other domains' progress reports. The lag then shows
   * only in a follower's progress, or in the age of the last committed block of {@code domain}. If
   * the log stalls because the validator is cut off, no host is ahead, but the other validators
   * then send their announcements to its followers.
   */
  static boolean isLagging(LocalLog log, Peers peers, Replicator replicator, int domain) {
    Committer committer = log.getCurrent().committer;
    // A new domain's validator can still be applying an epoch that lacks the domain.
    boolean inEpoch = domain < committer.getDag().getRoster().getDomainCount();
    long ownBlockLagRounds =
        inEpoch ? committer.getCommittedRound() - committer.getTipRound(domain) : 0;
    return (isAdvancing(log) && ownBlockLagRounds > MAX_OWN_BLOCK_LAG_ROUNDS)
        || (isIsolated(log, peers) && replicator.hasFollowerReachingQuorum())
        || peers.isBehindOwnStandby(MAX_LAG_ROUNDS)
        || peers.isBehindByRounds(MAX_LAG_ROUNDS);
  }

  /** Returns the follower that replaces an isolated validator at {@code nowMs}, or null. */
  @Nullable Integer selectSuccessor(LocalLog log, Peers peers, Replicator replicator, long nowMs) {
    Integer successor =
        isIsolated(log, peers)
            ? replicator.findConnectedSuccessor(Peers.SILENCE_MS / Peers.TICK_MS)
            : null;
    return successor != null && tryStartHandover(nowMs) ? successor : null;
  }

  private static boolean isIsolated(LocalLog log, Peers peers) {
    return !isAdvancing(log) && !peers.reachesQuorum();
  }

  private static boolean isAdvancing(LocalLog log) {
    return log.getProgressAgeMs() < LAG_TIMEOUT_MS / 2;
  }

  void recordTick(boolean lagging, long nowMs) {
    long tickDurationMs = Math.clamp(nowMs - previousTickMs, 0, MAX_TICK_DURATION_MS);
    lagDurationMs = lagging ? lagDurationMs + tickDurationMs : 0;
    previousTickMs = nowMs;
  }

  /**
   * Keeps a successor from passing the role on, and so back to the slow host, while it catches up.
   */
  void recordResignation(long nowMs) {
    nextHandoverMs = Math.max(nextHandoverMs, nowMs + CATCH_UP_TIMEOUT_MS);
  }

  /** Returns whether the validator must resign at {@code nowMs}, and if so starts the backoff. */
  boolean tryStartHandover(long nowMs) {
    if (lagDurationMs < LAG_TIMEOUT_MS || nowMs < nextHandoverMs) {
      return false;
    }
    nextHandoverMs = nowMs + backoffMs;
    backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    return true;
  }
}
