package io.cordon.replica;

import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Lets the copies of a restarted host replay a few at a time, members first. Together they would
 * all finish last, and take the processor from the event loop, which has to catch up too.
 */
final class ReplayOrder {
  /** About a tick of work, so that no processor is idle until the next one. */
  private static final int MAX_CONCURRENT_HEIGHTS = 192;

  private final List<Replica> recoveredCopies = new ArrayList<>();

  private final ReplayPacer pacer = new ReplayPacer();

  void addCopies(List<Replica> copies) {
    recoveredCopies.addAll(copies);
  }

  /** Returns those of the host's {@code copies} that have to wait for their turn. */
  List<Replica> selectWaitingCopies(ReplicaContext context, List<Replica> copies) {
    recoveredCopies.removeIf(
        copy -> copy.execution.hasReachedCatchUpHeight() || !copies.contains(copy));
    recoveredCopies.sort(Comparator.comparing(copy -> !copy.role.isMember()));
    List<Replica> waitingCopies = new ArrayList<>(pacer.selectPausedCopies(context, copies));
    long heightCount = 0;
    for (Replica copy : recoveredCopies) {
      if (heightCount >= MAX_CONCURRENT_HEIGHTS) {
        waitingCopies.add(copy);
      } else if (canAdvance(copy.execution)) {
        heightCount +=
            RetirementPolicy.getLastStoredHeight(copy) - copy.execution.getExecutedHeight();
      }
    }
    return waitingCopies;
  }

  private static boolean canAdvance(ExecutionPipeline execution) {
    return execution.hasState()
        && execution.isReplaying()
        && !execution.isFaulted()
        && !execution.hasFailedRead()
        && execution.getBlockedMs() == 0;
  }
}
