package io.cordon.protocol;

import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ObjectSpec;

/**
 * The payload that a block may carry. It depends only on the genesis, the membership, the round and
 * the domain, so all validators reject the same blocks, and no hostile block can oblige anyone to
 * fetch a larger one.
 *
 * <p>Every block has the <em>regular</em> size. One in {@link #EXTENSION_PERIOD_ROUNDS} also has an
 * <em>extension</em>, which holds the largest item.
 */
public final class PayloadLimits {
  public static final int EXTENSION_BYTES = Limits.MAX_BATCH_BYTES + (2 << 10);
  public static final int EXTENSION_PERIOD_ROUNDS = 16;
  public static final int MIN_REGULAR_BYTES = 8 << 10;
  public static final int MAX_REGULAR_BYTES = (512 << 10) - EXTENSION_BYTES;

  /** The votes of one member in each of about 900 batches, for each round. */
  private static final long VOTE_BYTES_PER_MEMBER = 42 << 10;

  /** A checkpoint header every 25 rounds. */
  private static final long HEADER_BYTES_PER_REPLICA = 16;

  private final int configuredBytes;
  private final long roundBytes;

  public PayloadLimits(Genesis genesis) {
    long replicaCount =
        genesis.getObjectsList().stream().mapToLong(ObjectSpec::getReplicaCount).sum();
    configuredBytes = genesis.getParameters().getBlockPayloadBytes();
    roundBytes =
        VOTE_BYTES_PER_MEMBER * replicaCount / Math.max(1, genesis.getObjectsCount())
            + HEADER_BYTES_PER_REPLICA * replicaCount;
  }

  public int getRegularBytes(Roster roster) {
    return Math.clamp(
        configuredBytes != 0 ? configuredBytes : roundBytes / roster.getActiveDomains().size(),
        MIN_REGULAR_BYTES,
        MAX_REGULAR_BYTES);
  }

  /** Domains take turns, so that the extensions are spread over the rounds. */
  public static int getExtensionBytes(long round, int domain) {
    return (round + domain) % EXTENSION_PERIOD_ROUNDS == 0 ? EXTENSION_BYTES : 0;
  }
}
