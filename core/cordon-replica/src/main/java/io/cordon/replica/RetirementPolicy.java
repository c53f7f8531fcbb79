package io.cordon.replica;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.ReplicaRole;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a copy can no longer serve its id, can serve a new one, or may be deleted. */
final class RetirementPolicy {
  static final long MEMBER_STALL_MS = 2_500;
  static final long CANDIDATE_STALL_MS = 1_500;
  static final long ABANDON_AFTER_MS = 60_000;
  static final int MIN_RETIRED_COPIES = 8;

  /** Beyond this many heights, a transfer is faster than a replay. */
  private static final long MAX_REUSE_GAP_HEIGHTS = 4096;

  /** For a state of this size, a replay is worth an attempt, and has a limit eight times higher. */
  private static final long MIN_LARGE_STATE_BYTES = 4L << 20;

  /** Bounds the state of retired copies that can no longer follow the order. */
  private static final long MAX_ABANDONED_BYTES = 256L << 20;

  private RetirementPolicy() {}

  /** Returns why the copy's member or candidate cannot continue with it, or null. */
  static @Nullable String findFailure(Replica copy) {
    if (!isActive(copy)) {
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
    if (copy.store.snapshots.isDamaged()) {
      return "its pages are damaged";
    }
    long stallMs = copy.role.isHolder() ? MEMBER_STALL_MS : CANDIDATE_STALL_MS;
    if (lacksHistory(copy, stallMs)) {
      return "no peer supplies the history up to the certified checkpoint";
    }
    // A new copy can lack the same jar or configuration, so any but a reused one is replaced only
    // to bound its history.
    boolean reused = !copy.store.isUnused() && !copy.store.maySign();
    if (cannotExecute(copy, reused || copy.execution.isFaulted() ? stallMs : ABANDON_AFTER_MS)) {
      return "it cannot execute a height that a certified checkpoint covers";
    }
    return null;
  }

  /** Returns whether a new candidate can continue from this retired copy instead of a transfer. */
  static boolean isReusable(Replica copy) {
    return canReplay(copy, MAX_REUSE_GAP_HEIGHTS) && !lacksHistory(copy, CANDIDATE_STALL_MS);
  }

  /**
   * Holders serve no history to a host outside their group, but may have kept it for its return.
   */
  static boolean isWorthReusing(Replica copy) {
    return copy.getStateBytes() >= MIN_LARGE_STATE_BYTES && !mayBeOnlySource(copy)
        ? canReplay(copy, 8 * MAX_REUSE_GAP_HEIGHTS)
        : isReusable(copy);
  }

  private static boolean canReplay(Replica copy, long maxGapHeights) {
    long checkpointHeight = copy.role.getLatestCheckpoint().getHeight();
    long storedHeight = copy.order.getLastHeight() - copy.batches.getMissingHeights().size();
    return copy.role.hasGroup()
        && !copy.order.isForked()
        && !copy.store.snapshots.isDamaged()
        && (!DiskSpacePolicy.isUnwritable(copy) || mayBeOnlySource(copy))
        && !precedesRestore(copy)
        && !lacksState(copy)
        && copy.checkpoints.getFirstDisputed() == null
        && !copy.role.hasVoidOrigin()
        && checkpointHeight - storedHeight <= maxGapHeights
        && !cannotExecute(copy, CANDIDATE_STALL_MS);
  }

  /**
   * Returns whether {@code candidate} should end its download and reuse {@code retired}. Without a
   * quorum that copy may be the only source, and the two need not fit on the disk together.
   */
  static boolean supersedesDownload(Replica retired, Replica candidate) {
    boolean failsToWrite = candidate.loader.failsRepeatedly();
    return (candidate.loader.isDownloading() || failsToWrite)
        && candidate.role.isCandidate()
        && !candidate.store.maySign()
        && retired.role.isRetired()
        && mayBeOnlySource(retired)
        && isReusable(retired)
        && !isOpeningSnapshot(retired)
        && (hasCheckpointState(retired)
            || (hasCheckpointHistory(retired)
                && (candidate.loader.isDownloadStalled() || failsToWrite)));
  }

  /** Such a copy can still turn out to be unreadable. */
  private static boolean isOpeningSnapshot(Replica copy) {
    return !copy.execution.hasState()
        && copy.store.snapshots.getManifest() != null
        && !copy.store.snapshots.isChunked();
  }

  /** Returns whether the copy has reached the checkpoint that candidates download. */
  static boolean hasCheckpointState(Replica copy) {
    return copy.role.hasGroup()
        && copy.checkpoints.isAgreed(Views.getLastUndisputed(copy.role.getGroup()));
  }

  /** Returns whether the copy stores every entry and batch up to that checkpoint. */
  static boolean hasCheckpointHistory(Replica copy) {
    long height =
        copy.role.hasGroup() ? Views.getLastUndisputed(copy.role.getGroup()).getHeight() : 0;
    return getLastStoredHeight(copy) >= height;
  }

  /** Returns the ranges of the copy's objects if it has not executed a split, or else none. */
  static List<Integer> listRangesBeforeSplit(Replica copy) {
    long height = Math.max(copy.execution.getExecutedHeight(), copy.order.getFirstHeight());
    return copy.order.findPosition(height) instanceof OrderLog.Position position
            && !position
                .entry
                .getObjectRangesList()
                .equals(copy.role.getGroup().getView().getObjectRangesList())
        ? position.entry.getObjectRangesList()
        : List.of();
  }

  /** Returns the height up to which the copy stores every entry and batch after its base state. */
  static long getLastStoredHeight(Replica copy) {
    return copy.batches.getMissingHeights().values().stream()
        .findFirst()
        .map(firstMissing -> firstMissing - 1)
        .orElse(copy.order.getLastHeight());
  }

  /**
   * The rule for every deletion: returns whether other hosts hold every certified write of the
   * copy. That is known only if a checkpoint that was ordered after its retirement has settled, the
   * group still has a quorum, and the copy disputes no checkpoint. A host that was convicted can be
   * applying old commits, until it sees its release from purgatory. A copy also stays while only
   * its replay could restore a block of changes.
   */
  static boolean isDeletable(Replica copy) {
    ReplicaRole role = copy.role;
    return isEmpty(copy)
        || (role.hasGroup()
            && role.isSuccessor(Views.getSettledCheckpoint(role.getGroup()))
            && copy.changes.getDurableHeight(role.getShard()) >= role.getGroup().getSettledHeight()
            && !copy.isFormerHolder()
            && !mayBeOnlySource(copy)
            && !copy.isHostInPurgatory()
            && (role.hasVoidOrigin() || copy.checkpoints.getFirstDisputed() == null));
  }

  /**
   * Returns why the copy is not needed, or null. A captured group can certify a wrong root, so a
   * copy that could prove that stays until this host has itself reproduced a later checkpoint.
   */
  static @Nullable String findDeletionReason(Replica copy, List<Replica> copiesOfShard) {
    if (!copy.role.isRetired() || !isDeletable(copy)) {
      return null;
    }
    if (lacksState(copy)) {
      return "it has no state";
    }
    if (copy.store.snapshots.isDamaged()) {
      return "its pages are damaged";
    }
    if (copy.role.hasVoidOrigin()) {
      return "the checkpoint that it started from is void";
    }
    if (copy.store.isUnused() && !isReusable(copy)) {
      return "it has never served, and cannot catch up";
    }
    if (hasReproducedSuccessor(copy)) {
      return "it has reproduced a checkpoint of a later view";
    }
    for (Replica other : copiesOfShard) {
      if ((other.role.isMember() || other.role.isSpare())
          && other.checkpoints.getLastAgreed() instanceof Checkpoint agreed
          && agreed.getHeight() > other.store.getRecord().getOrigin().getHeight()
          && agreed.getHeight() >= copy.execution.getExecutedHeight()) {
        return "the host's replica has reproduced a later checkpoint";
      }
    }
    return null;
  }

  /** Returns whether the group is not known to have a quorum, so that it may need this copy. */
  static boolean mayBeOnlySource(Replica copy) {
    return !copy.role.hasGroup() || !Views.hasQuorum(copy.role.getGroup().getView());
  }

  /**
   * Returns whether a retired copy has stopped following the order. It still serves its data, and
   * follows again if its group loses the quorum.
   */
  static boolean isAbandoned(Replica copy) {
    return copy.role.isRetired()
        && !mayBeOnlySource(copy)
        && !mayBeNeededToSettle(copy)
        && isStuck(copy, ABANDON_AFTER_MS);
  }

  /** If the holders serve no transfer, new learners can get their state only from a former one. */
  private static boolean mayBeNeededToSettle(Replica copy) {
    return copy.isFormerHolder()
        && copy.role.getGroup().getSettledHeight() < copy.role.getLatestCheckpoint().getHeight();
  }

  /** Returns the oldest abandoned and deletable copy if the host has too many retired ones. */
  static @Nullable Replica selectExcessCopy(List<Replica> copies, int capacity) {
    List<Replica> retired = copies.stream().filter(copy -> copy.role.isRetired()).toList();
    long abandonedBytes =
        retired.stream()
            .filter(RetirementPolicy::isAbandoned)
            .mapToLong(Replica::getStateBytes)
            .sum();
    if (retired.size() <= Math.max(capacity, MIN_RETIRED_COPIES)
        && abandonedBytes <= MAX_ABANDONED_BYTES) {
      return null;
    }
    return retired.stream()
        .filter(copy -> isAbandoned(copy) && isDeletable(copy))
        .min(Comparator.comparingLong(copy -> copy.store.getRecord().getCommitIndex()))
        .orElse(null);
  }

  /**
   * Returns a candidate that is importing its state, if the active copies exceed {@code
   * capacityBytes}. A copy that has its state never resigns for space, so no group loses a holder.
   */
  static @Nullable Replica selectExcessCandidate(List<Replica> copies, long capacityBytes) {
    return copies.stream()
        .filter(copy -> copy.loader.isDownloading() || copy.loader.isReadingFile())
        .filter(copy -> copy.role.isCandidate() && copy.getStateBytes() > 0)
        .max(
            Comparator.<Replica, Boolean>comparing(copy -> copy.role.isSpare())
                .thenComparingLong(copy -> copy.store.getRecord().getCommitIndex()))
        .filter(_ -> countActiveBytes(copies) > capacityBytes)
        .orElse(null);
  }

  static int countActiveObjects(List<Replica> copies) {
    return copies.stream()
        .filter(RetirementPolicy::isActive)
        .mapToInt(copy -> Views.getObjects(copy.role.getGroup().getView()).getObjectCount())
        .sum();
  }

  static long countActiveBytes(List<Replica> copies) {
    return copies.stream()
        .filter(RetirementPolicy::isActive)
        .mapToLong(Replica::getStateBytes)
        .sum();
  }

  static boolean isActive(Replica copy) {
    return copy.role.isMember() || copy.role.isCandidate();
  }

  /** Returns whether the copy has been unable for {@code stallMs} to do what a transfer can. */
  static boolean isStuck(Replica copy, long stallMs) {
    return lacksHistory(copy, stallMs) || cannotExecute(copy, stallMs);
  }

  /**
   * During a download, replies wait behind chunks, so their delay means nothing. A replacement for
   * a copy that reads its state file would take disk space beside it.
   */
  private static boolean lacksHistory(Replica copy, long stallMs) {
    return !copy.loader.isDownloading()
        && !copy.loader.isReadingFile()
        && copy.fetcher.getStalledMs() >= stallMs
        && copy.fetcher.getFirstMissingHeight() <= getReplaceableHeight(copy);
  }

  private static boolean cannotExecute(Replica copy, long stallMs) {
    return copy.execution.getBlockedMs() >= stallMs
        && copy.execution.getExecutedHeight() < getReplaceableHeight(copy);
  }

  /**
   * Returns the height up to which a transfer can replace the replay. An id that may sign has to
   * resign for a transfer, so it waits for unsettled batches, or voters could make it resign by
   * withholding them.
   */
  private static long getReplaceableHeight(Replica copy) {
    ReplicaRole role = copy.role;
    if (!role.hasGroup()) {
      return 0;
    }
    return !role.isRetired() && copy.store.maySign()
        ? role.getGroup().getSettledHeight()
        : Views.getLastUndisputed(role.getGroup()).getHeight();
  }

  static boolean lacksState(Replica copy) {
    return copy.loader.hasFailed() || copy.loader.isDownloading();
  }

  /** A copy that has lost its state still has the batches that it voted for. */
  private static boolean isEmpty(Replica copy) {
    return copy.store.isUnused() && (lacksState(copy) || copy.loader.isReadingFile());
  }

  private static boolean hasReproducedSuccessor(Replica copy) {
    return Stream.of(copy.role.getFirstSuccessor(), copy.role.getLatestCheckpoint())
        .anyMatch(checkpoint -> checkpoint != null && copy.checkpoints.isAgreed(checkpoint));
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
