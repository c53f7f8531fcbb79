package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.client.CordonClient;
import io.cordon.gateway.Json;
import io.cordon.index.Database;
import io.cordon.index.Indexer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "index",
    description = "Keep SQL tables of prescriptions and claims from the verified change feed.")
final class IndexCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin ChangefeedKeyOptions keyOptions;
  @Mixin DatabaseOptions databaseOptions;

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      description = "Load this backup first, if the index is new or the feed cannot continue it.")
  @Nullable Path backupDirectory;

  @Mixin FollowOptions followOptions;
  @Mixin DecryptionOptions decryption;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (CordonClient client = genesis.connectClient()) {
      Indexer indexer =
          new Indexer(
              client,
              keyOptions.loadKey(client, genesis, followOptions.createCalls(output::printProgress)),
              followOptions.createFeedOptions(),
              output::printProgress);
      BackupDirectory backups =
          backupDirectory == null
              ? null
              : decryption.openBackup(client.getCluster(), backupDirectory);
      try (Database database = Database.openForWriting(databaseOptions.location)) {
        output.printSummary(
            Json.createObject(),
            "Updated " + database.getName(),
            indexer.updateIndex(database, backups));
      }
    }
    return CordonCommand.EXIT_SUCCESS;
  }
}
