package io.cordon.testkit.check;

import org.jspecify.annotations.Nullable;

/**
 * An immutable array of zeros with cheap modified copies, so that a search can keep every state.
 */
final class PersistentLongArray {
  static final PersistentLongArray EMPTY = new PersistentLongArray(null, 0);

  private static final int BRANCH_BITS = 3;
  private static final int BRANCH_COUNT = 1 << BRANCH_BITS;

  /** A trie node holds one element. Its children hold the indexes that have further digits. */
  private static final class Node {
    long value;
    @Nullable Node[] children = new Node[BRANCH_COUNT];
  }

  private final @Nullable Node root;
  private final long fingerprint;

  private PersistentLongArray(@Nullable Node root, long fingerprint) {
    this.root = root;
    this.fingerprint = fingerprint;
  }

  long getValue(int index) {
    Node node = root;
    for (int rest = index; rest != 0 && node != null; rest >>>= BRANCH_BITS) {
      node = node.children[rest % BRANCH_COUNT];
    }
    return node == null ? 0 : node.value;
  }

  PersistentLongArray withValue(int index, long value) {
    return new PersistentLongArray(
        copyPath(root, index, value),
        fingerprint ^ hashElement(index, getValue(index)) ^ hashElement(index, value));
  }

  /** Returns a 64-bit hash of the contents, whatever the order of the writes. */
  long getFingerprint() {
    return fingerprint;
  }

  /** Folds {@code value} into {@code hash} with the SplitMix64 finalizer. */
  static long mixHash(long hash, long value) {
    long mixed = hash * 0x9E3779B97F4A7C15L + value + 0x632BE59BD9B4E019L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  private static long hashElement(int index, long value) {
    return value == 0 ? 0 : mixHash(mixHash(0, index), value);
  }

  private static Node copyPath(@Nullable Node node, int rest, long value) {
    Node copy = new Node();
    if (node != null) {
      copy.value = node.value;
      System.arraycopy(node.children, 0, copy.children, 0, BRANCH_COUNT);
    }
    if (rest == 0) {
      copy.value = value;
    } else {
      int digit = rest % BRANCH_COUNT;
      copy.children[digit] = copyPath(copy.children[digit], rest >>> BRANCH_BITS, value);
    }
    return copy;
  }
}
