package io.cordon.replica.transfer;

/**
 * Where a copy's base state is, which is the state that its execution starts from.
 *
 * <pre>
 * UNLOADED         to READING_SNAPSHOT, READING_FILE, DOWNLOADING, LOADED (the empty state)
 * READING_SNAPSHOT to LOADED, FAILED
 * READING_FILE     to UNLOADED (only its size was read), PERSISTING, DOWNLOADING (no such file)
 * DOWNLOADING      to PERSISTING, FAILED (the id has ended)
 * PERSISTING       to LOADED
 * any              to CLOSED
 * </pre>
 *
 * To unload or replay a copy, the host closes it and opens it again.
 */
public enum DataState {
  /** Not in memory. The host starts loading it when it fits. */
  UNLOADED,

  READING_SNAPSHOT,

  /** The operators' state file is being read. That cannot be cancelled. */
  READING_FILE,

  DOWNLOADING,

  /** In memory, and its first snapshot is not durable yet. */
  PERSISTING,

  /** In memory, and it would be loaded again after a crash. */
  LOADED,

  /** It cannot be obtained. The copy's batches remain. */
  FAILED,

  CLOSED;

  boolean canTransitionTo(DataState next) {
    return next == CLOSED
        || switch (this) {
          case UNLOADED -> next != PERSISTING && next != FAILED;
          case READING_SNAPSHOT -> next == LOADED || next == FAILED;
          case READING_FILE -> next == UNLOADED || next == PERSISTING || next == DOWNLOADING;
          case DOWNLOADING -> next == PERSISTING || next == FAILED;
          case PERSISTING -> next == LOADED;
          case LOADED, FAILED, CLOSED -> false;
        };
  }
}
