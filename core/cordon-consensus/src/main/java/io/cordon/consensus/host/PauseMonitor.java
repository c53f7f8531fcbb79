package io.cordon.consensus.host;

import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.paxos.Replicator;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves the validator's role from a standby whose event loop often pauses to one whose loop does
 * not. A pause makes a block late, and then its domain's votes wait another round. See
 * journal/log-under-flood.md.
 */
final class PauseMonitor {
  /** A validator with a shorter mean wait keeps its role. */
  static final int MIN_WAIT_US = 5_000;

  /** The role itself about doubles a standby's wait. */
  static final int MIN_WAIT_RATIO = 3;

  private static final double AVERAGING_PERIOD_MS = 5_000;

  /** One pause, however long, does not reach {@link #MIN_WAIT_US}. */
  private static final long MAX_PAUSE_MS = 150;

  /** Domains take turns, because a takeover costs its domain about a second of blocks. */
  private static final int ROUNDS_PER_TURN = 4;

  private final HostContext context;
  private final LocalLog log;
  private final Peers peers;
  private long previousTickMs = Long.MAX_VALUE / 2;
  private double meanWaitMs;
  private long nextHandoverMs = Long.MIN_VALUE;
  private long backoffMs = LagMonitor.MIN_BACKOFF_MS;

  PauseMonitor(HostContext context, LocalLog log, Peers peers) {
    this.context = context;
    this.log = log;
    this.peers = peers;
  }

  void recordTick(long nowMs) {
    long pauseMs = Math.clamp(nowMs - previousTickMs - Peers.TICK_MS, 0, MAX_PAUSE_MS);
    previousTickMs = nowMs;
    // A message arrives during a pause in proportion to its length, and waits for half of it.
    meanWaitMs +=
        (pauseMs * pauseMs / 2.0 - meanWaitMs * (Peers.TICK_MS + pauseMs)) / AVERAGING_PERIOD_MS;
  }

  /**
   * Returns how long a message that arrives at a random time has recently had to wait. It is
   * positive.
   */
  int getMeanWaitUs() {
    return 1 + (int) (meanWaitMs * 1_000);
  }

  /**
   * Returns the follower that must take over now, or null. The log must be able to do without this
   * domain and one other during the takeover.
   */
  @Nullable Integer selectSuccessor(Replicator replicator) {
    Roster roster = log.getChain().getRoster();
    if (!isOwnTurn(roster)
        || peers.isWarmingUp()
        || peers.listUnreachableDomains().size() + 2 > roster.getMaxFaulty()
        || !replicator.canFollowersTakeOver()) {
      return null;
    }
    return replicator.listFollowerWaitsUs(Peers.SILENCE_MS / Peers.TICK_MS).entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .filter(
            follower ->
                tryStartHandover(follower.getValue(), context.environment().getMonotonicTimeMs()))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  private boolean isOwnTurn(Roster roster) {
    List<Integer> domains = roster.getActiveDomains();
    long turn = log.getCurrent().dag.getQuorumRound() / ROUNDS_PER_TURN;
    return domains.get((int) (turn % domains.size())) == context.domain();
  }

  /**
   * Returns whether a follower with {@code followerWaitUs} must take over, and if so starts the
   * backoff.
   */
  private boolean tryStartHandover(int followerWaitUs, long nowMs) {
    if (nowMs < nextHandoverMs
        || getMeanWaitUs() < Math.max(MIN_WAIT_US, (long) MIN_WAIT_RATIO * followerWaitUs)) {
      return false;
    }
    nextHandoverMs = nowMs + backoffMs;
    backoffMs = Math.min(2 * backoffMs, LagMonitor.MAX_BACKOFF_MS);
    return true;
  }
}
