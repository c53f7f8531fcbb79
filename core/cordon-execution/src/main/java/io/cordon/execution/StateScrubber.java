package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies a copy's stored records against their hashes, from left to right in bounded steps. Each
 * step can use a newer version, so a slow scrub retains no old one. It is for one thread at a time.
 */
public final class StateScrubber {
  /**
   * The outcome of one step.
   *
   * @param failures one for each unreadable record; the records below it were not visited
   * @param isLast whether the step reached the end, so that the next one starts again
   */
  public record Step(long byteCount, List<StateReadException> failures, boolean isLast) {}

  private final StoredStates states;
  private final List<StateReadException> failures = new ArrayList<>();
  private NodePosition nextPosition;
  private long byteCount;

  public StateScrubber(StoredStates states) {
    this(states, NodePosition.ROOT);
  }

  /** The first pass omits what lies to the left of {@code firstPosition}. */
  public StateScrubber(StoredStates states, NodePosition firstPosition) {
    this.states = states;
    nextPosition = firstPosition;
  }

  /** Verifies about {@code maxBytes} of pages of the version {@code root}, and their groups. */
  public Step verifyNextRecords(ByteString root, long maxBytes) {
    failures.clear();
    byteCount = 0;
    boolean isLast =
        ObjectState.EMPTY.hasRoot(root) || verifyRecord(NodePosition.ROOT, root, maxBytes);
    if (isLast) {
      nextPosition = NodePosition.ROOT;
    }
    return new Step(byteCount, List.copyOf(failures), isLast);
  }

  /** Returns false if the step ends before the subtree does. */
  private boolean verifyRecord(NodePosition position, ByteString hash, long maxBytes) {
    if (position.endsBefore(nextPosition)) {
      return true;
    }
    if (byteCount + (long) failures.size() * TrieNode.PAGE_BYTES >= maxBytes) {
      nextPosition = position;
      return false;
    }
    TrieNode node;
    try {
      node = states.readNode(position, hash, /* bypassesCaches= */ true);
    } catch (StateReadException e) {
      failures.add(e);
      return true;
    }
    if (node instanceof Page) {
      byteCount += node.byteCount;
      return true;
    }
    Subtree.Content content = new Subtree(node, position, TrieReader.UNRECORDED).readContent();
    for (int index = 0; index < content.getRecord().getChildCount(); index++) {
      Subtree child = content.getChild(index);
      if (!child.isEmpty() && !verifyRecord(child.getPosition(), child.getHash(), maxBytes)) {
        return false;
      }
    }
    return true;
  }
}
