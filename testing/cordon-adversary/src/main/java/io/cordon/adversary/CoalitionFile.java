package io.cordon.adversary;

import io.cordon.manager.HostDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A text file that lists one compromised host directory per line. It can grow during an attack. */
final class CoalitionFile {
  private final Path file;
  private final ClusterIdentity cluster;
  private final Coalition coalition;
  private final Set<String> loadedLines = new HashSet<>();
  private @Nullable Path checkedGenesisFile;

  CoalitionFile(Path file, ClusterIdentity cluster, Coalition coalition) {
    this.file = file;
    this.cluster = cluster;
    this.coalition = coalition;
  }

  /** Adds the key of each newly listed host. A host of another cluster is refused. */
  void loadNewHosts() throws IOException {
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank() || loadedLines.contains(line)) {
        continue;
      }
      Path path = Path.of(line.strip());
      Path genesisFile = path.resolve(GenesisFile.FILE_NAME);
      // Decoding a genesis file with 9,000 clients once per colluder would delay the start.
      HostDirectory directory =
          checkedGenesisFile != null && Files.mismatch(checkedGenesisFile, genesisFile) == -1
              ? HostDirectory.readDirectory(path, cluster)
              : HostDirectory.readDirectory(path);
      if (!directory.getCluster().getClusterId().equals(cluster.getClusterId())) {
        throw new IOException(file + " lists " + path + ", a host of another cluster");
      }
      checkedGenesisFile = genesisFile;
      coalition.addHost(
          directory.getConfig().host(),
          KeyFile.readKey(path.resolve(HostDirectory.KEY_FILE_NAME)).privateKey());
      loadedLines.add(line);
    }
  }
}
