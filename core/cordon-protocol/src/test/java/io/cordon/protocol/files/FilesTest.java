package io.cordon.protocol.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Genesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class FilesTest {
  private static final KeyFile KEY =
      new KeyFile(ByteString.copyFrom(new byte[32]), OptionalInt.of(0));
  private static final Genesis GENESIS =
      Genesis.newBuilder()
          .setFormatVersion(Limits.GENESIS_FORMAT_VERSION)
          .setName("test")
          .setParameters(Limits.DEFAULT_PARAMETERS)
          .build();

  @Test
  void genesisIsUnchangedByByteOrderMarkAndCrlf(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("genesis.json");
    GenesisFile.writeGenesis(file, GENESIS);
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    assertThat(GenesisFile.readGenesis(file)).isEqualTo(GENESIS);
  }

  @Test
  void keyAndGenesisAreSyncedWithEveryChangedDirectory(@TempDir Path directory) throws IOException {
    Path keyFile = directory.resolve("hosts/a/host.key");
    Path genesisFile = directory.resolve("cluster/genesis.json");
    assertThat(recordSyncs(directory, () -> KEY.writeKey(keyFile)))
        .contains(directory, directory.resolve("hosts"))
        .endsWith(keyFile, keyFile.getParent());
    List<Path> paths = recordSyncs(directory, () -> GenesisFile.writeGenesis(genesisFile, GENESIS));
    assertThat(paths).contains(directory).endsWith(genesisFile.getParent());
    assertThat(paths.get(paths.size() - 2).toString()).endsWith(".tmp");
  }

  private static List<Path> recordSyncs(Path directory, Executable action) throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      assertDoesNotThrow(action);
      recording.stop();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }

  @Test
  void aFailedWriteLeavesNoPrivateFile(@TempDir Path directory) {
    Path file = directory.resolve("token");
    // An interrupt fails the write after the file has been created, as a full disk does.
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> DurableFiles.writePrivateFile(file, new byte[1]))
          .isInstanceOf(IOException.class);
    } finally {
      Thread.interrupted();
    }
    assertThat(file).doesNotExist();
  }

  @Test
  void genesisErrorsNameTheFileAndCause(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("genesis.json");
    assertThatThrownBy(() -> GenesisFile.readGenesis(file)).hasMessage(file + ": does not exist");
    GenesisFile.writeGenesis(file, GENESIS.toBuilder().setFormatVersion(7).build());
    assertThatThrownBy(() -> GenesisFile.readGenesis(file))
        .hasMessage(file + ": format_version is 7, expected 1 to 6");
    Files.writeString(file, "{\"nmae\": \"x\"}");
    assertThatThrownBy(() -> GenesisFile.readGenesis(file)).hasMessageContaining("nmae");
  }

  @Test
  void keyIsOwnerOnlyAndNeverOverwritten(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("clients/a.key");
    KEY.writeKey(file);
    assertThat(KeyFile.readKey(file)).isEqualTo(KEY);
    assertThatThrownBy(() -> KEY.writeKey(file)).hasMessageContaining("already exists");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(() -> KeyFile.readKey(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void malformedKeyIsNotQuotedInTheError(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("a.key"), "\"secret\"");
    assertThatThrownBy(() -> KeyFile.readKey(file)).hasMessage(file + ": is not a Cordon key file");
  }
}
