package io.cordon.protocol.runtime;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A durable ordered key-value store. Reads see all earlier writes at once. A crash keeps a prefix
 * of the writes, which includes every write that a completed {@link #sync} covered. A read never
 * returns damaged bytes: the host restarts with origin {@link Origin#LOST} instead.
 *
 * <p>A core must not send a message that relies on a write before the write is synced.
 */
public interface Storage {
  /** What the host can assume about the contents that it started with. */
  enum Origin {
    /**
     * The store was provisioned and has never been opened. A copy of such a store looks the same.
     */
    FIRST_START,
    /** The store holds earlier writes, but can be an old copy. */
    EXISTING,
    /** The store was missing or damaged and is now empty. The next start reports EXISTING. */
    LOST
  }

  Origin getOrigin();

  void put(StorageKey key, ByteString value);

  /**
   * Deletes the keys of one partition from {@code firstSequence} to {@code lastSequence},
   * inclusive.
   */
  void deleteRange(Table table, long partition, long firstSequence, long lastSequence);

  default void delete(StorageKey key) {
    deleteRange(key.table(), key.partition(), key.sequence(), key.sequence());
  }

  @Nullable ByteString get(StorageKey key);

  /** Returns the value of a key that the caller knows to exist. */
  default ByteString getExisting(StorageKey key) {
    return Objects.requireNonNull(get(key), () -> "the storage has no value for " + key);
  }

  /** Returns the keys of {@code table} in ascending order. */
  List<StorageKey> listKeys(Table table);

  /**
   * Runs {@code callback} once all earlier writes are durable. Callbacks run in the order of the
   * calls, and concurrent calls share one fsync. On a full disk they wait until space is freed.
   */
  void sync(Runnable callback);

  /** Returns for how long the oldest pending {@link #sync} has waited, or 0 if none is pending. */
  long getSyncWaitMs();

  /**
   * Returns false while the disk is full or the unsynced writes exceed their limit. Writes are
   * still queued then, so callers must stop accepting work that causes them.
   */
  boolean isWritable();
}
