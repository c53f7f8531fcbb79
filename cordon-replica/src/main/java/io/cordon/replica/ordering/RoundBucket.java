package io.cordon.replica.ordering;

/** A token bucket that gains one token in each round of the log, however long the round is. */
final class RoundBucket {
  private final int capacity;

  /** The round at which the bucket would be empty. */
  private long emptyRound = Long.MIN_VALUE / 2;

  RoundBucket(int capacity) {
    this.capacity = capacity;
  }

  long getTokenCount(long round) {
    return Math.min(capacity, round - emptyRound);
  }

  /** The balance can become negative. */
  void takeTokens(int tokenCount, long round) {
    emptyRound = Math.max(emptyRound, round - capacity) + tokenCount;
  }
}
