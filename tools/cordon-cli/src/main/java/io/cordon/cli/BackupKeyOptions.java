package io.cordon.cli;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The key of the commands that need the backup role. */
final class BackupKeyOptions {
  @Option(
      names = "--key",
      paramLabel = "FILE",
      description =
          "A client key with the backup role. Default: backup.key next to the genesis file.")
  private @Nullable Path keyFile;

  ClientKey loadKey(CordonClient client, GenesisOptions genesis) throws IOException {
    return client.loadKey(
        keyFile != null
            ? keyFile
            : genesis.file.resolveSibling(ClusterDirectory.BACKUP_KEY_FILE_NAME));
  }
}
