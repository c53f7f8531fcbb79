package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;

/**
 * A verified piece of a state. Chunk i has the pages that overlap the i-th span of the state's
 * packed bytes, and the summaries that connect them to the root.
 */
public final class StateChunk {
  public static final int SPAN_BYTES = 512 << 10;

  /** The span, the pages and paths at its ends, and the markers of the deepest possible trie. */
  public static final int MAX_ENCODED_BYTES = 1 << 20;

  final ObjectState partialState;
  private final int index;

  private StateChunk(ObjectState partialState, int index) {
    this.partialState = partialState;
    this.index = index;
  }

  /** Verifies untrusted bytes, independently of other chunks. It is thread-safe. */
  public static StateChunk verifyChunk(ByteString root, int index, ByteString encoding)
      throws InvalidMessageException {
    if (encoding.size() > MAX_ENCODED_BYTES) {
      throw new InvalidMessageException(
          "chunk has %d bytes, limit %d", encoding.size(), MAX_ENCODED_BYTES);
    }
    ObjectState state = ObjectState.decodeProof(root, encoding);
    if (index < 0 || index >= state.getChunkCount()) {
      throw new InvalidMessageException(
          "chunk index %d is outside the count %d", index, state.getChunkCount());
    }
    if (!coversChunk(state.rootNode, 0, index)) {
      throw new InvalidMessageException("chunk %d omits a page of its span", index);
    }
    return new StateChunk(state, index);
  }

  /** Returns the state with only this chunk's pages. Its root and sizes are the whole state's. */
  public ObjectState getPartialState() {
    return partialState;
  }

  public int getIndex() {
    return index;
  }

  /** Returns the number of chunks of the whole state, which the root authenticates. */
  public int getChunkCount() {
    return partialState.getChunkCount();
  }

  static boolean overlapsChunk(TrieNode node, long offset, int index) {
    long spanStart = (long) index * SPAN_BYTES;
    return offset < spanStart + SPAN_BYTES && offset + node.byteCount > spanStart;
  }

  private static boolean coversChunk(TrieNode node, long offset, int index) {
    if (node instanceof Branch branch
        && branch.left instanceof TrieNode left
        && branch.right instanceof TrieNode right) {
      return coversChunk(left, offset, index) && coversChunk(right, offset + left.byteCount, index);
    }
    return node.isLoaded() || !overlapsChunk(node, offset, index);
  }
}
