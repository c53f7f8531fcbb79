package io.cordon.cli;

import io.cordon.cli.backup.BackupDirectory;
import io.cordon.cli.backup.NewerCopies;
import io.cordon.cli.backup.ObjectBackup;
import io.cordon.cli.backup.RestoreMemory;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.execution.StateChunk;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "objects",
    description = "Write the operator change that restores objects whose every copy is lost.")
final class RestoreObjectsCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 10_000;

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIR",
      description = "A backup of this cluster.")
  Path backupDirectory;

  @Mixin GenesisOptions genesis;
  @Mixin ObjectOptions objectOptions;

  @Option(
      names = "--discard-members",
      description = "Restore although members or other copies remain, which may have newer data.")
  boolean discardsMembers;

  @Option(
      names = "--discarded-history",
      description =
          "Verify the backup from the genesis file alone. Only for one from trusted storage.")
  boolean readsDiscardedHistory;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The new change file, to sign and submit.")
  Path changeFile;

  @Mixin UncertifiedOptions uncertifiedOptions;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InvalidMessageException {
    if (objectOptions.objects.isEmpty()) {
      throw new IllegalArgumentException(
          "--object is required, because a restore discards later writes");
    }
    try (CordonClient client = genesis.connectClient()) {
      List<Integer> objects = objectOptions.listObjects(client.getCluster());
      VerifiedState state = client.fetchStatus(TIMEOUT_MS);
      Map<Integer, HostStatus> statuses = client.queryHosts(TIMEOUT_MS);
      BackupDirectory backups =
          openBackup(client.getCluster().withKnownEpochs(state.getChain().getChanges()));
      BackupReport report = new BackupReport(output, objects);
      OperatorChange.Builder change =
          OperatorChange.newBuilder().setSequence(state.getStanding().getOperatorSequence());
      for (int object : objects) {
        View view = state.getView(object);
        if (Views.hasQuorum(view)) {
          throw new IOException("object " + object + " has a quorum, so it is not lost");
        }
        if (!discardsMembers) {
          NewerCopies.checkNoMember(view);
        }
        ObjectBackup backup = backups.readObject(object);
        report.addObject(backup);
        if (!discardsMembers) {
          NewerCopies.checkNoNewerCopy(state.getRoster(), statuses, object, backup.getHeight());
        }
        long stateBytes = (long) backup.state().getChunkCount() * StateChunk.SPAN_BYTES;
        RestoreMemory.checkStateFits(state.getRoster(), statuses, view, stateBytes);
        long height = state.getHead(object).getHeight();
        output.printProgress(
            "The restore discards %d later heights. Before submitting, copy %s into %s/ of every host directory."
                .formatted(
                    Math.max(0, height - backup.getHeight()),
                    StateFile.getPath(backupDirectory, object),
                    HostDirectory.INITIAL_STATE_DIRECTORY_NAME));
        RestoreObject.Builder restore =
            change
                .addActionsBuilder()
                .getRestoreObjectBuilder()
                .setObject(object)
                .setExpectedHeight(height)
                .setStateRoot(backup.state().getRoot());
        if (!discardsMembers
            && state.getStanding().getProtocolVersion() >= Limits.PROTOCOL_VERSION_3) {
          restore.setBackupHeight(backup.getHeight());
        }
      }
      ChangeFiles.writeUnsignedChange(changeFile, change.build(), output);
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  /** After an increase of f, the known epochs reject a discarded history's epochs as a forgery. */
  BackupDirectory openBackup(ClusterIdentity cluster) {
    return uncertifiedOptions.openBackup(
        readsDiscardedHistory
            ? new ClusterIdentity(cluster.getGenesis(), Ed25519.INSTANCE)
            : cluster,
        backupDirectory);
  }
}
