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
  private TrieNode lastWrittenRoot = Page.EMPTY;

  /** A moving average of this copy's share of the nodes that the host writes. */
  private double writeShare;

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
    return new ObjectState(
        ObjectState.EMPTY.hasRoot(root) ? Page.EMPTY : readNode(NodePosition.ROOT, root), reader);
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
    removeReplacedNodes(lastWrittenRoot, state.rootNode);
    updateHotness(
        state.rootNode,
        addWrittenNodes(state.rootNode, getRootDepth(state.rootNode), /* isRoot= */ true));
    lastWrittenRoot = state.rootNode;
    return state;
  }

  /** Returns the number of reads that suggest damage. It does not block. */
  public long getFailedReadCount() {
    return failedReadCount.get();
  }

  /**
   * Loads {@code node}, which is at {@code depth} of its object or of the directory, and returns a
   * copy whose content no eviction removes.
   */
  TrieNode loadNode(TrieNode node, NodePosition position, int depth) {
    TrieNode loadedCopy = readNode(position, node.getHash());
    node.setLocator(loadedCopy.locator);
    cache.loadNode(node, loadedCopy, depth, hot);
    return loadedCopy;
  }

  /** As {@link #loadNode}, but returns null unless the node's locator leads to its hash. */
  @Nullable TrieNode loadFromLocator(TrieNode node, int depth) {
    TrieNode loadedCopy;
    try {
      loadedCopy =
          node.locator != 0 && store.readRecordAt(node.locator) instanceof NodeRecord nodeRecord
              ? nodeRecord.decodeNode()
              : null;
    } catch (IOException | RuntimeException _) {
      // Only the search by position can tell a moved record from a damaged one.
      return null;
    }
    if (loadedCopy == null || !loadedCopy.equals(node)) {
      return null;
    }
    cache.loadNode(node, loadedCopy, depth, hot);
    return loadedCopy;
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

  /** Returns the number of added nodes. */
  private int addWrittenNodes(@Nullable TrieNode node, int depth, boolean isRoot) {
    if (node == null || node.entryCount == 0 || node.isStored()) {
      return 0;
    }
    int nodeCount = 1;
    if (node instanceof Branch branch) {
      nodeCount +=
          addWrittenNodes(branch.left, depth + 1, /* isRoot= */ false)
              + addWrittenNodes(branch.right, depth + 1, /* isRoot= */ false);
    }
    if (!isRoot && NodeRecord.startsRecord(node, depth)) {
      cache.addNode(node, depth, hot);
    }
    return nodeCount;
  }

  /** A hot state stays so down to half of the share, because loading it again is expensive. */
  private void updateHotness(TrieNode root, int writtenCount) {
    long hostWrittenCount = cache.addWrittenCount(writtenCount);
    double share = (double) writtenCount / Math.max(1, hostWrittenCount - lastHostWrittenCount);
    lastHostWrittenCount = hostWrittenCount;
    writeShare += WRITE_SHARE_WEIGHT * (share - writeShare);
    boolean wasHot = hot;
    hot = cache.isHot(root.byteCount, wasHot ? 2 * writeShare : writeShare);
    if (wasHot && !hot) {
      removeLowerNodes(root, getRootDepth(root));
    }
  }

  private void removeLowerNodes(@Nullable TrieNode node, int depth) {
    if (node instanceof Branch branch) {
      removeLowerNodes(branch.left, depth + 1);
      removeLowerNodes(branch.right, depth + 1);
    }
    if (node != null && !NodeCache.isUpperGroup(node, depth)) {
      cache.removeNode(node);
    }
  }

  /** Otherwise old versions would fill the cache, and displace parts of a state that fits it. */
  private void removeReplacedNodes(@Nullable TrieNode older, @Nullable TrieNode newer) {
    if (older == null || newer == null || older.equals(newer)) {
      return;
    }
    if (older instanceof Branch branch) {
      removeReplacedNodes(branch.left, newer instanceof Branch other ? other.left : Page.EMPTY);
      removeReplacedNodes(branch.right, newer instanceof Branch other ? other.right : Page.EMPTY);
    }
    cache.removeNode(older);
  }
}
