package io.cordon.cluster.suspicion;

import io.cordon.cluster.proto.ProgressRecord;
import io.cordon.cluster.state.ClusterState;

/**
 * Separates the views before a possible rollback from those after it.
 *
 * <p>A rollback of more than f domains looks like a power loss: a stall of the log, and a new
 * timeline. Correct hosts may have signed headers of a lost history, which contradict this one. So
 * every object gets a view whose number is the log time. That exceeds every view number of the lost
 * history, which had at most one view a commit, and headers of lower views are no evidence about
 * the order.
 */
public final class Restarts {
  private final ClusterState state;

  public Restarts(ClusterState state) {
    this.state = state;
  }

  /** Takes a commit whose log time is {@code gapMs} after that of the previous one. */
  public void recordCommit(long gapMs, boolean startsTimeline) {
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

  /** Gives every object a new view with the same members in this commit. */
  public void renumberViews() {
    state.progress.setRestartView(state.getLogTimeMs());
    state.changes.markStandingChanged();
    state.groups.forEach(state.changes::markViewChanged);
  }
}
