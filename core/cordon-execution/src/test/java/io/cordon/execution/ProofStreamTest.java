package io.cordon.execution;

import static io.cordon.execution.ObjectStateTest.buildState;
import static io.cordon.execution.ObjectStateTest.drawWrites;
import static io.cordon.execution.ObjectStateTest.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ProofStreamTest {
  /** A sender with a complete state, and a receiver that starts with nothing. */
  private static final class Pair {
    final ProofStream stream = new ProofStream();
    ObjectState sender;
    ObjectState receiver;
    long height;
    long baseHeight;

    Pair(ObjectState sender) {
      this.sender = sender;
    }

    ByteString executeOnBoth(UnaryOperator<ObjectState> execution) throws InvalidMessageException {
      ProofRecorder recorder = new ProofRecorder(sender);
      ByteString root = sender.getRoot();
      sender = recorder.detachState(execution.apply(recorder.getRecordedState()));
      ByteString proof = stream.recordHeight(++height, recorder, sender).encodeProof(baseHeight);
      assertThat(proof.size()).isLessThanOrEqualTo(recorder.encodeProof().size());
      receiver =
          execution.apply(
              receiver == null
                  ? ObjectState.decodeProof(root, proof)
                  : receiver.extendWithProof(proof));
      assertThat(receiver.getRoot()).isEqualTo(sender.getRoot());
      return proof;
    }

    ByteString readOnBoth(int key) throws InvalidMessageException {
      return executeOnBoth(
          state -> {
            assertThat(state.findValue(encodeKey(key), 0)).isPresent();
            return state;
          });
    }
  }

  private static Stream<TrieNode> streamLoadedPages(TrieNode node) {
    if (!node.isLoaded()) {
      return Stream.empty();
    }
    return node instanceof Branch branch
        ? Stream.concat(streamLoadedPages(branch.left), streamLoadedPages(branch.right))
        : Stream.of(node);
  }

  @Property(tries = 200)
  void eachProofSufficesAndHasNoPageThatTheReceiverHolds(@ForAll long seed)
      throws InvalidMessageException {
    Random random = new Random(seed);
    Pair pair = new Pair(buildState(300, random.nextInt(3000), 20 + random.nextInt(40)));
    pair.readOnBoth(0);
    for (long step = 0; step < 40; step++) {
      long nowMs = step;
      NavigableMap<KeyHash, Entry> writes = drawWrites(random, nowMs, new TreeMap<>());
      ObjectState before = pair.receiver;
      ByteString proof =
          pair.executeOnBoth(state -> state.applyWrites(writes, nowMs, nowMs, 0, 6000));

      // A page that the proof repeated would be another object.
      Map<TrieNode, TrieNode> pages = new HashMap<>();
      streamLoadedPages(before.extendWithProof(proof).rootNode)
          .forEach(page -> pages.put(page, page));
      assertThat(streamLoadedPages(before.rootNode)).allMatch(page -> pages.get(page) == page);
    }
  }

  @Property(tries = 200)
  void proofsSufficeForAReceiverThatStartsLateOrWhoseSenderAssumesLess(@ForAll long seed)
      throws InvalidMessageException {
    Random random = new Random(seed);
    Pair pair = new Pair(buildState(300, random.nextInt(3000), 20 + random.nextInt(40)));
    long firstExecutedHeight = 1;
    long memoryBytes = 0;
    for (long height = 1; height <= 60; height++) {
      if (random.nextInt(15) == 0) {
        pair.receiver = null;
        firstExecutedHeight = height;
        memoryBytes = 0;
      }
      pair.baseHeight =
          random.nextBoolean()
              ? firstExecutedHeight
              : random.nextLong(firstExecutedHeight, height + 1);
      long nowMs = height;
      NavigableMap<KeyHash, Entry> writes = drawWrites(random, nowMs, new TreeMap<>());
      ObjectState before = pair.receiver == null ? ObjectState.EMPTY : pair.receiver;

      pair.executeOnBoth(state -> state.applyWrites(writes, nowMs, nowMs, 0, 6000));

      memoryBytes += pair.receiver.subtractMemoryBytes(before);
      assertThat(memoryBytes).isEqualTo(pair.receiver.subtractMemoryBytes(ObjectState.EMPTY));
    }
  }

  @Test
  void aLaterProofIsInvalidAloneOrWithAChangedPage() throws InvalidMessageException {
    Pair pair = new Pair(buildState(1000, 200, Entry.NEVER_EXPIRES));
    pair.readOnBoth(0);
    ObjectState before = pair.receiver;
    ByteString proof = pair.readOnBoth(1);
    assertThat(pair.readOnBoth(1).size()).isLessThan(32);

    assertThatThrownBy(() -> ObjectState.decodeProof(before.getRoot(), proof))
        .hasMessageContaining("marker 4 is unknown");
    byte[] changed = proof.toByteArray();
    changed[changed.length / 2] ^= 1;
    assertThatThrownBy(() -> before.extendWithProof(ByteString.copyFrom(changed)))
        .isInstanceOf(InvalidMessageException.class);
    assertThatThrownBy(() -> before.findValue(encodeKey(1), 0))
        .isInstanceOf(MissingStateException.class);
  }
}
