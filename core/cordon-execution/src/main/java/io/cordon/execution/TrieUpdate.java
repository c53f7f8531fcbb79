package io.cordon.execution;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;

/**
 * Applies a set of writes in one copy-on-write pass, so that each changed node is hashed once.
 *
 * <p>Every page that is written loses its expired entries. The pass also purges other pages that
 * have an entry which expired {@code purgeDelayMs} ago, from left to right, until its purge budget
 * is spent. What it opens depends only on summaries, so it behaves the same on a full state and on
 * one decoded from a proof. Service entries expire by {@code horizonMs}, and deduplication entries
 * by {@code logTimeMs}.
 */
final class TrieUpdate {
  /** More writes than this into an empty page are divided before they are packed. */
  private static final int MAX_PACKED_WRITES = 64;

  private final TrieReader reader;
  private final KeyHash[] keys;
  private final Entry[] entries;
  private final long logTimeMs;
  private final long horizonMs;
  private final long purgeDelayMs;
  private long purgeUnits;

  /** Holds one merged page at a time, and stays in the processor's cache. */
  private byte[] mergeBuffer = new byte[0];

  TrieUpdate(
      TrieReader reader,
      NavigableMap<KeyHash, Entry> writes,
      long logTimeMs,
      long horizonMs,
      long purgeDelayMs,
      long purgeUnits) {
    this.reader = reader;
    this.keys = writes.keySet().toArray(new KeyHash[0]);
    this.entries = writes.values().toArray(new Entry[0]);
    this.logTimeMs = logTimeMs;
    this.horizonMs = horizonMs;
    this.purgeDelayMs = purgeDelayMs;
    this.purgeUnits = purgeUnits;
  }

  TrieNode updateRoot(TrieNode root) {
    return updateNode(root, KeyHash.ZERO, 0, 0, keys.length, logTimeMs);
  }

  /** Is negative if the last page exceeded the budget. */
  long getRemainingPurgeUnits() {
    return purgeUnits;
  }

  /** Applies the writes from index {@code start} up to, and excluding, {@code end}. */
  private TrieNode updateNode(
      TrieNode node, KeyHash path, int depth, int start, int end, long expiredUntilMs) {
    if (start == end) {
      if (node.entryCount == 0
          || purgeUnits <= 0
          || node.minExpiryMs > expiredUntilMs - purgeDelayMs) {
        return node;
      }
      purgeUnits -= TrieCodec.LEVEL_BYTES;
      if (TrieNode.fitsPage(node.entryCount, node.byteCount)) {
        purgeUnits -= node.byteCount + TrieNode.PAGE_BYTES;
      }
    }
    if (node instanceof Branch branch) {
      TrieNode left = reader.openChild(branch, /* isRight= */ false, path, depth);
      TrieNode right = reader.openChild(branch, /* isRight= */ true, path, depth);
      return updateChildren(left, right, path, depth, start, end, expiredUntilMs);
    }
    if (node.entryCount == 0 && end - start > MAX_PACKED_WRITES) {
      return updateChildren(Page.EMPTY, Page.EMPTY, path, depth, start, end, expiredUntilMs);
    }
    int mergedBytes = mergeEntries(reader.openPage((Page) node, path, depth), start, end);
    return buildSubtree(mergeBuffer, depth, 0, mergedBytes);
  }

  private TrieNode updateChildren(
      TrieNode left,
      TrieNode right,
      KeyHash path,
      int depth,
      int start,
      int end,
      long expiredUntilMs) {
    int middle = start;
    while (middle < end && !keys[middle].isBitSet(depth)) {
      middle++;
    }
    TrieNode newLeft =
        updateNode(left, path, depth + 1, start, middle, depth == 0 ? horizonMs : expiredUntilMs);
    TrieNode newRight =
        updateNode(right, path.setBit(depth), depth + 1, middle, end, expiredUntilMs);
    return joinChildren(newLeft, newRight, path, depth);
  }

  /** Opens at most {@link TrieNode#PAGE_BYTES}: a page beside an empty one moves up unopened. */
  private TrieNode joinChildren(TrieNode left, TrieNode right, KeyHash path, int depth) {
    if (!TrieNode.fitsPage(left.entryCount + right.entryCount, left.byteCount + right.byteCount)) {
      return new Branch(left, right);
    }
    if (left.entryCount == 0 || right.entryCount == 0) {
      return left.entryCount == 0
          ? reader.detachPage((Page) right, path.setBit(depth), depth + 1)
          : reader.detachPage((Page) left, path, depth + 1);
    }
    return Page.wrapEntries(
        ByteBuffer.allocate((int) (left.byteCount + right.byteCount))
            .put(reader.openPage((Page) left, path, depth + 1))
            .put(reader.openPage((Page) right, path.setBit(depth), depth + 1))
            .array());
  }

  /** Fills {@code mergeBuffer}, and returns the number of bytes. */
  private int mergeEntries(byte[] page, int start, int end) {
    int capacity = page.length;
    for (int i = start; i < end; i++) {
      capacity += Page.ENTRY_HEADER_BYTES + entries[i].value().length;
    }
    if (capacity > mergeBuffer.length) {
      mergeBuffer = new byte[Math.max(capacity, TrieNode.PAGE_BYTES * 5 / 4)];
    }
    ByteBuffer merged = ByteBuffer.wrap(mergeBuffer);
    // The entries from runStart to offset are kept, and are not copied yet.
    int runStart = 0;
    int offset = 0;
    int index = start;
    while (offset < page.length || index < end) {
      int order = index == end ? -1 : compareEntry(page, offset, keys[index]);
      if (order < 0
          && (KeyHash.isServiceKey(page, offset) ? horizonMs : logTimeMs)
              < Page.getExpiryMs(page, offset)) {
        offset = Page.getEntryEnd(page, offset);
        continue;
      }
      merged.put(page, runStart, offset - runStart);
      if (order <= 0) {
        offset = Page.getEntryEnd(page, offset);
      }
      runStart = offset;
      if (order >= 0) {
        if (entries[index].isVisible(keys[index].isServiceKey() ? horizonMs : logTimeMs)) {
          Page.writeEntry(merged, keys[index], entries[index]);
        }
        index++;
      }
    }
    return merged.put(page, runStart, offset - runStart).position();
  }

  /** The end of the page sorts after every key. */
  private static int compareEntry(byte[] page, int offset, KeyHash key) {
    return offset == page.length ? 1 : -key.compareToEncoded(page, offset);
  }

  private static TrieNode buildSubtree(byte[] packed, int depth, int start, int end) {
    if (end - start <= TrieNode.PAGE_BYTES || Page.getEntryEnd(packed, start) == end) {
      return Page.wrapEntries(Arrays.copyOfRange(packed, start, end));
    }
    int middle = start;
    while (middle < end && !KeyHash.readHash(packed, middle).isBitSet(depth)) {
      middle = Page.getEntryEnd(packed, middle);
    }
    return new Branch(
        buildSubtree(packed, depth + 1, start, middle),
        buildSubtree(packed, depth + 1, middle, end));
  }
}
