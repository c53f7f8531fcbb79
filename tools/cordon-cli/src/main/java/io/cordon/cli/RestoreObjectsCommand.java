package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.ObjectRestorer;
import io.cordon.backup.RestoreSource;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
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
    description =
        "Write the operator change that restores the objects of shards whose every copy is lost.")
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
  @Mixin ArchiveOptions archiveOptions;
  @Mixin ServiceOptions services;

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
    ChangeFiles.checkAbsent(changeFile);
    try (CordonClient client = genesis.connectClient()) {
      List<Integer> objects = objectOptions.listObjects(client.getCluster());
      VerifiedState state = client.fetchStatus(TIMEOUT_MS);
      Map<Integer, HostStatus> statuses = client.queryHosts(TIMEOUT_MS);
      BackupDirectory backups =
          openBackup(client.getCluster().withKnownEpochs(state.getChain().getChanges()));
      BackupReport report = new BackupReport(output, objects);
      try (RestoreSource data =
          archiveOptions.openSource(
              backups, objects, services.createCatalog(genesis.file), output)) {
        OperatorChange change =
            new ObjectRestorer(
                    state,
                    statuses,
                    data,
                    changeFile.resolveSibling(changeFile.getFileName() + ".states"),
                    discardsMembers,
                    output::printProgress)
                .buildChange(objects, report::addObject);
        return output.printReport(ChangeFiles.writeUnsignedChange(changeFile, change));
      }
    }
  }

  /** The known epochs reject a discarded history's epochs as a forgery. */
  BackupDirectory openBackup(ClusterIdentity cluster) throws IOException {
    return uncertifiedOptions.openBackup(
        readsDiscardedHistory
            ? new ClusterIdentity(cluster.getGenesis(), Ed25519.INSTANCE)
            : cluster,
        backupDirectory);
  }
}
