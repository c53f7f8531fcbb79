package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.client.History;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The {@code --timeout} option of commands that list parts of the management history. */
final class HistoryOptions {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "60",
      converter = TimeoutConverter.class,
      description = "For the download of the history. Default: 60.")
  long timeoutMs;

  History fetchHistory(GenesisOptions genesis) throws IOException {
    try (CordonClient client = genesis.connectClient()) {
      return client.fetchHistory(timeoutMs);
    }
  }
}
