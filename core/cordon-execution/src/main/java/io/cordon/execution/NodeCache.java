package io.cordon.execution;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the stored nodes of a host's states take, by unloading them in CLOCK order.
 * It is thread-safe.
 *
 * <p>There is no lookup: a parent points to its loaded children, as in a state without a store, so
 * a hit costs nothing. The cache lists the top node of each loaded {@link NodeRecord}. Nodes that
 * are not written yet, and each state's root record, are not listed.
 *
 * <p>It retains only the groups near each root, and the states that are {@link #isHot hot}. Loading
 * another record again costs less than the collector takes to promote, mark and compact it. See
 * journal/cheap-copy.md.
 */
public final class NodeCache {
  /** A node object and a reference to it. */
  private static final int NODE_BYTES = 92;

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int MAX_UPPER_GROUP_DEPTH = 2 * NodeRecord.GROUP_LEVELS;

  private static final long MAX_ALWAYS_HOT_BYTES = 1 << 20;
  private static final double HEAP_BYTES_PER_STATE_BYTE = 1.3;

  /** Leaves room for all states to be hot. */
  private static final double MAX_RETAINED_BYTES_PER_STATE_BYTE = 1.4;

  private static final long MIN_RETAINED_LIMIT_BYTES = 8 << 20;

  private final long capacityBytes;
  private final ArrayDeque<TrieNode> queue = new ArrayDeque<>();

  private long usedBytes;
  private long maxUsedBytes;
  private long writtenCount;

  /** The nodes in {@link #queue} that are already unloaded. */
  private int unloadedCount;

  public NodeCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    maxUsedBytes = capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /**
   * Limits the cache to what states of {@code stateBytes} in total need. Only eviction removes the
   * nodes of deleted copies, so they would otherwise fill the capacity.
   */
  public synchronized void setStateBytes(long stateBytes) {
    long neededBytes = (long) (stateBytes * MAX_RETAINED_BYTES_PER_STATE_BYTE);
    maxUsedBytes = Math.min(capacityBytes, Math.max(MIN_RETAINED_LIMIT_BYTES, neededBytes));
  }

  /** Returns whether {@code node} is worth its memory in a state that is not hot. */
  static boolean isUpperGroup(TrieNode node, int depth) {
    return node instanceof Branch && depth <= MAX_UPPER_GROUP_DEPTH;
  }

  /**
   * Returns whether a state is small, or fits its {@code writeShare} of the cache, so that all hot
   * states fit together.
   */
  boolean isHot(long stateBytes, double writeShare) {
    return stateBytes <= MAX_ALWAYS_HOT_BYTES
        || stateBytes * HEAP_BYTES_PER_STATE_BYTE <= writeShare * capacityBytes;
  }

  /** Returns the number of records that all states have written, with these. */
  synchronized long addWrittenCount(long recordCount) {
    writtenCount += recordCount;
    return writtenCount;
  }

  /** Gives {@code node} the content of {@code loadedCopy}, unless another thread has loaded it. */
  synchronized void loadNode(TrieNode node, TrieNode loadedCopy) {
    if (!node.isLoaded()) {
      node.copyContent(loadedCopy);
      addNode(node);
    }
  }

  /** Makes {@code node}, which starts a record that its store has, evictable. */
  synchronized void addNode(TrieNode node) {
    if (node.isStored()) {
      return;
    }
    node.cachedBytes = (char) countRecordBytes(node);
    usedBytes += node.cachedBytes;
    // Only a second access protects a node, so that one-time reads do not displace the busy nodes.
    node.clearUsage();
    if (node.isQueued) {
      unloadedCount--;
    } else {
      node.isQueued = true;
      queue.addLast(node);
    }
    evictNodes();
  }

  /** Unloads {@code node} now if it is evictable. */
  synchronized void removeNode(TrieNode node) {
    if (node.cachedBytes == 0) {
      return;
    }
    unloadNode(node);
    if (++unloadedCount > queue.size() / 2) {
      queue.forEach(queuedNode -> queuedNode.isQueued = queuedNode.cachedBytes != 0);
      queue.removeIf(queuedNode -> !queuedNode.isQueued);
      unloadedCount = 0;
    }
  }

  private void evictNodes() {
    while (usedBytes > maxUsedBytes && queue.pollFirst() instanceof TrieNode node) {
      if (node.cachedBytes == 0) {
        node.isQueued = false;
        unloadedCount--;
      } else if (node.isReferenced()) {
        node.clearUsage();
        queue.addLast(node);
      } else {
        node.isQueued = false;
        unloadNode(node);
      }
    }
  }

  private void unloadNode(TrieNode node) {
    node.dropContent();
    usedBytes -= node.cachedBytes;
    node.cachedBytes = 0;
  }

  /** Returns the heap of a loaded node that starts a record. */
  static int countRecordBytes(TrieNode node) {
    return NODE_BYTES + countContentBytes(node);
  }

  private static int countContentBytes(TrieNode node) {
    return switch (node) {
      case DirectoryNode directory ->
          countChildBytes(directory.left) + countChildBytes(directory.right);
      case Branch branch ->
          branch.findGroup() instanceof PackedGroup group ? group.getMemoryBytes() : 0;
      case Page page -> ARRAY_HEADER_BYTES + (int) page.byteCount;
    };
  }

  private static int countChildBytes(@Nullable TrieNode child) {
    return child instanceof DirectoryNode directory && !directory.startsRecord()
        ? countRecordBytes(directory)
        : NODE_BYTES;
  }
}
