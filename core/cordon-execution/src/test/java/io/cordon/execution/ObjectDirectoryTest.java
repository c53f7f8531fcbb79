package io.cordon.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.SignedRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ObjectDirectoryTest {
  @Property(tries = 15)
  void theWriterProducesTheChunksOfTheCombinedState(@ForAll long seed) throws Exception {
    Random random = new Random(seed);
    Map<Integer, ObjectState> objects = new TreeMap<>();
    for (int count = random.nextInt(12); count > 0; count--) {
      int entryCount = random.nextInt(random.nextBoolean() ? 3 : 1_200);
      objects.put(random.nextInt(Limits.MAX_OBJECTS), buildState(entryCount, 982));
    }
    ObjectState shard = ObjectDirectory.combineStates(objects);
    Map<Integer, ObjectSummary> summaries = new TreeMap<>();
    for (var object : objects.entrySet()) {
      ByteString encoding = ObjectSummary.summarizeState(object.getValue()).encodeSummary();
      summaries.put(object.getKey(), ObjectSummary.decodeSummary(encoding));
    }
    ShardStateWriter writer =
        new ShardStateWriter(summaries, object -> ChunkReader.createFromState(objects.get(object)));

    assertThat(ShardStateWriter.computeRoot(summaries)).isEqualTo(shard.getRoot());
    StateAssembler assembler = new StateAssembler(shard.getRoot());
    for (int index = 0; index < writer.getChunkCount(); index++) {
      ByteString chunk = writer.readNextChunk();
      assertThat(chunk).isEqualTo(shard.exportChunk(index));
      assembler.addChunk(StateChunk.verifyChunk(shard.getRoot(), index, chunk));
    }
    ObjectState assembled = assembler.buildState();
    objects.forEach(
        (object, state) ->
            assertThat(assembled.getObjectState(object).exportChunk(0))
                .isEqualTo(state.exportChunk(0)));
  }

  @Test
  void theWriterRefusesAStateThatDiffersFromItsSummary() {
    ShardStateWriter writer =
        new ShardStateWriter(
            Map.of(3, ObjectSummary.summarizeState(buildState(5, 10))),
            _ -> ChunkReader.createFromState(buildState(6, 10)));

    assertThatThrownBy(writer::readNextChunk)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("object 3");
  }

  @Test
  void theLargestDirectoryFitsItsLimitAndOneChunk() throws Exception {
    ObjectState object = buildState(1, 80);
    Map<Integer, ObjectState> objects = new TreeMap<>();
    ObjectSet.ofRange(0, Limits.MAX_OBJECTS)
        .streamObjects()
        .forEach(key -> objects.put(key, object));
    ObjectState shard = ObjectDirectory.combineStates(objects);

    ObjectDirectory directory =
        ObjectDirectory.verifyDirectory(shard.getRoot(), shard.exportDirectory());
    assertThat(directory.getSummaries()).hasSize(Limits.MAX_OBJECTS);
    assertThat(directory.getObjectRoot(Limits.MAX_OBJECTS - 1)).isEqualTo(object.getRoot());
    assertThat(StateChunk.verifyChunk(shard.getRoot(), 0, shard.exportChunk(0)).getChunkCount())
        .isEqualTo(1);
  }

  @Test
  void aDirectoryMustBeWholeAndNotAnObjectsState() {
    ObjectState object = buildState(1, 10);
    ObjectState shard = ObjectDirectory.combineStates(Map.of(0, object, 4_000, object));
    ProofRecorder recorder = new ProofRecorder(shard);
    recorder.getRecordedState().getObjectState(0);

    assertThatThrownBy(
            () -> ObjectDirectory.verifyDirectory(shard.getRoot(), recorder.encodeProof()))
        .hasMessageContaining("omits");
    assertThatThrownBy(
            () -> ObjectDirectory.verifyDirectory(object.getRoot(), object.exportChunk(0)))
        .hasMessageContaining("no directory");
  }

  /** A liar chooses the root, so only the decoder stands between these bytes and the executor. */
  @Test
  void everyChangedByteGivesAnotherRootOrARefusalAndADefinedOutcome() {
    ExecutorHarness harness = ExecutorHarness.createWithDirectory(8);
    harness.authenticated = true;
    harness.objects = ObjectSet.ofRange(0, 6);
    List<SignedRequest> requests =
        List.of(SignedRequest.newBuilder().setRequest(harness.createRequest("a")).build());
    ObjectState shard =
        ObjectDirectory.combineStates(
            Map.of(0, buildState(2, 5), 5, buildState(1, 5), 7, buildState(1, 5)));
    byte[] encoding = shard.exportChunk(0).toByteArray();
    int executedCount = 0;
    for (int offset = 0; offset < encoding.length; offset++) {
      for (int mask : new int[] {1, 2, 5, 7, 0x80}) {
        byte[] changed = encoding.clone();
        changed[offset] ^= (byte) mask;
        try {
          TrieNode root = TrieCodec.decodeTrie(ByteString.copyFrom(changed), /* keptRoot= */ null);
          assertThat(root.getHash()).isNotEqualTo(shard.getRoot());
          harness.executeOn(new ObjectState(root, TrieReader.UNRECORDED), requests);
          executedCount++;
        } catch (InvalidMessageException | MissingStateException _) {
          // Both refuse the evidence.
        }
      }
    }
    assertThat(executedCount).isGreaterThan(100);
  }

  @Property(tries = 20)
  void positionsBelowADirectoryKeepEveryBitOfAKey(@ForAll long seed) throws Exception {
    Random random = new Random(seed);
    KeyHash key =
        new KeyHash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    int object = random.nextInt(Limits.MAX_OBJECTS);
    NodePosition expected = NodePosition.ROOT.prependObject(object);
    for (int depth = 1; depth <= KeyHash.BITS; depth++) {
      NodePosition sibling = expected.getChild(!key.isBitSet(depth - 1));
      NodePosition position = NodePosition.createOnPath(key, depth).prependObject(object);
      assertThat(expected.containsPosition(position)).isTrue();
      assertThat(sibling.containsPosition(position)).isFalse();
      assertThat(sibling.compareTo(position) < 0).isEqualTo(key.isBitSet(depth - 1));
      expected = expected.getChild(key.isBitSet(depth - 1));
      assertThat(position).isEqualTo(expected);
    }
    assertThat(NodePosition.decodePosition(expected.encodePosition())).isEqualTo(expected);
    assertThat(expected.getObject()).isEqualTo(object);
  }

  private static ObjectState buildState(int entryCount, int valueBytes) {
    StateBuilder builder = new StateBuilder();
    for (int key = 0; key < entryCount; key++) {
      builder.put(ByteBuffer.allocate(Integer.BYTES).putInt(key).array(), new byte[valueBytes]);
    }
    return builder.buildState();
  }
}
