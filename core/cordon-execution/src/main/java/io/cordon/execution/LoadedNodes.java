package io.cordon.execution;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The records that one batch has read, between their lookup and their update. They die with the
 * batch, so the collector never copies them. It is thread-safe.
 */
final class LoadedNodes {
  /** Holds the records of about 2,500 keys. Beyond this, some are read twice. */
  private static final long MAX_BYTES = 8 << 20;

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
    usedBytes += NodeCache.countRecordBytes(loadedCopy);
    nodes.put(loadedCopy, loadedCopy);
  }
}
