package io.cordon.replica.changes;

import io.cordon.protocol.proto.ChangeHead;
import io.cordon.replica.changes.ChainWalk.Position;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the audits of a chain that has gaps. They skip the known gaps, and run beside the
 * {@link ChainWalk}'s searches, because an audit can take a day and a search need not end.
 */
final class GapAudit {
  /** The head at the start of this audit. */
  ChangeHead head = ChangeHead.getDefaultInstance();

  /** Null between two audits. */
  @Nullable Position position;

  /** The newest gap that this audit has skipped, or null. */
  @Nullable Position skippedGap;

  /** The first block that this audit has read since it skipped a gap, or null. */
  @Nullable Position segmentStart;

  boolean reading;
  long nextReadMs;

  GapAudit(long nextReadMs) {
    this.nextReadMs = nextReadMs;
  }
}
