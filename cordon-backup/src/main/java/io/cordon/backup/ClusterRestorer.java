package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.execution.ObjectState;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a new cluster that starts with existing data.
 *
 * @param spec the new cluster; a restore adds the data's clients, keys and state roots to it
 */
public record ClusterRestorer(
    ClusterSpec spec, boolean hasNewOperators, Path outputDirectory, Consumer<String> progress) {
  /**
   * Takes the data, clients and service from {@code data}. {@code objectListener} receives each
   * verified object.
   */
  public void restoreBackup(
      RestoreSource data, ServiceCatalog catalog, Consumer<ObjectBackup> objectListener)
      throws IOException {
    ClusterIdentity source = data.getBackups().cluster();
    if (spec.getObjectCount() != source.getObjectCount()) {
      throw new IllegalArgumentException(
          "the new cluster has %d objects, expected the backup's %d, by which keys are routed"
              .formatted(spec.getObjectCount(), source.getObjectCount()));
    }

    List<Integer> objects = data.getBackups().listObjects();
    List<ByteString> roots = new ArrayList<>();
    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      data.prepareObjects(staging.getPath());
      RestoreSource.Configuration saved = data.readConfiguration();
      ServiceSpec service = CertifiedSnapshot.loadService(saved.config().getService(), catalog);
      adoptConfiguration(source.getGenesis(), saved, service);
      for (int object = 0; object < source.getObjectCount(); object++) {
        Path file = StateFile.getPath(staging.getPath(), object);
        RestoreSource.ObjectFunction<ByteString> writer =
            restored -> {
              objectListener.accept(restored.backup());
              return writeState(
                  file,
                  StateMigration.migrateState(
                      ExpiryHorizon.storeMinHorizon(restored.state(), saved.config()),
                      service,
                      saved.logTimeMs()));
            };
        roots.add(
            objects.contains(object)
                ? data.readObject(object, staging.getPath(), writer)
                : writeState(file, ObjectState.EMPTY));
        progress.accept(
            "[%d/%d] object %d: written".formatted(object + 1, source.getObjectCount(), object));
      }
      spec.setInitialStateRoots(roots);
      writeCluster(staging);
    }
  }

  /** Takes the data from an export, or from a file with one request a line. */
  public void restoreRecords(Path recordsFile, Decryption decryption) throws IOException {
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
              .importFile(decryption));
      writeCluster(staging);
    }
  }

  private static ByteString writeState(Path file, ObjectState state) throws IOException {
    StateFile.writeState(file, state);
    return state.getRoot();
  }

  private void writeCluster(StagingDirectory staging) throws IOException {
    staging.writeCluster(
        spec, (object, file) -> Files.move(StateFile.getPath(staging.getPath(), object), file));
  }

  private void adoptConfiguration(
      Genesis genesis, RestoreSource.Configuration saved, ServiceSpec service) {
    saved
        .newestSnapshot()
        .describeCluster(genesis)
        .collectKeys()
        .applyToSpec(spec, hasNewOperators);
    spec.setStartTime(saved.logTimeMs(), System.currentTimeMillis());
    spec.setRestoredClients(saved.newestSnapshot().listClients(genesis))
        .setService(service.withCurrentRevision());
    progress.accept(
        "The clients and the service are those of the backup, not of the spec; existing client keys stay valid.");
  }
}
