package io.cordon.cli;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of commands that download evidence. */
final class AuditOptions {
  @Option(
      names = "--key",
      paramLabel = "FILE",
      description =
          "A client key with the audit role, which may download evidence. Default: auditor.key next to the genesis file.")
  private @Nullable Path keyFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "60",
      converter = TimeoutConverter.class,
      description = "For each download. Default: 60.")
  long timeoutMs;

  /** Returns nothing if there is no {@code --key} and the default file does not exist. */
  Optional<ClientKey> loadKey(CordonClient client, Path genesisFile) throws IOException {
    Path file =
        keyFile != null
            ? keyFile
            : genesisFile.resolveSibling(ClusterDirectory.AUDITOR_KEY_FILE_NAME);
    return keyFile != null || Files.exists(file)
        ? Optional.of(client.loadKey(file))
        : Optional.empty();
  }
}
