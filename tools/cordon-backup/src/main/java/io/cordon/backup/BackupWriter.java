package io.cordon.backup;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Downloads the objects of a running cluster into a {@link BackupDirectory}. {@code key} needs the
 * backup role.
 */
public record BackupWriter(
    CordonClient client,
    ClientKey key,
    BackupDownloader.Options options,
    Encryption encryption,
    Consumer<String> progress) {
  /**
   * Continues after an object fails, so that the backup has every object that is available.
   *
   * @param objectListener receives each object after it is written
   * @throws IOException if an object is missing or incomplete
   */
  public void writeBackup(
      List<Integer> objects, Path outputDirectory, Consumer<ObjectBackup> objectListener)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(
        DurableFiles.createDirectories(outputDirectory),
        PosixFilePermissions.fromString("rwx------"));
    BackupDirectory backup = new BackupDirectory(client.getCluster(), outputDirectory);
    BackupHosts hosts = new ConnectedHosts(client, key, options);
    BackupDownloader downloader =
        new BackupDownloader(
            hosts,
            options,
            (object, content) ->
                encryption.writeFile(StateFile.getPath(outputDirectory, object), content),
            progress);
    List<Integer> failedObjects = new ArrayList<>();
    // A host keeps one state for a backup, so the objects of a shard are saved consecutively.
    ShardMap shards = client.getCluster().createInitialShardMap();
    for (int object :
        objects.stream().sorted(Comparator.comparingInt(shards::getShardOf)).toList()) {
      ObjectBackup downloaded;
      try {
        downloaded = downloader.downloadObject(object);
      } catch (IOException e) {
        progress.accept(String.valueOf(e.getMessage()));
        failedObjects.add(object);
        continue;
      }
      backup.writeProof(downloaded);
      objectListener.accept(downloaded);
      if (downloaded.getHeight() < hosts.getOrderedHeight(object)) {
        progress.accept(
            "object %d: the backup lacks heights %d to %d, and any later ones"
                .formatted(object, downloaded.getHeight() + 1, hosts.getOrderedHeight(object)));
      }
    }
    if (!failedObjects.isEmpty()) {
      throw new IOException("the backup in " + outputDirectory + " lacks objects " + failedObjects);
    }
    if (!downloader.listIncompleteObjects().isEmpty()) {
      throw new IOException(
          "the backup in %s is usable, but lacks heights of objects %s that hosts of --source store and cannot replay; keep their data"
              .formatted(outputDirectory, downloader.listIncompleteObjects()));
    }
  }
}
