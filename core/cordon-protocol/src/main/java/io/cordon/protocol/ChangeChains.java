package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The rules of an object's chain of {@link ChangeBlock}s. It is a skip list: each block names its
 * predecessor, and some also name much earlier blocks, so a short path leads from the head to any
 * block.
 */
public final class ChangeChains {
  /** Level k links the blocks whose sequence is a multiple of this number to the power k. */
  public static final int SKIP_FACTOR = 64;

  public static final int LEVEL_COUNT = 5;

  /** A host adds no further block to a reply of this size. */
  public static final int FULL_REPLY_BYTES = 256 << 10;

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
        .addAllLogTimesMs(Collections.nCopies(LEVEL_COUNT, 0L))
        .build();
  }

  /** Returns the block after {@code head}, with only its position and its links. */
  public static ChangeBlock.Builder startBlock(ChangeHead head, long logTimeMs) {
    ChangeBlock.Builder block =
        ChangeBlock.newBuilder().setSequence(head.getSequence() + 1).setLogTimeMs(logTimeMs);
    for (int level = 0;
        level < LEVEL_COUNT && block.getSequence() % getDistance(level) == 0;
        level++) {
      block
          .addPreviousDigests(head.getDigests(level))
          .addPreviousAgesMs(logTimeMs - head.getLogTimesMs(level));
    }
    return block;
  }

  /** Returns the head after a block that {@link #startBlock} began from {@code head}. */
  public static ChangeHead appendBlock(ChangeHead head, EncodedBlock encoded) {
    ChangeBlock block = encoded.block();
    ByteString digest = encoded.computeDigest();
    ChangeHead.Builder next = head.toBuilder().setSequence(block.getSequence());
    for (int level = 0; level < block.getPreviousDigestsCount(); level++) {
      next.setDigests(level, digest).setLogTimesMs(level, block.getLogTimeMs());
    }
    return next.build();
  }

  public static ByteString hashBlock(ChangeBlock block) {
    return Digests.computeDigest(Purpose.CHANGE_BLOCK, block);
  }

  /**
   * Returns the blocks of an untrusted {@code reply} up to the first that is not on {@code path}.
   */
  public static List<ChangeBlock> verifyBlocks(ChangePath path, ChangeBlocks reply) {
    List<ChangeBlock> blocks = new ArrayList<>();
    ChangePath rest = path;
    for (ByteString encoding : reply.getBlocksList()) {
      if (isEmpty(rest) || !startsWith(rest, encoding)) {
        break;
      }
      blocks.add(Messages.parseTrusted(ChangeBlock.parser(), encoding));
      rest = continuePath(rest, blocks.getLast());
    }
    return blocks;
  }

  /** Returns whether a host with the whole path would have sent no more than {@code blocks}. */
  public static boolean isCompleteReply(ChangePath path, List<ChangeBlock> blocks) {
    return !blocks.isEmpty()
        && (isEmpty(continuePath(path, blocks.getLast()))
            || blocks.stream().mapToLong(ChangeBlock::getSerializedSize).sum() >= FULL_REPLY_BYTES);
  }

  public static boolean startsWith(ChangePath path, ByteString encodedBlock) {
    return Digests.computeDigest(Purpose.CHANGE_BLOCK, encodedBlock).equals(path.getDigest());
  }

  /**
   * Returns the part of {@code path} after {@code block}. An empty one names the block's
   * predecessor.
   */
  public static ChangePath continuePath(ChangePath path, ChangeBlock block) {
    ChangePath.Builder rest = path.toBuilder();
    for (int level = block.getPreviousDigestsCount() - 1; level >= 0; level--) {
      rest.setSequence(block.getSequence() - getDistance(level))
          .setDigest(block.getPreviousDigests(level));
      if (rest.getSequence() > path.getAfterSequence()
          && block.getLogTimeMs() - block.getPreviousAgesMs(level) > path.getAfterTimeMs()) {
        return rest.build();
      }
    }
    return rest.setAfterSequence(rest.getSequence()).build();
  }

  public static boolean isEmpty(ChangePath path) {
    return path.getSequence() <= path.getAfterSequence();
  }

  /** Returns how many blocks a link of {@code level} spans. */
  public static long getDistance(int level) {
    return Math.powExact((long) SKIP_FACTOR, level);
  }
}
