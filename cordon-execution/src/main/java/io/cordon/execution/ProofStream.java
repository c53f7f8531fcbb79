package io.cordon.execution;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the proofs of consecutive heights for a receiver that keeps what it has received and
 * computed, so that no node is sent twice. The receiver decodes the first with {@link
 * ObjectState#decodeProof}, and each later one with {@link ObjectState#extendWithProof} on the
 * state that its last execution returned. It is for one thread.
 *
 * <p>The proofs depend only on the first height, so every copy computes the same stream. Both sides
 * grow with the nodes sent; a new stream frees them.
 */
public final class ProofStream {
  /** Where the receiver has a loaded node. */
  private final TreeSet<NodePosition> loadedPositions = new TreeSet<>();

  private @Nullable ByteString receiverRoot;

  /**
   * Returns the proof of the execution that {@code recorder} saw and that gave {@code endState}.
   */
  public ByteString encodeNextProof(ProofRecorder recorder, ObjectState endState) {
    Subtree start = recorder.getRecordedState().getRootSubtree();
    checkInvariant(
        receiverRoot == null || receiverRoot.equals(start.getHash()),
        "the execution does not start where the previous one ended");
    List<NodePosition> sentPositions = new ArrayList<>(List.of(NodePosition.ROOT));
    ByteString proof =
        TrieCodec.encodeTrie(
            start,
            new TrieCodec.Selection() {
              @Override
              public boolean isSelected(Subtree subtree, long offset) {
                return recorder.hasOpened(subtree.node) && sentPositions.add(subtree.getPosition());
              }

              @Override
              public boolean isKept(Subtree subtree) {
                NodePosition position = subtree.getPosition();
                return recorder.hasOpened(subtree.node)
                    ? subtree.node instanceof Page && loadedPositions.contains(position)
                    : loadedPositions.contains(
                        NodePosition.createOnPath(position.path, Math.max(0, position.depth - 1)));
              }
            });
    loadedPositions.addAll(sentPositions);
    addComputedNodes(start, endState.getRootSubtree());
    receiverRoot = endState.getRoot();
    return proof;
  }

  private void addComputedNodes(@Nullable Subtree older, Subtree newer) {
    if (older != null && older.node.equals(newer.node)) {
      return;
    }
    NodePosition position = newer.getPosition();
    if (newer.node instanceof Branch) {
      Subtree.Children olderChildren =
          older != null && older.node instanceof Branch ? older.readChildren() : null;
      Subtree.Children children = newer.readChildren();
      addComputedNodes(olderChildren == null ? null : olderChildren.left(), children.left());
      addComputedNodes(olderChildren == null ? null : olderChildren.right(), children.right());
      loadedPositions.add(position);
      return;
    }
    // A page can move up without being opened.
    Set<TrieNode> omittedNodes = new HashSet<>();
    if (older != null) {
      removePositions(older, omittedNodes);
    }
    if (!omittedNodes.contains(newer.node)) {
      loadedPositions.add(position);
    }
  }

  private void removePositions(Subtree replaced, Set<TrieNode> omittedNodes) {
    if (!loadedPositions.remove(replaced.getPosition())) {
      omittedNodes.add(replaced.node);
    } else if (replaced.node instanceof Branch) {
      Subtree.Children children = replaced.readChildren();
      removePositions(children.left(), omittedNodes);
      removePositions(children.right(), omittedNodes);
    }
  }
}
