package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.lang.invoke.VarHandle;
import java.util.Objects;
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

  final @Nullable StoredStates store;

  /** The object of a shard's trie from whose root positions count, or {@code NO_OBJECT}. */
  final int object;

  private final ObjIntConsumer<TrieNode> recorder;

  TrieReader(@Nullable StoredStates store) {
    this(store, Directories.NO_OBJECT, (_, _) -> {});
  }

  /** {@code recorder} receives each opened node, with its object. */
  TrieReader(@Nullable StoredStates store, int object, ObjIntConsumer<TrieNode> recorder) {
    this.store = store;
    this.object = object;
    this.recorder = recorder;
  }

  TrieReader selectObject(int selectedObject) {
    return new TrieReader(store, selectedObject, recorder);
  }

  Lookup findEntry(TrieNode root, KeyHash key) {
    TrieNode node = root;
    int depth = 0;
    long siblingSum = 0;
    for (; node instanceof Branch branch; depth++) {
      boolean isRight = key.isBitSet(depth);
      node = openChild(branch, isRight, key, depth);
      // An update hashes the sibling's summary. Its cache miss overlaps with the child's here.
      siblingSum +=
          branch.getChild(!isRight) instanceof TrieNode sibling
              ? sibling.entryCount + sibling.hashCode()
              : 0;
    }
    if (siblingSum == Long.MIN_VALUE) {
      VarHandle.acquireFence();
    }
    byte[] bytes = openPage((Page) node, key, depth);
    return new Lookup(
        Page.findEntry(bytes, key), (depth + 1) * TrieCodec.LEVEL_BYTES + bytes.length);
  }

  /** Returns a child of the branch that is at {@code depth} on {@code path}. */
  TrieNode openChild(Branch branch, boolean isRight, KeyHash path, int depth) {
    recordAccess(branch);
    return branch.getChild(isRight) instanceof TrieNode child
        ? child
        : Objects.requireNonNull(((Branch) loadNode(branch, path, depth)).getChild(isRight));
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

  /** Returns a loaded node that no cache lists. */
  TrieNode readCopy(NodePosition position, ByteString hash) {
    return requireStore().readNode(toStorePosition(position), hash);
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
        : Objects.requireNonNull(((Page) loadNode(page, path, depth)).bytes);
  }

  private TrieNode loadNode(TrieNode node, KeyHash path, int depth) {
    if (requireStore().loadFromLocator(node, depth) instanceof TrieNode loadedCopy) {
      return loadedCopy;
    }
    return requireStore()
        .loadNode(node, toStorePosition(NodePosition.createOnPath(path, depth)), depth);
  }

  private void recordAccess(TrieNode node) {
    recorder.accept(node, object);
    if (store != null && !node.referenced) {
      node.referenced = true;
    }
  }
}
