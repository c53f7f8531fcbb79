package io.cordon.cluster.state;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.LearnerChange;
import io.cordon.protocol.proto.ManagementRecord;
import java.util.Set;

/**
 * The transitions between the states of a candidate. A candidate in any state can be cancelled.
 *
 * <pre>
 * placed    -> AWAITED, SPARE
 * SPARE     -> ACTIVATED, AWAITED  the group needs it
 * ACTIVATED -> OVERDUE             at the end of its attempt
 * AWAITED   -> OVERDUE             at the end of its attempt
 * OVERDUE   -> EXPIRED             after candidateLifetimeMs
 * SPARE     -> EXPIRED             after candidateLifetimeMs without progress, a join or a timely report
 * EXPIRED   -> OVERDUE             at the join of an incomplete copy
 * EXPIRED   -> SPARE               at a timely report of a complete copy
 * ACTIVATED, AWAITED, OVERDUE -> member, SPARE
 * </pre>
 */
public final class Candidates {
  private Candidates() {}

  /** Returns whether the candidate may become a member in its state. Only then it has a pin. */
  public static boolean pinsCheckpoint(CandidateRecord.Builder candidate) {
    return candidate.getState() != State.SPARE && candidate.getState() != State.EXPIRED;
  }

  public static boolean isWithinAttempt(CandidateRecord.Builder candidate) {
    return candidate.getState() == State.AWAITED || candidate.getState() == State.ACTIVATED;
  }

  /** Records a valid join, by which the candidate claims to have the shard's state. */
  public static void recordJoin(
      ClusterState state, GroupState group, CandidateRecord.Builder candidate) {
    candidate.setLoaded(true);
    recordProgress(state, candidate);
    if (candidate.getState() == State.SPARE) {
      candidate.setDeadlineMs(state.getActiveMs() + state.timeouts.candidateLifetimeMs);
    } else if (candidate.getState() == State.EXPIRED) {
      transitionTo(isComplete(candidate) ? State.SPARE : State.OVERDUE, state, group, candidate);
    }
  }

  /** Returns whether a join of the candidate's own copy has named a listed checkpoint. */
  public static boolean isComplete(CandidateRecord.Builder candidate) {
    return candidate.hasCaughtUpMs();
  }

  /** Returns whether the candidate has a complete copy and has not expired. */
  public static boolean hasCurrentCopy(CandidateRecord.Builder candidate) {
    return isComplete(candidate) && candidate.getState() != State.EXPIRED;
  }

  /** Returns the number of members, and of learners with a current copy. */
  public static int countCurrentCopies(GroupState group) {
    int copyCount = group.members.size();
    for (CandidateRecord.Builder candidate : group.candidates) {
      copyCount += hasCurrentCopy(candidate) ? 1 : 0;
    }
    return copyCount;
  }

  /**
   * Returns whether the shard has learners, and its holders include a correct quorum whichever f
   * domains are hostile.
   */
  public static boolean hasCorrectQuorum(ClusterState state, GroupState group) {
    if (!state.isEnabled(ProtocolFeature.SUBSTITUTION)
        || state.getCopyCount(group) <= group.placement.getTargetCount()) {
      return false;
    }
    int learnerCount = 0;
    for (CandidateRecord.Builder candidate : group.candidates) {
      learnerCount += isFurtherHolder(group, candidate) ? 1 : 0;
    }
    return learnerCount > 0
        && group.members.size() + learnerCount >= state.roster.getMaxFaulty() + group.getQuorum();
  }

  /**
   * Returns the heights of the pending checkpoints that slow the shard. If it has a correct quorum,
   * those are the ones that more than f holders have yet to report, so f domains cannot slow it.
   */
  public static Set<Long> selectAwaitedCheckpoints(ClusterState state, GroupState group) {
    if (!hasCorrectQuorum(state, group)) {
      return group.checkpoints.pending.keySet();
    }
    int holderCount = group.countHolders(/* height= */ 0) - state.roster.getMaxFaulty();
    return group.checkpoints.pending.tailMap(group.findReportedHeight(holderCount), false).keySet();
  }

  /**
   * Returns whether {@code candidate} has a copy in a domain without a member. A new cluster's
   * learners count while they load the initial state.
   */
  public static boolean isFurtherHolder(GroupState group, CandidateRecord.Builder candidate) {
    return (isComplete(candidate)
            || (candidate.getPlacedMs() == 0 && candidate.getState() != State.EXPIRED))
        && group.findMemberInDomain(candidate.getMember().getDomain()) == null;
  }

  /**
   * Returns whether a witness finds the group blocked, and it has stopped ordering since its last
   * checkpoint. The reports then show which learners run, before any substitutes for a member.
   */
  public static boolean needsCheckpoint(ClusterState state, GroupState group) {
    long minAgeMs = state.timeouts.maxLagMs / 4;
    return group.members.stream().anyMatch(member -> state.getActiveMs() < member.blockingEndMs)
        && group.chain.getHeight() > group.chain.lastCheckpointHeight
        && group.chain.findByHeight(group.chain.getHeight()) instanceof OrderedBatch last
        && state.getLogTimeMs() - last.logTimeMs >= minAgeMs;
  }

  /**
   * From its last join's checkpoint on, the candidate reports every checkpoint, as a member does.
   */
  public static void recordCompleteCopy(
      ClusterState state, GroupState group, CandidateRecord.Builder candidate) {
    long height = candidate.getJoin().getCheckpointHeight();
    if (!isComplete(candidate) || height > candidate.getReportedHeight()) {
      candidate.setReportedHeight(height);
      state.changes.markGroupChanged(group);
    }
    boolean hadCurrentCopy = hasCurrentCopy(candidate);
    candidate.setCaughtUpMs(state.getActiveMs());
    recordLearnerChange(state, group, candidate, hadCurrentCopy);
  }

  private static void recordLearnerChange(
      ClusterState state,
      GroupState group,
      CandidateRecord.Builder candidate,
      boolean hadCurrentCopy) {
    if (hasCurrentCopy(candidate) != hadCurrentCopy) {
      state.changes.markCopiesChanged(group);
      state.addRecord(
          ManagementRecord.newBuilder()
              .setLearnerChange(
                  LearnerChange.newBuilder()
                      .setShard(group.shard)
                      .setLearner(candidate.getMember())
                      .setComplete(!hadCurrentCopy)));
    }
  }

  /** Renews the deadline of a learner that has reported {@code expectedHeight}. */
  public static void checkReports(
      ClusterState state,
      GroupState group,
      CandidateRecord.Builder candidate,
      long expectedHeight) {
    if (isComplete(candidate) && candidate.getReportedHeight() >= expectedHeight) {
      candidate.setCaughtUpMs(state.getActiveMs());
      if (!pinsCheckpoint(candidate)) {
        recordJoin(state, group, candidate);
      }
    }
  }

  /** Restarts the timeout after which the candidate moves to another host. */
  public static void recordProgress(ClusterState state, CandidateRecord.Builder candidate) {
    if (state.isEnabled(ProtocolFeature.CANDIDATE_PROGRESS)) {
      candidate.setLastProgressMs(state.getActiveMs()).setLastReportMs(state.getActiveMs());
    }
  }

  /** A learner whose transfer advances does not expire, so a large shard gets no further copy. */
  public static void extendTransfer(ClusterState state, CandidateRecord.Builder candidate) {
    if (state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)
        && candidate.getState() == State.SPARE
        && !isComplete(candidate)
        && state.getActiveMs() < candidate.getPlacedMs() + state.timeouts.maxTransferMs) {
      candidate.setDeadlineMs(state.getActiveMs() + state.timeouts.candidateLifetimeMs);
    }
  }

  public static void checkDeadline(
      ClusterState state, GroupState group, CandidateRecord.Builder candidate) {
    if (state.getActiveMs() >= candidate.getDeadlineMs()) {
      transitionTo(
          isWithinAttempt(candidate) ? State.OVERDUE : State.EXPIRED, state, group, candidate);
    }
  }

  public static void transitionTo(
      State next, ClusterState state, GroupState group, CandidateRecord.Builder candidate) {
    if (candidate.getState() == next) {
      return;
    }
    boolean wasPinning = pinsCheckpoint(candidate);
    boolean hadCurrentCopy = hasCurrentCopy(candidate);
    candidate.setState(next);
    recordLearnerChange(state, group, candidate, hadCurrentCopy);
    long nowMs = state.getActiveMs();
    if (!isWithinAttempt(candidate)) {
      candidate.setDeadlineMs(nowMs + state.timeouts.candidateLifetimeMs);
    } else if (group.hasVacancy()) {
      // With a deadline each, hostile domains could become eligible in turn and chain their waits.
      candidate.setDeadlineMs(group.placement.getAttemptDeadlineMs());
    } else {
      candidate.setDeadlineMs(nowMs + state.timeouts.attemptMs);
    }
    if (pinsCheckpoint(candidate) != wasPinning) {
      // A spare's last join does not show that its host is still running.
      candidate.clearJoin();
      pinCheckpoint(group, candidate);
      state.changes.markPlacementChanged(group);
    }
  }

  private static void pinCheckpoint(GroupState group, CandidateRecord.Builder candidate) {
    candidate.setPinnedHeight(group.checkpoints.getLastUndisputedHeight());
  }
}
