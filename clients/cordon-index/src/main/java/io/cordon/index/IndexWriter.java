package io.cordon.index;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.CertifiedSnapshot;
import io.cordon.backup.ProgressTimer;
import io.cordon.backup.RecordScanner;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the tables. Each transaction also stores the feed's cursor, so every change applies
 * exactly once, wherever a writer stops. Only {@link #getCursor} and {@link #addHorizon} are
 * thread-safe.
 */
public final class IndexWriter {
  /** A lowered retention can delete so many prescriptions that no timeout would suffice. */
  private static final int MAX_TIMED_DELETIONS = 1_000;

  /** Returns a client's name. */
  public interface ClientNames {
    String getClientName(int clientId) throws IOException;
  }

  private final Database database;
  private final ClusterIdentity cluster;
  private final Consumer<String> progress;
  private final Set<Integer> storedClientIds = new HashSet<>();

  /** By log time, the time up to which entries have then expired in every object. */
  private final NavigableMap<Long, Long> horizonsMs = new ConcurrentSkipListMap<>();

  private volatile IndexState state;

  /** Creates the tables if the database has none. */
  public IndexWriter(Database database, ClusterIdentity cluster, Consumer<String> progress)
      throws IOException {
    this.database = database;
    this.cluster = cluster;
    this.progress = progress;
    state =
        database.runTransaction(
            () -> {
              if (!database.hasRelation("index_state")) {
                Schema.createTables(database);
                IndexState.insertState(database, cluster);
                insertClients(database, cluster.getGenesis().getClientsList());
              }
              return IndexState.readState(database);
            });
    if (!state.cursor().clusterId().equals(cluster.getClusterId())) {
      throw new IllegalArgumentException(
          "%s is the index of cluster %s, expected %s; a restored cluster needs an empty database"
              .formatted(
                  database.getName(),
                  Digests.formatHex(state.cursor().clusterId()),
                  Digests.formatHex(cluster.getClusterId())));
    }
    if (state.schemaVersion() < Schema.VERSION) {
      progress.accept("Converting the tables to schema version " + Schema.VERSION);
      commitTransaction(
          () ->
              database.runWithoutTimeout(
                  () -> {
                    Schema.upgradeTables(database);
                    return getCursor();
                  }));
    }
  }

  public FeedCursor getCursor() {
    return state.cursor();
  }

  /** Starts each object that is not loaded yet from {@code backups}, or else as empty. */
  public void loadMissingObjects(@Nullable BackupDirectory backups) throws IOException {
    List<Integer> objects =
        IntStream.range(0, cluster.getObjectCount())
            .boxed()
            .filter(object -> getCursor().objects().get(object).equals(IndexState.NOT_LOADED))
            .toList();
    if (backups != null) {
      loadObjects(backups, objects);
    } else if (objects.size() == cluster.getObjectCount()) {
      commitTransaction(() -> FeedCursor.createAtEmptyState(cluster));
    } else if (!objects.isEmpty()) {
      throw new IllegalArgumentException(
          database.getName() + " has a part of a backup; --backup loads the rest");
    }
    commitTransaction(
        () -> {
          if (!database.hasRelation("prescriptions_by_id")) {
            database.runWithoutTimeout(
                () -> {
                  Schema.createIndexes(database, new ProgressTimer(progress));
                  return getCursor();
                });
          }
          Schema.setReplicaIdentities(database);
          return getCursor();
        });
  }

  /**
   * Replaces the objects that {@code backups} saved after their watermarks. Returns false if there
   * is none.
   */
  public boolean replaceOlderObjects(BackupDirectory backups) throws IOException {
    List<Integer> objects = new ArrayList<>();
    for (int object : backups.listObjects()) {
      if (backups.readSnapshot(object).getStatement().getLogTimeMs()
          > getCursor().objects().get(object).watermarkMs()) {
        objects.add(object);
      }
    }
    if (objects.isEmpty()) {
      return false;
    }
    progress.accept("Replacing %d objects from %s.".formatted(objects.size(), backups.directory()));
    commitTransaction(
        () -> {
          String condition =
              objects.stream()
                  .map(String::valueOf)
                  .collect(Collectors.joining(", ", "object IN (", ")"));
          database.runWithoutTimeout(() -> deleteRows(condition));
          List<ObjectCursor> cursors = new ArrayList<>(getCursor().objects());
          objects.forEach(object -> cursors.set(object, IndexState.NOT_LOADED));
          return new FeedCursor(cluster.getClusterId(), cursors);
        });
    loadObjects(backups, objects);
    return true;
  }

  /**
   * Deletes the rows that expire up to {@code horizonMs}, once every object has reached {@code
   * logTimeMs}.
   */
  public void addHorizon(long logTimeMs, long horizonMs) {
    horizonsMs.merge(logTimeMs, horizonMs, Math::max);
  }

  /** {@code page} must follow {@link #getCursor}. After an exception, discard this writer. */
  public void applyPage(FeedPage page, ClientNames names) throws IOException {
    List<ChangeBlock> blocks = page.listBlocks();
    List<Client> newClients = new ArrayList<>();
    for (ChangeBlock block : blocks) {
      // Rounding bounds the number of horizons while one object lags.
      addHorizon(Math.ceilDiv(block.getLogTimeMs(), 1_000) * 1_000, block.getHorizonMs());
      for (Change change : block.getChangesList()) {
        int id = change.getRequest().getClient();
        if (storedClientIds.add(id)) {
          newClients.add(Client.newBuilder().setId(id).setName(names.getClientName(id)).build());
        }
      }
    }
    commitTransaction(
        () -> {
          insertClients(database, newClients);
          new ChangeApplier(database).applyBlocks(blocks);
          Map<Long, Long> reached = horizonsMs.headMap(page.cursor().getWatermarkMs(), true);
          if (!reached.isEmpty()) {
            deleteExpiredRows(Collections.max(reached.values()));
            reached.clear();
          }
          return page.cursor();
        });
  }

  private void loadObjects(BackupDirectory backups, List<Integer> objects) throws IOException {
    if (objects.isEmpty()) {
      return;
    }
    CertifiedSnapshot snapshot = backups.readNewestSnapshot();
    ServiceVersion version = snapshot.reader().getConfig().getService();
    ChangeApplier.checkService(version);
    commitTransaction(
        () -> {
          insertClients(database, snapshot.listClients(cluster.getGenesis()).values());
          return getCursor();
        });
    // A change between the checkpoint and the snapshot can need a row that has expired since.
    RecordScanner scanner =
        new RecordScanner(
            backups,
            snapshot,
            new ServiceSpec(version, null),
            /* logTimeMs= */ 0,
            Path.of(System.getProperty("java.io.tmpdir")));
    for (int object : objects) {
      ObjectLoader loader = new ObjectLoader(database, object);
      commitTransaction(
          () -> {
            ObjectCursor cursor = scanner.scanObject(object, loader, progress);
            loader.insertRows();
            return getCursor().withObject(object, cursor);
          });
      progress.accept(
          "[%d/%d] object %d: %d rows"
              .formatted(object + 1, cluster.getObjectCount(), object, loader.getRowCount()));
    }
  }

  private void commitTransaction(Database.Work<FeedCursor> work) throws IOException {
    state =
        database.runTransaction(
            () -> {
              state.lockState(database);
              return state.storeCursor(database, work.run());
            });
  }

  private void deleteExpiredRows(long horizonMs) throws SQLException, IOException {
    String condition = "expires_at_ms <= ?";
    String probe =
        "SELECT 1 FROM prescriptions WHERE " + condition + " LIMIT 1 OFFSET " + MAX_TIMED_DELETIONS;
    if (database.queryRows(probe, horizonMs).isEmpty()) {
      deleteRows(condition, horizonMs);
    } else {
      database.runWithoutTimeout(() -> deleteRows(condition, horizonMs));
    }
  }

  private int deleteRows(String condition, Object... values) throws SQLException {
    database.executeUpdate(
        "DELETE FROM claims WHERE prescription_id IN (SELECT prescription_id FROM prescriptions WHERE "
            + condition
            + ")",
        values);
    return database.executeUpdate("DELETE FROM prescriptions WHERE " + condition, values);
  }

  private static void insertClients(Database database, Collection<Client> clients)
      throws SQLException {
    RowBatch rows = RowBatch.createForClients();
    clients.forEach(client -> rows.addRow(Map.of("id", client.getId(), "name", client.getName())));
    rows.insertRows(database);
  }
}
