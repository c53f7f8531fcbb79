package io.cordon.execution;

import java.util.Objects;
import java.util.function.Consumer;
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
  private final Consumer<TrieNode> recorder;

  TrieReader(@Nullable StoredStates store) {
    this(store, node -> {});
  }

  TrieReader(@Nullable StoredStates store, Consumer<TrieNode> recorder) {
    this.store = store;
    this.recorder = recorder;
  }

  Lookup findEntry(TrieNode root, KeyHash key) {
    TrieNode node = root;
    int depth = 0;
    for (; node instanceof Branch branch; depth++) {
      node = openChild(branch, key.isBitSet(depth), key, depth);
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

  StoredStates requireStore() {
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
    return requireStore().loadNode(node, NodePosition.createOnPath(path, depth));
  }

  private void recordAccess(TrieNode node) {
    recorder.accept(node);
    if (store != null && !node.referenced) {
      node.referenced = true;
    }
  }
}
