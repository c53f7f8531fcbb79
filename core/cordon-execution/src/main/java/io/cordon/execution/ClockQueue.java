package io.cordon.execution;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Unloads the nodes beyond its capacity in CLOCK order. The {@link NodeCache} guards it. */
final class ClockQueue {
  /** A node object and a reference to it. */
  private static final int NODE_BYTES = 92;

  private static final int ARRAY_HEADER_BYTES = 16;

  final byte id;
  final long capacityBytes;
  private final ArrayDeque<TrieNode> queue = new ArrayDeque<>();
  private long usedBytes;
  private long maxUsedBytes;

  /** The nodes in {@link #queue} that are already unloaded. */
  private int unloadedCount;

  ClockQueue(int id, long capacityBytes) {
    this.id = (byte) id;
    this.capacityBytes = capacityBytes;
    maxUsedBytes = capacityBytes;
  }

  /** The limit applies from the next added node, and never exceeds the capacity. */
  void limitUsedBytes(long limitBytes) {
    maxUsedBytes = Math.min(capacityBytes, limitBytes);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Makes {@code node}, which starts a record that its store has, evictable. */
  void addNode(TrieNode node, int depth) {
    if (node.isStored()) {
      return;
    }
    node.cachedBytes = (char) (NODE_BYTES + countContentBytes(node, depth));
    usedBytes += node.cachedBytes;
    // Only a second access protects a node, so that one-time reads do not displace the busy nodes.
    node.referenced = false;
    if (node.queueId == id) {
      unloadedCount--;
    } else {
      node.queueId = id;
      queue.addLast(node);
    }
    evictNodes();
  }

  /** Unloads {@code node} now if it is evictable. */
  void removeNode(TrieNode node) {
    if (node.cachedBytes == 0) {
      return;
    }
    unloadNode(node);
    if (++unloadedCount > queue.size() / 4) {
      queue.forEach(queuedNode -> queuedNode.queueId = queuedNode.cachedBytes == 0 ? 0 : id);
      queue.removeIf(queuedNode -> queuedNode.queueId == 0);
      unloadedCount = 0;
    }
  }

  private void evictNodes() {
    while (usedBytes > maxUsedBytes && queue.pollFirst() instanceof TrieNode node) {
      if (node.cachedBytes == 0) {
        node.queueId = 0;
        unloadedCount--;
      } else if (node.referenced) {
        node.referenced = false;
        queue.addLast(node);
      } else {
        node.queueId = 0;
        unloadNode(node);
      }
    }
  }

  private void unloadNode(TrieNode node) {
    node.dropContent();
    usedBytes -= node.cachedBytes;
    node.cachedBytes = 0;
  }

  private static int countContentBytes(TrieNode node, int depth) {
    return node instanceof Branch branch
        ? countChildBytes(branch.left, depth + 1) + countChildBytes(branch.right, depth + 1)
        : ARRAY_HEADER_BYTES + (int) node.byteCount;
  }

  private static int countChildBytes(@Nullable TrieNode child, int depth) {
    return child == null || NodeRecord.startsRecord(child, depth)
        ? NODE_BYTES
        : NODE_BYTES + countContentBytes(child, depth);
  }
}
