package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.cli.backup.BackupDirectory;
import io.cordon.cli.backup.CertifiedSnapshot;
import io.cordon.cli.backup.ObjectBackup;
import io.cordon.cli.backup.StagingDirectory;
import io.cordon.cli.backup.StateMigration;
import io.cordon.cli.setup.ClusterDirectory;
import io.cordon.cli.setup.ClusterSpec;
import io.cordon.cli.setup.ServiceSpec;
import io.cordon.execution.ObjectState;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    sortOptions = false,
    description = "Like init, with the data, clients and service of a verified backup.")
final class RestoreClusterCommand implements Callable<Integer> {
  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIR",
      description = "A backup of all objects of the cluster that --genesis names.")
  Path backupDirectory;

  @Mixin NewOperatorsOptions operatorOptions;

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;
  @Mixin NewClusterOptions clusterOptions;

  @Mixin OutputDirectoryOptions destination;

  @Mixin UncertifiedOptions uncertifiedOptions;
  @Mixin LostObjectOptions lostObjectOptions;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path outputDirectory = destination.getEmptyDirectory();
    ClusterIdentity source = genesis.readIdentityWithEpochs();
    ClusterSpec spec = clusterOptions.readSpec(/* readsService= */ false);
    if (spec.getObjectCount() != source.getObjectCount()) {
      throw new IllegalArgumentException(
          "the new cluster has %d objects, expected the backup's %d, by which keys are routed"
              .formatted(spec.getObjectCount(), source.getObjectCount()));
    }
    BackupDirectory backups =
        lostObjectOptions.omitLostObjects(uncertifiedOptions.openBackup(source, backupDirectory));
    CertifiedSnapshot newest = backups.readNewestSnapshot();
    newest
        .describeCluster(source.getGenesis())
        .collectKeys()
        .applyToSpec(spec, operatorOptions.hasNewOperators);
    adoptConfig(spec, source, newest);
    ServiceSpec savedService = spec.getService();
    UnaryOperator<ObjectState> migration =
        state -> StateMigration.migrateBackupState(state, savedService, newest);
    spec.setService(savedService.withCurrentRevision());
    List<Integer> objects = backups.listObjects();
    BackupReport report = new BackupReport(output, objects);
    List<ByteString> roots =
        new ArrayList<>(Collections.nCopies(source.getObjectCount(), ObjectState.EMPTY.getRoot()));
    for (int object : objects) {
      ObjectBackup backup = backups.readObject(object);
      report.addObject(backup);
      roots.set(object, migration.apply(backup.state()).getRoot());
    }
    spec.setInitialStateRoots(roots);
    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      staging.writeCluster(
          spec,
          (object, file) -> {
            StateFile.writeState(
                file,
                objects.contains(object)
                    ? migration.apply(backups.readObject(object).state())
                    : ObjectState.EMPTY);
            output.printProgress(
                "[%d/%d] object %d: written".formatted(object + 1, roots.size(), object));
          });
    }
    NewClusterReport.printCluster(new ClusterDirectory(outputDirectory), output);
    return CordonCommand.EXIT_SUCCESS;
  }

  private void adoptConfig(ClusterSpec spec, ClusterIdentity source, CertifiedSnapshot snapshot)
      throws IOException {
    spec.setStartTime(snapshot.getStatement().getLogTimeMs(), System.currentTimeMillis());
    spec.setRestoredClients(snapshot.listClients(source.getGenesis()))
        .setService(services.loadService(genesis.file, snapshot));
    output.printProgress(
        "The clients and the service are those of the backup, not of the spec; existing client keys stay valid.");
  }
}
