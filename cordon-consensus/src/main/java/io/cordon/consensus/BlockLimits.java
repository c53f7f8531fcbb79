package io.cordon.consensus;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.Roster;
import java.util.stream.Stream;

/**
 * The sizes that {@link PayloadLimits} implies for the blocks of one epoch.
 *
 * @param overheadBytes bounds all of a block but its payload, so that padding is no way around it
 */
record BlockLimits(int regularPayloadBytes, int overheadBytes) {
  private static final int HEADER_AND_ATTESTATION_BYTES = 1536;
  private static final int PARENT_BYTES = 40;

  /** Longer rounds have more to carry, so the regular size grows in proportion, up to a limit. */
  static final int BASE_ROUND_DURATION_MS = 120;

  static final int MAX_ROUND_DURATION_MS = 4 * BASE_ROUND_DURATION_MS;

  static BlockLimits computeLimits(ClusterIdentity cluster, Roster roster) {
    return new BlockLimits(
        cluster.getPayloadLimits().getRegularBytes(roster),
        HEADER_AND_ATTESTATION_BYTES + PARENT_BYTES * roster.getDomainCount());
  }

  /** Checks the limit that holds whatever the parents are. */
  void validateSize(Block block) throws InvalidMessageException {
    int regularBytes = computeRegularBytes(MAX_ROUND_DURATION_MS);
    if (!hasSizeWithin(block, regularBytes)) {
      throw new InvalidMessageException(
          "block of round %d has %d payload bytes and %d in all, the largest regular payload is %d",
          block.getRound(), block.getPayload().size(), block.getEncodedBytes(), regularBytes);
    }
  }

  boolean hasSizeWithin(Block block, int regularBytes) {
    int maxPayloadBytes =
        regularBytes + PayloadLimits.getExtensionBytes(block.getRound(), block.getDomain());
    return block.getPayload().size() <= maxPayloadBytes
        && block.getEncodedBytes() <= maxPayloadBytes + overheadBytes;
  }

  /**
   * Returns the regular payload of a block of {@code round}. It follows the (f + 1)-th longest
   * duration that the parents of the previous round report, so at most a correct domain's. Leaving
   * out a parent cannot raise it.
   */
  int computeRegularBytes(Roster roster, long round, Stream<Block> parents) {
    int[] durationsMs =
        parents
            .filter(parent -> parent.getRound() == round - 1)
            .mapToInt(Block::getRoundDurationMs)
            .sorted()
            .toArray();
    int index = durationsMs.length - 1 - roster.getMaxFaulty();
    return computeRegularBytes(index < 0 ? 0 : durationsMs[index]);
  }

  private int computeRegularBytes(int roundDurationMs) {
    long durationMs = Math.clamp(roundDurationMs, BASE_ROUND_DURATION_MS, MAX_ROUND_DURATION_MS);
    return (int)
        Math.min(
            regularPayloadBytes * durationMs / BASE_ROUND_DURATION_MS,
            PayloadLimits.MAX_REGULAR_BYTES);
  }

  /** Returns the budget of {@link ParentSelection}, which covers the largest block. */
  int getAuthorBudgetBytes() {
    return Math.max(
            getBacklogBudgetBytes(), computeRegularBytes(MAX_ROUND_DURATION_MS) + overheadBytes)
        + PayloadLimits.EXTENSION_BYTES;
  }

  /** Returns the budget for a backlog beyond its first block. */
  int getBacklogBudgetBytes() {
    return 2 * (regularPayloadBytes + overheadBytes);
  }
}
