package io.cordon.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which copies keep their state in memory. Members come first, then candidates, then
 * retired copies. A retired copy that does not fit stays on disk and still stores the order, so
 * nothing is lost. One whose group may need it as a source is loaded even if it does not fit.
 */
final class MemoryPolicy {
  private MemoryPolicy() {}

  /**
   * Returns a spare or an unfinished candidate that does not fit beside the members, or null. A
   * spare also yields to a retired copy that is loaded beyond the limit.
   */
  static @Nullable Replica selectExcessCandidate(List<Replica> copies, long limitBytes) {
    List<Replica> active = copies.stream().filter(MemoryPolicy::isActive).toList();
    long activeBytes = active.stream().mapToLong(MemoryPolicy::getMemoryBytes).sum();
    long sourceBytes =
        copies.stream()
            .filter(
                copy -> copy.role.hasGroup() && isEvictable(copy) && mayExceedLimit(copy, copies))
            .mapToLong(copy -> copy.loader.getStoredBytes())
            .max()
            .orElse(0);
    if (activeBytes + sourceBytes <= limitBytes) {
      return null;
    }
    return active.stream()
        .filter(copy -> copy.role.isCandidate() && getMemoryBytes(copy) > 0)
        .filter(copy -> copy.role.isSpare() || (activeBytes > limitBytes && isUnfinished(copy)))
        .max(
            Comparator.<Replica, Boolean>comparing(copy -> copy.role.isSpare())
                .thenComparingLong(copy -> copy.role.getRecord().getCommitIndex()))
        .orElse(null);
  }

  /** Returns the number of members and candidates. */
  static int countActiveCopies(List<Replica> copies) {
    return (int) copies.stream().filter(MemoryPolicy::isActive).count();
  }

  /** Returns the copies whose state must be on disk only. */
  static List<Replica> selectEvictedCopies(List<Replica> copies, long limitBytes) {
    List<Replica> optional = new ArrayList<>();
    long usedBytes = 0;
    for (Replica copy : copies) {
      if (isEvictable(copy)) {
        optional.add(copy);
      } else {
        usedBytes += getMemoryBytes(copy);
      }
    }
    optional.sort(
        Comparator.<Replica, Boolean>comparing(copy -> !RetirementPolicy.mayBeOnlySource(copy))
            .thenComparing(MemoryPolicy::isStale)
            .thenComparing(copy -> !copy.loader.isStarted()));
    int loadedCount = 0;
    for (Replica copy : optional) {
      // The stored size is the same whether the copy is loaded or not, so the choice is stable.
      usedBytes += copy.loader.getStoredBytes();
      if (usedBytes > limitBytes && (loadedCount > 0 || !mayExceedLimit(copy, copies))) {
        break;
      }
      loadedCount++;
    }
    return optional.subList(loadedCount, optional.size());
  }

  private static boolean isActive(Replica copy) {
    return copy.role.isMember() || copy.role.isCandidate();
  }

  /** Until the feed shows a copy's role, it may be a member, so it is not unloaded. */
  private static boolean isEvictable(Replica copy) {
    return (copy.role.isRetired()
            || copy.role.isResigned()
            || (!copy.role.hasGroup() && !copy.loader.isStarted()))
        && copy.loader.getStoredBytes() > 0
        && !copy.loader.isReadingFile()
        && copy.checkpoints.getFirstDisputed() == null;
  }

  /** Returns whether a candidate downloads its state, or is about to load it from disk. */
  private static boolean isUnfinished(Replica copy) {
    return copy.loader.isDownloading()
        || copy.loader.hasUnreadFile()
        || (!copy.loader.isStarted() && !RetirementPolicy.mayBeOnlySource(copy));
  }

  /**
   * A copy that cannot supply the checkpoint yields to its replacement as soon as that has found a
   * source. An evicted copy cannot supply it either, so it stays evicted.
   */
  private static boolean mayExceedLimit(Replica copy, List<Replica> copies) {
    return RetirementPolicy.mayBeOnlySource(copy)
        && (RetirementPolicy.hasCheckpointState(copy)
            || copies.stream()
                .filter(other -> other.role.getObject() == copy.role.getObject())
                .filter(other -> isActive(other) || other.loader.isReadingFile())
                .noneMatch(other -> getMemoryBytes(other) > 0));
  }

  /** An eviction resets the copy's stall times, but not its stored history. */
  private static boolean isStale(Replica copy) {
    return copy.loader.hasFailed()
        || !RetirementPolicy.hasCheckpointHistory(copy)
        || RetirementPolicy.isStuck(copy, RetirementPolicy.CANDIDATE_STALL_MS);
  }

  /** Returns the memory that the copy's state takes, or would take if it were loaded. */
  static long getMemoryBytes(Replica copy) {
    return copy.execution.hasState()
        ? copy.execution.getStateBytes()
        : copy.loader.getExpectedBytes();
  }
}
