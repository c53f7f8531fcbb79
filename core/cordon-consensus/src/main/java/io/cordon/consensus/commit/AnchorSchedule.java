package io.cordon.consensus.commit;

import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.IndexSet;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.proto.AnchorScore;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.protocol.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the domains whose blocks are anchors. Every domain is an anchor in every round, except
 * those that are demoted for late blocks; at least f + 1 remain. The schedule is a function of the
 * commit sequence.
 *
 * <p>A block is <em>timely</em> if the committed anchors three rounds later reference Q
 * certificates for it. The correct domains alone supply these, so f domains cannot get a correct
 * one demoted by withholding votes. The test applies to demoted domains too, which therefore return
 * without a trial that could delay the log.
 */
public final class AnchorSchedule {
  static final int MIN_PENALTY_ROUNDS = 16;
  static final int MAX_PENALTY_ROUNDS = 256;

  /** A timely anchor's penalty halves in this many rounds, so rare pauses do not add up. */
  private static final int PENALTY_HALVING_ROUNDS = 128;

  /**
   * Nobody waits for a demoted domain, so its every pause fails. Renewing the whole penalty would
   * keep f correct domains demoted permanently.
   */
  private static final int TIMELY_ROUNDS_TO_RETURN = 8;

  private static final int ROUNDS_PER_FAILURE = 8;
  private static final int SCORING_DELAY_ROUNDS = 3;

  private final Roster roster;
  private final long[] demotedUntilRounds;
  private final int[] penaltyRounds;

  /** The active domains by the end of their last demotion, earliest first. */
  private List<Integer> rankedDomains = List.of();

  private int anchorCount;

  AnchorSchedule(Roster roster, ConsensusState state) {
    this.roster = roster;
    this.demotedUntilRounds = new long[roster.getDomainCount()];
    this.penaltyRounds = new int[roster.getDomainCount()];
    for (int domain = 0; domain < state.getScoresCount(); domain++) {
      demotedUntilRounds[domain] = state.getScores(domain).getDemotedUntilRound();
      penaltyRounds[domain] = state.getScores(domain).getPenaltyRounds();
    }
    rankDomains(state.getRound());
  }

  /** Returns whether {@code domain} is an anchor in some rounds. */
  public boolean isAnchor(int domain) {
    return rankedDomains.subList(0, Math.max(anchorCount, roster.getQuorum())).contains(domain);
  }

  public int getAnchorCount() {
    return anchorCount;
  }

  /**
   * Returns the domain of anchor number {@code index} in {@code round}. An undecided first anchor
   * delays earlier rounds too, so it is one of the Q domains with the best record, of which most
   * are correct, even if it is demoted and replaces another anchor. It is pseudo-random: the
   * indirect rule steps three rounds at a time, and with a plain rotation those steps could meet
   * faulty domains only.
   */
  public int getAnchorDomain(long round, int index) {
    long hash = round * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 31)) * 0xBF58476D1CE4E5B9L;
    int firstRank = (int) ((hash >>> 33) % roster.getQuorum());
    if (firstRank >= anchorCount) {
      return rankedDomains.get(index == 0 ? firstRank : index - 1);
    }
    int rotatedCount = Math.min(anchorCount, roster.getQuorum());
    return rankedDomains.get(index < rotatedCount ? (firstRank + index) % rotatedCount : index);
  }

  /** Scores the skipped slots beside the committed {@code anchors}, and three rounds before. */
  void scoreCommit(Dag dag, List<Vertex> anchors) {
    long round = anchors.getFirst().getRound();
    IndexSet committedDomains = new IndexSet();
    IndexSet referenced = new IndexSet();
    for (Vertex anchor : anchors) {
      committedDomains.add(anchor.getDomain());
      referenced.addAll(anchor.parentPositions);
    }
    IndexSet scheduledDomains = new IndexSet();
    for (int index = 0; index < anchorCount; index++) {
      scheduledDomains.add(getAnchorDomain(round, index));
    }
    long scoredRound = round - SCORING_DELAY_ROUNDS;
    for (int domain : roster.getActiveDomains()) {
      boolean scheduled = scheduledDomains.contains(domain);
      if ((scheduled && !committedDomains.contains(domain))
          || (scoredRound >= Committer.FIRST_ANCHOR_ROUND
              && !isTimely(dag.getRound(scoredRound).getSlot(domain), referenced))) {
        demoteDomain(domain, round, scheduled);
      } else if (scheduled && round % PENALTY_HALVING_ROUNDS == 0) {
        penaltyRounds[domain] /= 2;
      }
    }
    rankDomains(round);
  }

  void saveScores(ConsensusState.Builder state) {
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      state.addScores(
          AnchorScore.newBuilder()
              .setDemotedUntilRound(demotedUntilRounds[domain])
              .setPenaltyRounds(penaltyRounds[domain]));
    }
  }

  private boolean isTimely(List<Vertex> slot, IndexSet referenced) {
    for (Vertex vertex : slot) {
      if (vertex.certificatePositions.countCommon(referenced) >= roster.getQuorum()) {
        return true;
      }
    }
    return false;
  }

  /**
   * A failing domain stays an anchor if too few others remain. One pause fails several rounds,
   * which must not double its penalty until it outlasts theirs.
   */
  private void demoteDomain(int domain, long round, boolean scheduled) {
    long penalizedRound = demotedUntilRounds[domain] - penaltyRounds[domain];
    long untilRound = round + TIMELY_ROUNDS_TO_RETURN;
    if (scheduled && (penaltyRounds[domain] == 0 || round >= penalizedRound + ROUNDS_PER_FAILURE)) {
      penaltyRounds[domain] =
          Math.clamp(2L * penaltyRounds[domain], MIN_PENALTY_ROUNDS, MAX_PENALTY_ROUNDS);
      untilRound = round + penaltyRounds[domain];
    }
    demotedUntilRounds[domain] = Math.max(demotedUntilRounds[domain], untilRound);
  }

  private void rankDomains(long round) {
    List<Integer> domains = new ArrayList<>(roster.getActiveDomains());
    domains.sort(Comparator.comparingLong(domain -> demotedUntilRounds[domain]));
    rankedDomains = domains;
    anchorCount = domains.size();
    while (anchorCount > roster.getMaxFaulty() + 1
        && demotedUntilRounds[domains.get(anchorCount - 1)] > round) {
      anchorCount--;
    }
  }
}
