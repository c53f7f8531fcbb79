package io.cordon.replica.host;

/**
 * A token bucket that gains one token in each round of the log, however long the round is. Tokens
 * beyond its capacity go to a reserve, which is not part of the balance.
 */
public final class RoundBucket {
  private final int capacity;
  private final int reserveCapacity;
  private long reserveCount;

  /** The round at which the bucket would be empty. */
  private long emptyRound = Long.MIN_VALUE / 2;

  public RoundBucket(int capacity) {
    this(capacity, /* reserveCapacity= */ 0);
  }

  public RoundBucket(int capacity, int reserveCapacity) {
    this.capacity = capacity;
    this.reserveCapacity = reserveCapacity;
  }

  public long getTokenCount(long round) {
    return Math.min(capacity, round - emptyRound);
  }

  /** The balance can become negative. */
  public void takeTokens(int tokenCount, long round) {
    takeTokens(tokenCount, round, /* maxReserveCount= */ 0);
  }

  /** Takes up to {@code maxReserveCount} of the tokens from the reserve. */
  public void takeTokens(int tokenCount, long round, int maxReserveCount) {
    moveOverflowToReserve(round);
    long coveredCount = Math.clamp(tokenCount, 0, Math.min(maxReserveCount, reserveCount));
    reserveCount -= coveredCount;
    emptyRound += tokenCount - coveredCount;
  }

  private void moveOverflowToReserve(long round) {
    long overflowCount = Math.max(0, round - capacity - emptyRound);
    reserveCount = Math.min(reserveCapacity, reserveCount + overflowCount);
    emptyRound += overflowCount;
  }
}
