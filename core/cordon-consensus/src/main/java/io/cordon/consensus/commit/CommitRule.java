package io.cordon.consensus.commit;

import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.IndexSet;
import io.cordon.consensus.dag.Vertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides the anchor slots of a round from one state of the DAG and one schedule.
 *
 * <p>Correct validators agree, whatever blocks each holds. Q votes and Q non-votes for one slot, or
 * Q votes for each of two conflicting blocks, would need a correct domain with two blocks in one
 * round. After a direct commit, every block three or more rounds later reaches one of the Q
 * certificates, so the indirect rule commits too. After a direct skip no certificate exists, so it
 * skips too. Two indirect decisions use the same later anchor, by induction from the highest slot.
 */
final class CommitRule {
  /** The distance from a slot to the first round whose every block reaches its certificates. */
  private static final int WAVE_ROUNDS = 3;

  private record Decision(boolean decided, @Nullable Vertex anchor) {
    static final Decision UNDECIDED = new Decision(false, null);
    static final Decision SKIP = new Decision(true, null);
  }

  private final Dag dag;
  private final AnchorSchedule schedule;
  private final Map<Long, Decision> firstAnchors = new HashMap<>();

  private CommitRule(Dag dag, AnchorSchedule schedule) {
    this.dag = dag;
    this.schedule = schedule;
  }

  /** Returns the committed anchors of {@code round} in order, or null if a slot is undecided. */
  static @Nullable List<Vertex> decideRound(Dag dag, AnchorSchedule schedule, long round) {
    if (dag.getQuorumRound() < round + 2) {
      return null;
    }
    CommitRule rule = new CommitRule(dag, schedule);
    List<Vertex> anchors = new ArrayList<>();
    for (int index = 0; index < schedule.getAnchorCount(); index++) {
      Decision decision = rule.decideSlot(round, schedule.getAnchorDomain(round, index));
      if (!decision.decided()) {
        return null;
      }
      if (decision.anchor() != null) {
        anchors.add(decision.anchor());
      }
    }
    return anchors;
  }

  private Decision decideSlot(long round, int domain) {
    int quorum = dag.getRoster().getQuorum();
    List<Vertex> slot = dag.getRound(round).getSlot(domain);
    for (Vertex vertex : slot) {
      if (vertex.certificateDomains.getSize() >= quorum) {
        return new Decision(true, vertex);
      }
    }
    if (dag.getRound(round).countNonVotes(domain) >= quorum) {
      return Decision.SKIP;
    }
    Vertex laterAnchor = findFirstAnchor(round + WAVE_ROUNDS).anchor();
    if (laterAnchor == null) {
      return Decision.UNDECIDED;
    }
    IndexSet reachable = findReachablePositions(laterAnchor, round + 2);
    for (Vertex vertex : slot) {
      if (vertex.certificatePositions.countCommon(reachable) > 0) {
        return new Decision(true, vertex);
      }
    }
    return Decision.SKIP;
  }

  /** Returns the decision of the first slot from {@code round} on that is not skipped. */
  private Decision findFirstAnchor(long round) {
    if (round >= dag.getHighestRound()) {
      return Decision.UNDECIDED;
    }
    Decision decision = firstAnchors.get(round);
    if (decision != null) {
      return decision;
    }
    decision = Decision.SKIP;
    for (int index = 0; index < schedule.getAnchorCount() && isSkip(decision); index++) {
      decision = decideSlot(round, schedule.getAnchorDomain(round, index));
    }
    if (isSkip(decision)) {
      decision = findFirstAnchor(round + 1);
    }
    firstAnchors.put(round, decision);
    return decision;
  }

  private static boolean isSkip(Decision decision) {
    return decision.decided() && decision.anchor() == null;
  }

  /** Follows previous-round parents from {@code start} down to {@code targetRound}. */
  private IndexSet findReachablePositions(Vertex start, long targetRound) {
    IndexSet reachable = start.parentPositions;
    for (long round = start.getRound() - 1; round > targetRound; round--) {
      IndexSet below = new IndexSet();
      for (Vertex vertex : dag.getRound(round).getVertices()) {
        if (reachable.contains(vertex.position)) {
          below.addAll(vertex.parentPositions);
        }
      }
      reachable = below;
    }
    return reachable;
  }
}
