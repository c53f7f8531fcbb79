package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.manager.ClusterFiles;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Writes the directory of a host that generated its own key. */
public record HostInitializer(Path genesisFile) {
  private static final long TIMEOUT_MS = 10_000;

  /**
   * A host whose directory has been written.
   *
   * @param isFirstStart false if the host starts as one that has lost its disk
   * @param markerFile the path of its {@link UnusedKeyMarker}
   */
  public record NewHost(String name, boolean isFirstStart, Path markerFile) {}

  /** Consumes the key's {@link UnusedKeyMarker}, for which {@code firstStart} substitutes. */
  public NewHost initializeHost(Path keyFile, boolean firstStart, Path outputDirectory)
      throws IOException {
    UnusedKeyMarker marker = new UnusedKeyMarker(keyFile);
    if (!firstStart) {
      marker.checkKeyUnread();
    }
    ByteString privateKey = KeyFile.readKey(keyFile).privateKey();
    ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(privateKey);
    if (!firstStart && marker.isPresent()) {
      // This call can still fail, and its own read must not count.
      marker.renewMarker();
    }
    boolean keyUnused = firstStart || marker.isPresent();
    EpochChain chain = loadChain(publicKey, keyUnused);
    Roster roster = chain.getRoster();
    OptionalInt host = findHost(roster, publicKey);
    if (host.isEmpty()) {
      throw new InvalidFileException(
          keyFile, "is not the key of a current host; submit the change that adds it first");
    }
    if (marker.isPresent()) {
      marker.deleteMarker();
    }
    HostDirectory.createWithoutData(
        outputDirectory, chain, host.getAsInt(), privateKey, genesisFile);
    if (keyUnused) {
      HostDirectory.provisionData(outputDirectory);
    }
    String name = roster.getHost(host.getAsInt()).getName();
    ServiceCatalog catalog =
        new ServiceCatalog(genesisFile.resolveSibling(ServiceCatalog.DIRECTORY_NAME));
    for (ServiceJar jar : catalog.listJars()) {
      jar.installJar(outputDirectory);
    }
    return new NewHost(name, keyUnused, marker.getPath());
  }

  /**
   * A known host may have moved, but its cluster can be down, or not started if its key is unused.
   */
  private EpochChain loadChain(ByteString publicKey, boolean keyUnused) throws IOException {
    ClusterIdentity cluster = ClusterFiles.readIdentityWithEpochs(genesisFile);
    EpochChain knownChain = cluster.getKnownChain();
    boolean hostKnown = findHost(knownChain.getRoster(), publicKey).isPresent();
    if (hostKnown && keyUnused) {
      return knownChain;
    }
    try (CordonClient client =
        CordonClient.connect(cluster, ClientOptions.DEFAULTS.withThreadCount(1))) {
      return client.fetchStatus(TIMEOUT_MS).getChain();
    } catch (IOException e) {
      if (!hostKnown) {
        throw e;
      }
      return knownChain;
    }
  }

  private static OptionalInt findHost(Roster roster, ByteString publicKey) {
    return IntStream.range(0, roster.getHostCount())
        .filter(
            host ->
                roster.isActiveHost(host) && roster.getHost(host).getPublicKey().equals(publicKey))
        .findFirst();
  }
}
