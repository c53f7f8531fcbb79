package io.cordon.execution;

import static io.cordon.execution.DirectoryNode.FIRST_OBJECT_SLOT;
import static io.cordon.execution.DirectoryNode.ROOT_SLOT;

import io.cordon.execution.DirectoryNode.Child;
import io.cordon.protocol.ObjectSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Searches and updates the directory of a shard's trie. No operation opens an object's root, and
 * what each opens depends only on summaries, so it behaves the same on a state from a proof.
 */
final class Directories {
  static final int NO_OBJECT = -1;

  /** Exceeds the proof of a directory that has every object. */
  static final int MAX_PROOF_BYTES =
      FIRST_OBJECT_SLOT
          * (TrieCodec.LEVEL_BYTES + Character.BYTES + DirectoryNode.TOTALS_BYTES + 1);

  private Directories() {}

  /** Returns the root of an object's trie, or the empty page. */
  static TrieNode findObject(TrieReader reader, TrieNode root, int object) {
    TrieNode node = root;
    while (node instanceof DirectoryNode directory) {
      boolean isRight = object >= DirectoryNode.getEndObject(2 * directory.slot);
      node = directory.openChild(reader, isRight).node();
    }
    return node;
  }

  /** Drops the other objects. It opens only the nodes that a bound of {@code objects} divides. */
  static TrieNode retainObjects(TrieReader reader, TrieNode root, ObjectSet objects) {
    return retainInSlot(reader, ROOT_SLOT, wrapRoot(root), objects).node();
  }

  static TrieNode replaceObjects(
      TrieReader reader, TrieNode root, NavigableMap<Integer, Child> replacements) {
    return replaceInSlot(reader, ROOT_SLOT, wrapRoot(root), replacements).node();
  }

  /**
   * Returns an object outside {@code skipped} that matches, or {@link #NO_OBJECT}. A subtree must
   * match if one of its objects does. The search prefers the side that the bits of {@code
   * preferredObject} select.
   */
  static int findMatchingObject(
      TrieReader reader,
      TrieNode root,
      Predicate<Child> matcher,
      Set<Integer> skipped,
      int preferredObject) {
    if (!(root instanceof DirectoryNode directory)) {
      return NO_OBJECT;
    }
    boolean prefersRight =
        (preferredObject & (FIRST_OBJECT_SLOT >> (DirectoryNode.getDepth(directory.slot) + 1)))
            != 0;
    for (int attempt = 0; attempt < 2; attempt++) {
      boolean isRight = prefersRight == (attempt == 0);
      Child child = directory.openChild(reader, isRight);
      if (child.node().entryCount != 0 && matcher.test(child)) {
        int object =
            child.node() instanceof DirectoryNode
                ? findMatchingObject(reader, child.node(), matcher, skipped, preferredObject)
                : 2 * directory.slot + (isRight ? 1 : 0) - FIRST_OBJECT_SLOT;
        if (object != NO_OBJECT && !skipped.contains(object)) {
          return object;
        }
      }
    }
    return NO_OBJECT;
  }

  /** No parent stores the root's result totals. */
  private static Child wrapRoot(TrieNode root) {
    return new Child(root, ResultTotals.NONE);
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged child is returned as it is.
  private static Child retainInSlot(TrieReader reader, int slot, Child child, ObjectSet objects) {
    int firstObject = DirectoryNode.getFirstObject(slot);
    int endObject = DirectoryNode.getEndObject(slot);
    if (child.node().entryCount == 0 || objects.containsRange(firstObject, endObject)) {
      return child;
    }
    if (!objects.intersectsRange(firstObject, endObject)) {
      return Child.EMPTY;
    }
    Child left = openChild(reader, child, /* isRight= */ false);
    Child right = openChild(reader, child, /* isRight= */ true);
    Child newLeft = retainInSlot(reader, 2 * slot, left, objects);
    Child newRight = retainInSlot(reader, 2 * slot + 1, right, objects);
    return newLeft == left && newRight == right
        ? child
        : DirectoryNode.joinChildren(slot, newLeft, newRight);
  }

  private static Child replaceInSlot(
      TrieReader reader, int slot, Child child, NavigableMap<Integer, Child> replacements) {
    var first = replacements.ceilingEntry(DirectoryNode.getFirstObject(slot));
    if (first == null || first.getKey() >= DirectoryNode.getEndObject(slot)) {
      return child;
    }
    if (slot >= FIRST_OBJECT_SLOT) {
      return first.getValue();
    }
    Child left = openChild(reader, child, /* isRight= */ false);
    Child right = openChild(reader, child, /* isRight= */ true);
    reader.markReplaced(child.node());
    return DirectoryNode.joinChildren(
        slot,
        replaceInSlot(reader, 2 * slot, left, replacements),
        replaceInSlot(reader, 2 * slot + 1, right, replacements));
  }

  private static Child openChild(TrieReader reader, Child parent, boolean isRight) {
    return parent.node() instanceof DirectoryNode directory
        ? directory.openChild(reader, isRight)
        : Child.EMPTY;
  }
}
