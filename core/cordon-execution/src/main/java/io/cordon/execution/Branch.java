package io.cordon.execution;

import org.jspecify.annotations.Nullable;

/**
 * Divides its entries by the bit of the key hash whose index is the branch's depth. Its content is
 * two nodes or, where it starts a record of an object in a stored state, a {@link PackedGroup}.
 */
sealed class Branch extends TrieNode permits DirectoryNode {
  volatile @Nullable TrieNode left;
  volatile @Nullable TrieNode right;
  volatile @Nullable PackedGroup group;

  Branch(TrieNode left, TrieNode right) {
    this(StateHashes.hashBranch(left, right), /* hashOffset= */ 0, left, right);
  }

  Branch(byte[] bytes, int hashOffset, TrieNode left, TrieNode right) {
    super(
        bytes,
        hashOffset,
        left.entryCount + right.entryCount,
        left.byteCount + right.byteCount,
        Math.min(left.minExpiryMs, right.minExpiryMs));
    this.left = left;
    this.right = right;
  }

  Branch(byte[] summaries, int hashOffset, long entryCount, long byteCount, long minExpiryMs) {
    super(summaries, hashOffset, entryCount, byteCount, minExpiryMs);
  }

  Branch(byte[] summary, PackedGroup group) {
    super(
        summary,
        /* hashOffset= */ 0,
        BigEndian.readLong(summary, ENTRY_COUNT_OFFSET),
        BigEndian.readLong(summary, BYTE_COUNT_OFFSET),
        BigEndian.readLong(summary, MIN_EXPIRY_OFFSET));
    this.group = group;
  }

  /** Returns a node for the same position. This node must have been loaded. */
  TrieNode replaceChildren(TrieNode newLeft, TrieNode newRight) {
    return new Branch(newLeft, newRight);
  }

  /** For a packed group, each call creates the nodes of half of it. */
  @Nullable TrieNode getChild(boolean isRight) {
    TrieNode child = isRight ? right : left;
    return child == null && group instanceof PackedGroup packed
        ? packed.expandSlot(getChildSlot(isRight))
        : child;
  }

  /** As {@link #getChild}, but the result need not have content. */
  @Nullable TrieNode getChildSummary(boolean isRight) {
    TrieNode child = isRight ? right : left;
    return child == null && group instanceof PackedGroup packed
        ? packed.getSummaryNode(getChildSlot(isRight))
        : child;
  }

  /**
   * Returns the content of a stored state's branch that starts a record, and packs it if needed.
   */
  @Nullable PackedGroup findGroup() {
    if (group instanceof PackedGroup packed) {
      return packed;
    }
    if (!(left instanceof TrieNode leftChild && right instanceof TrieNode rightChild)) {
      return group;
    }
    PackedGroup packed = PackedGroup.packNodes(this, leftChild, rightChild);
    setGroup(packed);
    return packed;
  }

  /** The group comes first, so a reader that misses the nodes finds it. */
  void setGroup(PackedGroup packed) {
    group = packed;
    left = null;
    right = null;
  }

  @Override
  boolean isLoaded() {
    return left != null || group != null;
  }

  @Override
  void copyContent(TrieNode loadedCopy) {
    Branch source = (Branch) loadedCopy;
    left = source.left;
    right = source.right;
    group = source.group;
  }

  @Override
  void dropContent() {
    left = null;
    right = null;
    group = null;
  }

  static byte[] encodeSummaries(TrieNode left, TrieNode right) {
    byte[] summaries = new byte[2 * SUMMARY_BYTES];
    left.writeSummary(summaries, 0);
    right.writeSummary(summaries, SUMMARY_BYTES);
    return summaries;
  }

  private static int getChildSlot(boolean isRight) {
    return 2 * NodeRecord.TOP_SLOT + (isRight ? 1 : 0);
  }
}
