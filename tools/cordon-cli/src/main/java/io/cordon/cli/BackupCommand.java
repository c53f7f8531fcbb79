package io.cordon.cli;

import io.cordon.backup.BackupDownloader;
import io.cordon.backup.BackupWriter;
import io.cordon.backup.Encryption;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.protocol.proto.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description =
        "Download certified checkpoints that hold every write confirmed so far. A backup holds all data; see --encrypt-to.")
final class BackupCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Mixin OutputDirectoryOptions destination;

  @Mixin BackupKeyOptions keyOptions;

  @Mixin ObjectOptions objectOptions;

  @Option(
      names = "--allow-stale",
      description =
          "Accept the last settled checkpoints of a stalled cluster or, if no host has one, the best surviving state.")
  boolean allowsStale;

  @Option(
      names = "--source",
      split = ",",
      paramLabel = "HOST",
      description =
          "With --allow-stale: save these hosts' newest state, even if it is uncertified.")
  List<String> sourceNames = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      converter = TimeoutConverter.class,
      description = "How long to retry each object. Default: 30.")
  long timeoutMs;

  @Mixin EncryptionOptions encryption;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!sourceNames.isEmpty() && !allowsStale) {
      throw new IllegalArgumentException("--source needs --allow-stale");
    }
    Encryption recipients = encryption.readKeys();
    Path outputDirectory = destination.getEmptyDirectory();
    try (CordonClient client = genesis.connectClient()) {
      List<Integer> objects = objectOptions.listObjects(client.getCluster());
      ClientKey key = keyOptions.loadKey(client, genesis);
      // Each object retries the hosts' refusals until its timeout, so the role is checked first.
      if (!hasBackupRole(client, key) && client.refreshClients() && !hasBackupRole(client, key)) {
        throw new IOException("the client of --key does not have the backup role");
      }
      BackupReport report = new BackupReport(output, objects);
      new BackupWriter(
              client,
              key,
              new BackupDownloader.Options(timeoutMs, allowsStale, sourceNames),
              recipients,
              output::printProgress)
          .writeBackup(objects, outputDirectory, report::addObject);
      report.printSummary("Wrote " + outputDirectory);
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  private static boolean hasBackupRole(CordonClient client, ClientKey key) {
    return client
        .findClient(key.clientId())
        .filter(entry -> entry.getRolesList().contains(Role.ROLE_BACKUP))
        .isPresent();
  }
}
