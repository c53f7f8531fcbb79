package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateAssembler;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.SnapshotManifest;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy's snapshot. The chunks of a new snapshot go to a fresh partition, then the manifest is
 * replaced, then the old chunks are deleted. A crash keeps a prefix of these writes, so the
 * manifest always names a complete state together with its height.
 */
public final class SnapshotStore {
  /** With 512 KiB chunks, a snapshot takes at most 25 MB/s, and so little of a single core. */
  private static final long CHUNK_INTERVAL_MS = 20;

  private static final int LOAD_CONCURRENCY = 4;

  private final Environment environment;
  private final SnapshotQueue queue;
  private final LongConsumer snapshotCounter;
  private final Storage storage;
  private final long partition;
  private final int object;
  private @Nullable SnapshotManifest manifest;
  private long durableHeight = -1;
  private long snapshotBytes;
  private long draftPartition;
  private boolean writing;
  private boolean stopped;

  SnapshotStore(
      Environment environment,
      SnapshotQueue queue,
      LongConsumer snapshotCounter,
      long partition,
      int object) {
    this.environment = environment;
    this.queue = queue;
    this.snapshotCounter = snapshotCounter;
    this.storage = environment.getSnapshotStorage();
    this.partition = partition;
    this.object = object;
    manifest = readManifest(storage, partition);
    draftPartition = environment.getRandom().nextLong();
    if (manifest != null) {
      long height = manifest.getCheckpoint().getHeight();
      storage.sync(() -> durableHeight = Math.max(durableHeight, height));
    }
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

  /** Returns the size of the newest snapshot, or 0. The first call reads its last chunk. */
  public long getSnapshotBytes() {
    if (manifest != null && snapshotBytes == 0) {
      int lastIndex = manifest.getChunkCount() - 1;
      ByteString lastChunk =
          storage.get(
              new StorageKey(Table.REPLICA_SNAPSHOTS, manifest.getChunkPartition(), lastIndex));
      snapshotBytes =
          (long) lastIndex * StateChunk.SPAN_BYTES
              + Math.clamp(lastChunk == null ? 0 : lastChunk.size(), 1, StateChunk.SPAN_BYTES);
    }
    return snapshotBytes;
  }

  /** Returns the height of the newest snapshot that is durable, or -1. */
  public long getDurableHeight() {
    return durableHeight;
  }

  /** Adds a chunk to the next snapshot. */
  public void putChunk(int index, ByteString chunk) {
    storage.put(new StorageKey(Table.REPLICA_SNAPSHOTS, draftPartition, index), chunk);
  }

  /** Makes the chunks that were put the snapshot, and runs {@code callback} once it is durable. */
  public void commitSnapshot(
      Checkpoint checkpoint, @Nullable ResultHeader header, int chunkCount, Runnable callback) {
    SnapshotManifest.Builder next =
        SnapshotManifest.newBuilder()
            .setFormatVersion(ReplicaStore.FORMAT_VERSION)
            .setObject(object)
            .setCheckpoint(checkpoint)
            .setChunkPartition(draftPartition)
            .setChunkCount(chunkCount);
    if (header != null) {
      next.setHeader(header);
    }
    SnapshotManifest previous = manifest;
    manifest = next.build();
    snapshotBytes = 0;
    draftPartition = environment.getRandom().nextLong();
    storage.put(createManifestKey(partition), manifest.toByteString());
    if (previous != null) {
      deleteChunks(storage, previous.getChunkPartition());
    }
    storage.sync(
        () -> {
          durableHeight = checkpoint.getHeight();
          snapshotCounter.accept(1);
          callback.run();
        });
  }

  /** Runs {@code start} when no other copy of the host is writing a snapshot. */
  public void scheduleSnapshot(Runnable start) {
    queue.addRequest(partition, start);
  }

  /** Writes {@code state} one synced chunk at a time. No other copy may be writing a snapshot. */
  public void writeSnapshot(
      Checkpoint checkpoint, @Nullable ResultHeader header, ObjectState state) {
    setWriting(true);
    writeChunk(
        state,
        0,
        /* paced= */ true,
        () -> commitSnapshot(checkpoint, header, state.getChunkCount(), () -> setWriting(false)));
  }

  /**
   * Writes the first snapshot at the disk's speed, and runs {@code callback} once it is durable.
   */
  public void importState(Checkpoint checkpoint, ObjectState state, Runnable callback) {
    writeChunk(
        state,
        0,
        /* paced= */ false,
        () -> commitSnapshot(checkpoint, /* header= */ null, state.getChunkCount(), callback));
  }

  /** Reads the snapshot, and passes on its state, or empty if it does not have the stored root. */
  public void loadState(SnapshotManifest stored, Consumer<Optional<ObjectState>> callback) {
    Load load = new Load(stored, callback);
    for (int i = 0; i < LOAD_CONCURRENCY; i++) {
      load.loadNextChunk();
    }
  }

  /** Abandons loading and writing. The last committed snapshot stays. */
  public void stopWork() {
    stopped = true;
    queue.removeRequest(partition);
    setWriting(false);
    deleteChunks(storage, draftPartition);
  }

  void deleteSnapshot() {
    storage.delete(createManifestKey(partition));
    if (manifest != null) {
      deleteChunks(storage, manifest.getChunkPartition());
    }
  }

  /** Returns the chunk if {@code bytes} are chunk {@code index} of the checkpoint's state. */
  public static Optional<StateChunk> verifyChunk(
      Checkpoint checkpoint, int index, ByteString bytes) {
    try {
      return Optional.of(StateChunk.verifyChunk(checkpoint.getStateRoot(), index, bytes));
    } catch (InvalidMessageException e) {
      return Optional.empty();
    }
  }

  private void setWriting(boolean newWriting) {
    if (writing != newWriting) {
      writing = newWriting;
      queue.setWriting(newWriting);
    }
  }

  private void writeChunk(ObjectState state, int index, boolean paced, Runnable onWritten) {
    if (stopped) {
      return;
    }
    if (index == state.getChunkCount()) {
      onWritten.run();
      return;
    }
    Runnable writeNext = () -> writeChunk(state, index + 1, paced, onWritten);
    environment.compute(
        () -> state.exportChunk(index),
        chunk -> {
          if (!stopped) {
            putChunk(index, chunk);
            if (paced) {
              storage.sync(() -> environment.schedule(CHUNK_INTERVAL_MS, writeNext));
            } else if (storage.isWritable()) {
              writeNext.run();
            } else {
              storage.sync(writeNext);
            }
          }
        });
  }

  private static StorageKey createManifestKey(long partition) {
    return new StorageKey(Table.REPLICA_STATE, partition, 0);
  }

  private final class Load {
    private final SnapshotManifest stored;
    private final Consumer<Optional<ObjectState>> callback;
    private final StateAssembler assembler;
    private int nextIndex;
    private boolean failed;

    Load(SnapshotManifest stored, Consumer<Optional<ObjectState>> callback) {
      this.stored = stored;
      this.callback = callback;
      assembler = new StateAssembler(stored.getCheckpoint().getStateRoot());
    }

    void loadNextChunk() {
      if (nextIndex < stored.getChunkCount()) {
        int index = nextIndex++;
        ByteString bytes =
            storage.get(new StorageKey(Table.REPLICA_SNAPSHOTS, stored.getChunkPartition(), index));
        environment.compute(
            () ->
                Optional.ofNullable(bytes)
                    .flatMap(chunk -> verifyChunk(stored.getCheckpoint(), index, chunk)),
            this::acceptChunk);
      }
    }

    private void acceptChunk(Optional<StateChunk> chunk) {
      if (stopped || failed) {
        return;
      }
      failed = chunk.isEmpty();
      if (failed) {
        callback.accept(Optional.empty());
        return;
      }
      assembler.addChunk(chunk.orElseThrow());
      if (assembler.isComplete()) {
        callback.accept(Optional.of(assembler.buildState()));
      } else {
        loadNextChunk();
      }
    }
  }
}
