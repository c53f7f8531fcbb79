package io.cordon.cli;

import io.cordon.backup.ArchiveWriter;
import io.cordon.backup.FeedSummary;
import io.cordon.client.CordonClient;
import io.cordon.gateway.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "archive",
    description =
        "Append the verified history to a directory, for 'restore --archive'. An archive holds every write; see --encrypt-to.")
final class ArchiveCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin ChangefeedKeyOptions keyOptions;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "The archive, which is continued if it exists.")
  Path outputDirectory;

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      description = "Start a new archive after this backup, and not at the first change.")
  @Nullable Path backupDirectory;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Without --backup, start a new archive at this log time.")
  long sinceMs;

  @Mixin FollowOptions followOptions;
  @Mixin EncryptionOptions encryption;
  @Mixin DecryptionOptions decryption;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (CordonClient client = genesis.connectClient()) {
      FeedSummary summary =
          new ArchiveWriter(
                  client,
                  keyOptions.loadKey(
                      client, genesis, followOptions.createCalls(output::printProgress)),
                  outputDirectory,
                  encryption.readKeys(),
                  output::printProgress)
              .updateArchive(
                  backupDirectory == null
                      ? null
                      : decryption.openBackup(client.getCluster(), backupDirectory),
                  sinceMs,
                  followOptions.createFeedOptions());
      output.printSummary(Json.createObject(), "Appended to " + outputDirectory, summary);
    }
    return CordonCommand.EXIT_SUCCESS;
  }
}
