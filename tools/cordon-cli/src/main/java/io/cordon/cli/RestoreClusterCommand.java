package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.ClusterRestorer;
import io.cordon.backup.RestoreSource;
import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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

  @Mixin ArchiveOptions archiveOptions;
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
    BackupDirectory backups =
        lostObjectOptions.omitLostObjects(uncertifiedOptions.openBackup(source, backupDirectory));
    ServiceCatalog catalog = services.createCatalog(genesis.file);
    try (RestoreSource data =
        archiveOptions.openSource(backups, backups.listObjects(), catalog, output)) {
      new ClusterRestorer(
              spec, operatorOptions.hasNewOperators, outputDirectory, output::printProgress)
          .restoreBackup(data, catalog, new BackupReport(output, backups.listObjects())::addObject);
    }
    NewClusterReport.printCluster(new ClusterDirectory(outputDirectory), output);
    return CordonCommand.EXIT_SUCCESS;
  }
}
