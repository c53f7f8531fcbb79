package io.cordon.testkit;

import static java.util.Objects.requireNonNull;

import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterDirectory;
import io.cordon.testkit.files.InputException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that identify an existing cluster. */
final class ClusterOptions {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's genesis.json.")
  Path genesisFile;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "The output of cordon init, for client keys. Default: the genesis file's directory.")
  @Nullable Path directory;

  Genesis readGenesis() {
    try {
      return GenesisFile.readGenesis(genesisFile);
    } catch (IOException e) {
      throw new InputException("--genesis: " + e.getMessage());
    }
  }

  ClusterDirectory getDirectory() {
    return new ClusterDirectory(
        directory == null ? requireNonNull(genesisFile.toAbsolutePath().getParent()) : directory);
  }
}
