package io.cordon.cli;

import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.files.InvalidFileException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --genesis} option. */
final class GenesisOptions {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's genesis.json.")
  Path file;

  ClusterIdentity readIdentity() throws InvalidFileException {
    return ClusterFiles.readIdentity(file);
  }

  ClusterIdentity readIdentityWithEpochs() throws InvalidFileException {
    return GenesisPreloader.findIdentity(file) instanceof ClusterIdentity cluster
        ? cluster
        : ClusterFiles.readIdentityWithEpochs(file);
  }

  /** Returns a client sized for a few calls. */
  CordonClient connectClient() throws InvalidFileException {
    return connectClient(ClientOptions.DEFAULTS.withThreadCount(1));
  }

  CordonClient connectClient(ClientOptions options) throws InvalidFileException {
    ClusterIdentity cluster = readIdentityWithEpochs();
    LibraryPreloader.waitForNetworkLibraries();
    return CordonClient.connect(cluster, file, options);
  }
}
