package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.backup.ArchiveReplay;
import io.cordon.backup.BackupDirectory;
import io.cordon.backup.CertifiedSnapshot;
import io.cordon.backup.Decryption;
import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.PendingExclusion;
import io.cordon.setup.CertifiedSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "spec",
    description = "Work with cluster specs.",
    subcommands = SpecCommand.Export.class)
final class SpecCommand {
  @Command(
      name = "export",
      description =
          "Write the spec of the current hosts, operators and group sizes, for 'restore cluster'.")
  static final class Export implements Callable<Integer> {
    private static final long TIMEOUT_MS = 60_000;

    @Mixin GenesisOptions genesis;

    @Option(
        names = "--backup",
        paramLabel = "DIR",
        description = "Read this backup instead of the running cluster.")
    @Nullable Path backupDirectory;

    @Option(
        names = "--archive",
        paramLabel = "DIR",
        description =
            "With --backup: include the later changes of hosts and keys that this archive has.")
    @Nullable Path archiveDirectory;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The new spec file.")
    Path specFile;

    @Mixin OldCertificateOptions certificateOptions;
    @Mixin LostObjectOptions lostObjectOptions;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      if (archiveDirectory != null && backupDirectory == null) {
        throw new IllegalArgumentException("--archive needs --backup");
      }
      CertifiedSpec spec = backupDirectory == null ? fetchSpec() : readSavedSpec(backupDirectory);
      DurableFiles.writePrivateFile(
          specFile,
          spec.formatYaml(findJarFile(spec.service().getJarDigest()))
              .getBytes(StandardCharsets.UTF_8));
      int domainCount = spec.listTrustedDomains().size();
      int maxReplicaCount = Collections.max(spec.replicaCounts());
      if (maxReplicaCount > domainCount) {
        output.printProgress(
            "warning: only %d domains remain, so the spec lowers 'replicas' from %d to %1$d; to keep that group size, add domains and raise it again"
                .formatted(domainCount, maxReplicaCount));
      }
      output.printReport(
          Json.createObject().put("file", specFile.toString()).put("domain_count", domainCount),
          List.of(
              "Wrote %s with the %d domains that are neither excluded nor removed."
                  .formatted(specFile, domainCount)));
      return CordonCommand.EXIT_SUCCESS;
    }

    /** A missing jar gets the path at which init installs it. */
    private @Nullable Path findJarFile(ByteString digest) {
      if (digest.isEmpty()) {
        return null;
      }
      Path directory = genesis.file.resolveSibling(ServiceCatalog.DIRECTORY_NAME);
      return new ServiceCatalog(directory)
          .listJars().stream()
              .filter(jar -> jar.getDigest().equals(digest))
              .map(ServiceJar::getFile)
              .findFirst()
              .orElse(directory.resolve(Digests.formatHex(digest) + ".jar"));
    }

    private CertifiedSpec readSavedSpec(Path directory) throws IOException {
      ClusterIdentity cluster = genesis.readIdentityWithEpochs();
      BackupDirectory backups =
          lostObjectOptions.omitLostObjects(
              certificateOptions.openBackup(
                  cluster, directory, /* allowsUncertified= */ false, Decryption.NONE));
      CertifiedSnapshot snapshot =
          archiveDirectory == null
              ? backups.readNewestSnapshot()
              : ArchiveReplay.readNewestSnapshot(backups, archiveDirectory);
      return snapshot.describeCluster(cluster.getGenesis());
    }

    private CertifiedSpec fetchSpec() throws IOException {
      try (CordonClient client = genesis.connectClient()) {
        History history = client.fetchHistory(TIMEOUT_MS);
        VerifiedState state = history.state();
        Genesis initial = client.getCluster().getGenesis();
        return new CertifiedSpec(
            initial,
            state.getRoster(),
            state.getGlobalState().getOperators(),
            state.getGlobalState().getDelegatesList(),
            /* formerOperatorKeys= */ List.of(),
            state.getGlobalState().getService(),
            CertifiedSpec.computeReplicaCounts(initial, history.records()),
            state.getGlobalState().getPendingExclusionsList().stream()
                .map(PendingExclusion::getDomain)
                .toList());
      }
    }
  }
}
