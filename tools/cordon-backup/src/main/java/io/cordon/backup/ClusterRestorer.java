package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.execution.ObjectState;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes a new cluster that starts with existing data.
 *
 * @param spec the new cluster; a restore adds the data's clients, keys and state roots to it
 */
public record ClusterRestorer(
    ClusterSpec spec, boolean hasNewOperators, Path outputDirectory, Consumer<String> progress) {
  /**
   * Takes the data, clients and service from {@code data}. {@code objectListener} receives each
   * verified object, on any thread.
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

    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      data.prepareObjects(staging.getPath());
      RestoreSource.Configuration saved = data.readConfiguration();
      ServiceSpec service = CertifiedSnapshot.loadService(saved.config().getService(), catalog);
      adoptConfiguration(source.getGenesis(), saved, service);
      // Refuses an invalid spec before any object is written.
      Genesis layout = GenesisBuilder.buildGenesis(spec).genesis();
      RestoreSource.ObjectFunction<ObjectState> migration =
          restored -> {
            objectListener.accept(restored.backup());
            return StateMigration.migrateState(
                ExpiryHorizon.storeMinHorizon(restored.state(), saved.config()),
                service,
                saved.logTimeMs());
          };
      List<ByteString> objectRoots =
          runInParallel(
              IntStream.range(0, source.getObjectCount())
                  .<Callable<ByteString>>mapToObj(
                      object -> () -> restoreObject(data, object, migration, staging.getPath()))
                  .toList());
      writeCluster(staging, layout, objectRoots);
    }
  }

  /** Takes the data from an export, or from a file with one request a line. */
  public void restoreRecords(Path recordsFile, Decryption decryption) throws IOException {
    // Refuses an invalid spec before the file is read.
    Genesis layout = GenesisBuilder.buildGenesis(spec).genesis();

    try (StagingDirectory staging = new StagingDirectory(outputDirectory)) {
      List<ByteString> objectRoots =
          new RecordImporter(
                  recordsFile,
                  spec,
                  hasNewOperators,
                  staging.getPath(),
                  System.currentTimeMillis(),
                  progress)
              .importFile(decryption);
      writeCluster(staging, layout, objectRoots);
    }
  }

  private ByteString restoreObject(
      RestoreSource data,
      int object,
      RestoreSource.ObjectFunction<ObjectState> migration,
      Path directory)
      throws IOException {
    Path file = StateFile.getPath(directory, object);
    ByteString root =
        data.getBackups().lostObjects().contains(object)
            ? writeState(file, ObjectState.EMPTY)
            : data.readObject(
                object, directory, restored -> writeState(file, migration.applyToObject(restored)));
    progress.accept(
        "[%d/%d] object %d: written".formatted(object + 1, spec.getObjectCount(), object));
    return root;
  }

  /** Stops at the first failure, in the order of the tasks. */
  private static List<ByteString> runInParallel(List<Callable<ByteString>> tasks)
      throws IOException {
    ExecutorService executor = Executors.newFixedThreadPool(ScratchStore.getMaxParallelism());
    try {
      List<ByteString> results = new ArrayList<>();
      for (Future<ByteString> future : tasks.stream().map(executor::submit).toList()) {
        results.add(future.get());
      }
      return results;
    } catch (InterruptedException e) {
      throw new IOException("the restore was interrupted", e);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(e.getCause());
      }
    } finally {
      executor.shutdownNow();
      executor.close();
    }
  }

  private static ByteString writeState(Path file, ObjectState state) throws IOException {
    StateFile.writeState(file, state);
    return state.getRoot();
  }

  /** Groups the objects' state files into the shards of {@code layout}, if it lists any. */
  private void writeCluster(StagingDirectory staging, Genesis layout, List<ByteString> objectRoots)
      throws IOException {
    Path directory = staging.getPath();
    spec.setInitialStateRoots(objectRoots);
    if (layout.getShardsCount() > 0) {
      spec.setInitialShardRoots(
          runInParallel(
              InitialShard.listShards(layout).stream()
                  .<Callable<ByteString>>map(
                      shard -> () -> writeShard(directory, shard, objectRoots))
                  .toList()));
    }
    staging.writeCluster(
        spec, (_, file) -> Files.move(directory.resolve(file.getFileName()), file));
  }

  private ByteString writeShard(Path directory, InitialShard shard, List<ByteString> objectRoots)
      throws IOException {
    SortedMap<Integer, ByteString> rootsByObject = new TreeMap<>();
    shard
        .getObjects()
        .streamObjects()
        .forEach(object -> rootsByObject.put(object, objectRoots.get(object)));
    ByteString root = ShardFile.mergeObjects(directory, shard.shard(), rootsByObject).root();
    progress.accept("shard %d, objects %s: written".formatted(shard.shard(), shard.getObjects()));
    return root;
  }

  private void adoptConfiguration(
      Genesis genesis, RestoreSource.Configuration saved, ServiceSpec service) {
    saved
        .newestSnapshot()
        .describeCluster(genesis)
        .collectKeys()
        .applyToSpec(spec, hasNewOperators);
    spec.setStartTime(saved.logTimeMs(), System.currentTimeMillis());
    NavigableMap<Integer, Client> clients = saved.newestSnapshot().listClients(genesis);
    for (int id : new TreeSet<>(saved.writerIds())) {
      if (clients.putIfAbsent(id, Client.newBuilder().setId(id).setRevoked(true).build()) == null) {
        progress.accept(
            "warning: the archive has writes of client %d, but ends before it could save that client's key; the id is revoked"
                .formatted(id));
      }
    }
    spec.setRestoredClients(clients).setService(service.withCurrentRevision());
    progress.accept(
        "The clients and the service are those of the backup, not of the spec; existing client keys stay valid.");
  }
}
