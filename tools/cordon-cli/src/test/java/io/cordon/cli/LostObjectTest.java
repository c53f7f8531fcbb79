package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.backup.BackupDirectory;
import io.cordon.execution.ObjectState;
import io.cordon.manager.ClusterFiles;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.Client;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostObjectTest {
  private static final Path GENESIS = Path.of("../../test-vectors/release-0.1.0/genesis.json");
  private static final Path BACKUP = GENESIS.resolveSibling("backup");
  private static final String RESTORE =
      "restore cluster --new-operators --domains 4 --objects 2 --replicas 4";

  @TempDir Path directory;
  private int outputCount;

  @ParameterizedTest
  @ValueSource(strings = {"export", "spec export", RESTORE})
  void anObjectIsOmittedOnlyIfItIsMissingAndDeclaredLost(String command) throws IOException {
    Path backup = copyOneObject(1);
    String format = command + " --genesis %s --backup %s --output %s";
    Path output = directory.resolve("output");

    CommandResult undeclared = runCommand(format, GENESIS, backup, output);
    assertThat(undeclared.exitCode()).isNotZero();
    assertThat(undeclared.error()).contains("lacks object 0");
    CommandResult present = runCommand(format + " --lost-object 0", GENESIS, BACKUP, output);
    assertThat(present.exitCode()).isNotZero();
    assertThat(present.error()).contains("object 0 is not lost");
    assertThat(output).doesNotExist();

    assertThat(writeOutput(command + " --lost-object 0", backup)).exists();
  }

  @Test
  void aRestoreKeepsTheOtherObjectAndStartsTheLostOneEmpty() throws IOException {
    List<ByteString> roots = readRoots(writeOutput(RESTORE, BACKUP));

    assertThat(roots).doesNotContain(ObjectState.EMPTY.getRoot());
    assertThat(readRoots(writeOutput(RESTORE + " --lost-object 0", copyOneObject(1))))
        .containsExactly(ObjectState.EMPTY.getRoot(), roots.get(1));
  }

  @Test
  void theExportsOfSingleObjectsHoldEveryEntry() throws IOException {
    Set<String> entries = new HashSet<>();
    for (int object = 0; object < 2; object++) {
      entries.addAll(
          readEntries(writeOutput("export --lost-object " + (1 - object), copyOneObject(object))));
    }

    assertThat(entries)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(readEntries(writeOutput("export", BACKUP)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theExportOfAnIncompleteBackupListsItsClientsAndRevocations(int lostObject)
      throws IOException {
    List<String> clients =
        readClients(
            writeOutput("export --lost-object " + lostObject, copyOneObject(1 - lostObject)));

    assertThat(ClusterFiles.readIdentity(GENESIS).getGenesis().getClientsList())
        .noneMatch(Client::getRevoked);
    assertThat(clients)
        .isEqualTo(readClients(writeOutput("export", BACKUP)))
        .anySatisfy(client -> assertThat(client).contains("\"id\":3,", "\"revoked\":true"));
  }

  private Path copyOneObject(int object) throws IOException {
    ClusterIdentity cluster = ClusterFiles.readIdentity(GENESIS);
    Path backup = directory.resolve("backup-" + object);
    Files.copy(
        StateFile.getPath(BACKUP, object),
        StateFile.getPath(Files.createDirectories(backup), object));
    new BackupDirectory(cluster, backup)
        .writeProof(new BackupDirectory(cluster, BACKUP).readObject(object));
    return backup;
  }

  private Path writeOutput(String command, Path backup) {
    Path output = directory.resolve("output-" + outputCount++);
    runCommand(command + " --genesis %s --backup %s --output %s", GENESIS, backup, output)
        .assertExitCode(0);
    return output;
  }

  private static List<String> readEntries(Path export) throws IOException {
    return Files.readAllLines(export).stream()
        .filter(line -> line.contains("entry_value"))
        .toList();
  }

  private static List<String> readClients(Path export) throws IOException {
    return Files.readAllLines(export).stream()
        .filter(line -> line.contains("\"kind\":\"client\""))
        .toList();
  }

  private static List<ByteString> readRoots(Path cluster) throws IOException {
    return ClusterFiles.readIdentity(cluster.resolve("genesis.json"))
        .getGenesis()
        .getObjectsList()
        .stream()
        .map(object -> object.getInitialStateRoot())
        .toList();
  }
}
