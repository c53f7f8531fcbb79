package io.cordon.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.consensus.proto.BlockList;
import io.cordon.consensus.proto.Replicate;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Encodes the blocks of a {@link Replicate} message. One block is incompressible, but the blocks of
 * a round repeat each batch digest and result header once for every member of its group.
 */
final class ReplicatedBlocks {
  /** Below this size, the cost of a packet dominates that of its bytes. */
  static final int MIN_COMPRESSED_BYTES = 16 << 10;

  static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private ReplicatedBlocks() {}

  static void addBlocks(Replicate.Builder message, List<ByteString> blocks) {
    BlockList list = BlockList.newBuilder().addAllBlocks(blocks).build();
    int byteCount = list.getSerializedSize();
    if (byteCount < MIN_COMPRESSED_BYTES || byteCount > MAX_DECOMPRESSED_BYTES) {
      message.addAllBlocks(blocks);
      return;
    }
    byte[] output = new byte[LZ4.fastCompressor().maxCompressedLength(byteCount)];
    int outputBytes = LZ4.fastCompressor().compress(list.toByteArray(), output);
    message
        .setCompressedBlocks(UnsafeByteOperations.unsafeWrap(output, 0, outputBytes))
        .setDecompressedBytes(byteCount);
  }

  static List<ByteString> readBlocks(Replicate message) throws InvalidMessageException {
    if (message.getCompressedBlocks().isEmpty()) {
      return message.getBlocksList();
    }
    int byteCount = message.getDecompressedBytes();
    if (byteCount <= 0 || byteCount > MAX_DECOMPRESSED_BYTES) {
      throw new InvalidMessageException(
          "decompressed_bytes is %d, expected 1 to %d", byteCount, MAX_DECOMPRESSED_BYTES);
    }
    byte[] output = new byte[byteCount];
    try {
      int outputBytes =
          LZ4.safeDecompressor().decompress(message.getCompressedBlocks().toByteArray(), output);
      return Messages.parseAliased(
              BlockList.parser(), UnsafeByteOperations.unsafeWrap(output, 0, outputBytes))
          .getBlocksList();
    } catch (LZ4Exception | IndexOutOfBoundsException e) {
      throw new InvalidMessageException("compressed_blocks is malformed: %s", e);
    }
  }
}
