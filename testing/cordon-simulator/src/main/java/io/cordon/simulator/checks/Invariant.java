package io.cordon.simulator.checks;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** What the simulator checks. docs/simulator.md defines each. */
public enum Invariant {
  ONE_COMMIT_SEQUENCE,
  ONE_CLUSTER_STATE,
  ONE_BATCH_PER_HEIGHT,
  ORDER_QUORUM,
  NO_CONFLICTING_BLOCKS,
  ONE_HEADER_PER_HEIGHT,
  DURABLE_BEFORE_VOTE,
  CAUGHT_UP_BEFORE_VOTE,
  CAUGHT_UP_BEFORE_JOIN,
  COPIES_BEFORE_SETTLING,
  RECEIPT_MATCHES_REPLAY,
  RECEIPT_RESPECTS_REAL_TIME,
  RECEIPT_QUORUM,
  RECEIPT_HAS_TWO_COPIES,
  REFUSED_NEVER_EXECUTES,
  FEED_MATCHES_REPLAY,
  FEED_IS_COMPLETE,
  CHANGE_HISTORY_IS_DURABLE,
  VALID_VIEW,
  HOST_CAPACITY,
  NO_JOIN_IN_PURGATORY,
  NO_CORRECT_DOMAIN_EXCLUDED,
  EXCLUSION_VERIFIES,
  REPLACEMENT_DEADLINE,
  PLACEMENT_CONVERGES,
  CHECKPOINTS_SETTLE,
  COPIES_RESTORED,
  BOUNDED_MESSAGES,
  BOUNDED_TABLES,
  STABLE_WITHOUT_FAULTS,
  PROGRESS,
  WRITES_READ_BACK,
  NO_CORRECT_HOST_IN_PURGATORY,
  NO_CORRECT_MEMBER_REMOVED,
  AVAILABLE_UNDER_ATTACK,
  LIARS_EXCLUDED,
  ATTACK_TOOK_PLACE;

  @FormatMethod
  public void checkCondition(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new InvariantViolation(this, format, arguments);
    }
  }
}
