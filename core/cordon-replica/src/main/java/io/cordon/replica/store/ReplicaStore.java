package io.cordon.replica.store;

import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.MissingBatch;
import io.cordon.protocol.proto.SigningFence;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.ReplicaRecord;
import io.cordon.replica.proto.SnapshotManifest;
import java.util.ArrayList;
import java.util.List;

/**
 * All that one copy keeps on disk: its record, batches, order entries and snapshot.
 *
 * <p>A host makes a statement only when the data behind it is durable, so that it never contradicts
 * itself after a crash. Each statement is made from the callback of one of these calls:
 *
 * <pre>
 * statement             durable before it                  call
 * vote                  the batch                          BatchStore.syncWrites
 * checkpoint report     the entries and batches up to it   BatchStore.syncWrites
 * signed header         its batch, configuration, digest   HeaderSigner.signHeader
 * join                  the base state                     SnapshotStore.commitSnapshot
 *                       the binding of the id              bindId
 * fence in a status     the fence                          setFence
 * missing-batch claim   the claim                          setMissingBatches
 * </pre>
 *
 * All but the snapshot share the log storage, of whose writes a crash keeps a prefix. History is
 * pruned only below {@link SnapshotStore#getDurableHeight}.
 */
public final class ReplicaStore {
  static final int FORMAT_VERSION = 1;

  private static final int MAX_FORMER_IDS = 16;

  /** How far this process has committed the copy's id to it. */
  private enum Binding {
    /** This process created the copy, and no id has been allowed to sign with it. */
    NEVER_BOUND,
    UNSYNCED,
    SYNCING,
    DURABLE
  }

  public final BatchStore batches;
  public final OrderLog order;
  public final SnapshotStore snapshots;
  public final StateVersions versions;

  private final Storage storage;
  private final long partition;
  private final Checkpoint base;
  private ReplicaRecord record;
  private Binding binding = Binding.UNSYNCED;

  ReplicaStore(
      Environment environment,
      long partition,
      ReplicaRecord record,
      SnapshotStore snapshots,
      BatchStore batches) {
    this.storage = environment.getLogStorage();
    this.partition = partition;
    this.record = record;
    this.snapshots = snapshots;
    versions = new StateVersions(environment, snapshots);
    this.batches = batches;
    SnapshotManifest manifest = snapshots.getManifest();
    base = manifest == null ? record.getOrigin() : manifest.getCheckpoint();
    order = new OrderLog(environment, partition, batches, base);
    if (manifest != null
        && manifest.hasHeader()
        && order.findPosition(base.getHeight()) instanceof OrderLog.Position position) {
      position.header = manifest.getHeader();
    }
  }

  static StorageKey createRecordKey(long partition) {
    return new StorageKey(Table.REPLICA_STATE, partition, 0);
  }

  /** Stores the record of a new copy. */
  void createRecord() {
    binding = record.getMaySign() ? Binding.UNSYNCED : Binding.NEVER_BOUND;
    writeRecord(record.toBuilder());
  }

  /** Gives the copy a new candidate id, or with 0 none. */
  void replaceId(long replicaId, long commitIndex) {
    List<Long> formerIds = new ArrayList<>(record.getFormerReplicaIdsList());
    if (record.getMaySign()) {
      formerIds.add(record.getReplicaId());
    }
    if (formerIds.size() > MAX_FORMER_IDS) {
      formerIds.removeFirst();
    }
    if (binding != Binding.NEVER_BOUND) {
      binding = Binding.UNSYNCED;
    }
    writeRecord(
        record.toBuilder()
            .setReplicaId(replicaId)
            .setCommitIndex(commitIndex)
            .setMaySign(false)
            .clearFormerReplicaIds()
            .addAllFormerReplicaIds(formerIds)
            .clearFence());
  }

  /** Allows the id to sign with this copy. Only the first call for an id has an effect. */
  public void bindId(Runnable onDurable) {
    if (binding == Binding.SYNCING || binding == Binding.DURABLE) {
      return;
    }
    binding = Binding.SYNCING;
    long replicaId = record.getReplicaId();
    writeRecord(record.toBuilder().setMaySign(true));
    storage.sync(
        () -> {
          if (binding == Binding.SYNCING && record.getReplicaId() == replicaId) {
            binding = Binding.DURABLE;
            onDurable.run();
          }
        });
  }

  public boolean isBindingDurable() {
    return binding == Binding.DURABLE;
  }

  /** Returns whether this process created the copy, and no id has been allowed to sign with it. */
  public boolean isUnused() {
    return binding == Binding.NEVER_BOUND;
  }

  /** Returns whether the id is an initial member's, or has asked to join with this copy. */
  public boolean maySign() {
    return record.getMaySign();
  }

  void setFence(SigningFence fence, Runnable onDurable) {
    writeRecord(record.toBuilder().setFence(fence));
    batches.syncWrites(onDurable);
  }

  void clearFence() {
    writeRecord(record.toBuilder().clearFence());
  }

  void setFirstRecordedHeight(long height) {
    writeRecord(record.toBuilder().setFirstRecordedHeight(height));
  }

  public void setMissingBatches(List<MissingBatch> claims, Runnable onDurable) {
    writeRecord(record.toBuilder().clearMissingBatches().addAllMissingBatches(claims));
    storage.sync(onDurable);
  }

  /** Returns false while the log storage has too many writes that are not durable. */
  public boolean isWritable() {
    return storage.isWritable();
  }

  /** Returns the checkpoint of the snapshot that the copy was opened from, or else its origin. */
  public Checkpoint getBase() {
    return base;
  }

  public ReplicaRecord getRecord() {
    return record;
  }

  /** Returns the copy's partition in every table, which is also its id in the log. */
  public long getPartition() {
    return partition;
  }

  private void writeRecord(ReplicaRecord.Builder next) {
    record = next.build();
    storage.put(createRecordKey(partition), record.toByteString());
  }
}
