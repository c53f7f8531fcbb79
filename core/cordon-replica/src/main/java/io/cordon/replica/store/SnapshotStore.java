package io.cordon.replica.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.SnapshotManifest;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy's snapshot: a manifest in the snapshot storage, which gives one version of the page
 * store its height. The version is durable before the manifest is written, and is deleted only when
 * the next manifest is durable.
 */
public final class SnapshotStore {
  static final int FORMAT_VERSION = 2;

  /** Up to release 0.3.0, the snapshot storage also held the state, as chunks. */
  static final int CHUNKED_FORMAT_VERSION = 1;

  /** Null if the page store cannot be opened. */
  private final @Nullable CopyPages pages;

  private final HostPages hostPages;
  private final LongConsumer snapshotCounter;
  private final Storage storage;
  private final long partition;
  private final int shard;
  private @Nullable SnapshotManifest manifest;
  private long durableHeight = -1;

  SnapshotStore(
      Storage storage,
      HostPages hostPages,
      LongConsumer snapshotCounter,
      long partition,
      int shard) {
    this.storage = storage;
    this.hostPages = hostPages;
    this.snapshotCounter = snapshotCounter;
    this.partition = partition;
    this.shard = shard;
    manifest = readManifest(storage, partition);
    pages = hostPages.openPages(partition, shard, /* isNeeded= */ manifest != null && !isChunked());
    if (manifest != null) {
      long height = manifest.getCheckpoint().getHeight();
      storage.sync(() -> setDurableHeight(height));
    }
  }

  public boolean isDiskLow() {
    return hostPages.pressure.isLow();
  }

  static @Nullable SnapshotManifest readManifest(Storage storage, long partition) {
    ByteString bytes = storage.get(createManifestKey(partition));
    return bytes == null ? null : Messages.parseTrusted(SnapshotManifest.parser(), bytes);
  }

  static void deleteChunks(Storage storage, long chunkPartition) {
    storage.deleteRange(Table.REPLICA_SNAPSHOTS, chunkPartition, 0, Long.MAX_VALUE);
  }

  public @Nullable SnapshotManifest getManifest() {
    return manifest;
  }

  /** Returns the height of the newest snapshot, or -1. */
  public long getCommittedHeight() {
    return manifest == null ? -1 : manifest.getCheckpoint().getHeight();
  }

  /** Returns the height of the newest snapshot that is durable, or -1. */
  public long getDurableHeight() {
    return durableHeight;
  }

  /** Returns whether a crash would keep the newest snapshot. */
  boolean isDurable() {
    return durableHeight == getCommittedHeight();
  }

  /** Returns false if the page store cannot be opened, so that the copy can have no state. */
  public boolean hasPages() {
    return pages != null;
  }

  /** Returns whether an earlier release wrote the snapshot, so that it has to be imported. */
  public boolean isChunked() {
    return manifest != null && manifest.getFormatVersion() == CHUNKED_FORMAT_VERSION;
  }

  /** Returns an unverified chunk of a chunked snapshot, which is empty if it is missing. */
  public ByteString readChunk(int index) {
    StorageKey key =
        new StorageKey(
            Table.REPLICA_SNAPSHOTS, requireNonNull(manifest).getChunkPartition(), index);
    return Objects.requireNonNullElse(storage.get(key), ByteString.EMPTY);
  }

  /** Returns the empty state, whose successors the page store can write. */
  public ObjectState openEmptyState() {
    return getPages().states.openState(ByteString.EMPTY);
  }

  /** Reads the root record of the version {@code root}. */
  public void openState(ByteString root, Consumer<ObjectState> onOpened, Runnable onFailure) {
    getPages().queueWrite(() -> getPages().states.openState(root), onOpened, onFailure);
  }

  /** Returns whether a scrub has confirmed that some pages are unreadable. */
  public boolean isDamaged() {
    return pages != null && !pages.scrub.getDamagedPositions().isEmpty();
  }

  /**
   * With {@code mayUseBase}, the import starts from what an interrupted one has saved, or from
   * another of the host's stores of the shard or of its parent, if there is one. After {@code
   * onFailure}, it has to start again.
   */
  public StateImport startImport(Checkpoint checkpoint, boolean mayUseBase, Runnable onFailure) {
    CopyPages base = null;
    if (mayUseBase && !getPages().store.listRoots().isEmpty()) {
      base = getPages();
    } else if (mayUseBase && getPages().store.isNew()) {
      base = hostPages.findTransferBase(shard);
      if (base == null && checkpoint.hasParentShard()) {
        base = hostPages.findTransferBase(checkpoint.getParentShard());
      }
    }
    return new StateImport(getPages(), checkpoint.getStateRoot(), base, onFailure);
  }

  /** Makes a written version the snapshot, and runs {@code callback} once that is durable. */
  public void commitSnapshot(
      Checkpoint checkpoint, @Nullable ResultHeader header, Runnable callback) {
    SnapshotManifest.Builder next =
        SnapshotManifest.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setShard(shard)
            .setCheckpoint(checkpoint);
    if (header != null) {
      next.setHeader(header);
    }
    storage.put(createManifestKey(partition), next.build().toByteString());
    deleteOwnChunks();
    manifest = next.build();
    storage.sync(
        () -> {
          setDurableHeight(checkpoint.getHeight());
          snapshotCounter.accept(1);
          callback.run();
        });
  }

  CopyPages getPages() {
    return requireNonNull(pages);
  }

  void deleteSnapshot() {
    storage.delete(createManifestKey(partition));
    deleteOwnChunks();
    storage.sync(() -> hostPages.releasePages(partition));
  }

  private void setDurableHeight(long height) {
    durableHeight = height;
    if (pages != null && !isChunked()) {
      pages.snapshotHeight = height;
    }
  }

  private void deleteOwnChunks() {
    if (isChunked()) {
      deleteChunks(storage, requireNonNull(manifest).getChunkPartition());
    }
  }

  private static StorageKey createManifestKey(long partition) {
    return new StorageKey(Table.REPLICA_STATE, partition, 0);
  }
}
