package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.execution.RecordedProof.Node;
import org.jspecify.annotations.Nullable;

/**
 * Records the proofs of consecutive heights for receivers that keep what they have received and
 * computed. A receiver that has executed every height from some <em>base height</em> on has exactly
 * the nodes that those executions opened or computed, whichever copies sent it their proofs. So the
 * stream needs no state for each receiver: it remembers the last height that used each node.
 *
 * <p>It is for one thread at a time.
 */
public final class ProofStream {
  /** Takes 3 MiB, and covers about 40 MB of pages. The stream then starts again. */
  private static final int MAX_USE_COUNT = 1 << 17;

  /** Mirrors the used nodes of the trie. */
  private static final class Use {
    long height;
    @Nullable Use left;
    @Nullable Use right;

    Use(long height) {
      this.height = height;
    }
  }

  private Use rootUse = new Use(0);
  private int useCount;
  private long startHeight;
  private long height;

  /** Is null while a height is being recorded, so that a failed read starts a new stream. */
  private @Nullable ByteString endRoot;

  /**
   * Returns the proof of the execution that {@code recorder} saw and that gave {@code endState}.
   */
  public RecordedProof recordHeight(long nextHeight, ProofRecorder recorder, ObjectState endState) {
    Subtree start = recorder.getRecordedState().getRootSubtree();
    if (nextHeight != height + 1 || !start.getHash().equals(endRoot) || useCount > MAX_USE_COUNT) {
      rootUse = new Use(0);
      useCount = 0;
      startHeight = nextHeight;
    }
    height = nextHeight;
    endRoot = null;
    Node root = recordOpened(recorder, start, rootUse);
    rootUse =
        recordComputed(root, endState.getRootSubtree(), rootUse) instanceof Use use
            ? use
            : new Use(0);
    endRoot = endState.getRoot();
    return new RecordedProof(height, startHeight, root);
  }

  private Node recordOpened(ProofRecorder recorder, Subtree subtree, Use use) {
    long usedHeight = use.height;
    use.height = height;
    if (subtree.node instanceof Page) {
      long minUsedHeight = subtree.isEmpty() ? Long.MAX_VALUE : usedHeight;
      return new Node(subtree.node, usedHeight, minUsedHeight, subtree.readEntries(), null, null);
    }
    Subtree.Children children = subtree.readChildren();
    Node left = recordChild(recorder, children.left(), use, /* isRight= */ false);
    Node right = recordChild(recorder, children.right(), use, /* isRight= */ true);
    long minUsedHeight =
        Math.min(usedHeight, Math.min(left.minUsedHeight(), right.minUsedHeight()));
    byte[] totals = subtree.node instanceof DirectoryNode ? subtree.readTotals() : null;
    return new Node(subtree.node, usedHeight, minUsedHeight, totals, left, right);
  }

  private Node recordChild(ProofRecorder recorder, Subtree child, Use parent, boolean isRight) {
    if (!recorder.hasOpened(child)) {
      return new Node(child.node, 0, Long.MAX_VALUE, null, null, null);
    }
    Use use = getOrCreateUse(isRight ? parent.right : parent.left);
    if (isRight) {
      parent.right = use;
    } else {
      parent.left = use;
    }
    return recordOpened(recorder, child, use);
  }

  /** Returns the use of {@code newer}, which has replaced {@code older}. */
  private @Nullable Use recordComputed(@Nullable Node older, Subtree newer, @Nullable Use use) {
    if (older != null && older.summary().equals(newer.node)) {
      return use;
    }
    if (newer.node instanceof Page) {
      Use page = hasUnopenedEntries(older) ? findMovedUse(older, use) : new Use(height);
      useCount += countUses(page) - countUses(use);
      return page;
    }
    Use branch = getOrCreateUse(use);
    Subtree.Children children = newer.readChildren();
    branch.height = height;
    branch.left = recordComputed(older == null ? null : older.left(), children.left(), branch.left);
    branch.right =
        recordComputed(older == null ? null : older.right(), children.right(), branch.right);
    return branch;
  }

  private Use getOrCreateUse(@Nullable Use use) {
    if (use != null) {
      return use;
    }
    useCount++;
    return new Use(0);
  }

  private static int countUses(@Nullable Use use) {
    return use == null ? 0 : 1 + countUses(use.left) + countUses(use.right);
  }

  /** A page beside an empty one moves up without being opened, so the receiver may lack it. */
  private static @Nullable Use findMovedUse(@Nullable Node node, @Nullable Use use) {
    if (node == null || use == null || !node.isOpened()) {
      return use;
    }
    return hasUnopenedEntries(node.left())
        ? findMovedUse(node.left(), use.left)
        : findMovedUse(node.right(), use.right);
  }

  private static boolean hasUnopenedEntries(@Nullable Node node) {
    return node != null
        && (node.isOpened()
            ? hasUnopenedEntries(node.left()) || hasUnopenedEntries(node.right())
            : node.summary().entryCount > 0);
  }
}
