package io.cordon.replica.transfer;

/**
 * Where a copy's base state is, which is the state that its execution starts from.
 *
 * <pre>
 * PENDING     to OPENING, IMPORTING, DOWNLOADING, LOADED (the empty state), FAILED
 * OPENING     to LOADED, FAILED
 * IMPORTING   to PERSISTING, DOWNLOADING (no valid file), FAILED, PENDING (a write failed)
 * DOWNLOADING to PERSISTING, FAILED (the id has ended), PENDING
 * PERSISTING  to LOADED, PENDING
 * any         to CLOSED
 * </pre>
 *
 * To replay a copy, the host closes it and opens it again.
 */
enum DataState {
  /** Loading is about to start, or to start again. */
  PENDING,
  /** The root record of the snapshot is being read. */
  OPENING,
  /** A state file, or the snapshot of an earlier release, is being copied to the page store. */
  IMPORTING,
  DOWNLOADING,
  /** Complete, and its first snapshot is not durable yet. */
  PERSISTING,
  /** Open, and it would be opened again after a crash. */
  LOADED,
  /** It cannot be obtained. The copy's batches remain. */
  FAILED,
  CLOSED;

  boolean canTransitionTo(DataState next) {
    return next == CLOSED
        || switch (this) {
          case PENDING -> next != PERSISTING && next != PENDING;
          case OPENING -> next == LOADED || next == FAILED;
          case IMPORTING -> next == DOWNLOADING || DOWNLOADING.canTransitionTo(next);
          case DOWNLOADING -> next == PERSISTING || next == FAILED || next == PENDING;
          case PERSISTING -> next == LOADED || next == PENDING;
          case LOADED, FAILED, CLOSED -> false;
        };
  }
}
