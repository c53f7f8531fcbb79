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
  private final StateHashes hashes = StateHashes.getThreadInstance();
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
    return start < end || chargePurge(node, expiredUntilMs)
        ? rewriteNode(node, path, depth, start, end, expiredUntilMs)
        : node;
  }

  private boolean mayPurge(long minExpiryMs, long expiredUntilMs) {
    return purgeUnits > 0 && minExpiryMs <= expiredUntilMs - purgeDelayMs;
  }

  /** Returns whether a node without a write is purged, and if so charges for it. */
  private boolean chargePurge(TrieNode node, long expiredUntilMs) {
    if (node.entryCount == 0 || !mayPurge(node.minExpiryMs, expiredUntilMs)) {
      return false;
    }
    purgeUnits -= TrieCodec.LEVEL_BYTES;
    if (TrieNode.fitsPage(node.entryCount, node.byteCount)) {
      purgeUnits -= node.byteCount + TrieNode.PAGE_BYTES;
    }
    return true;
  }

  private TrieNode rewriteNode(
      TrieNode node, KeyHash path, int depth, int start, int end, long expiredUntilMs) {
    if (node instanceof Branch branch && reader.store != null) {
      PackedGroup draft = reader.openGroup(branch, path, depth).copyAsDraft();
      reader.markReplaced(branch);
      rewriteBranch(draft, NodeRecord.TOP_SLOT, path, depth, start, end, expiredUntilMs);
      return draft.createNode();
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
    reader.markReplaced(node);
    return buildSubtree(mergeBuffer, depth, 0, mergedBytes);
  }

  /** As {@link #updateNode}, within the draft of a stored state's group. */
  private void updateSlot(
      PackedGroup draft,
      int slot,
      KeyHash path,
      int depth,
      int start,
      int end,
      long expiredUntilMs) {
    if (start == end
        && !(mayPurge(draft.getMinExpiryMs(slot), expiredUntilMs)
            && chargePurge(draft.getSummaryNode(slot), expiredUntilMs))) {
      return;
    }
    if (draft.isBranch(slot)) {
      rewriteBranch(draft, slot, path, depth, start, end, expiredUntilMs);
    } else {
      draft.setSubtree(
          slot, rewriteNode(draft.getChild(slot), path, depth, start, end, expiredUntilMs));
    }
  }

  /** As {@link #updateChildren}, within the draft of a stored state's group. */
  private void rewriteBranch(
      PackedGroup draft,
      int slot,
      KeyHash path,
      int depth,
      int start,
      int end,
      long expiredUntilMs) {
    reader.recordSlot(draft, slot);
    int middle = findFirstRightKey(depth, start, end);
    int left = 2 * slot;
    int right = left + 1;
    updateSlot(
        draft, left, path, depth + 1, start, middle, depth == 0 ? horizonMs : expiredUntilMs);
    updateSlot(draft, right, path.setBit(depth), depth + 1, middle, end, expiredUntilMs);
    if (!draft.hashBranch(slot, hashes)) {
      draft.setSubtree(
          slot, joinChildren(draft.getChild(left), draft.getChild(right), path, depth));
    }
  }

  private int findFirstRightKey(int depth, int start, int end) {
    int middle = start;
    while (middle < end && !keys[middle].isBitSet(depth)) {
      middle++;
    }
    return middle;
  }

  private TrieNode updateChildren(
      TrieNode left,
      TrieNode right,
      KeyHash path,
      int depth,
      int start,
      int end,
      long expiredUntilMs) {
    int middle = findFirstRightKey(depth, start, end);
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
