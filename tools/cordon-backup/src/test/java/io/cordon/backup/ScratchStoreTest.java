package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchStoreTest {
  private static final int LIMIT_BYTES = 64 << 10;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 20_000})
  void aStateKeepsItsContentWithinTheLimit(int initialKeyCount) throws Exception {
    ObjectState expected = createWrites(0, initialKeyCount).buildState();
    try (ScratchStore scratch = new ScratchStore(directory, LIMIT_BYTES)) {
      for (int index = 0; index < expected.getChunkCount(); index++) {
        scratch.addChunk(
            StateChunk.verifyChunk(expected.getRoot(), index, expected.exportChunk(index)));
      }
      ObjectState state = scratch.buildState();
      for (int round = 1; round <= 40; round++) {
        assertThat(state.countUnsharedBytes(ObjectState.EMPTY)).isLessThanOrEqualTo(LIMIT_BYTES);
        expected = createWrites(round * 300, 500).addToState(expected);
        state = scratch.limitMemory(createWrites(round * 300, 500).addToState(state));
      }
      for (int index = 0; index < expected.getChunkCount(); index++) {
        assertThat(state.exportChunk(index)).isEqualTo(expected.exportChunk(index));
      }
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void keyTimesAreRememberedBeyondTheLimit() throws IOException {
    try (ScratchStore scratch = new ScratchStore(directory, LIMIT_BYTES)) {
      KeyTimes times = new KeyTimes(scratch);
      for (int key = 1; key <= 40_000; key++) {
        assertThat(times.replaceTime(Digests.encodeLong(key).toByteArray(), key)).isZero();
      }
      for (int key : List.of(1, 20_000, 40_000)) {
        assertThat(times.replaceTime(Digests.encodeLong(key).toByteArray(), 0)).isEqualTo(key);
      }
    }
  }

  private static StateBuilder createWrites(int firstKey, int keyCount) {
    StateBuilder builder = new StateBuilder();
    for (int key = firstKey; key < firstKey + keyCount; key++) {
      builder.put(
          Digests.encodeLong(key).toByteArray(), Digests.encodeLong(firstKey).toByteArray());
    }
    return builder;
  }
}
