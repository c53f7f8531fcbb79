package io.cordon.pages;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;

/**
 * Reads the records of sealed segments in blocks. Each version and each compaction pass appends its
 * records from left to right, so a traversal reads a few sequential runs. It is for one thread.
 */
final class BlockReader {
  private static final int BLOCK_BYTES = 32 << 10;

  /** Blocks overlap by this much, so that nearly every record lies within one. */
  private static final int OVERLAP_BYTES = 2 << 10;

  private static final int MAX_BLOCK_COUNT = 48;

  private record BlockKey(int segmentId, int offset) {}

  private final SegmentLog log;
  private final LinkedHashMap<BlockKey, byte[]> blocks = new LinkedHashMap<>();

  BlockReader(SegmentLog log) {
    this.log = log;
  }

  byte[] readRecord(RecordAddress address) throws IOException {
    int start = address.offset() % BLOCK_BYTES;
    BlockKey key = new BlockKey(address.segmentId(), address.offset() - start);
    byte[] block = blocks.get(key) instanceof byte[] cached ? cached : readBlock(key);
    blocks.putLast(key, block);
    if (blocks.size() > MAX_BLOCK_COUNT) {
      blocks.pollFirstEntry();
    }
    return start + address.length() <= block.length
        ? Arrays.copyOfRange(block, start, start + address.length())
        : log.readRecord(address);
  }

  /** An unreadable block is empty, because its bad sector may hold only garbage. */
  private byte[] readBlock(BlockKey key) {
    try {
      return log.readBlock(key.segmentId, key.offset, BLOCK_BYTES + OVERLAP_BYTES);
    } catch (IOException _) {
      return new byte[0];
    }
  }
}
