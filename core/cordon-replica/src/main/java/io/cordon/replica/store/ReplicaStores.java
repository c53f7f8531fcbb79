package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.ReplicaRecord;
import io.cordon.replica.proto.SnapshotManifest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Creates, opens and deletes the stores of one host. Each copy has one partition number in every
 * table.
 */
public final class ReplicaStores {
  private static final List<Table> LOG_TABLES =
      List.of(Table.REPLICA_STATE, Table.REPLICA_ORDER, Table.REPLICA_BATCHES);

  private final Environment environment;
  private final BatchCache batchCache;
  private final LongConsumer snapshotCounter;
  private final HostPages pages;
  private final Storage logStorage;
  private final Storage snapshotStorage;

  public ReplicaStores(
      Environment environment, BatchCache batchCache, LongConsumer snapshotCounter) {
    this.environment = environment;
    this.batchCache = batchCache;
    this.snapshotCounter = snapshotCounter;
    pages = new HostPages(environment);
    logStorage = environment.getLogStorage();
    snapshotStorage = environment.getSnapshotStorage();
  }

  public DiskPressure getDiskPressure() {
    return pages.pressure;
  }

  /** Opens every copy on disk. */
  public List<ReplicaStore> recoverStores() {
    Map<Long, ReplicaRecord> records = recoverRecords();
    pages.start(records.keySet());
    Map<Long, List<StorageKey>> batchKeys = listBatchKeys();
    List<ReplicaStore> stores = new ArrayList<>();
    records.forEach((partition, record) -> stores.add(openStore(partition, record, batchKeys)));
    return stores;
  }

  public ReplicaStore createStore(ReplicaRecord.Builder record) {
    ReplicaStore store =
        openStore(
            environment.getRandom().nextLong(),
            record.setFormatVersion(ReplicaStore.FORMAT_VERSION).build(),
            Map.of());
    store.createRecord();
    return store;
  }

  /** Opens the data of {@code closed} again, from its newest snapshot. */
  public ReplicaStore reopenStore(ReplicaStore closed) {
    return openStore(closed.getPartition(), closed.getRecord(), listBatchKeys());
  }

  public void deleteStore(ReplicaStore store) {
    deleteLogData(store.getPartition());
    store.snapshots.deleteSnapshot();
  }

  private ReplicaStore openStore(
      long partition, ReplicaRecord record, Map<Long, List<StorageKey>> batchKeys) {
    int shard = record.getShard();
    return new ReplicaStore(
        environment,
        partition,
        record,
        new SnapshotStore(snapshotStorage, pages, snapshotCounter, partition, shard),
        new BatchStore(
            logStorage,
            batchCache,
            partition,
            shard,
            batchKeys.getOrDefault(partition, List.of())));
  }

  /**
   * Returns the record of each copy by partition, and deletes the remains of deleted copies. A
   * snapshot whose record is lost is still a source for candidates, and has no replica id.
   */
  private Map<Long, ReplicaRecord> recoverRecords() {
    Map<Long, ReplicaRecord> records = new TreeMap<>();
    Set<Long> chunkPartitions = new HashSet<>();
    for (long partition : listPartitions(snapshotStorage, Table.REPLICA_STATE)) {
      if (SnapshotStore.readManifest(snapshotStorage, partition)
          instanceof SnapshotManifest manifest) {
        checkFormatVersion(manifest.getFormatVersion(), SnapshotStore.FORMAT_VERSION);
        chunkPartitions.add(manifest.getChunkPartition());
        records.put(
            partition,
            ReplicaRecord.newBuilder()
                .setFormatVersion(ReplicaStore.FORMAT_VERSION)
                .setShard(manifest.getShard())
                .setOrigin(manifest.getCheckpoint())
                .build());
      }
    }
    for (long partition : listPartitions(snapshotStorage, Table.REPLICA_SNAPSHOTS)) {
      if (!chunkPartitions.contains(partition)) {
        SnapshotStore.deleteChunks(snapshotStorage, partition);
      }
    }
    for (long partition : listPartitions(logStorage, Table.REPLICA_STATE)) {
      if (logStorage.get(ReplicaStore.createRecordKey(partition)) instanceof ByteString bytes) {
        ReplicaRecord record = Messages.parseTrusted(ReplicaRecord.parser(), bytes);
        checkFormatVersion(record.getFormatVersion(), ReplicaStore.FORMAT_VERSION);
        records.put(partition, record);
      }
    }
    for (Table table : LOG_TABLES) {
      listPartitions(logStorage, table).stream()
          .filter(
              partition -> partition != ConfigStore.PARTITION && !records.containsKey(partition))
          .forEach(this::deleteLogData);
    }
    return records;
  }

  /** Returns the ascending keys of the stored batches, by partition. */
  private Map<Long, List<StorageKey>> listBatchKeys() {
    return logStorage.listKeys(Table.REPLICA_BATCHES).stream()
        .collect(Collectors.groupingBy(StorageKey::partition));
  }

  private void deleteLogData(long partition) {
    for (Table table : LOG_TABLES) {
      logStorage.deleteRange(table, partition, 0, Long.MAX_VALUE);
    }
  }

  /** Returns whether either store was found missing or damaged at this start. */
  public boolean isLost() {
    return logStorage.getOrigin() == Storage.Origin.LOST
        || snapshotStorage.getOrigin() == Storage.Origin.LOST;
  }

  private static List<Long> listPartitions(Storage storage, Table table) {
    return storage.listKeys(table).stream().map(StorageKey::partition).distinct().toList();
  }

  private static void checkFormatVersion(int version, int maxVersion) {
    Invariants.checkInvariant(
        version >= 1 && version <= maxVersion,
        "replica data has format_version %d, expected at most %d",
        version,
        maxVersion);
  }
}
