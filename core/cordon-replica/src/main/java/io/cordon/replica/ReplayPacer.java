package io.cordon.replica;

import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.TransferPacer.Priority;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes learners replay the history of a long download in the host's idle time. A replay always
 * runs at twice the speed of the order if it can, so it takes no longer than the download did.
 */
final class ReplayPacer {
  private static final long MIN_PACED_LAG_MS = 5_000;

  /** Bounds a pause, so that the learner keeps reporting progress. */
  private static final long MAX_LEAD_MS = 500;

  /** When each replay would end at twice the speed of the order. */
  private final Map<Replica, Long> dueTimesMs = new LinkedHashMap<>();

  private double tickCredit;

  /** Returns those of the host's {@code copies} that must not execute in this tick. */
  List<Replica> selectPausedCopies(ReplicaContext context, List<Replica> copies) {
    List<Replica> pacedCopies = copies.stream().filter(ReplayPacer::isPaced).toList();
    dueTimesMs.keySet().retainAll(pacedCopies);
    List<Replica> pausedCopies = new ArrayList<>();
    if (!pacedCopies.isEmpty()) {
      tickCredit = Math.min(tickCredit, 1) + context.transferPacer.getReplayShare();
    }
    for (Replica copy : pacedCopies) {
      long endMs = context.getNowMs() + copy.execution.getLagMs();
      if (endMs < dueTimesMs.merge(copy, endMs + MAX_LEAD_MS, Math::min) && tickCredit < 1) {
        pausedCopies.add(copy);
      } else {
        tickCredit = Math.max(0, tickCredit - 1);
      }
    }
    return pausedCopies;
  }

  private static boolean isPaced(Replica copy) {
    return copy.role.isCandidate()
        && !copy.role.isHolder()
        && copy.execution.hasState()
        && copy.execution.getLagMs() > MIN_PACED_LAG_MS
        && !Priority.getPriority(copy.role).fillsVacancy();
  }
}
