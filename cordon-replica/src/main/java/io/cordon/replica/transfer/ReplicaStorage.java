package io.cordon.replica.transfer;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.ReplicaRecord;
import io.cordon.replica.proto.SnapshotManifest;
import io.cordon.replica.store.ConfigStore;
import io.cordon.replica.store.ReplicaRole;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds and deletes whole copies on disk. Each copy has one partition number in every table. */
public final class ReplicaStorage {
  private static final List<Table> LOG_TABLES =
      List.of(Table.REPLICA_STATE, Table.REPLICA_ORDER, Table.REPLICA_BATCHES);

  private final Storage logStorage;
  private final Storage snapshotStorage;

  public ReplicaStorage(Environment environment) {
    logStorage = environment.getLogStorage();
    snapshotStorage = environment.getSnapshotStorage();
  }

  /**
   * Returns the record of each copy by partition, and deletes the remains of deleted copies. A
   * snapshot whose record is lost is still a source for candidates, and has no replica id.
   */
  public Map<Long, ReplicaRecord> recoverRecords() {
    Map<Long, ReplicaRecord> records = new TreeMap<>();
    Set<Long> chunkPartitions = new HashSet<>();
    for (long partition : listPartitions(snapshotStorage, Table.REPLICA_STATE)) {
      if (SnapshotStore.readManifest(snapshotStorage, partition)
          instanceof SnapshotManifest manifest) {
        checkFormatVersion(manifest.getFormatVersion());
        chunkPartitions.add(manifest.getChunkPartition());
        records.put(
            partition,
            ReplicaRecord.newBuilder()
                .setFormatVersion(ReplicaRole.FORMAT_VERSION)
                .setObject(manifest.getObject())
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
      if (logStorage.get(ReplicaRole.createRecordKey(partition)) instanceof ByteString bytes) {
        ReplicaRecord record = Messages.parseTrusted(ReplicaRecord.parser(), bytes);
        checkFormatVersion(record.getFormatVersion());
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
  public Map<Long, List<StorageKey>> listBatchKeys() {
    return logStorage.listKeys(Table.REPLICA_BATCHES).stream()
        .collect(Collectors.groupingBy(StorageKey::partition));
  }

  public void deleteLogData(long partition) {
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

  private static void checkFormatVersion(int version) {
    Invariants.checkInvariant(
        version == ReplicaRole.FORMAT_VERSION,
        "replica data has format_version %d, expected %d",
        version,
        ReplicaRole.FORMAT_VERSION);
  }
}
