package io.cordon.protocol;

/** The thresholds of the protocol. */
public final class Quorums {
  private Quorums() {}

  /** Returns f, the largest number of compromised domains that is less than a third. */
  public static int getMaxFaulty(int domainCount) {
    return (domainCount - 1) / 3;
  }

  /** Returns Q. Two sets of Q domains share a correct one. */
  public static int getDomainQuorum(int domainCount) {
    return domainCount - getMaxFaulty(domainCount);
  }

  /** Returns q, more than two thirds of the configured group size. */
  public static int getGroupQuorum(int replicaCount) {
    return 2 * replicaCount / 3 + 1;
  }

  public static int getMajority(int count) {
    return count / 2 + 1;
  }
}
