package io.cordon.execution;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Joins the chunks of one root, in any order, without copying pages. It is for one thread. */
public final class StateAssembler {
  private final ByteString root;
  private final Set<Integer> addedIndexes = new HashSet<>();
  private @Nullable TrieNode rootNode;
  private int chunkCount = 1;

  public StateAssembler(ByteString root) {
    this.root = root;
  }

  /** Adds a chunk that was verified against this root. Adding it again has no effect. */
  public void addChunk(StateChunk chunk) {
    checkInvariant(chunk.partialState.hasRoot(root), "chunk %d has another root", chunk.getIndex());
    TrieNode chunkRoot = chunk.partialState.rootNode;
    if (addedIndexes.add(chunk.getIndex())) {
      rootNode = rootNode == null ? chunkRoot : mergeNodes(rootNode, chunkRoot);
      chunkCount = chunk.getChunkCount();
    }
  }

  /** Returns 1 until the first chunk tells the count. */
  public int getChunkCount() {
    return chunkCount;
  }

  public boolean isComplete() {
    return addedIndexes.size() == chunkCount;
  }

  public ObjectState buildState() {
    checkInvariant(isComplete(), "%d of %d chunks were added", addedIndexes.size(), chunkCount);
    return new ObjectState(Objects.requireNonNull(rootNode), TrieReader.UNRECORDED);
  }

  /** Returns an equal node that has what either has loaded. */
  static TrieNode mergeNodes(TrieNode first, TrieNode second) {
    if (first instanceof Branch a
        && a.left instanceof TrieNode firstLeft
        && a.right instanceof TrieNode firstRight
        && second instanceof Branch b
        && b.left instanceof TrieNode secondLeft
        && b.right instanceof TrieNode secondRight) {
      return a.replaceChildren(
          mergeNodes(firstLeft, secondLeft), mergeNodes(firstRight, secondRight));
    }
    return first.isLoaded() ? first : second;
  }
}
