package io.cordon.cli;

import io.cordon.backup.RetriedCalls;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The key of the commands that need the changefeed role. */
final class ChangefeedKeyOptions {
  @Option(
      names = "--key",
      paramLabel = "FILE",
      description =
          "A client key with the changefeed role. Default: changefeed.key next to the genesis file.")
  private @Nullable Path keyFile;

  /** Only the cluster knows a key that was enrolled after the genesis. */
  ClientKey loadKey(CordonClient client, GenesisOptions genesis, RetriedCalls calls)
      throws IOException, InterruptedException {
    Path file =
        keyFile != null
            ? keyFile
            : genesis.file.resolveSibling(ClusterDirectory.CHANGEFEED_KEY_FILE_NAME);
    return calls.callUntilSuccess(() -> client.loadKey(file));
  }
}
