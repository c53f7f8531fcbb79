package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;

/** Records the parts of a state that execution touches, and encodes them. It is for one thread. */
public final class ProofRecorder {
  /** Objects can have equal nodes, and a proof has only those of the opened objects. */
  private record OpenedNode(TrieNode node, int object) {}

  private final Set<OpenedNode> openedNodes = new HashSet<>();
  private final ObjectState recordedState;

  public ProofRecorder(ObjectState startState) {
    recordedState =
        new ObjectState(
            startState.rootNode,
            startState.reader.withRecorder(
                (node, object) -> openedNodes.add(new OpenedNode(node, object))));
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
    return new ObjectState(
        state.rootNode, new TrieReader(state.reader.store).selectObject(state.reader.object));
  }

  boolean hasOpened(Subtree subtree) {
    int object =
        recordedState.hasDirectory()
            ? subtree.getPosition().getObject()
            : recordedState.reader.object;
    return openedNodes.contains(new OpenedNode(subtree.node, object));
  }

  /** Returns the input of {@link ObjectState#decodeProof} that suffices to repeat the execution. */
  public ByteString encodeProof() {
    return TrieCodec.encodeTrie(
        recordedState.getRootSubtree(), (subtree, offset) -> hasOpened(subtree));
  }
}
