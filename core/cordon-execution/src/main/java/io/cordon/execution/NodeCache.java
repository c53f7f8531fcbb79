package io.cordon.execution;

/**
 * Bounds the heap that the stored nodes of a host's states take. It is thread-safe.
 *
 * <p>There is no lookup: a parent points to its loaded children, as in a state without a store, so
 * a hit costs nothing. The cache lists the top node of each loaded {@link NodeRecord}. Nodes that
 * are not written yet, and each state's root record, are not listed.
 *
 * <p>Only the groups near the root, and the states that are {@link #isHot hot}, stay for long.
 * Loading another record again costs less than the collector takes to promote, mark and compact its
 * nodes, so those stay for about one batch. See journal/copy-cost.md.
 */
public final class NodeCache {
  private static final int MAX_UPPER_GROUP_DEPTH = 2 * NodeRecord.GROUP_LEVELS;

  /** Holds the records of about 400 keys between their lookup and their update. */
  private static final long MAX_RECENT_BYTES = 2 << 20;

  private static final double HEAP_BYTES_PER_STATE_BYTE = 1.2;

  /** Leaves room for all states to be hot. */
  private static final double MAX_RETAINED_BYTES_PER_STATE_BYTE = 1.4;

  private static final long MIN_RETAINED_LIMIT_BYTES = 8 << 20;

  private final ClockQueue retainedRecords;
  private final ClockQueue recentRecords;
  private long writtenCount;

  public NodeCache(long capacityBytes) {
    long recentBytes = Math.min(MAX_RECENT_BYTES, capacityBytes - capacityBytes / 7);
    recentRecords = new ClockQueue(/* id= */ 1, recentBytes);
    retainedRecords = new ClockQueue(/* id= */ 2, capacityBytes - recentBytes);
  }

  public synchronized long getUsedBytes() {
    return retainedRecords.getUsedBytes() + recentRecords.getUsedBytes();
  }

  /**
   * Limits the cache to what states of {@code stateBytes} in total need. Only eviction removes the
   * nodes of deleted copies and of old versions, so they would otherwise fill the capacity.
   */
  public synchronized void setStateBytes(long stateBytes) {
    retainedRecords.limitUsedBytes(
        Math.max(
            MIN_RETAINED_LIMIT_BYTES, (long) (stateBytes * MAX_RETAINED_BYTES_PER_STATE_BYTE)));
  }

  /** Gives {@code node} the content of {@code loadedCopy}, unless another thread has loaded it. */
  synchronized void loadNode(TrieNode node, TrieNode loadedCopy, int depth, boolean isHot) {
    if (!node.isLoaded()) {
      node.copyContent(loadedCopy);
      addNode(node, depth, isHot);
    }
  }

  /** Makes {@code node}, which starts a record that its store has, evictable. */
  synchronized void addNode(TrieNode node, int depth, boolean isHot) {
    selectQueue(node, isHot || isUpperGroup(node, depth)).addNode(node, depth);
  }

  /** Unloads {@code node} now if it is evictable. */
  synchronized void removeNode(TrieNode node) {
    selectQueue(node, /* isRetained= */ false).removeNode(node);
  }

  /** Returns the number of nodes that all states have written, with these. */
  synchronized long addWrittenCount(long nodeCount) {
    writtenCount += nodeCount;
    return writtenCount;
  }

  /**
   * Returns whether a state fits its {@code writeShare} of the cache, so that all hot states fit
   * together.
   */
  boolean isHot(long stateBytes, double writeShare) {
    return stateBytes * HEAP_BYTES_PER_STATE_BYTE <= writeShare * retainedRecords.capacityBytes;
  }

  static boolean isUpperGroup(TrieNode node, int depth) {
    return node instanceof Branch && depth <= MAX_UPPER_GROUP_DEPTH;
  }

  /** A removed node stays in its queue for a while, and returns to that one. */
  private ClockQueue selectQueue(TrieNode node, boolean isRetained) {
    return (node.queueId == 0 ? isRetained : node.queueId == retainedRecords.id)
        ? retainedRecords
        : recentRecords;
  }
}
