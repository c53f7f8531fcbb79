package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.ObjectBackup;
import io.cordon.backup.UncertifiedState;
import io.cordon.execution.ObjectState;
import io.cordon.manager.ClusterFiles;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UncertifiedBackupTest {
  private static final Path GENESIS = Path.of("../../test-vectors/release-0.1.0/genesis.json");

  @TempDir Path directory;
  private Path backupDirectory;

  @BeforeEach
  void writeBackup() throws IOException {
    backupDirectory = directory.resolve("backup");
    ClusterIdentity cluster = ClusterFiles.readIdentity(GENESIS);
    BackupDirectory source = new BackupDirectory(cluster, GENESIS.resolveSibling("backup"));
    BackupDirectory target = new BackupDirectory(cluster, backupDirectory);
    Files.copy(
        StateFile.getPath(source.directory(), 0),
        StateFile.getPath(Files.createDirectories(backupDirectory), 0));
    StateFile.writeState(StateFile.getPath(backupDirectory, 1), ObjectState.EMPTY);
    target.writeProof(source.readObject(0));
    target.writeProof(
        new ObjectBackup(
            1,
            source.readObject(1).snapshot(),
            ObjectState.EMPTY.getRoot(),
            0,
            new UncertifiedState(2, ObjectState.EMPTY.getRoot(), List.of("d01-h00"), 9),
            /* directory= */ null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "verify --genesis %s %s",
        "export --genesis %s --backup %s --output %s",
        "restore cluster --new-operators --domains 4 --objects 2 --replicas 4 --genesis %s --backup %s --output %s"
      })
  void anUncertifiedStateNeedsConsentAndIsReportedWithItsHeight(String command) {
    Object[] arguments =
        Arrays.copyOf(
            new Object[] {GENESIS, backupDirectory, directory.resolve("output")},
            command.startsWith("verify") ? 2 : 3);
    CommandResult refusal = runCommand(command, arguments);
    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.output() + refusal.error())
        .contains("object-1.uncertified", "--allow-uncertified");
    assertThat(directory.resolve("output")).doesNotExist();
    assertThat(runCommand(command + " --allow-uncertified", arguments).assertExitCode(0).error())
        .contains("object 1 is UNCERTIFIED", "d01-h00", "above 2", "height 9");
  }

  @Test
  void aFileOfAnotherObjectIsRefused() throws IOException {
    Files.copy(
        backupDirectory.resolve("object-1.uncertified"),
        backupDirectory.resolve("object-0.uncertified"));
    assertThat(
            runCommand("verify --allow-uncertified --genesis %s %s", GENESIS, backupDirectory)
                .assertExitCode(1)
                .output())
        .contains("object-0.uncertified", "is damaged");
  }
}
