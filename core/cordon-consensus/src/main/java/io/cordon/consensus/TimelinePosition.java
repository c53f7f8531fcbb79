package io.cordon.consensus;

/**
 * The applied commits of the log's current timeline. Two positions whose commit ranges overlap are
 * of one history only if they have the same {@code timelineId}.
 */
public record TimelinePosition(long timelineId, long firstCommitIndex, long lastCommitIndex) {
  /** The position before the first commit. */
  public static final TimelinePosition START = new TimelinePosition(0, 0, 0);

  public boolean contradictsPosition(TimelinePosition other) {
    return timelineId != other.timelineId
        && firstCommitIndex <= other.lastCommitIndex
        && other.firstCommitIndex <= lastCommitIndex;
  }
}
