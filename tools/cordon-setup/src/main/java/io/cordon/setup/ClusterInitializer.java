package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.manager.HostDirectory;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Writes a new cluster's genesis file, host directories and keys. */
public final class ClusterInitializer {
  private ClusterInitializer() {}

  /**
   * Creates the cluster in {@code outputDirectory}, which must be absent or empty. Hosts, clients
   * and operators that supplied a public key get no key file.
   *
   * @throws IllegalArgumentException if the spec does not describe a valid cluster
   */
  public static ClusterDirectory initializeCluster(ClusterSpec spec, Path outputDirectory)
      throws IOException {
    checkEmptyDirectory(outputDirectory);

    GenesisBuilder.GeneratedGenesis generated = GenesisBuilder.buildGenesis(spec);
    Genesis genesis = generated.genesis();
    Map<ByteString, ByteString> privateKeys = generated.privateKeys();
    ClusterDirectory directory = new ClusterDirectory(outputDirectory);
    GenesisFile.writeGenesis(directory.getGenesisFile(), genesis);
    spec.service.installJar(directory.getRoot());
    for (Host host : genesis.getMembership().getHostsList()) {
      ByteString key = privateKeys.get(host.getPublicKey());
      Path hostDirectory = directory.getHostDirectory(host.getName());
      if (key != null) {
        HostDirectory.createDirectory(
            hostDirectory, host.getName(), key, directory.getGenesisFile());
      } else {
        HostDirectory.createWithoutKey(hostDirectory, host.getName(), directory.getGenesisFile());
      }
      spec.service.installJar(hostDirectory);
    }
    Map<Path, KeyFile> keysByFile = new HashMap<>();
    for (Client client : genesis.getClientsList()) {
      ByteString key = privateKeys.get(client.getPublicKey());
      if (key != null) {
        keysByFile.put(
            switch (client.getName()) {
              case GenesisBuilder.AUDITOR_NAME -> directory.getAuditorKeyFile();
              case GenesisBuilder.BACKUP_NAME ->
                  directory.getRoot().resolve(ClusterDirectory.BACKUP_KEY_FILE_NAME);
              case String name
                  when name.equals(GenesisBuilder.CHANGEFEED_NAME)
                      && client.getRolesList().contains(Role.ROLE_CHANGEFEED) ->
                  directory.getRoot().resolve(ClusterDirectory.CHANGEFEED_KEY_FILE_NAME);
              default -> directory.getClientKeyFile(client.getId());
            },
            new KeyFile(key, OptionalInt.of(client.getId())));
      }
    }
    for (int i = 0; i < genesis.getOperators().getPublicKeysCount(); i++) {
      ByteString key = privateKeys.get(genesis.getOperators().getPublicKeys(i));
      if (key != null) {
        keysByFile.put(directory.getOperatorKeyFile(i), new KeyFile(key));
      }
    }
    for (ByteString publicKey : genesis.getResponders().getPublicKeysList()) {
      if (privateKeys.get(publicKey) instanceof ByteString key) {
        keysByFile.put(directory.getResponderKeyFile(), new KeyFile(key));
      }
    }
    KeyFileWriter.writeKeys(keysByFile);
    return directory;
  }

  /** Refuses a path that holds anything, so that no key or data is ever overwritten. */
  public static void checkEmptyDirectory(Path directory) throws IOException {
    if (!FileChecks.isPresent(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      throw new InvalidFileException(directory, "is not a directory");
    }
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new InvalidFileException(directory, "is not empty; choose a new output directory");
      }
    }
  }
}
