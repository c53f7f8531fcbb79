package io.cordon.pages;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of sealed segments in blocks. Each version and each compaction pass appends its
 * records from left to right, so a traversal advances through one sequential run for each. It is
 * for one thread.
 */
final class BlockReader {
  private static final int BLOCK_BYTES = 32 << 10;

  /** Blocks overlap by this much, so that nearly every record lies within one. */
  private static final int OVERLAP_BYTES = 2 << 10;

  /** Exceeds the number of versions between two passes, unless those are small. */
  private static final int MAX_BLOCK_COUNT = 256;

  private static final class Block {
    final byte[] bytes = new byte[BLOCK_BYTES + OVERLAP_BYTES];
    long key;
    int length;
  }

  private final SegmentLog log;
  private final LinkedHashMap<Long, Block> blocks =
      new LinkedHashMap<>(MAX_BLOCK_COUNT, 0.75f, /* accessOrder= */ true);
  private @Nullable Block lastBlock;

  BlockReader(SegmentLog log) {
    this.log = log;
  }

  byte[] readRecord(RecordAddress address) throws IOException {
    int start = address.offset() % BLOCK_BYTES;
    Block block = getBlock(address);
    return start + address.length() <= block.length
        ? Arrays.copyOfRange(block.bytes, start, start + address.length())
        : log.readRecord(address);
  }

  /** Appends the page at {@code address} to the relocated records, and returns its new address. */
  RecordAddress copyPage(RecordAddress address) throws IOException {
    int start = address.offset() % BLOCK_BYTES;
    Block block = getBlock(address);
    boolean isInBlock = start + address.length() <= block.length;
    return log.appendRecord(
        SegmentLog.Generation.RELOCATED,
        isInBlock ? block.bytes : log.readRecord(address),
        isInBlock ? start : 0,
        address.length(),
        /* isGroup= */ false);
  }

  private Block getBlock(RecordAddress address) {
    long key = (long) address.segmentId() << Integer.SIZE | address.offset() / BLOCK_BYTES;
    if (lastBlock == null || lastBlock.key != key) {
      lastBlock = blocks.get(key) instanceof Block cached ? cached : readBlock(address, key);
    }
    return lastBlock;
  }

  /** An unreadable block is empty, because its bad sector may hold only garbage. */
  private Block readBlock(RecordAddress address, long key) {
    // A group precedes its children in the traversal, so a run can still need its previous block.
    Block block = blocks.remove(key - 2);
    if (block == null) {
      block = blocks.size() < MAX_BLOCK_COUNT ? new Block() : blocks.pollFirstEntry().getValue();
    }
    block.key = key;
    try {
      int offset = address.offset() - address.offset() % BLOCK_BYTES;
      block.length = log.readBlock(address.segmentId(), offset, block.bytes);
    } catch (IOException _) {
      block.length = 0;
    }
    blocks.put(key, block);
    return block;
  }
}
