package io.cordon.consensus;

/**
 * How many ticks of silence a standby allows its validator. An isolated crash or pause leaves it at
 * the minimum. It grows while heartbeats keep arriving late, because the cause is then load, which
 * a successor inherits together with the cost of the takeover.
 */
final class ElectionTimeout {
  /** The longest timeout that leaves a successor time to send its block within 500 ms. */
  static final int MIN_TICKS = 11;

  /** A failover after this many ticks still ends well within the default suspicion timeout. */
  static final int MAX_TICKS = 64;

  /** The heartbeat interval, plus one tick for the phase between the two hosts' timers. */
  static final int NORMAL_GAP_TICKS = Replicator.HEARTBEAT_INTERVAL_MS / Failover.TICK_MS + 1;

  private static final int MAX_LATENESS_PER_GAP = 4;
  private static final int IGNORED_LATENESS = 2 * MAX_LATENESS_PER_GAP;
  private static final int TICKS_PER_DECREMENT = 12;

  private int lateness;
  private int ticksSinceDecrement;

  /** Records the silence that a heartbeat, a takeover or a majority's acknowledgement has ended. */
  void recordGap(int tickCount) {
    lateness =
        Math.min(
            lateness + Math.clamp(tickCount - NORMAL_GAP_TICKS, 0, MAX_LATENESS_PER_GAP),
            IGNORED_LATENESS + MAX_TICKS - MIN_TICKS);
  }

  void onTick() {
    if (++ticksSinceDecrement == TICKS_PER_DECREMENT) {
      ticksSinceDecrement = 0;
      lateness = Math.max(0, lateness - 1);
    }
  }

  /** Returns the ticks to add to every timeout that depends on the validator's heartbeats. */
  int getExtraTicks() {
    return Math.max(0, lateness - IGNORED_LATENESS);
  }

  int getTicks() {
    return MIN_TICKS + getExtraTicks();
  }
}
