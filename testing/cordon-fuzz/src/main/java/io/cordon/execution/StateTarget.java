package io.cordon.execution;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.fuzz.ByteMutator;
import io.cordon.fuzz.FuzzTarget;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Mutates state chunks and proofs. Under the true root a mutant must give true values. Under its
 * own root, which an accused host can sign, it must be safe to read and to update.
 */
public final class StateTarget implements FuzzTarget {
  private static final int KEY_COUNT = 400;

  private final ObjectState state;

  public StateTarget() {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < KEY_COUNT; index++) {
      builder.put(createKey(index), new byte[index % 90], 1 + index);
    }
    state = builder.buildState();
  }

  @Override
  public void runCase(RandomGenerator random, Consumer<String> counters) {
    int index = random.nextInt(KEY_COUNT);
    byte[] key = createKey(index);
    ProofRecorder recorder = new ProofRecorder(state);
    Optional<byte[]> expected = recorder.getRecordedState().findValue(key, 0);
    ByteString mutant =
        ByteMutator.mutateBytes(
            random, random.nextInt(4) == 0 ? state.exportChunk(0) : recorder.encodeProof());
    try {
      ByteString root = TrieCodec.decodeTrie(mutant, /* keptRoot= */ null).getHash();
      counters.accept("accepted");
      ObjectState partial = ObjectState.decodeProof(root, mutant);
      Optional<byte[]> actual = partial.findValue(key, 0);
      checkInvariant(
          !state.hasRoot(root) || Arrays.equals(expected.orElse(null), actual.orElse(null)),
          "key %d has another value under the true root",
          index);
      var writes =
          new TreeMap<>(
              Map.of(
                  KeyHash.hashServiceKey(key),
                  new Entry(new byte[random.nextInt(4096)], random.nextInt(KEY_COUNT))));
      long logTimeMs = random.nextInt(KEY_COUNT);
      partial.applyWrites(writes, logTimeMs, logTimeMs, 0, 1L << random.nextInt(20)).getRoot();
      StateAssembler assembler = new StateAssembler(root);
      assembler.addChunk(StateChunk.verifyChunk(root, 0, mutant));
      checkInvariant(
          !assembler.isComplete() || assembler.buildState().hasRoot(root),
          "the assembled state has another root");
    } catch (InvalidMessageException | MissingStateException e) {
      counters.accept("rejected");
    }
  }

  private static byte[] createKey(int index) {
    return Digests.encodeLong(index).toByteArray();
  }
}
