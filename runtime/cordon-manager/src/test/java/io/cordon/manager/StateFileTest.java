package io.cordon.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.execution.ChunkReader;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateFileTest {
  @TempDir Path directory;
  private ObjectState state;
  private Path file;

  @BeforeEach
  void writeFile() throws IOException {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < 1200; index++) {
      builder.put(("key-" + index).getBytes(UTF_8), new byte[1000]);
    }
    state = builder.buildState();
    file = StateFile.getPath(directory, 0);
    StateFile.writeState(file, state);
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void readsBackAStateOfSeveralChunks() throws IOException {
    assertThat(state.getChunkCount()).isEqualTo(3);
    ObjectState read = StateFile.readState(file, state.getRoot());
    for (int index = 0; index < 3; index++) {
      assertThat(read.exportChunk(index)).isEqualTo(state.exportChunk(index));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, not a state file", "11, format version", "12, chunk length", "1000000, root"})
  void rejectsAChangedByte(int offset, String reason) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 0x40;
    assertRejected(bytes, reason);
  }

  @ParameterizedTest
  @CsvSource({"-1, truncated", "1, after its last chunk"})
  void rejectsAChangedLength(int difference, String reason) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    assertRejected(Arrays.copyOf(bytes, bytes.length + difference), reason);
  }

  @Test
  void suppliesTheChunksOfAnExistingFileInOrder() throws IOException {
    InitialStateFiles source = new InitialStateFiles(directory, /* hasObjectDirectories= */ false);
    ChunkReader reader = source.openState(0);
    for (int index = 0; index < state.getChunkCount(); index++) {
      assertThat(reader.readNextChunk()).isEqualTo(state.exportChunk(index));
    }
    StateFile.writeState(StateFile.getPath(directory, 1), ObjectState.EMPTY);
    assertThat(source.hasState(0, state.getRoot())).isTrue();
    assertThat(source.hasState(1, state.getRoot())).isFalse();
    assertThat(source.hasState(2, state.getRoot())).isFalse();
  }

  private void assertRejected(byte[] bytes, String reason) throws IOException {
    Files.write(file, bytes);
    assertThatThrownBy(() -> StateFile.readState(file, state.getRoot()))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContaining(reason);
  }
}
