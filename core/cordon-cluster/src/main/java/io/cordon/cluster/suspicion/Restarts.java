package io.cordon.cluster.suspicion;

import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.proto.ProgressRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.protocol.BootIds;
import io.cordon.protocol.ProtocolFeature;
import java.util.List;

/**
 * Separates the views before a possible rollback from those after it.
 *
 * <p>A rollback of more than f domains looks like a power loss: a stall of the log, and a new
 * timeline. Correct hosts may have signed headers of a lost history, which contradict this one. So
 * every shard gets a view whose number is the log time. That exceeds every view number of the lost
 * history, which had at most one view a commit, and headers of lower views are no evidence about
 * the order.
 *
 * <p>Log time shows no stall if the clocks were rolled back too. But the Q blocks of a round after
 * a fork include those of f + 1 restarted domains, so their boot ids change within a few commits.
 * From protocol version 3, that is the only sign, and only cold starts count.
 */
public final class Restarts {
  /**
   * With rolled-back clocks, two histories restart at close log times. This factor keeps their
   * views apart, and below 2^53, which JSON readers represent exactly.
   */
  public static final long VIEWS_PER_MS = 1_000;

  /** Three rounds, and the delay of blocks that miss their round's commit. */
  private static final int RESTART_WINDOW_COMMITS = 8;

  /**
   * Log time is a median of earlier blocks. Q blocks of the next round follow a committed one, so
   * all blocks of the second round do, and those give the third round its time.
   */
  public static final int LOG_TIME_LAG_COMMITS = 3;

  private final ClusterState state;

  public Restarts(ClusterState state) {
    this.state = state;
  }

  /** Takes a commit whose log time is {@code gapMs} after that of the previous one. */
  public void recordCommit(long gapMs, boolean startsTimeline, List<DomainBlock> blocks) {
    if (state.isEnabled(ProtocolFeature.ROLLBACK_DETECTION)) {
      if (state.progress.getCommitIndex() == state.progress.getRenumberingCommitIndex()) {
        state.progress.clearRenumberingCommitIndex();
        renumberViews();
      }
      blocks.forEach(this::recordBootId);
      if (gapMs >= state.timeouts.stallMs || state.progress.getRenumberingCommitIndex() != 0) {
        state.progress.setInterruptionEndMs(state.getActiveMs() + state.timeouts.suspicionMs);
      }
      return;
    }
    ProgressRecord.Builder progress = state.progress;
    boolean endsStall = gapMs >= state.timeouts.stallMs;
    if (progress.getCommitIndex() == 1 || !(endsStall || startsTimeline)) {
      return;
    }
    // The two signs of one restart can be a few commits apart, in either order.
    long expiryMs = state.getActiveMs() + state.timeouts.suspicionMs;
    if (endsStall) {
      progress.setRecentStallExpiryMs(expiryMs);
    }
    if (startsTimeline) {
      progress.setRecentTimelineExpiryMs(expiryMs);
    }
    if (state.getActiveMs()
        < Math.min(progress.getRecentStallExpiryMs(), progress.getRecentTimelineExpiryMs())) {
      renumberViews();
    }
  }

  private void recordBootId(DomainBlock block) {
    if (!state.roster.isActiveDomain(block.domain())) {
      return;
    }
    DomainRecord.Builder domain = state.domains.get(block.domain());
    long previousId = domain.getBootId();
    domain.setBootId(block.bootId());
    if (previousId == 0
        || BootIds.getColdStartId(previousId) == BootIds.getColdStartId(block.bootId())) {
      return;
    }
    long commitIndex = state.progress.getCommitIndex();
    domain.setRestartExpiryCommitIndex(commitIndex + RESTART_WINDOW_COMMITS);
    if (state.domains.stream()
            .filter(other -> commitIndex <= other.getRestartExpiryCommitIndex())
            .count()
        > state.roster.getMaxFaulty()) {
      scheduleRenumbering();
    }
  }

  /** Records a restart of more than f domains, such as that of an upgrade. */
  public void scheduleRenumbering() {
    // Each renumbering needs its own restart of a correct domain.
    state.domains.forEach(DomainRecord.Builder::clearRestartExpiryCommitIndex);
    state.progress.setRenumberingCommitIndex(
        state.progress.getCommitIndex() + LOG_TIME_LAG_COMMITS);
  }

  /** Gives every shard a new view with the same members in this commit. */
  public void renumberViews() {
    long viewsPerMs = state.isEnabled(ProtocolFeature.ROLLBACK_DETECTION) ? VIEWS_PER_MS : 1;
    state.progress.setRestartView(state.getLogTimeMs() * viewsPerMs);
    state.changes.markGlobalStateChanged();
    state.groups.forEach(state.changes::markViewChanged);
  }
}
