package io.cordon.cli;

import io.cordon.cli.backup.BackupDirectory;
import io.cordon.cli.backup.BackupDownloader;
import io.cordon.cli.backup.BackupHosts;
import io.cordon.cli.backup.ConnectedHosts;
import io.cordon.cli.backup.ObjectBackup;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description =
        "Download certified checkpoints that hold every write confirmed so far. A backup holds all data, unencrypted.")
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

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!sourceNames.isEmpty() && !allowsStale) {
      throw new IllegalArgumentException("--source needs --allow-stale");
    }
    Path outputDirectory = destination.getEmptyDirectory();
    try (CordonClient client = genesis.connectClient()) {
      List<Integer> objects = objectOptions.listObjects(client.getCluster());
      ClientKey key = keyOptions.loadKey(client, genesis);
      Files.setPosixFilePermissions(
          DurableFiles.createDirectories(outputDirectory),
          PosixFilePermissions.fromString("rwx------"));
      BackupDirectory backup = new BackupDirectory(client.getCluster(), outputDirectory);
      BackupHosts hosts = new ConnectedHosts(client, key, timeoutMs, allowsStale);
      BackupDownloader downloader =
          new BackupDownloader(
              hosts,
              new BackupDownloader.Options(timeoutMs, allowsStale, sourceNames),
              output::printProgress);
      BackupReport report = new BackupReport(output, objects);
      List<Integer> failedObjects = new ArrayList<>();
      for (int object : objects) {
        ObjectBackup downloaded;
        try {
          downloaded = downloader.downloadObject(object);
        } catch (IOException e) {
          output.printProgress(String.valueOf(e.getMessage()));
          failedObjects.add(object);
          continue;
        }
        backup.writeObject(downloaded);
        report.addObject(downloaded);
        if (downloaded.getHeight() < hosts.getOrderedHeight(object)) {
          output.printProgress(
              "object %d: the backup lacks heights %d to %d, and any later ones"
                  .formatted(object, downloaded.getHeight() + 1, hosts.getOrderedHeight(object)));
        }
      }
      if (!failedObjects.isEmpty()) {
        throw new IOException(
            "the backup in " + outputDirectory + " lacks objects " + failedObjects);
      }
      if (!downloader.listIncompleteObjects().isEmpty()) {
        throw new IOException(
            "the backup in %s is usable, but lacks heights of objects %s that hosts of --source store and cannot replay; keep their data"
                .formatted(outputDirectory, downloader.listIncompleteObjects()));
      }
      report.printSummary("Wrote " + outputDirectory);
      return CordonCommand.EXIT_SUCCESS;
    }
  }
}
