package io.cordon.execution;

import java.util.function.Consumer;

/** The only way for execution to look inside a node, so that a proof can list what it touched. */
final class TrieReader {
  static final TrieReader UNRECORDED = new TrieReader(node -> {});

  /** An entry, and an upper bound of the bytes that finding it adds to a proof. */
  record Lookup(Entry entry, int proofBytes) {}

  private final Consumer<TrieNode> recorder;

  TrieReader(Consumer<TrieNode> recorder) {
    this.recorder = recorder;
  }

  /** Returns {@code node}, which is then a branch or a page. */
  TrieNode openNode(TrieNode node) {
    if (node instanceof Stub) {
      throw new MissingStateException();
    }
    recorder.accept(node);
    return node;
  }

  Lookup findEntry(TrieNode root, KeyHash key) {
    TrieNode node = root;
    int depth = 0;
    while (openNode(node) instanceof Branch branch) {
      node = key.isBitSet(depth++) ? branch.right : branch.left;
    }
    Page page = (Page) node;
    return new Lookup(page.findEntry(key), (depth + 1) * TrieCodec.LEVEL_BYTES + page.bytes.length);
  }
}
