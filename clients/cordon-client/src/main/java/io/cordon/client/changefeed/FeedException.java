package io.cordon.client.changefeed;

import java.io.IOException;

/** The feed cannot continue from its cursor. Everything that it has returned before is valid. */
public final class FeedException extends IOException {
  private static final long serialVersionUID = 1;

  /** Why the feed has stopped. */
  public enum Reason {
    /** The cursor is of another cluster. A restored cluster has a new id. */
    FOREIGN_CURSOR,
    /** The object's chain does not contain the cursor, as after {@code restore objects}. */
    DIVERGED,
    /** The hosts no longer store the block after the cursor. */
    HISTORY_UNAVAILABLE,
    /** The key is revoked, or lacks the changefeed role. */
    FORBIDDEN,
    /** An object has made no progress for the timeout. A retry from the cursor may succeed. */
    TIMEOUT
  }

  private final Reason reason;

  FeedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  static FeedException createDiverged(int object, ObjectCursor cursor, long chainSequence) {
    String cause;
    if (cursor.sequence() != chainSequence) {
      cause =
          "the cursor is at block %d and the history at block %d"
              .formatted(cursor.sequence(), chainSequence);
    } else if (chainSequence == 0) {
      cause = "its first recorded change follows another state than the cursor's";
    } else {
      cause = "block %d has another digest".formatted(chainSequence);
    }
    return new FeedException(
        Reason.DIVERGED,
        "the history of object %d does not continue from the cursor: %s. The object was imported, upgraded or restored; start from a new backup"
            .formatted(object, cause));
  }

  /** Returns whether no retry can continue from the cursor, so that a newer backup is needed. */
  public boolean isCursorUnusable() {
    return reason == Reason.DIVERGED || reason == Reason.HISTORY_UNAVAILABLE;
  }

  public Reason getReason() {
    return reason;
  }
}
