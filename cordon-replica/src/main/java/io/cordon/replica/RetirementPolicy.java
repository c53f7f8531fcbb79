package io.cordon.replica;

import io.cordon.protocol.proto.Checkpoint;
import io.cordon.replica.store.ReplicaRole;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when a copy can no longer serve its id, can serve a new one, or may be deleted. */
final class RetirementPolicy {
  static final long MEMBER_STALL_MS = 2_500;
  static final long CANDIDATE_STALL_MS = 1_500;
  static final long ABANDON_AFTER_MS = 60_000;
  static final int MIN_RETIRED_COPIES = 8;

  /** Beyond this many heights, a transfer is faster than a replay. */
  private static final long MAX_REUSE_GAP_HEIGHTS = 4096;

  /** Bounds the state of retired copies that can no longer follow the order. */
  private static final long MAX_ABANDONED_BYTES = 256L << 20;

  private RetirementPolicy() {}

  /** Returns why the copy's member or candidate cannot continue with it, or null. */
  static @Nullable String findFailure(Replica copy) {
    if (!copy.role.isMember() && !copy.role.isCandidate()) {
      return null;
    }
    if (copy.order.isForked()) {
      return "its stored order contradicts the log";
    }
    if (copy.role.hasVoidOrigin()) {
      return "the checkpoint that it started from is void";
    }
    if (copy.loader.hasFailed()) {
      return "its base state is damaged or unavailable";
    }
    if (isStuck(copy, copy.role.isMember() ? MEMBER_STALL_MS : CANDIDATE_STALL_MS)) {
      return "no peer supplies the history up to the certified checkpoint";
    }
    return null;
  }

  /** Returns whether a new candidate can continue from this retired copy instead of a transfer. */
  static boolean isReusable(Replica copy) {
    long checkpointHeight = copy.role.getLatestCheckpoint().getHeight();
    long storedHeight = copy.order.getLastHeight() - copy.batches.getMissingHeights().size();
    return copy.role.hasGroup()
        && !copy.order.isForked()
        && !precedesRestore(copy)
        && !copy.loader.hasFailed()
        && !copy.loader.isDownloading()
        && copy.checkpoints.getFirstDisputed() == null
        && !copy.role.hasVoidOrigin()
        && checkpointHeight - storedHeight <= MAX_REUSE_GAP_HEIGHTS
        && !isStuck(copy, CANDIDATE_STALL_MS);
  }

  /**
   * Returns why the copy is not needed, or null. A retired copy that has state stays until this
   * host has itself reproduced a root that a view without it certified. Until then it may be the
   * only correct one.
   */
  static @Nullable String findDeletionReason(Replica copy, List<Replica> copiesOfObject) {
    if (!copy.role.isRetired()) {
      return null;
    }
    if (copy.loader.hasFailed() || copy.loader.isDownloading()) {
      return "it has no state";
    }
    Checkpoint latest = copy.role.getLatestCheckpoint();
    boolean superseded =
        latest.getHeight() > 0 && latest.getView() >= copy.role.getFirstRetiredView();
    if (copy.role.hasVoidOrigin()) {
      // Its state is of no use, but it can be the only correct holder of the latest batches.
      return superseded ? "the checkpoint that it started from is void" : null;
    }
    if (copy.checkpoints.getFirstDisputed() != null) {
      return null;
    }
    if (superseded && copy.checkpoints.isAgreed(latest)) {
      return "it has reproduced a checkpoint of a later view";
    }
    for (Replica other : copiesOfObject) {
      if (other.role.isMember()
          && other.checkpoints.getLastAgreed() instanceof Checkpoint agreed
          && agreed.getHeight() > other.role.getRecord().getOrigin().getHeight()
          && agreed.getHeight() >= copy.execution.getExecutedHeight()) {
        return "the host's member has reproduced a later checkpoint";
      }
    }
    return null;
  }

  /** Returns whether a retired copy has stopped following the order. It still serves its data. */
  static boolean isAbandoned(Replica copy) {
    return copy.role.isRetired() && isStuck(copy, ABANDON_AFTER_MS);
  }

  /**
   * Returns the oldest deletable copy if the host has too many retired ones, or else null. A copy
   * that still follows the order, or disputes a checkpoint, may be the only correct one and stays.
   */
  static @Nullable Replica selectExcessCopy(List<Replica> copies, int capacity) {
    List<Replica> retired = copies.stream().filter(copy -> copy.role.isRetired()).toList();
    long abandonedBytes =
        retired.stream()
            .filter(RetirementPolicy::isAbandoned)
            .mapToLong(copy -> copy.execution.getStateBytes())
            .sum();
    if (retired.size() <= Math.max(capacity, MIN_RETIRED_COPIES)
        && abandonedBytes <= MAX_ABANDONED_BYTES) {
      return null;
    }
    return retired.stream()
        .filter(copy -> isAbandoned(copy) && copy.checkpoints.getFirstDisputed() == null)
        .min(Comparator.comparingLong(copy -> copy.role.getRecord().getCommitIndex()))
        .orElse(null);
  }

  /**
   * Below a certified checkpoint a transfer can replace missing history; above it nothing can. An
   * id that may sign has to resign for a transfer, so it waits for unsettled batches, or voters
   * could make it resign by withholding them. During a download, replies wait behind chunks, so
   * their delay means nothing.
   */
  private static boolean isStuck(Replica copy, long stallMs) {
    ReplicaRole role = copy.role;
    long replaceableHeight =
        !role.isRetired() && role.getRecord().getMaySign()
            ? role.getGroup().getSettledHeight()
            : role.getLatestCheckpoint().getHeight();
    return !copy.loader.isDownloading()
        && copy.fetcher.getStalledMs() >= stallMs
        && copy.fetcher.getFirstMissingHeight() <= replaceableHeight;
  }

  /** No batch leads to a restored state, so such a copy can never catch up. */
  private static boolean precedesRestore(Replica copy) {
    return copy.role.getGroup().getCheckpointsList().stream()
        .anyMatch(
            checkpoint ->
                checkpoint.getRestored()
                    && checkpoint.getHeight() > copy.execution.getExecutedHeight());
  }
}
