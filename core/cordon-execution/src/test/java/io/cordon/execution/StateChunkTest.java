package io.cordon.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateChunkTest {
  private static final ObjectState STATE =
      ObjectStateTest.buildState(10_000, 260, Entry.NEVER_EXPIRES);

  private static ObjectState transferState(ObjectState source, long seed)
      throws InvalidMessageException {
    List<Integer> indexes =
        new ArrayList<>(IntStream.range(0, source.getChunkCount()).boxed().toList());
    Collections.shuffle(indexes, new Random(seed));
    StateAssembler assembler = new StateAssembler(source.getRoot());
    for (int index : indexes) {
      assertThat(assembler.isComplete()).isFalse();
      StateChunk chunk = StateChunk.verifyChunk(source.getRoot(), index, source.exportChunk(index));
      assembler.addChunk(chunk);
      assembler.addChunk(chunk);
    }
    return assembler.buildState();
  }

  @Property(tries = 30)
  void chunksInAnyOrderRebuildTheWholeState(@ForAll long seed) throws InvalidMessageException {
    Random random = new Random(seed);
    int valueBytes = random.nextInt(random.nextBoolean() ? 400 : ExecutionLimits.MAX_VALUE_BYTES);
    int entryCount = random.nextInt(3_000_000 / (valueBytes + 200));
    ObjectState source = ObjectStateTest.buildState(entryCount, valueBytes, 99);
    ObjectState copy = transferState(source, seed);
    assertThat(copy.getRoot()).isEqualTo(source.getRoot());
    for (int index = 0; index < source.getChunkCount(); index++) {
      assertThat(copy.exportChunk(index)).isEqualTo(source.exportChunk(index));
    }
  }

  @Test
  void theEmptyStateHasOneChunk() throws InvalidMessageException {
    assertThat(transferState(ObjectState.EMPTY, 0).hasRoot(ByteString.EMPTY)).isTrue();
  }

  @Test
  void aChunkIsRejectedUnderAnotherIndexOrRoot() {
    ByteString chunk = STATE.exportChunk(1);
    for (int index : new int[] {-1, 0, 2, STATE.getChunkCount()}) {
      assertThatThrownBy(() -> StateChunk.verifyChunk(STATE.getRoot(), index, chunk))
          .isInstanceOf(InvalidMessageException.class);
    }
    assertThatThrownBy(() -> StateChunk.verifyChunk(ByteString.EMPTY, 1, chunk))
        .hasMessageContaining("expected root");
  }

  @Test
  void everyChangedBitAndEveryTruncationOfAProofIsRejected() {
    ProofRecorder recorder = new ProofRecorder(STATE);
    recorder.getRecordedState().findValue(new byte[1], 0);
    ByteString proof = recorder.encodeProof();
    for (int bit = 0; bit < proof.size() * 8; bit++) {
      byte[] changed = proof.toByteArray();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      for (ByteString bytes : List.of(ByteString.copyFrom(changed), proof.substring(0, bit / 8))) {
        assertThatThrownBy(() -> ObjectState.decodeProof(STATE.getRoot(), bytes))
            .isInstanceOf(InvalidMessageException.class);
      }
    }
  }

  @Test
  void aTrieThatIsNotCanonicalIsRejectedEvenUnderItsOwnRoot() {
    Branch root = (Branch) ((Branch) STATE.rootNode).left;
    Map<String, TrieNode> triesByReason =
        Map.of(
            "key order", new Branch(new Branch(root.right, root.left), Page.EMPTY),
            "fits one page", new Branch(ObjectStateTest.buildState(2, 1, 1).rootNode, Page.EMPTY));
    triesByReason.forEach(
        (reason, trie) ->
            assertThatThrownBy(
                    () ->
                        ObjectState.decodeProof(
                            trie.getHash(),
                            TrieCodec.encodeTrie(
                                new Subtree(trie, NodePosition.ROOT, TrieReader.UNRECORDED),
                                (_, _) -> true)))
                .hasMessageContaining(reason));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 63, 64, 65, 128, 254})
  void aPageIsRejectedIfItsFirstOrLastKeyLeavesThePathAtTheLastBit(int depth)
      throws InvalidMessageException {
    decodeFork(depth, createPage(2_000, -1), createPage(100, depth));
    for (Page[] pages :
        List.of(
            new Page[] {createPage(100, -1, depth), createPage(2_000, depth)},
            new Page[] {createPage(2_000, -1), createPage(100, -1, depth)})) {
      assertThatThrownBy(() -> decodeFork(depth, pages[0], pages[1]))
          .hasMessageContaining("key order");
    }
  }

  /** Returns a page whose keys have one bit set each, or none for the index -1. */
  private static Page createPage(int valueBytes, int... bitIndexes) {
    ByteBuffer entries =
        ByteBuffer.allocate(bitIndexes.length * (Page.ENTRY_HEADER_BYTES + valueBytes));
    for (int bitIndex : bitIndexes) {
      byte[] key = new byte[KeyHash.BYTES];
      if (bitIndex >= 0) {
        key[bitIndex / Byte.SIZE] = (byte) (0x80 >> (bitIndex % Byte.SIZE));
      }
      Page.writeEntry(entries, KeyHash.readHash(key, 0), new Entry(new byte[valueBytes], 1));
    }
    return Page.wrapEntries(entries.array());
  }

  /** Decodes a trie whose only fork is at {@code depth} of the leftmost path. */
  private static void decodeFork(int depth, Page left, Page right) throws InvalidMessageException {
    TrieNode trie = new Branch(left, right);
    for (int level = 0; level < depth; level++) {
      trie = new Branch(trie, Page.EMPTY);
    }
    ObjectState.decodeProof(
        trie.getHash(),
        TrieCodec.encodeTrie(
            new Subtree(trie, NodePosition.ROOT, TrieReader.UNRECORDED), (_, _) -> true));
  }

  @Test
  void nestingBeyondTheKeyLengthIsRejected() {
    byte[] encoding = new byte[100_000];
    Arrays.fill(encoding, (byte) 2);
    encoding[0] = 1;
    assertThatThrownBy(
            () -> ObjectState.decodeProof(STATE.getRoot(), ByteString.copyFrom(encoding)))
        .hasMessageContaining("exceeds depth");
  }
}
