package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One copy's states in a {@link PageStore}. They load their nodes on demand, through a {@link
 * NodeCache}, and verify each against its parent. It is thread-safe, and every method can block.
 *
 * <p>A written state is readable until its version is deleted. A state that execution derived
 * between two written ones is readable while both exist, and one derived from the last while that
 * exists. A later read gives the right answer or throws {@link StateReadException}.
 */
public final class StoredStates {
  private static final double WRITE_SHARE_WEIGHT = 0.25;

  final PageStore store;
  private final NodeCache cache;
  private final TrieReader reader = new TrieReader(this);
  private final AtomicLong failedReadCount = new AtomicLong();

  /** A moving average of this copy's share of the records that the host writes. */
  private volatile double writeShare;

  private long lastHostWrittenCount;
  private volatile boolean hot;

  public StoredStates(PageStore store, NodeCache cache) {
    this.store = store;
    this.cache = cache;
  }

  /**
   * Returns a written state, or the empty one, after reading at most one record.
   *
   * @throws StateReadException if that record is unreadable or the store lacks the version
   */
  public ObjectState openState(ByteString root) {
    TrieNode rootNode =
        ObjectState.EMPTY.hasRoot(root) ? Page.EMPTY : readNode(NodePosition.ROOT, root);
    hot = cache.isHot(rootNode.byteCount, writeShare);
    return new ObjectState(rootNode, reader);
  }

  /**
   * Makes {@code state} durable, and returns the state to continue with. That is {@code state}
   * itself if it derives from {@link #openState}; its new nodes, which later states share, then
   * become evictable. Any other state stays as it is.
   */
  public synchronized ObjectState writeState(ObjectState state) throws IOException {
    store.writeVersion(state.getRootSubtree());
    if (state.reader.store != this || state.reader.object != Directories.NO_OBJECT) {
      return openState(state.getRoot());
    }
    int rootDepth = getRootDepth(state.rootNode);
    int recordCount = 1 + releaseDescendants(state.rootNode, rootDepth);
    rebaseGroup(state.rootNode);
    updateHotness(state.rootNode, recordCount);
    return state;
  }

  /** Returns the number of reads that suggest damage. It does not block. */
  public long getFailedReadCount() {
    return failedReadCount.get();
  }

  /**
   * Gives {@code node} the content of {@code loadedCopy}, if the cache retains it. It is at {@code
   * depth} of its object or of the directory.
   */
  void offerContent(TrieNode node, TrieNode loadedCopy, int depth) {
    if (hot || NodeCache.isUpperGroup(node, depth)) {
      cache.loadNode(node, loadedCopy);
    }
  }

  void unloadNode(TrieNode node) {
    cache.removeNode(node);
  }

  /** Makes the next read of {@code group} search for its record, whose children have moved. */
  void discardLocators(TrieNode group) {
    if (group.cachedBytes != 0) {
      group.setLocator(0);
      cache.removeNode(group);
    }
  }

  /** Returns a loaded copy of {@code node}, or null unless its locator leads to its hash. */
  @Nullable TrieNode readFromLocator(TrieNode node) {
    try {
      long locator = node.locator;
      TrieNode loadedCopy = null;
      if (locator != 0 && node instanceof Page page) {
        loadedCopy =
            store.readEntriesAt(locator) instanceof byte[] entries
                ? page.hashEntries(entries)
                : null;
      } else if (locator != 0 && store.readRecordAt(locator) instanceof NodeRecord nodeRecord) {
        loadedCopy = nodeRecord.decodeNode();
      }
      if (loadedCopy == null || !loadedCopy.equals(node)) {
        return null;
      }
      loadedCopy.setLocator(locator);
      return loadedCopy;
    } catch (IOException | RuntimeException _) {
      // Only the search by position can tell a moved record from a damaged one.
      return null;
    }
  }

  /** Returns a loaded node that the cache does not list. */
  TrieNode readNode(NodePosition position, ByteString hash) {
    return readNode(position, hash, /* bypassesCaches= */ false);
  }

  TrieNode readNode(NodePosition position, ByteString hash, boolean bypassesCaches) {
    try {
      NodeRecord nodeRecord =
          bypassesCaches
              ? store.readUncachedRecord(position, hash)
              : store.readRecord(position, hash);
      TrieNode node = nodeRecord.decodeNode();
      if (!node.getHash().equals(hash)) {
        throw new IOException("the record does not have the hash " + Digests.formatHex(hash));
      }
      return node;
    } catch (IOException | RuntimeException e) {
      if (!(e instanceof MissingRecordException)) {
        failedReadCount.incrementAndGet();
      }
      throw new StateReadException(position, e);
    }
  }

  /** The cache counts depths from an object's root. */
  private static int getRootDepth(TrieNode root) {
    return root instanceof DirectoryNode ? -DirectoryNode.LEVELS : 0;
  }

  /** Makes the records of a written subtree evictable or unloads them, and counts the new ones. */
  private int releaseSubtree(@Nullable TrieNode node, int depth) {
    if (node == null || node.entryCount == 0 || node.isStored()) {
      return 0;
    }
    int descendantCount = releaseDescendants(node, depth);
    if (!NodeRecord.startsRecord(node, depth)) {
      return descendantCount;
    }
    if (!node.isReplaced() && (hot || NodeCache.isUpperGroup(node, depth))) {
      rebaseGroup(node);
      cache.addNode(node);
    } else {
      node.dropContent();
    }
    return descendantCount + 1;
  }

  private int releaseDescendants(TrieNode node, int depth) {
    if (node instanceof DirectoryNode directory) {
      return releaseSubtree(directory.left, depth + 1) + releaseSubtree(directory.right, depth + 1);
    }
    int recordCount = 0;
    if (node instanceof Branch branch && branch.findGroup() instanceof PackedGroup group) {
      for (int start = 0; start < NodeRecord.MAX_CHILD_COUNT; start++) {
        recordCount +=
            releaseSubtree(group.findChangedChild(start), depth + NodeRecord.GROUP_LEVELS);
      }
    }
    return recordCount;
  }

  private static void rebaseGroup(TrieNode node) {
    if (node instanceof Branch branch
        && branch.group instanceof PackedGroup group
        && group.rebaseOnWrittenRecord() instanceof PackedGroup rebased) {
      branch.group = rebased;
    }
  }

  /** A hot state stays so down to half of the share, because loading it again is expensive. */
  private void updateHotness(TrieNode root, int writtenCount) {
    long hostWrittenCount = cache.addWrittenCount(writtenCount);
    double share = (double) writtenCount / Math.max(1, hostWrittenCount - lastHostWrittenCount);
    lastHostWrittenCount = hostWrittenCount;
    writeShare = writeShare + WRITE_SHARE_WEIGHT * (share - writeShare);
    boolean wasHot = hot;
    hot = cache.isHot(root.byteCount, wasHot ? 2 * writeShare : writeShare);
    if (wasHot && !hot) {
      removeLowerNodes(root, getRootDepth(root));
    }
  }

  private void removeLowerNodes(@Nullable TrieNode node, int depth) {
    if (node instanceof DirectoryNode directory) {
      removeLowerNodes(directory.left, depth + 1);
      removeLowerNodes(directory.right, depth + 1);
    } else if (node instanceof Branch branch && branch.group instanceof PackedGroup group) {
      for (int start = 0; start < NodeRecord.MAX_CHILD_COUNT; start++) {
        removeLowerNodes(group.findChildNode(start), depth + NodeRecord.GROUP_LEVELS);
      }
    }
    if (node != null && !NodeCache.isUpperGroup(node, depth)) {
      cache.removeNode(node);
    }
  }
}
