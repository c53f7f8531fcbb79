package io.cordon.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import java.util.Collections;
import java.util.Optional;

/**
 * The rules of an object's chain of {@link ChangeBlock}s. It is a skip list: each block names its
 * predecessor, and some also name much earlier blocks, so a short path leads from the head to any
 * block.
 */
public final class ChangeChains {
  /** Level k links the blocks whose sequence is a multiple of this number to the power k. */
  public static final int SKIP_FACTOR = 64;

  public static final int LEVEL_COUNT = 5;

  private ChangeChains() {}

  /**
   * Returns the head of a chain without blocks.
   *
   * @param stateRoot of the state that the chain starts from; empty if that has no entries
   */
  public static ChangeHead createOrigin(ByteString clusterId, int object, ByteString stateRoot) {
    ByteString digest =
        Digests.computeDigest(
            Purpose.CHANGE_ORIGIN, clusterId, Digests.encodeLong(object), stateRoot);
    return ChangeHead.newBuilder()
        .setClusterId(clusterId)
        .addAllDigests(Collections.nCopies(LEVEL_COUNT, digest))
        .build();
  }

  /** Returns the block after {@code head}, with only its sequence and previous digests. */
  public static ChangeBlock.Builder startBlock(ChangeHead head) {
    ChangeBlock.Builder block = ChangeBlock.newBuilder().setSequence(head.getSequence() + 1);
    for (int level = 0;
        level < LEVEL_COUNT && block.getSequence() % getDistance(level) == 0;
        level++) {
      block.addPreviousDigests(head.getDigests(level));
    }
    return block;
  }

  /** Returns the head after {@code block}, which {@link #startBlock} began from {@code head}. */
  public static ChangeHead appendBlock(ChangeHead head, ChangeBlock block) {
    ByteString digest = hashBlock(block);
    ChangeHead.Builder next = head.toBuilder().setSequence(block.getSequence());
    for (int level = 0; level < block.getPreviousDigestsCount(); level++) {
      next.setDigests(level, digest);
    }
    return next.build();
  }

  public static ByteString hashBlock(ChangeBlock block) {
    return Digests.computeDigest(Purpose.CHANGE_BLOCK, block);
  }

  /** Returns the first block of {@code path}, if the untrusted {@code encoding} is that block. */
  public static Optional<ChangeBlock> decodeFirstBlock(ChangePath path, ByteString encoding) {
    try {
      return Digests.computeDigest(Purpose.CHANGE_BLOCK, encoding).equals(path.getDigest())
          ? Optional.of(ChangeBlock.parseFrom(encoding))
          : Optional.empty();
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }

  /** Returns the path from {@code block} down to {@code afterSequence}, without that block. */
  public static ChangePath continuePath(ChangeBlock block, long afterSequence) {
    int level = block.getPreviousDigestsCount() - 1;
    while (level > 0 && block.getSequence() - getDistance(level) <= afterSequence) {
      level--;
    }
    return ChangePath.newBuilder()
        .setObject(block.getObject())
        .setSequence(block.getSequence() - getDistance(level))
        .setDigest(block.getPreviousDigests(level))
        .setAfterSequence(afterSequence)
        .build();
  }

  public static boolean isEmpty(ChangePath path) {
    return path.getSequence() <= path.getAfterSequence();
  }

  private static long getDistance(int level) {
    return Math.powExact((long) SKIP_FACTOR, level);
  }
}
