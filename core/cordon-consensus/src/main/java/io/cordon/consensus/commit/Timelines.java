package io.cordon.consensus.commit;

import io.cordon.consensus.TimelinePosition;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.proto.Timeline;
import io.cordon.consensus.proto.TimelineState;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the commits into <em>timelines</em>, so that two positions that are far apart show
 * whether they are of one history.
 *
 * <p>The log forks only if more than f domains forget blocks that they signed. They then continue
 * under new boot ids. So a timeline begins whenever f + 1 domains have changed their boot id, and
 * takes its id from the last of those blocks, which the other branch of a fork does not have.
 */
public final class Timelines {
  /** A position before all retained timelines contradicts nothing. */
  public static final int MAX_TIMELINES = 64;

  /** The timeline id before the first commit. */
  private static final long NO_TIMELINE = 0;

  private TimelineState state;

  public Timelines(TimelineState state) {
    this.state = state;
  }

  /** Records a block of commit {@code commitIndex}. */
  void recordBlock(Block block, long commitIndex, int maxFaulty) {
    int domain = block.getDomain();
    if (domain < state.getBootIdsCount() && state.getBootIds(domain) == block.getBootId()) {
      return;
    }
    TimelineState.Builder next = state.toBuilder();
    while (next.getBootIdsCount() <= domain) {
      next.addBootIds(0);
    }
    next.setBootIds(domain, block.getBootId());
    if (!state.getRestartedDomainsList().contains(domain)) {
      next.addRestartedDomains(domain);
    }
    if (next.getRestartedDomainsCount() > maxFaulty) {
      long id = block.getKey().id().asReadOnlyByteBuffer().getLong();
      next.clearRestartedDomains()
          .addTimelines(Timeline.newBuilder().setFirstCommitIndex(commitIndex).setId(id));
    }
    if (next.getTimelinesCount() > MAX_TIMELINES) {
      next.removeTimelines(0);
    }
    state = next.build();
  }

  /**
   * Returns whether commit {@code otherIndex} of timeline {@code otherId} is neither a part nor a
   * possible continuation of this history, which ends at {@code ownIndex}.
   */
  public boolean contradictsPosition(long ownIndex, long otherIndex, long otherId) {
    if (otherIndex > ownIndex) {
      return otherId != NO_TIMELINE && otherId != getCurrentId() && containsId(otherId);
    }
    for (Timeline timeline : state.getTimelinesList().reversed()) {
      if (timeline.getFirstCommitIndex() <= otherIndex) {
        return otherId != NO_TIMELINE && otherId != timeline.getId();
      }
    }
    return false;
  }

  /** Returns whether neither of this history and that of {@code other} continues the other one. */
  public boolean contradictsState(long ownIndex, ConsensusState other) {
    Timelines otherTimelines = new Timelines(other.getTimelineState());
    return contradictsPosition(ownIndex, other.getCommitIndex(), otherTimelines.getCurrentId())
        || otherTimelines.contradictsPosition(other.getCommitIndex(), ownIndex, getCurrentId());
  }

  public boolean containsId(long id) {
    return id == NO_TIMELINE
        || state.getTimelinesList().stream().anyMatch(timeline -> timeline.getId() == id);
  }

  public long getCurrentId() {
    List<Timeline> timelines = state.getTimelinesList();
    return timelines.isEmpty() ? NO_TIMELINE : timelines.getLast().getId();
  }

  /** Returns the first commit of the current timeline, or 0 before the first commit. */
  public long getFirstCommitIndex() {
    List<Timeline> timelines = state.getTimelinesList();
    return timelines.isEmpty() ? 0 : timelines.getLast().getFirstCommitIndex();
  }

  /** Returns the commits of each listed timeline up to {@code ownIndex}, oldest first. */
  public List<TimelinePosition> listPositions(long ownIndex) {
    List<TimelinePosition> positions = new ArrayList<>();
    long lastIndex = ownIndex;
    for (Timeline timeline : state.getTimelinesList().reversed()) {
      positions.add(
          new TimelinePosition(timeline.getId(), timeline.getFirstCommitIndex(), lastIndex));
      lastIndex = timeline.getFirstCommitIndex() - 1;
    }
    return positions.isEmpty()
        ? List.of(new TimelinePosition(NO_TIMELINE, 0, ownIndex))
        : positions.reversed();
  }

  TimelineState getState() {
    return state;
  }
}
