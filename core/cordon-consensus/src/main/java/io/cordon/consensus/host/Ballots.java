package io.cordon.consensus.host;

import io.cordon.protocol.runtime.Environment;

/** A ballot is a counter above random bits, which keep standbys from choosing the same one. */
final class Ballots {
  /** Higher ballots are ignored. No clock reaches it, and counting on from it cannot overflow. */
  static final long MAX_BALLOT = 3L << 61;

  private static final int RANDOM_BITS = 20;
  private static final long MAX_TIME_MS = 1L << 42;

  private Ballots() {}

  /** The wall clock keeps a ballot above those that old or empty disks have forgotten. */
  static long createBallotAbove(long ballot, Environment environment) {
    long counter =
        Math.max((ballot >> RANDOM_BITS) + 1, Math.min(environment.getWallTimeMs(), MAX_TIME_MS));
    return counter << RANDOM_BITS | environment.getRandom().nextInt(1 << RANDOM_BITS);
  }
}
