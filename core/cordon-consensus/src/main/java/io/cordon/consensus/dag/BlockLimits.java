package io.cordon.consensus.dag;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.Roster;

/**
 * The sizes that {@link PayloadLimits} implies for the blocks of one epoch.
 *
 * @param overheadBytes bounds all of a block but its payload, so that padding is no way around it
 */
public record BlockLimits(int payloadBytes, int overheadBytes) {
  private static final int HEADER_AND_ATTESTATION_BYTES = 1536;
  private static final int PARENT_BYTES = 40;

  public static BlockLimits computeLimits(ClusterIdentity cluster, Roster roster) {
    return new BlockLimits(
        cluster
            .getPayloadLimits()
            .getMaxValidPayloadBytes(roster, cluster.getInitialProtocolVersion()),
        HEADER_AND_ATTESTATION_BYTES + PARENT_BYTES * roster.getDomainCount());
  }

  public void validateSize(Block block) throws InvalidMessageException {
    if (block.getPayload().size() > payloadBytes || block.getEncodedBytes() > getMaxBlockBytes()) {
      throw new InvalidMessageException(
          "block of round %d has %d payload bytes and %d in all, limits are %d and %d",
          block.getRound(),
          block.getPayload().size(),
          block.getEncodedBytes(),
          payloadBytes,
          getMaxBlockBytes());
    }
  }

  public int getMaxBlockBytes() {
    return payloadBytes + overheadBytes;
  }

  /** Returns how much one block may reference of an author's backlog: more than a round adds. */
  public int getAuthorBudgetBytes() {
    return 2 * getMaxBlockBytes();
  }
}
