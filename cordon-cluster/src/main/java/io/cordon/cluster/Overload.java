package io.cordon.cluster;

import io.cordon.cluster.proto.OwedItem;
import io.cordon.cluster.proto.ProgressRecord;
import io.cordon.protocol.proto.ObligationKind;
import java.util.BitSet;

/**
 * Slows the clocks of suspicion while the whole cluster is slow. A replacement then does not remove
 * the cause, and its transfer makes more members late. Both signs need more than f domains, so
 * compromised domains alone gain no time.
 */
final class Overload {
  /** Not a stop: f compromised domains and one broken host must still be convicted in the end. */
  private static final int LATENESS_SLOWDOWN = 8;

  private static final int LATENESS_MEMORY_TIMEOUTS = 2;

  private static final ObligationKind CHECKPOINT_HEADER =
      ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER;

  private final ClusterState state;

  Overload(ClusterState state) {
    this.state = state;
  }

  /**
   * Returns the part of {@code elapsedMs} that counts against domains and members. Call it once in
   * each sweep, which is {@code elapsedMs} after the previous one.
   */
  long measureLoad(long elapsedMs) {
    ProgressRecord.Builder progress = state.progress;
    long roundCount = progress.getCommitIndex() - progress.getLastSweepCommitIndex();
    long pacedMs = Math.min(elapsedMs, roundCount * state.timeouts.maxRoundMs);
    BitSet lateDomains = findLateDomains(elapsedMs);
    progress
        .setLastSweepCommitIndex(progress.getCommitIndex())
        .setMeanRoundMs((3 * progress.getMeanRoundMs() + elapsedMs / roundCount) / 4)
        .setOverloaded(lateDomains.cardinality() > state.roster.getMaxFaulty())
        .setRecentlyOverloaded(countRecentlyLate(lateDomains) > state.roster.getMaxFaulty());
    return progress.getRecentlyOverloaded() ? pacedMs / LATENESS_SLOWDOWN : pacedMs;
  }

  /**
   * A convicted domain owes nothing, so it is no longer late. Without a memory, a cascade that
   * convicts up to f domains at a time would never count as overload.
   */
  private int countRecentlyLate(BitSet lateDomains) {
    long nowMs = state.getActiveMs();
    long untilMs = nowMs + LATENESS_MEMORY_TIMEOUTS * state.timeouts.suspicionMs;
    lateDomains.stream().forEach(domain -> state.domains.get(domain).setLateUntilMs(untilMs));
    return (int) state.domains.stream().filter(domain -> domain.getLateUntilMs() > nowMs).count();
  }

  /**
   * A withheld batch or a hung service makes correct members late without load, so neither counts.
   */
  private BitSet findLateDomains(long elapsedMs) {
    long lateDeadlineMs =
        state.getActiveMs() - elapsedMs + state.timeouts.suspicionMs - state.timeouts.lateMs;
    BitSet lateDomains = new BitSet();
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        for (OwedItem.Builder item : member.getOwedItems()) {
          if (item.getDeadlineMs() <= lateDeadlineMs
              && item.getKind() == CHECKPOINT_HEADER
              && member.lackedHeights.isEmpty()
              && !group.isOwedByAll(CHECKPOINT_HEADER, item.getHeight())) {
            lateDomains.set(member.domain);
          }
        }
      }
    }
    return lateDomains;
  }
}
