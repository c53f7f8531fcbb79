package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.execution.ChangeHeads;
import io.cordon.execution.ObjectState;
import io.cordon.manager.StateFile;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.FeedCursorRecord;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the files that release 0.5.0 wrote. */
class Release05FilesTest {
  private static final Path VECTORS = Path.of("../../test-vectors/release-0.5.0");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"backup", "archive", "receipt.record", "response.json"})
  void theFileVerifies(String name) {
    assertThat(
            runCommand("verify --genesis %s/genesis.json %s", VECTORS, VECTORS.resolve(name))
                .assertExitCode(0)
                .output())
        .startsWith("Valid");
  }

  @Test
  void theIndexHasEveryPrescription() throws Exception {
    Path database = Files.copy(VECTORS.resolve("index.db"), directory.resolve("index.db"));

    assertThat(
            runCommand("search --json --database %s --patient P-9", database)
                .assertExitCode(0)
                .parseJson()
                .findValuesAsText("prescription_id"))
        .containsExactlyInAnyOrder("RX-1", "RX-2", "RX-3", "RX-4");
  }

  @Test
  void theBackupAndTheArchiveRestoreIntoOneShardUpToTheCursor() throws Exception {
    Path restored = directory.resolve("restored");
    runCommand(
            "restore cluster --genesis %s/genesis.json --backup %s/backup --archive %s/archive --output %s --domains 1 --objects 3 --shards 1 --replicas 1",
            VECTORS, VECTORS, VECTORS, restored)
        .assertExitCode(0);
    Genesis genesis = new ClusterDirectory(restored).readGenesis();
    ObjectState shard =
        StateFile.readState(
            restored.resolve("hosts/d00-h00/initial-state/shard-0.state"),
            genesis.getShards(0).getInitialStateRoot());
    FeedCursorRecord.Builder record = FeedCursorRecord.newBuilder();
    JsonFiles.readMessage(VECTORS.resolve("cursor.json"), 1 << 20, record);
    FeedCursor cursor = FeedCursor.fromRecord(record.build());

    assertThat(cursor.objects()).extracting(ObjectCursor::sequence).containsExactly(2L, 1L, 1L);
    for (int object = 0; object < 3; object++) {
      ChangeHead head = ChangeHeads.readHead(shard, cursor.clusterId(), object);
      assertThat(head.getDigests(0)).isEqualTo(cursor.objects().get(object).digest());
      assertThat(shard.getObjectState(object).getRoot())
          .isEqualTo(genesis.getObjects(object).getInitialStateRoot());
    }
  }
}
