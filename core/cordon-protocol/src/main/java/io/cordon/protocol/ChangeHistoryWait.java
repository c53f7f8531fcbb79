package io.cordon.protocol;

import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * One wait for the change history, by a host's readiness or by a command. A shard's history is
 * stored if f + 2 domains report it complete, so that two correct ones have it, or if no holder is
 * copying it. A holder that awaits a source of a gap counts as copying.
 *
 * <p>A hostile holder can claim to copy for ever. So holders that report no progress count as
 * faulty, and the wait ignores those of up to f domains. They can be correct, so a command ignores
 * them only if a correct holder is complete.
 */
public final class ChangeHistoryWait {
  private static final long PROGRESS_TIMEOUT_MS = Duration.ofMinutes(1).toMillis();

  private static final long MAX_COPY_DURATION_MS = Duration.ofDays(1).toMillis();

  private record Copy(int shard, int host) {}

  private record Progress(long timeMs, long missingMs) {}

  private final Map<Copy, Progress> progressByCopy = new HashMap<>();
  private final boolean requiresCorrectCopy;
  private long startTimeMs = Long.MAX_VALUE;

  /** Creates the wait of a command, for which operators can name holders or objects to skip. */
  public ChangeHistoryWait() {
    this(/* requiresCorrectCopy= */ true);
  }

  private ChangeHistoryWait(boolean requiresCorrectCopy) {
    this.requiresCorrectCopy = requiresCorrectCopy;
  }

  /** Readiness has no override, so it ignores late holders once any other holder has finished. */
  public static ChangeHistoryWait createForReadiness() {
    return new ChangeHistoryWait(/* requiresCorrectCopy= */ false);
  }

  public static boolean hasEnoughCopies(Roster roster, Map<Integer, ReplicaStatus> copiesByHost) {
    return countCompleteDomains(roster, copiesByHost) >= roster.getMaxFaulty() + 2;
  }

  /** Returns whether f + 1 domains, and so a correct one, report the history complete. */
  public static boolean hasCorrectCopy(Roster roster, Map<Integer, ReplicaStatus> copiesByHost) {
    return countCompleteDomains(roster, copiesByHost) > roster.getMaxFaulty();
  }

  /** Returns {@code copy} with only those sources of its gaps that the caller awaits. */
  public static ReplicaStatus retainGapSources(ReplicaStatus copy, IntPredicate isAwaited) {
    return copy.toBuilder()
        .clearGapSourceHosts()
        .addAllGapSourceHosts(
            copy.getGapSourceHostsList().stream().filter(isAwaited::test).distinct().toList())
        .build();
  }

  /**
   * Returns the hosts whose copying of {@code shard}'s history has to be awaited.
   *
   * @param copiesByHost the untrusted reports of the hosts that stay
   * @param nowMs a monotonic time
   */
  public List<Integer> listAwaitedHosts(
      Roster roster, int shard, Map<Integer, ReplicaStatus> copiesByHost, long nowMs) {
    startTimeMs = Math.min(startTimeMs, nowMs);
    List<Integer> copyingHosts =
        listHosts(roster, copiesByHost, ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING);
    boolean areAllLate = true;
    for (int host : copyingHosts) {
      long missingMs = Objects.requireNonNull(copiesByHost.get(host)).getMissingChangeMs();
      areAllLate &= isLate(new Copy(shard, host), missingMs, nowMs);
    }
    boolean hasFinishedHost =
        Stream.of(
                ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE,
                ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE)
            .anyMatch(state -> !listHosts(roster, copiesByHost, state).isEmpty());
    boolean areFaulty =
        areAllLate
            && (requiresCorrectCopy ? hasCorrectCopy(roster, copiesByHost) : hasFinishedHost)
            && countDomains(roster, copyingHosts) <= roster.getMaxFaulty();
    return areFaulty || hasEnoughCopies(roster, copiesByHost) ? List.of() : copyingHosts;
  }

  /**
   * Any change of {@code missingMs} is progress. A hostile holder can report any rate, so a minimum
   * rate would exclude only correct holders that are busy.
   */
  private boolean isLate(Copy copy, long missingMs, long nowMs) {
    Progress last =
        progressByCopy.merge(
            copy,
            new Progress(nowMs, missingMs),
            (previous, next) -> previous.missingMs == missingMs ? previous : next);
    return nowMs - startTimeMs > MAX_COPY_DURATION_MS || nowMs - last.timeMs > PROGRESS_TIMEOUT_MS;
  }

  private static List<Integer> listHosts(
      Roster roster, Map<Integer, ReplicaStatus> copiesByHost, ChangeHistoryState state) {
    return copiesByHost.entrySet().stream()
        .filter(entry -> getState(entry.getValue()) == state)
        .map(Map.Entry::getKey)
        .filter(roster::isActiveHost)
        .sorted()
        .toList();
  }

  private static ChangeHistoryState getState(ReplicaStatus copy) {
    return copy.getGapSourceHostsCount() > 0
        ? ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING
        : copy.getChangeHistory();
  }

  private static long countCompleteDomains(
      Roster roster, Map<Integer, ReplicaStatus> copiesByHost) {
    return countDomains(
        roster, listHosts(roster, copiesByHost, ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE));
  }

  private static long countDomains(Roster roster, List<Integer> hosts) {
    return hosts.stream().map(roster::getDomainOf).distinct().count();
  }
}
