package io.cordon.manager;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What one manager starts from: {@code manager.yaml}, {@code host.key} and {@code genesis.json},
 * which a manager never changes, and the data directory, which holds everything that it does.
 */
public final class HostDirectory {
  public static final String KEY_FILE_NAME = "host.key";
  public static final String INITIAL_STATE_DIRECTORY_NAME = "initial-state";

  private final Path root;
  private final ClusterIdentity cluster;
  private final ManagerConfig config;
  private final Signer signer;

  private HostDirectory(Path root, ClusterIdentity cluster, ManagerConfig config, Signer signer) {
    this.root = root;
    this.cluster = cluster;
    this.config = config;
    this.signer = signer;
  }

  /** Writes the directory of a host whose key has never run a manager. */
  public static void createDirectory(
      Path directory, String hostName, ByteString privateKey, Path genesisFile) throws IOException {
    new KeyFile(privateKey).writeKey(directory.resolve(KEY_FILE_NAME));
    createWithoutKey(directory, hostName, genesisFile);
  }

  /** Writes all but {@code host.key}, for a host that generates its own key. */
  public static void createWithoutKey(Path directory, String hostName, Path genesisFile)
      throws IOException {
    provisionData(directory);
    writeConfiguration(directory, genesisFile, ManagerConfig.formatDefaultFile(hostName));
  }

  /**
   * Writes the directory of {@code host} in the last epoch of {@code chain}. Without {@link
   * #provisionData}, the host starts as one that has lost its disk.
   */
  public static void createWithoutData(
      Path directory, EpochChain chain, int host, ByteString privateKey, Path genesisFile)
      throws IOException {
    Host entry = chain.getRoster().getHost(host);
    Roster genesisRoster = chain.getPrefix(0).getRoster();
    new KeyFile(privateKey).writeKey(directory.resolve(KEY_FILE_NAME));
    writeConfiguration(
        directory,
        genesisFile,
        genesisRoster.isKnownHost(host) && genesisRoster.getHost(host).equals(entry)
            ? ManagerConfig.formatDefaultFile(entry.getName())
            : ManagerConfig.formatAddedHostFile(host, entry));
    if (!chain.getChanges().isEmpty()) {
      EpochFile.writeEpochs(chain, directory.resolve(GenesisFile.FILE_NAME));
    }
  }

  /** Creates the data directory of a host whose key has never run a manager. */
  public static void provisionData(Path directory) throws IOException {
    DataDirectory.provisionDirectory(directory.resolve(ManagerConfig.DEFAULT_DATA_DIRECTORY));
  }

  private static void writeConfiguration(Path directory, Path genesisFile, String settings)
      throws IOException {
    DurableFiles.syncPath(Files.copy(genesisFile, directory.resolve(GenesisFile.FILE_NAME)));
    DurableFiles.syncWithParent(
        Files.writeString(directory.resolve(ManagerConfig.FILE_NAME), settings));
  }

  /** Reads and cross-checks the three files. It does not touch the data directory. */
  public static HostDirectory readDirectory(Path directory) throws IOException {
    if (!FileChecks.isDirectory(directory)) {
      throw new InvalidFileException(
          directory, "is not a directory; expected a host directory written by cordon init");
    }
    return readDirectory(
        directory, ClusterFiles.readIdentityWithEpochs(directory.resolve(GenesisFile.FILE_NAME)));
  }

  /** Reads a directory whose genesis file is known to describe {@code cluster}. */
  public static HostDirectory readDirectory(Path directory, ClusterIdentity cluster)
      throws IOException {
    Roster roster = cluster.getGenesisRoster();
    ManagerConfig config = ManagerConfig.readConfig(directory, roster);
    Path keyFile = directory.resolve(KEY_FILE_NAME);
    ByteString privateKey = KeyFile.readKey(keyFile).privateKey();
    Signer signer = cluster.createSigner(privateKey);
    if (roster.isKnownHost(config.host())
        && !isKeyOf(roster.getHost(config.host()), signer, cluster)) {
      throw new InvalidFileException(
          keyFile,
          "is not the key of host " + roster.getHost(config.host()).getName() + " in genesis.json");
    }
    return new HostDirectory(directory, cluster, config, signer);
  }

  public Genesis getGenesis() {
    return cluster.getGenesis();
  }

  public ClusterIdentity getCluster() {
    return cluster;
  }

  public ManagerConfig getConfig() {
    return config;
  }

  /** Returns the directory of the {@link StateFile}s of objects that start with data. */
  public Path getInitialStateDirectory() {
    return root.resolve(INITIAL_STATE_DIRECTORY_NAME);
  }

  public Path getServiceDirectory() {
    return root.resolve(ServiceCatalog.DIRECTORY_NAME);
  }

  public InitialStateSource getInitialStates() {
    return new InitialStateFiles(getInitialStateDirectory(), cluster.hasObjectDirectories());
  }

  public HostDirectory withDataDirectory(Path dataDirectory) {
    return new HostDirectory(
        root, cluster, config.withOverrides(config.listenAddress(), dataDirectory), signer);
  }

  public HostDirectory withListenAddress(String listenAddress) {
    return new HostDirectory(
        root, cluster, config.withOverrides(listenAddress, config.dataDirectory()), signer);
  }

  Signer getSigner() {
    return signer;
  }

  /** Checks a signature, because deriving the public key would load a second library. */
  private static boolean isKeyOf(Host host, Signer signer, ClusterIdentity cluster) {
    ByteString digest = cluster.getClusterId();
    return cluster.isValidSignature(
        host.getPublicKey(), Purpose.TLS_KEY, digest, signer.signDigest(Purpose.TLS_KEY, digest));
  }
}
