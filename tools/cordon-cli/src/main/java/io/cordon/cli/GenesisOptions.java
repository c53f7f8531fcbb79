package io.cordon.cli;

import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --genesis} option. */
final class GenesisOptions {
  private static final int HOSTS_PER_LOOP = 50;

  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's genesis.json.")
  Path file;

  ClusterIdentity readIdentity() throws IOException {
    return StartupCache.findCache() instanceof StartupCache cache && Files.isRegularFile(file)
        ? cache.readIdentity(file)
        : ClusterFiles.readIdentity(file);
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

  /** Returns a client sized for a call to every host, whose handshake takes a thread 2 ms. */
  CordonClient connectToAllHosts() throws InvalidFileException {
    int hostCount = readIdentityWithEpochs().getKnownChain().getRoster().getHostCount();
    int loopCount =
        Math.clamp(hostCount / HOSTS_PER_LOOP, 1, Runtime.getRuntime().availableProcessors());
    return connectClient(
        ClientOptions.DEFAULTS.withThreadCount(loopCount * CordonClient.WORKERS_PER_LOOP));
  }

  CordonClient connectClient(ClientOptions options) throws InvalidFileException {
    ClusterIdentity cluster = readIdentityWithEpochs();
    LibraryPreloader.waitForNetworkLibraries();
    return CordonClient.connect(cluster, file, options);
  }
}
