package io.cordon.consensus;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.Roster;

/**
 * The sizes that {@link PayloadLimits} implies for the blocks of one epoch.
 *
 * @param overheadBytes bounds all of a block but its payload, so that padding is no way around it
 */
record BlockLimits(int regularPayloadBytes, int overheadBytes) {
  private static final int HEADER_AND_ATTESTATION_BYTES = 1536;
  private static final int PARENT_BYTES = 40;

  static BlockLimits computeLimits(ClusterIdentity cluster, Roster roster) {
    return new BlockLimits(
        cluster.getPayloadLimits().getRegularBytes(roster),
        HEADER_AND_ATTESTATION_BYTES + PARENT_BYTES * roster.getDomainCount());
  }

  void validateSize(Block block) throws InvalidMessageException {
    int maxPayloadBytes =
        regularPayloadBytes + PayloadLimits.getExtensionBytes(block.getRound(), block.getDomain());
    if (block.getPayload().size() > maxPayloadBytes
        || block.getEncodedBytes() > maxPayloadBytes + overheadBytes) {
      throw new InvalidMessageException(
          "block of round %d has %d payload bytes and %d in all, limits are %d and %d",
          block.getRound(),
          block.getPayload().size(),
          block.getEncodedBytes(),
          maxPayloadBytes,
          maxPayloadBytes + overheadBytes);
    }
  }

  /** Returns the mean size of a domain's blocks if all are full. */
  int getMeanBlockBytes() {
    return regularPayloadBytes
        + overheadBytes
        + PayloadLimits.EXTENSION_BYTES / PayloadLimits.EXTENSION_PERIOD_ROUNDS;
  }

  /** Returns the budget of {@link ParentSelection}, which covers any two consecutive blocks. */
  int getAuthorBudgetBytes() {
    return getBacklogBudgetBytes() + PayloadLimits.EXTENSION_BYTES;
  }

  /** Returns the budget for a backlog beyond its first block. */
  int getBacklogBudgetBytes() {
    return 2 * (regularPayloadBytes + overheadBytes);
  }
}
