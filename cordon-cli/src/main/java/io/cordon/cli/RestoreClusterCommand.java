package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.cli.backup.BackupDirectory;
import io.cordon.cli.backup.CertifiedSnapshot;
import io.cordon.cli.backup.ObjectBackup;
import io.cordon.cli.setup.CertifiedSpec;
import io.cordon.cli.setup.ClusterDirectory;
import io.cordon.cli.setup.ClusterInitializer;
import io.cordon.cli.setup.ClusterSpec;
import io.cordon.cli.setup.InitialStates;
import io.cordon.cli.setup.ServiceSpec;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.manager.ServiceJar;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @Option(
      names = "--new-operators",
      description =
          "Confirm that the spec's operator keys and threshold are newer than the backup's.")
  boolean hasNewOperators;

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;
  @Mixin NewClusterOptions clusterOptions;

  @Mixin OutputDirectoryOptions destination;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Path outputDirectory = destination.getEmptyDirectory();
    ClusterIdentity source = genesis.readIdentity();
    ClusterSpec spec = clusterOptions.readSpec();
    if (spec.getObjectCount() != source.getObjectCount()) {
      throw new IllegalArgumentException(
          "the new cluster has %d objects, expected the backup's %d, by which keys are routed"
              .formatted(spec.getObjectCount(), source.getObjectCount()));
    }
    BackupDirectory backups = new BackupDirectory(source, backupDirectory);
    CertifiedSnapshot newest = backups.readNewestSnapshot();
    CertifiedSpec certified = newest.describeCluster(source.getGenesis());
    certified.checkNoRetiredKey(spec);
    if (!hasNewOperators) {
      certified.checkSameOperators(spec);
    }
    adoptConfig(spec, source, newest);
    long expiryOffsetMs = upgradeService(spec);
    List<Integer> objects = IntStream.range(0, source.getObjectCount()).boxed().toList();
    BackupReport report = new BackupReport(output, objects);
    List<ByteString> roots = new ArrayList<>();
    for (int object : objects) {
      ObjectBackup backup = backups.readObject(object);
      report.addObject(backup);
      roots.add(ExpiryHorizon.shiftExpiries(backup.state(), expiryOffsetMs).getRoot());
    }
    spec.setInitialStateRoots(roots);
    ClusterDirectory directory = ClusterInitializer.initializeCluster(spec, outputDirectory);
    InitialStates.writeInitialStates(
        directory,
        (object, file) ->
            StateFile.writeState(
                file,
                ExpiryHorizon.shiftExpiries(backups.readObject(object).state(), expiryOffsetMs)));
    NewClusterReport.printCluster(directory, output);
    return CordonCommand.EXIT_SUCCESS;
  }

  /**
   * Selects the service's current revision, and returns the offset for stored expiry times. A
   * revision that declared no retention had added it to each of them.
   */
  private static long upgradeService(ClusterSpec spec) {
    ServiceSpec previous = spec.getService();
    ServiceSpec current = previous.withCurrentRevision();
    spec.setService(current);
    return ExpiryHorizon.findRetentionMs(previous.getService(), previous.version()).isPresent()
        ? 0
        : -ExpiryHorizon.findRetentionMs(current.getService(), current.version()).orElse(0);
  }

  private void adoptConfig(ClusterSpec spec, ClusterIdentity source, CertifiedSnapshot snapshot)
      throws IOException {
    spec.setStartTime(snapshot.getStatement().getLogTimeMs(), System.currentTimeMillis());
    ExecutionConfig config = snapshot.reader().getConfig();
    NavigableMap<Integer, Client> clients = new TreeMap<>();
    Stream.concat(
            source.getGenesis().getClientsList().stream(), config.getClientOverridesList().stream())
        .forEach(client -> clients.put(client.getId(), client));
    ServiceVersion version = config.getService();
    ServiceJar jar =
        version.getJarDigest().isEmpty()
            ? null
            : services
                .createCatalog(genesis.file)
                .findJar(version)
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "the backup needs --service-jar with SHA-256 "
                                + Digests.formatHex(version.getJarDigest())));
    spec.setRestoredClients(clients).setService(new ServiceSpec(version, jar));
    output.printProgress(
        "The clients and the service are those of the backup, not of the spec; existing client keys stay valid.");
  }
}
