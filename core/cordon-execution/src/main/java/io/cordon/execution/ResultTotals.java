package io.cordon.execution;

/** The size and the earliest expiry of the stored results of one object, or of several. */
record ResultTotals(long byteCount, long minExpiryMs) {
  static final int BYTES = 2 * Long.BYTES;
  static final ResultTotals NONE = new ResultTotals(0, Entry.NEVER_EXPIRES);

  /**
   * Opens the root of an object's trie. A page above {@link TrieNode#PAGE_BYTES} is one entry, and
   * counts as the service's, because a batch has not paid for its proof.
   */
  static ResultTotals measureObject(TrieReader reader, TrieNode root) {
    if (root instanceof Branch branch) {
      TrieNode results = reader.openChildSummary(branch, /* isRight= */ true, KeyHash.ZERO, 0);
      return new ResultTotals(results.byteCount, results.minExpiryMs);
    }
    ResultTotals totals = NONE;
    if (root.byteCount <= TrieNode.PAGE_BYTES) {
      byte[] page = reader.openPage((Page) root, KeyHash.ZERO, 0);
      for (int offset = 0; offset < page.length; offset = Page.getEntryEnd(page, offset)) {
        if (!KeyHash.isServiceKey(page, offset)) {
          int entryBytes = Page.getEntryEnd(page, offset) - offset;
          totals = totals.addTotals(new ResultTotals(entryBytes, Page.getExpiryMs(page, offset)));
        }
      }
    }
    return totals;
  }

  static ResultTotals readTotals(byte[] bytes, int offset) {
    return new ResultTotals(
        BigEndian.readLong(bytes, offset), BigEndian.readLong(bytes, offset + Long.BYTES));
  }

  void writeTotals(byte[] output, int offset) {
    BigEndian.writeLong(output, offset, byteCount);
    BigEndian.writeLong(output, offset + Long.BYTES, minExpiryMs);
  }

  ResultTotals addTotals(ResultTotals other) {
    return new ResultTotals(byteCount + other.byteCount, Math.min(minExpiryMs, other.minExpiryMs));
  }
}
