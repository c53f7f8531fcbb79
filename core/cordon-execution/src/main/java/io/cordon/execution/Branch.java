package io.cordon.execution;

import org.jspecify.annotations.Nullable;

/** Divides its entries by the bit of the key hash whose index is the branch's depth. */
sealed class Branch extends TrieNode permits DirectoryNode {
  volatile @Nullable TrieNode left;
  volatile @Nullable TrieNode right;

  Branch(TrieNode left, TrieNode right) {
    this(
        StateHashes.computeHash(StateHashes.BRANCH_TAG, encodeSummaries(left, right)), left, right);
  }

  Branch(byte[] hash, TrieNode left, TrieNode right) {
    super(
        hash,
        /* hashOffset= */ 0,
        left.entryCount + right.entryCount,
        left.byteCount + right.byteCount,
        Math.min(left.minExpiryMs, right.minExpiryMs));
    this.left = left;
    this.right = right;
  }

  Branch(byte[] summaries, int hashOffset, long entryCount, long byteCount, long minExpiryMs) {
    super(summaries, hashOffset, entryCount, byteCount, minExpiryMs);
  }

  /** Returns a node for the same position. This node must have been loaded. */
  TrieNode replaceChildren(TrieNode newLeft, TrieNode newRight) {
    return new Branch(newLeft, newRight);
  }

  @Nullable TrieNode getChild(boolean isRight) {
    return isRight ? right : left;
  }

  @Override
  boolean isLoaded() {
    return left != null;
  }

  @Override
  void copyContent(TrieNode loadedCopy) {
    left = ((Branch) loadedCopy).left;
    right = ((Branch) loadedCopy).right;
  }

  @Override
  void dropContent() {
    left = null;
    right = null;
  }

  static byte[] encodeSummaries(TrieNode left, TrieNode right) {
    byte[] summaries = new byte[2 * SUMMARY_BYTES];
    left.writeSummary(summaries, 0);
    right.writeSummary(summaries, SUMMARY_BYTES);
    return summaries;
  }
}
