package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;

/** Records the parts of a state that execution touches, and encodes them. It is for one thread. */
public final class ProofRecorder {
  private final Set<TrieNode> openedNodes = new HashSet<>();
  private final ObjectState recordedState;

  public ProofRecorder(ObjectState startState) {
    recordedState =
        new ObjectState(
            startState.rootNode, new TrieReader(startState.reader.store, openedNodes::add));
  }

  /**
   * Returns the start state to execute on. States derived from it record too; see {@link
   * #detachState}.
   */
  public ObjectState getRecordedState() {
    return recordedState;
  }

  /** Returns a state that derives from the recorded one, for use without this recorder. */
  public ObjectState detachState(ObjectState state) {
    return new ObjectState(state.rootNode, new TrieReader(state.reader.store));
  }

  boolean hasOpened(TrieNode node) {
    return openedNodes.contains(node);
  }

  /** Returns the input of {@link ObjectState#decodeProof} that suffices to repeat the execution. */
  public ByteString encodeProof() {
    return TrieCodec.encodeTrie(
        recordedState.getRootSubtree(), (subtree, offset) -> openedNodes.contains(subtree.node));
  }
}
