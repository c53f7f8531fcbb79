package io.cordon.replica.host;

/** A token bucket that gains one token in each round of the log, however long the round is. */
public final class RoundBucket {
  private final int capacity;

  /** The round at which the bucket would be empty. */
  private long emptyRound = Long.MIN_VALUE / 2;

  public RoundBucket(int capacity) {
    this.capacity = capacity;
  }

  public long getTokenCount(long round) {
    return Math.min(capacity, round - emptyRound);
  }

  /** The balance can become negative. */
  public void takeTokens(int tokenCount, long round) {
    emptyRound = Math.max(emptyRound, round - capacity) + tokenCount;
  }
}
