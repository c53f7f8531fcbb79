package io.cordon.replica.host;

import com.google.protobuf.ByteString;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.FreezeStatus;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Stores the freezes that this host has acknowledged to {@code cordon service recover}, and since
 * when its log storage has recorded every header that it signed.
 */
public final class FreezeStore {
  private static final StorageKey RECORDS_START_KEY = new StorageKey(Table.FREEZES, 0, 0);
  private static final long COMMIT_INDEX_PARTITION = 1;

  private final Environment environment;
  private final Storage storage;
  private final LocalClusterState clusterState;

  /** By shard. After a restart, the feed can begin before the commit of an acknowledged freeze. */
  private final Map<Integer, Long> minCommitIndexes = new HashMap<>();

  /** By shard. */
  private final Map<Integer, Long> durableFreezeIds = new HashMap<>();

  private long recordsStartMs = Long.MAX_VALUE;

  FreezeStore(Environment environment, LocalClusterState clusterState) {
    this.environment = environment;
    this.clusterState = clusterState;
    storage = environment.getLogStorage();
  }

  public void start() {
    for (StorageKey key : storage.listKeys(Table.FREEZES)) {
      if (storage.get(key) instanceof ByteString bytes) {
        long value = bytes.asReadOnlyByteBuffer().getLong();
        if (key.equals(RECORDS_START_KEY)) {
          recordsStartMs = value;
        } else {
          minCommitIndexes.put((int) key.sequence(), value);
        }
      }
    }
    if (storage.getOrigin() == Storage.Origin.FIRST_START) {
      setRecordsStartMs(0);
    }
  }

  /**
   * Takes an update of a confirmed history. A storage without a start time was lost, or is of a
   * release whose endorsers kept no record. The wall clock or the feed can be behind.
   */
  public void recordConfirmedUpdate() {
    if (recordsStartMs == Long.MAX_VALUE) {
      setRecordsStartMs(Math.max(environment.getWallTimeMs(), clusterState.getLogTimeMs()));
    }
  }

  /** Returns whether this host must sign no header of {@code shard}. */
  public boolean isFrozen(int shard) {
    return FrozenShards.isFrozen(clusterState.getGlobalState(), shard)
        || (!minCommitIndexes.isEmpty()
            && clusterState.getCommitIndex() < minCommitIndexes.getOrDefault(shard, 0L));
  }

  /** Returns the acknowledgement once it is durable, which an earlier call must have started. */
  public Optional<FreezeStatus.Builder> acknowledgeFreeze(int shard) {
    long freezeId = FrozenShards.getFreezeId(clusterState.getGlobalState(), shard);
    if (freezeId == 0) {
      return Optional.empty();
    }
    if (durableFreezeIds.getOrDefault(shard, 0L) == freezeId) {
      return Optional.of(
          FreezeStatus.newBuilder().setFreezeId(freezeId).setRecordsStartMs(recordsStartMs));
    }
    if (storage.isWritable()) {
      long commitIndex = minCommitIndexes.merge(shard, clusterState.getCommitIndex(), Math::max);
      storage.put(
          new StorageKey(Table.FREEZES, COMMIT_INDEX_PARTITION, shard),
          Digests.encodeLong(commitIndex));
      storage.sync(() -> durableFreezeIds.put(shard, freezeId));
    }
    return Optional.empty();
  }

  private void setRecordsStartMs(long timeMs) {
    recordsStartMs = timeMs;
    storage.put(RECORDS_START_KEY, Digests.encodeLong(timeMs));
  }
}
