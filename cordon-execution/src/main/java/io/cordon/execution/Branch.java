package io.cordon.execution;

import java.nio.ByteBuffer;

/** Divides its entries by the bit of the key hash whose index is the branch's depth. */
final class Branch extends TrieNode {
  final TrieNode left;
  final TrieNode right;

  Branch(TrieNode left, TrieNode right) {
    super(
        StateHashes.computeHash(StateHashes.BRANCH_TAG, encodeSummaries(left, right)),
        left.entryCount + right.entryCount,
        left.byteCount + right.byteCount,
        Math.min(left.minExpiryMs, right.minExpiryMs));
    this.left = left;
    this.right = right;
  }

  static byte[] encodeSummaries(TrieNode left, TrieNode right) {
    ByteBuffer summaries = ByteBuffer.allocate(2 * SUMMARY_BYTES);
    left.writeSummary(summaries);
    right.writeSummary(summaries);
    return summaries.array();
  }
}
