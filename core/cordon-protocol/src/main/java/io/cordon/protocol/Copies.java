package io.cordon.protocol;

import io.cordon.protocol.proto.Parameters;

/** How many domains hold a complete copy of a shard, as its members or its learners. */
public final class Copies {
  /** With f + 2 required domains, at least three copies can be slow without delaying a request. */
  private static final int MIN_CORRECT_COPIES = 5;

  private Copies() {}

  /**
   * Returns the members and learners of a shard with {@code replicaCount} members. By default, any
   * f domains leave enough copies to fill the group without a transfer. With {@code
   * proof_free_copies} they also leave the f + 2 that a receipt needs.
   */
  public static int getCopyCount(Parameters parameters, int domainCount, int replicaCount) {
    int maxFaulty = Quorums.getMaxFaulty(domainCount);
    int correctCount =
        Math.max(
            Math.max(MIN_CORRECT_COPIES, replicaCount),
            parameters.getProofFreeCopies() ? maxFaulty + 2 : 0);
    int copyCount =
        parameters.getCopyCount() != 0 ? parameters.getCopyCount() : maxFaulty + correctCount;
    return Math.max(replicaCount, Math.min(domainCount, copyCount));
  }

  public static int getCopyCount(Parameters parameters, Roster roster, int replicaCount) {
    return getCopyCount(parameters, roster.getActiveDomains().size(), replicaCount);
  }

  /** Returns why a shard with {@code lacks_holders} refuses requests. */
  public static String describeMissingHolders(int shard, Roster roster) {
    return "shard %d refuses requests until %d domains have a complete copy, because %d could delete it"
        .formatted(shard, roster.getMaxFaulty() + 1, roster.getMaxFaulty());
  }
}
