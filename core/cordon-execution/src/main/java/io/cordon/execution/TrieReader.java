package io.cordon.execution;

import static java.util.Objects.requireNonNull;

import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The only way for execution to look inside a node, so that a proof can list what it touched, and
 * so that a stored state loads what it lacks.
 */
final class TrieReader {
  static final TrieReader UNRECORDED = new TrieReader(/* store= */ null);

  /** An entry, and an upper bound of the bytes that finding it adds to a proof. */
  record Lookup(Entry entry, int proofBytes) {}

  /** The page of a key, and the number of entries to its left if the caller asked for it. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record PageLookup(byte[] entries, int depth, long firstEntryIndex) {}

  final @Nullable StoredStates store;

  /** The object of a shard's trie from whose root positions count, or {@code NO_OBJECT}. */
  final int object;

  private final @Nullable ObjIntConsumer<TrieNode> recorder;
  private final @Nullable LoadedNodes loadedNodes;

  TrieReader(@Nullable StoredStates store) {
    this(store, Directories.NO_OBJECT, /* recorder= */ null, /* loadedNodes= */ null);
  }

  private TrieReader(
      @Nullable StoredStates store,
      int object,
      @Nullable ObjIntConsumer<TrieNode> recorder,
      @Nullable LoadedNodes loadedNodes) {
    this.store = store;
    this.object = object;
    this.recorder = recorder;
    this.loadedNodes = loadedNodes;
  }

  TrieReader selectObject(int selectedObject) {
    return new TrieReader(store, selectedObject, recorder, loadedNodes);
  }

  /** Returns a reader that keeps what it loads for as long as it is reachable itself. */
  TrieReader withLoadedNodes() {
    return store == null || loadedNodes != null
        ? this
        : new TrieReader(store, object, recorder, new LoadedNodes());
  }

  /** {@code newRecorder} receives each opened node, with its object. */
  TrieReader withRecorder(ObjIntConsumer<TrieNode> newRecorder) {
    return new TrieReader(store, object, newRecorder, /* loadedNodes= */ null).withLoadedNodes();
  }

  TrieReader withoutRecorder() {
    return new TrieReader(store, object, /* recorder= */ null, loadedNodes);
  }

  Lookup findEntry(TrieNode root, KeyHash key) {
    PageLookup page = findPage(root, key, /* countsEntries= */ false);
    return new Lookup(
        Page.findEntry(page.entries, key),
        (page.depth + 1) * TrieCodec.LEVEL_BYTES + page.entries.length);
  }

  PageLookup findPage(TrieNode root, KeyHash key, boolean countsEntries) {
    if (store != null) {
      return findStoredPage(root, key, countsEntries);
    }
    TrieNode node = root;
    int depth = 0;
    long entryIndex = 0;
    for (; node instanceof Branch branch; depth++) {
      boolean isRight = key.isBitSet(depth);
      node = openChild(branch, isRight, key, depth);
      entryIndex += isRight ? branch.entryCount - node.entryCount : 0;
    }
    return new PageLookup(openPage((Page) node, key, depth), depth, entryIndex);
  }

  private PageLookup findStoredPage(TrieNode root, KeyHash key, boolean countsEntries) {
    TrieNode node = root;
    TrieNode content = root;
    int depth = 0;
    long entryIndex = 0;
    while (content instanceof Branch branch) {
      PackedGroup group = openGroup(branch, key, depth);
      int slot = NodeRecord.TOP_SLOT;
      do {
        recordSlot(group, slot);
        slot = 2 * slot + (key.isBitSet(depth++) ? 1 : 0);
        if (countsEntries && slot % 2 == 1) {
          entryIndex += group.getSummaryNode(slot - 1).entryCount;
        }
      } while (group.isBranch(slot));
      TrieNode parent = node;
      node = group.getChild(slot);
      content = node.isLoaded() ? node : loadChild(parent, group, slot, node, key, depth);
    }
    return new PageLookup(openPage((Page) content, key, depth), depth, entryIndex);
  }

  /** Returns a loaded copy of {@code child}, and attaches the child if the cache retains it. */
  private TrieNode loadChild(
      TrieNode parent, PackedGroup group, int slot, TrieNode child, KeyHash path, int depth) {
    long locator = child.locator;
    TrieNode loadedCopy = loadNode(child, path, depth);
    if (child.isLoaded()) {
      group.attachChild(slot, child);
    } else if (locator != 0 && child.locator != locator && group.isFromOrigin(slot)) {
      requireStore().discardLocators(parent);
    }
    return loadedCopy;
  }

  /** Returns a child of the branch that is at {@code depth} on {@code path}. */
  TrieNode openChild(Branch branch, boolean isRight, KeyHash path, int depth) {
    recordAccess(branch);
    return branch.getChild(isRight) instanceof TrieNode child
        ? child
        : requireNonNull(((Branch) loadNode(branch, path, depth)).getChild(isRight));
  }

  /** As {@link #openChild}, but the result need not have content. */
  TrieNode openChildSummary(Branch branch, boolean isRight, KeyHash path, int depth) {
    recordAccess(branch);
    return branch.getChildSummary(isRight) instanceof TrieNode child
        ? child
        : requireNonNull(((Branch) loadNode(branch, path, depth)).getChildSummary(isRight));
  }

  /**
   * Returns the content of a stored state's branch that starts a record. The caller passes each
   * branch that it uses to {@link #recordSlot}.
   */
  PackedGroup openGroup(Branch branch, KeyHash path, int depth) {
    branch.markReferenced();
    return branch.findGroup() instanceof PackedGroup group
        ? group
        : requireNonNull(((Branch) loadNode(branch, path, depth)).group);
  }

  void recordSlot(PackedGroup group, int slot) {
    if (recorder != null) {
      recorder.accept(group.getSummaryNode(slot), object);
    }
  }

  /** Returns the entries of the page that is at {@code depth} on {@code path}. */
  byte[] openPage(Page page, KeyHash path, int depth) {
    recordAccess(page);
    return loadEntries(page, path, depth);
  }

  /**
   * Returns {@code page} for use at another position, without adding it to a proof. A store finds a
   * node by its position, so a stored page is replaced by a copy that cannot be evicted.
   */
  Page detachPage(Page page, KeyHash path, int depth) {
    return store == null ? page : Page.wrapEntries(loadEntries(page, path, depth));
  }

  /** Tells the cache that the newest state no longer has {@code node}. A proof still reads it. */
  void markReplaced(TrieNode node) {
    if (store != null && node.entryCount != 0) {
      node.markReplaced();
      if (recorder == null && node.cachedBytes != 0) {
        store.unloadNode(node);
      }
    }
  }

  /** Returns a loaded node that equals {@code node}, and that no cache lists. */
  TrieNode readCopy(NodePosition position, TrieNode node) {
    return loadedNodes != null && loadedNodes.findCopy(node) instanceof TrieNode loadedCopy
        ? loadedCopy
        : requireStore().readNode(toStorePosition(position), node.getHash());
  }

  private NodePosition toStorePosition(NodePosition position) {
    return object == Directories.NO_OBJECT ? position : position.prependObject(object);
  }

  private StoredStates requireStore() {
    if (store == null) {
      throw new MissingStateException();
    }
    return store;
  }

  private byte[] loadEntries(Page page, KeyHash path, int depth) {
    return page.bytes instanceof byte[] bytes
        ? bytes
        : requireNonNull(((Page) loadNode(page, path, depth)).bytes);
  }

  /** Returns a copy whose content no eviction removes. */
  private TrieNode loadNode(TrieNode node, KeyHash path, int depth) {
    StoredStates states = requireStore();
    if (loadedNodes != null && loadedNodes.findCopy(node) instanceof TrieNode loadedCopy) {
      states.offerContent(node, loadedCopy, depth);
      return loadedCopy;
    }
    TrieNode loadedCopy =
        states.readFromLocator(node) instanceof TrieNode located
            ? located
            : states.readNode(
                toStorePosition(NodePosition.createOnPath(path, depth)), node.getHash());
    node.setLocator(loadedCopy.locator);
    states.offerContent(node, loadedCopy, depth);
    if (loadedNodes != null) {
      loadedNodes.addCopy(loadedCopy);
    }
    return loadedCopy;
  }

  private void recordAccess(TrieNode node) {
    if (recorder != null) {
      recorder.accept(node, object);
    }
    if (store != null) {
      node.markReferenced();
    }
  }
}
