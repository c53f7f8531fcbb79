package io.cordon.consensus.log;

import com.google.protobuf.ByteString;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.BlockList;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable form of the log: the epoch chain, one certified snapshot and the blocks after it.
 *
 * <p>Blocks are stored in order of acceptance, many to a record. A record's partition is the epoch,
 * and the high bits of its sequence number are at least the round of each block in it, so one range
 * deletion removes garbage.
 */
final class LogStore {
  private static final int ROUND_SHIFT = 20;
  private static final int MAX_BUFFERED_BYTES = 1 << 20;
  private static final StorageKey SNAPSHOT_KEY = new StorageKey(Table.CONSENSUS_SNAPSHOTS, 0, 0);

  private final Storage logStorage;
  private final Storage snapshotStorage;
  private final BlockList.Builder buffer = BlockList.newBuilder();
  private int bufferedBytes;
  private long epoch;
  private long nextSequence;
  private boolean savingSnapshot;
  private @Nullable Snapshot queuedSnapshot;

  LogStore(Environment environment) {
    this.logStorage = environment.getLogStorage();
    this.snapshotStorage = environment.getSnapshotStorage();
  }

  EpochChain loadChain(ClusterIdentity cluster) {
    EpochChain chain = new EpochChain(cluster);
    for (StorageKey key : logStorage.listKeys(Table.CONSENSUS_EPOCHS)) {
      try {
        chain =
            chain.appendTrusted(
                Messages.parseTrusted(EpochChange.parser(), logStorage.getExisting(key)));
      } catch (InvalidMessageException e) {
        throw new IllegalStateException("stored epoch change " + key + " is invalid", e);
      }
    }
    return chain;
  }

  void saveEpochChange(EpochChange change) {
    StorageKey key = new StorageKey(Table.CONSENSUS_EPOCHS, 0, change.getMembership().getEpoch());
    logStorage.put(key, change.toByteString());
  }

  @Nullable Snapshot loadSnapshot() {
    ByteString record = snapshotStorage.get(SNAPSHOT_KEY);
    return record == null ? null : Messages.parseTrusted(Snapshot.parser(), record);
  }

  /**
   * Replaces the snapshot in the background. The two stores are not ordered, so the epoch chain is
   * synced before the snapshot is written, and the snapshot before blocks are deleted.
   */
  void saveSnapshot(Snapshot snapshot) {
    if (savingSnapshot) {
      queuedSnapshot = snapshot;
      return;
    }
    savingSnapshot = true;
    flushBlocks();
    logStorage.sync(
        () -> {
          snapshotStorage.put(SNAPSHOT_KEY, snapshot.toByteString());
          snapshotStorage.sync(() -> finishSnapshot(snapshot.getManifest().getState()));
        });
  }

  private void finishSnapshot(ConsensusState state) {
    long firstEpoch = state.getEpoch() + (state.getEndsEpoch() ? 1 : 0);
    logStorage.listKeys(Table.CONSENSUS_BLOCKS).stream()
        .mapToLong(StorageKey::partition)
        .filter(partition -> partition < firstEpoch)
        .distinct()
        .forEach(old -> logStorage.deleteRange(Table.CONSENSUS_BLOCKS, old, 0, Long.MAX_VALUE));
    long firstRound = Committer.computeGarbageRound(state.getRound()) + 1;
    logStorage.deleteRange(
        Table.CONSENSUS_BLOCKS, state.getEpoch(), 0, (firstRound << ROUND_SHIFT) - 1);
    savingSnapshot = false;
    Snapshot next = queuedSnapshot;
    queuedSnapshot = null;
    if (next != null) {
      saveSnapshot(next);
    }
  }

  /** Directs new blocks to {@code newEpoch} and returns the keys of its records, oldest first. */
  List<StorageKey> openEpoch(long newEpoch) {
    flushBlocks();
    List<StorageKey> keys =
        logStorage.listKeys(Table.CONSENSUS_BLOCKS).stream()
            .filter(key -> key.partition() == newEpoch)
            .toList();
    epoch = newEpoch;
    nextSequence = keys.isEmpty() ? 0 : keys.getLast().sequence() + 1;
    return keys;
  }

  List<ByteString> readBlocks(StorageKey key) {
    return Messages.parseTrusted(BlockList.parser(), logStorage.getExisting(key)).getBlocksList();
  }

  void appendBlock(Block block) {
    buffer.addBlocks(block.getEncoding());
    bufferedBytes += block.getEncoding().size();
    nextSequence = Math.max(nextSequence, block.getRound() << ROUND_SHIFT);
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      flushBlocks();
    }
  }

  /** Writes the appended blocks, so that the next sync of the log storage covers them. */
  void flushBlocks() {
    if (bufferedBytes > 0) {
      StorageKey key = new StorageKey(Table.CONSENSUS_BLOCKS, epoch, nextSequence++);
      logStorage.put(key, buffer.build().toByteString());
      buffer.clear();
      bufferedBytes = 0;
    }
  }
}
