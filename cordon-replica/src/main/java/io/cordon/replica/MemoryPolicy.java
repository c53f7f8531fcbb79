package io.cordon.replica;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which copies keep their state in memory. Members come first, then candidates, then
 * retired copies. A retired copy that does not fit stays on disk and still stores the order, so
 * nothing is lost. If its group may need it as a source, copies that their groups can lose resign
 * for it.
 */
final class MemoryPolicy {
  private static final Comparator<Replica> LOAD_ORDER =
      Comparator.<Replica, Boolean>comparing(copy -> !RetirementPolicy.mayBeOnlySource(copy))
          .thenComparing(MemoryPolicy::isStale)
          .thenComparing(copy -> !copy.loader.isStarted());

  /** A resignation reaches the other members in about the time of a request. */
  private static final long RESIGNATION_INTERVAL_MS = 1_000;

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
            .filter(copy -> isOnlySource(copy, copies))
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
                .thenComparingLong(copy -> copy.store.getRecord().getCommitIndex()))
        .orElse(null);
  }

  /** Returns the candidate or member that must resign so that an only source fits, or null. */
  static @Nullable Replica selectYieldingCopy(
      List<Replica> copies, long limitBytes, long logTimeMs) {
    if (!(selectSource(copies, limitBytes, logTimeMs) instanceof Replica source)
        || fitsBeside(source, streamCompetitors(source, copies), limitBytes)) {
      return null;
    }
    return streamCompetitors(source, copies)
        .filter(copy -> canYield(copy, source, logTimeMs))
        .max(
            Comparator.<Replica, Boolean>comparing(copy -> copy.role.isCandidate())
                .thenComparingLong(MemoryPolicy::getMemoryBytes))
        .orElse(null);
  }

  /**
   * Returns whether the states' versions and proofs exceed the limit while some can be dropped or
   * prevented. Versions count twice, because execution tasks, unfinished proofs and outbound queues
   * hold such pages too.
   */
  static boolean hasExcessVersions(List<Replica> copies, long limitBytes) {
    return copies.stream()
            .anyMatch(
                copy ->
                    copy.checkpoints.hasIntermediateStates()
                        || copy.checkpoints.hasCertificationBacklog())
        && copies.stream()
                .mapToLong(
                    copy ->
                        copy.execution.getStateBytes()
                            + 2 * copy.checkpoints.countVersionBytes()
                            + copy.endorsements.countProofBytes())
                .sum()
            > limitBytes;
  }

  /** Returns the number of members and candidates. */
  static int countActiveCopies(List<Replica> copies) {
    return (int) copies.stream().filter(MemoryPolicy::isActive).count();
  }

  /**
   * Returns the copies whose state must be on disk only. {@code requestedCopies} displace other
   * copies of unknown role, and the first of them may exceed the limit.
   */
  static List<Replica> selectEvictedCopies(
      List<Replica> copies, long limitBytes, long logTimeMs, List<Replica> requestedCopies) {
    List<Replica> optional = new ArrayList<>();
    long usedBytes = 0;
    for (Replica copy : copies) {
      if (isEvictable(copy) || (!requestedCopies.isEmpty() && yieldsToRequests(copy))) {
        optional.add(copy);
      } else {
        usedBytes += getMemoryBytes(copy);
      }
    }
    Replica source = selectSource(copies, limitBytes, logTimeMs);
    optional.sort(
        Comparator.<Replica, Boolean>comparing(copy -> !copy.equals(source))
            .thenComparing(requestedCopies.reversed()::indexOf, Comparator.reverseOrder())
            .thenComparing(LOAD_ORDER));

    int loadedCount = 0;
    for (Replica copy : optional) {
      // The stored size is the same whether the copy is loaded or not, so the choice is stable.
      usedBytes += copy.loader.getStoredBytes();
      boolean isRequired = copy.equals(source) || requestedCopies.contains(copy);
      if (usedBytes > limitBytes && (loadedCount > 0 || !isRequired)) {
        break;
      }
      loadedCount++;
    }
    return optional.subList(loadedCount, optional.size());
  }

  /** Returns the first only source that fits beside the copies that cannot resign, or null. */
  private static @Nullable Replica selectSource(
      List<Replica> copies, long limitBytes, long logTimeMs) {
    return copies.stream()
        .filter(copy -> isOnlySource(copy, copies))
        .filter(
            copy ->
                fitsBeside(
                    copy,
                    streamCompetitors(copy, copies)
                        .filter(other -> !canYield(other, copy, logTimeMs)),
                    limitBytes))
        .min(LOAD_ORDER)
        .orElse(null);
  }

  private static boolean isOnlySource(Replica copy, List<Replica> copies) {
    return copy.role.hasGroup() && isEvictable(copy) && mayExceedLimit(copy, copies);
  }

  /** Omits a candidate of the source's own object, which may be downloading from it. */
  private static Stream<Replica> streamCompetitors(Replica source, List<Replica> copies) {
    return copies.stream()
        .filter(copy -> isActive(copy) && copy.role.getObject() != source.role.getObject());
  }

  /** Alone, a source may exceed the limit as it could when it was a member. */
  private static boolean fitsBeside(Replica source, Stream<Replica> others, long limitBytes) {
    long otherBytes = others.mapToLong(MemoryPolicy::getMemoryBytes).sum();
    return otherBytes == 0 || otherBytes + source.loader.getStoredBytes() <= limitBytes;
  }

  /** Returns whether a resignation frees the copy's memory, and makes no further only source. */
  private static boolean canYield(Replica copy, Replica source, long logTimeMs) {
    View view = copy.role.getGroup().getView();
    return copy.role.isMember()
        ? view.getMembersCount() > Views.getQuorum(view)
            && canUnload(copy)
            && logTimeMs >= computeResignationTimeMs(copy, source)
        : copy.role.isSpare() || isUnfinished(copy) || Views.hasQuorum(view);
  }

  /**
   * Several hosts can need memory after one view change, and together they would end the quorum. So
   * a member waits one interval for each later member of its view.
   */
  private static long computeResignationTimeMs(Replica member, Replica source) {
    View view = member.role.getGroup().getView();
    long laterCount =
        view.getMembersList().reversed().stream()
            .takeWhile(other -> other.getReplicaId() != member.role.getReplicaId())
            .count();
    return Math.max(view.getStartTimeMs(), source.role.getGroup().getView().getStartTimeMs())
        + laterCount * RESIGNATION_INTERVAL_MS;
  }

  private static boolean isActive(Replica copy) {
    return copy.role.isMember() || copy.role.isCandidate();
  }

  /** Until the feed shows a copy's role, it may be a member, so only a request unloads it. */
  private static boolean isEvictable(Replica copy) {
    return (copy.role.hasEnded() || (!copy.role.hasGroup() && !copy.loader.isStarted()))
        && canUnload(copy);
  }

  /** An eviction would hide that a snapshot is damaged, so that it would be requested again. */
  private static boolean yieldsToRequests(Replica copy) {
    return !copy.role.hasGroup() && canUnload(copy) && !RetirementPolicy.lacksState(copy);
  }

  private static boolean canUnload(Replica copy) {
    return copy.loader.getStoredBytes() > 0
        && !copy.loader.isReadingFile()
        && copy.checkpoints.getFirstDisputed() == null;
  }

  /** Returns whether a candidate downloads its state, or is about to load it from disk. */
  private static boolean isUnfinished(Replica copy) {
    return copy.loader.isDownloading() || !copy.loader.isStarted();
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
