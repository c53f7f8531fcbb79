package io.cordon.execution;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The records that one batch has read, between their lookup and their update. They die with the
 * batch, so the collector never copies them. It is thread-safe.
 */
final class LoadedNodes {
  /** Only offline work reads more without a commit. It then reads some records twice. */
  private static final long MAX_BYTES = 4 << 20;

  private final Map<TrieNode, TrieNode> nodes = new HashMap<>();
  private long usedBytes;

  /** Returns a loaded node that equals {@code node}. */
  synchronized @Nullable TrieNode findCopy(TrieNode node) {
    return nodes.get(node);
  }

  synchronized void addCopy(TrieNode loadedCopy) {
    if (usedBytes > MAX_BYTES) {
      nodes.clear();
      usedBytes = 0;
    }
    usedBytes += loadedCopy instanceof Page ? loadedCopy.byteCount : TrieNode.PAGE_BYTES;
    nodes.put(loadedCopy, loadedCopy);
  }
}
