package io.cordon.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Executes batches on a state with a directory of objects. */
class ShardExecutionTest {
  private static final int OBJECT_COUNT = 40;
  private static final int RETENTION_MS = 3_000;

  private record ModelEntry(int count, long expiresAtMs) {}

  private final ExecutorHarness harness = ExecutorHarness.createWithDirectory(OBJECT_COUNT);
  private final Map<Integer, Map<Integer, ModelEntry>> model = new HashMap<>();
  private int requestCount;

  ShardExecutionTest() {
    harness.recordsChanges = true;
    harness.authenticated = true;
    harness.retentionMs = OptionalLong.of(RETENTION_MS);
    // The payload is a key and a lifetime in units of 100 ms, or 0 for a read.
    harness.script =
        (context, payload) -> {
          byte[] key = {payload[0]};
          byte[] value = context.get(key).orElse(new byte[300]);
          if (payload[1] != 0) {
            value[0]++;
            context.put(key, value, context.getLogTimeMs() + 100L * payload[1]);
          }
          return new byte[] {(byte) context.getObjectIndex(), value[0]};
        };
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void resultsMatchAModelInMemoryInAStoreAndFromProofs(int seed) throws Exception {
    Random random = new Random(seed);
    StoredStates store = new StoredStates(new MemoryPageStore(), new NodeCache(20_000));
    ObjectState stored = store.openState(ByteString.EMPTY);
    ProofStream stream = new ProofStream();
    ObjectState streamed = ObjectState.EMPTY;
    Map<Integer, ChangeReplayer> replayers = new TreeMap<>();
    for (int step = 0; step < 150; step++) {
      harness.logTimeMs += random.nextInt(400);
      if (step % 20 == 19) {
        dropRandomObjects(random);
      }
      List<SignedRequest> requests = createRandomRequests(random);
      ObjectState start = harness.state;
      ExecutedBatch executed = harness.executeBatch(requests);
      checkAgainstModel(requests, executed);

      ProofRecorder recorder = new ProofRecorder(stored);
      ExecutedBatch recorded = harness.executeOn(recorder.getRecordedState(), requests);
      assertThat(recorded.header()).isEqualTo(executed.header());
      ObjectState partial = ObjectState.decodeProof(start.getRoot(), recorder.encodeProof());
      assertThat(harness.executeOn(partial, requests).header()).isEqualTo(executed.header());
      RecordedProof proof = stream.recordHeight(harness.height, recorder, recorded.state());
      streamed =
          harness.executeOn(streamed.extendWithProof(proof.encodeProof(1)), requests).state();
      assertThat(streamed.getRoot()).isEqualTo(harness.state.getRoot());
      stored = recorder.detachState(recorded.state());
      stored = step % 7 == 0 ? store.writeState(stored) : stored;
      replayBlocks(executed, replayers);
    }
    checkObjectStates(stored, replayers);
  }

  @Test
  void bothHalvesOfASplitDropTheOtherObjectsWithoutOpeningThem() throws Exception {
    writeToAllObjects();
    ObjectState whole = harness.state;
    for (ObjectSet half : List.of(ObjectSet.ofRange(0, 13), ObjectSet.ofRange(13, OBJECT_COUNT))) {
      harness.objects = half;
      ProofRecorder recorder = new ProofRecorder(whole);
      ObjectState state = harness.executeOn(recorder.getRecordedState(), List.of()).state();

      assertThat(recorder.encodeProof().size()).isLessThan(1_500);
      Map<Integer, ObjectState> expected = new HashMap<>();
      half.streamObjects().forEach(object -> expected.put(object, whole.getObjectState(object)));
      assertThat(state.getRoot()).isEqualTo(ObjectDirectory.combineStates(expected).getRoot());
    }
    harness.objects = ObjectSet.ofRange(100, 101);
    assertThat(harness.executeOn(whole, List.of()).state().hasRoot(ByteString.EMPTY)).isTrue();
  }

  @Test
  void aRequestForAnotherObjectChangesNothingAndExecutesLater() {
    SignedRequest request = createRequest(7, 1, 50);
    harness.objects = ObjectSet.ofRange(0, 7);
    ExecutedBatch refused = harness.executeBatch(List.of(request));
    assertThat(refused.results().getFirst().getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_WRONG_SHARD);
    assertThat(refused.objects()).containsExactly(-1);
    assertThat(harness.state.getEntryCount()).isZero();

    harness.objects = ObjectSet.ofRange(0, 8);
    for (int attempt = 0; attempt < 2; attempt++) {
      Result result = harness.executeBatch(List.of(request)).results().getFirst();
      assertThat(result.getPayload().toByteArray()).containsExactly(7, 1);
    }
    assertThat(harness.state.findResultExpiryMs(request.getRequest()))
        .isGreaterThan(harness.logTimeMs);
  }

  @Test
  void aProofOmitsObjectsThatEqualTheNamedOne() {
    ObjectState object = new StateBuilder().put(new byte[1], new byte[1_000]).buildState();
    ProofRecorder recorder =
        new ProofRecorder(ObjectDirectory.combineStates(Map.of(0, object, 1, object)));
    harness.executeOn(recorder.getRecordedState(), List.of(createRequest(0, 1, 0)));

    assertThat(recorder.encodeProof().size()).isBetween(1_000, 2_000);
  }

  @Test
  void idleObjectsArePurgedBesideBusyOnesAndNeverRevive() {
    writeToAllObjects();
    long resultBytes = harness.state.getStoredResultBytes();
    assertThat(
            StateSizes.verifyProof(harness.state.getRoot(), StateSizes.createProof(harness.state)))
        .isEqualTo(new StateSizes(harness.state.getByteCount(), resultBytes));
    harness.logTimeMs += 20_000;
    assertThat(harness.state.hasPurgeableResult(harness.logTimeMs)).isTrue();
    ObjectState unpurged = harness.state;
    harness.executeBatch(List.of());
    ObjectState purged = harness.state;
    int[] changedObjects =
        IntStream.range(0, OBJECT_COUNT)
            .filter(index -> !getObjectRoot(purged, index).equals(getObjectRoot(unpurged, index)))
            .toArray();
    assertThat(changedObjects).hasSize(1);
    assertThat(purged.getObjectState(changedObjects[0]).getEntryCount()).isGreaterThan(10);
    harness.retentionMs = OptionalLong.of(1_000_000);
    List<SignedRequest> reads =
        IntStream.range(0, 60).mapToObj(key -> createRequest(changedObjects[0], key, 0)).toList();
    assertThat(harness.executeOn(purged, reads).results())
        .allMatch(result -> result.getPayload().byteAt(1) == 0);

    harness.retentionMs = OptionalLong.of(RETENTION_MS);
    for (int step = 0; step < 500; step++) {
      harness.logTimeMs += 1_000;
      harness.executeBatch(List.of(createRequest(step % 4, 1, 1)));
    }
    for (int object = 4; object < OBJECT_COUNT; object++) {
      assertThat(harness.state.getObjectState(object).getEntryCount())
          .as("the horizon and the head of object %d", object)
          .isEqualTo(2);
    }
  }

  @Test
  void aStateOfTheOtherLayoutHasNoObject() {
    ObjectState object = new StateBuilder().put(new byte[1], new byte[1]).buildState();
    ExecutorHarness plain = new ExecutorHarness();
    SignedRequest plainRequest = plain.cluster.signRequest(plain.createRequest("a").build());

    for (ExecutedBatch executed :
        List.of(
            harness.executeOn(object, List.of(createRequest(0, 1, 1))),
            plain.executeOn(
                ObjectDirectory.combineStates(Map.of(0, object)), List.of(plainRequest)))) {
      assertThat(executed.results().getFirst().getStatus())
          .isEqualTo(ResultStatus.RESULT_STATUS_WRONG_SHARD);
      assertThat(executed.header().getStateRoot())
          .isEqualTo(executed.header().getPreviousStateRoot());
    }
  }

  private static ByteString getObjectRoot(ObjectState state, int object) {
    return state.getObjectState(object).getRoot();
  }

  private void writeToAllObjects() {
    for (int key = 0; key < 60; key++) {
      int writtenKey = key;
      harness.executeBatch(
          IntStream.range(0, OBJECT_COUNT)
              .mapToObj(object -> createRequest(object, writtenKey, 50))
              .toList());
    }
  }

  private void dropRandomObjects(Random random) {
    BitSet objects = harness.objects.toBits();
    int firstObject = random.nextInt(OBJECT_COUNT);
    objects.clear(firstObject, firstObject + random.nextInt(5) + 1);
    harness.objects = ObjectSet.ofBits(objects);
  }

  private List<SignedRequest> createRandomRequests(Random random) {
    List<SignedRequest> requests = new ArrayList<>();
    for (int count = random.nextInt(25); count > 0; count--) {
      int object = random.nextInt(1 + random.nextInt(OBJECT_COUNT));
      requests.add(createRequest(object, random.nextInt(30), random.nextInt(4) * 20));
    }
    return requests;
  }

  private SignedRequest createRequest(int object, int key, int lifetime) {
    return SignedRequest.newBuilder()
        .setRequest(
            harness
                .createRequest("id" + requestCount++)
                .setObject(object)
                .setPayload(ByteString.copyFrom(new byte[] {(byte) key, (byte) lifetime})))
        .build();
  }

  private void checkAgainstModel(List<SignedRequest> requests, ExecutedBatch executed) {
    BitSet writtenObjects = new BitSet();
    for (int index = 0; index < requests.size(); index++) {
      int object = requests.get(index).getRequest().getObject();
      ByteString payload = requests.get(index).getRequest().getPayload();
      Result result = executed.results().get(index);
      if (!harness.objects.contains(object)) {
        assertThat(result.getStatus()).isEqualTo(ResultStatus.RESULT_STATUS_WRONG_SHARD);
        continue;
      }
      int count = getModelCount(object, payload.byteAt(0));
      if (payload.byteAt(1) != 0) {
        writtenObjects.set(object);
        model
            .computeIfAbsent(object, _ -> new HashMap<>())
            .put(
                (int) payload.byteAt(0),
                new ModelEntry(++count, harness.logTimeMs + 100L * payload.byteAt(1)));
      }
      assertThat(result.getPayload().toByteArray()).containsExactly(object, count);
      assertThat(executed.objects()[index]).isEqualTo(object);
    }
    assertThat(executed.changeBlocks().stream().map(block -> block.block().getObject()))
        .containsExactlyElementsOf(writtenObjects.stream().boxed().toList());
  }

  private int getModelCount(int object, int key) {
    ModelEntry entry = model.getOrDefault(object, Map.of()).get(key);
    return entry != null && harness.logTimeMs - RETENTION_MS < entry.expiresAtMs ? entry.count : 0;
  }

  private void replayBlocks(ExecutedBatch executed, Map<Integer, ChangeReplayer> replayers)
      throws Exception {
    for (EncodedBlock encoded : executed.changeBlocks()) {
      ChangeBlock block = encoded.block();
      replayers
          .computeIfAbsent(
              block.getObject(),
              object ->
                  new ChangeReplayer(harness.cluster.getIdentity(), object, ObjectState.EMPTY, 0))
          .replayBlock(block, harness.createService(), _ -> Optional.empty());
    }
  }

  /** Also rebuilds the shard's chunks from those of its objects. */
  private void checkObjectStates(ObjectState stored, Map<Integer, ChangeReplayer> replayers)
      throws Exception {
    ObjectDirectory directory =
        ObjectDirectory.verifyDirectory(stored.getRoot(), stored.exportDirectory());
    assertThat(directory.getSummaries().keySet()).allMatch(harness.objects::contains);
    for (int object : harness.objects.streamObjects().filter(replayers::containsKey).toArray()) {
      ObjectState state = stored.getObjectState(object);
      assertThat(directory.getObjectRoot(object)).isEqualTo(state.getRoot());
      assertThat(ChangeHeads.readHead(stored, harness.cluster.getIdentity().getClusterId(), object))
          .isEqualTo(replayers.get(object).getHead());
      assertThat(listEntries(state)).isEqualTo(listEntries(replayers.get(object).commitState()));
    }
    assertThat(convertFirstChunk(directory, stored)).isEqualTo(harness.state.exportChunk(0));
  }

  private static ByteString convertFirstChunk(ObjectDirectory directory, ObjectState state)
      throws IOException {
    return new ShardStateWriter(
            directory.getSummaries(),
            object -> ChunkReader.createFromState(state.getObjectState(object)))
        .readNextChunk();
  }

  private List<String> listEntries(ObjectState state) {
    List<String> entries = new ArrayList<>();
    new ServiceEntries(state, harness.logTimeMs, harness.retentionMs)
        .visitEntries(
            entry ->
                entries.add(
                    Arrays.toString(entry.keyHash().toByteArray())
                        + Arrays.toString(entry.value())));
    return entries;
  }
}
