package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Writes a new cluster that starts with existing data.
 *
 * @param spec the new cluster; a restore adds the data's clients, keys and state roots to it
 */
public record ClusterRestorer(
    ClusterSpec spec, boolean hasNewOperators, Path outputDirectory, Consumer<String> progress) {
  /**
   * Takes the data, clients and service from {@code backups}. {@code objectListener} receives each
   * verified object.
   */
  public void restoreBackup(
      BackupDirectory backups, ServiceCatalog catalog, Consumer<ObjectBackup> objectListener)
      throws IOException {
    ClusterIdentity source = backups.cluster();
    if (spec.getObjectCount() != source.getObjectCount()) {
      throw new IllegalArgumentException(
          "the new cluster has %d objects, expected the backup's %d, by which keys are routed"
              .formatted(spec.getObjectCount(), source.getObjectCount()));
    }
    CertifiedSnapshot newest = backups.readNewestSnapshot();
    newest.describeCluster(source.getGenesis()).collectKeys().applyToSpec(spec, hasNewOperators);
    adoptConfig(source, newest, catalog);
    ServiceSpec savedService = spec.getService();
    UnaryOperator<ObjectState> migration =
        state -> StateMigration.migrateBackupState(state, savedService, newest);
    spec.setService(savedService.withCurrentRevision());
    List<Integer> objects = backups.listObjects();
    List<ByteString> roots =
        new ArrayList<>(Collections.nCopies(source.getObjectCount(), ObjectState.EMPTY.getRoot()));
    for (int object : objects) {
      ObjectBackup backup = backups.readObject(object);
      objectListener.accept(backup);
      roots.set(object, migration.apply(backup.state()).getRoot());
    }
    spec.setInitialStateRoots(roots);
    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      staging.writeCluster(
          spec,
          (object, file) -> {
            StateFile.writeState(
                file,
                objects.contains(object)
                    ? migration.apply(backups.readObject(object).state())
                    : ObjectState.EMPTY);
            progress.accept(
                "[%d/%d] object %d: written".formatted(object + 1, roots.size(), object));
          });
    }
  }

  /** Takes the data from an export, or from a file with one request a line. */
  public void restoreRecords(Path recordsFile) throws IOException {
    // Refuses an invalid spec before the file is read.
    GenesisBuilder.buildGenesis(spec);

    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      spec.setInitialStateRoots(
          new RecordImporter(
                  recordsFile,
                  spec,
                  hasNewOperators,
                  staging.getPath(),
                  System.currentTimeMillis(),
                  progress)
              .importFile());
      staging.writeCluster(
          spec, (object, file) -> Files.move(StateFile.getPath(staging.getPath(), object), file));
    }
  }

  private void adoptConfig(
      ClusterIdentity source, CertifiedSnapshot snapshot, ServiceCatalog catalog) {
    spec.setStartTime(snapshot.getStatement().getLogTimeMs(), System.currentTimeMillis());
    spec.setRestoredClients(snapshot.listClients(source.getGenesis()))
        .setService(snapshot.loadService(catalog));
    progress.accept(
        "The clients and the service are those of the backup, not of the spec; existing client keys stay valid.");
  }
}
