package io.cordon.execution;

/**
 * Bounds the heap that the stored nodes of a host's states take. It is thread-safe.
 *
 * <p>There is no lookup: a parent points to its loaded children, as in a state without a store, so
 * a hit costs nothing. The cache lists the top node of each loaded {@link NodeRecord}. Nodes that
 * are not written yet, and each state's root record, are not listed.
 *
 * <p>Only the groups near the root stay for long. Loading another record again costs less than the
 * collector takes to promote, mark and compact its nodes, so those stay for about one batch. See
 * journal/copy-cost.md.
 */
public final class NodeCache {
  private static final int MAX_UPPER_GROUP_DEPTH = 2 * NodeRecord.GROUP_LEVELS;

  /** Holds the records of about 400 keys between their lookup and their update. */
  private static final long MAX_RECENT_BYTES = 2 << 20;

  private final ClockQueue upperGroups;
  private final ClockQueue recentRecords;

  public NodeCache(long capacityBytes) {
    long recentBytes = Math.min(MAX_RECENT_BYTES, capacityBytes - capacityBytes / 7);
    recentRecords = new ClockQueue(recentBytes);
    upperGroups = new ClockQueue(capacityBytes - recentBytes);
  }

  public synchronized long getUsedBytes() {
    return upperGroups.getUsedBytes() + recentRecords.getUsedBytes();
  }

  /** Gives {@code node} the content of {@code loadedCopy}, unless another thread has loaded it. */
  synchronized void loadNode(TrieNode node, TrieNode loadedCopy, int depth) {
    if (!node.isLoaded()) {
      node.copyContent(loadedCopy);
      addNode(node, depth);
    }
  }

  /** Makes {@code node}, which starts a record that its store has, evictable. */
  synchronized void addNode(TrieNode node, int depth) {
    selectQueue(node, depth).addNode(node, depth);
  }

  /** Unloads {@code node} now if it is evictable. */
  synchronized void removeNode(TrieNode node, int depth) {
    selectQueue(node, depth).removeNode(node);
  }

  private ClockQueue selectQueue(TrieNode node, int depth) {
    return node instanceof Branch && depth <= MAX_UPPER_GROUP_DEPTH ? upperGroups : recentRecords;
  }
}
