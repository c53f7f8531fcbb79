package io.cordon.setup;

import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Genesis;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The layout of the directory that {@code cordon init} writes. */
public final class ClusterDirectory {
  /** The audit key's file name, next to the genesis file. */
  public static final String AUDITOR_KEY_FILE_NAME = "auditor.key";

  /** The backup key's file name, next to the genesis file. */
  public static final String BACKUP_KEY_FILE_NAME = "backup.key";

  public static final String CHANGEFEED_KEY_FILE_NAME = "changefeed.key";

  private final Path root;
  private volatile @Nullable Genesis genesis;

  public ClusterDirectory(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  public Path getRoot() {
    return root;
  }

  public Path getGenesisFile() {
    return root.resolve(GenesisFile.FILE_NAME);
  }

  /** Reads the genesis file on the first call. */
  public Genesis readGenesis() throws InvalidFileException {
    Genesis result = genesis;
    if (result == null) {
      result = GenesisFile.readGenesis(getGenesisFile());
      genesis = result;
    }
    return result;
  }

  public Path getHostsDirectory() {
    return root.resolve("hosts");
  }

  public Path getHostDirectory(String hostName) {
    return getHostsDirectory().resolve(hostName);
  }

  public Path getLogFile(String hostName) {
    return ManagerLauncher.getLogFile(getHostDirectory(hostName));
  }

  public Path getClientKeyFile(int clientId) throws InvalidFileException {
    return root.resolve("clients").resolve(readGenesis().getClients(clientId).getName() + ".key");
  }

  public Path getAuditorKeyFile() {
    return root.resolve(AUDITOR_KEY_FILE_NAME);
  }

  public Path getResponderKeyFile() {
    return root.resolve("responder.key");
  }

  public Path getOperatorKeyFile(int keyIndex) {
    return root.resolve("operators").resolve("operator-" + keyIndex + ".key");
  }
}
