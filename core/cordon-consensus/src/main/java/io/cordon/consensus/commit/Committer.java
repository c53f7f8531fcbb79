package io.cordon.consensus.commit;

import com.google.protobuf.ByteString;
import io.cordon.consensus.Commit;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.DagRound;
import io.cordon.consensus.dag.IndexSet;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.proto.CommittedTip;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.protocol.Roster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns the DAG of one epoch into commits, one for each round that has a committed anchor.
 *
 * <p>A commit holds the anchors and those ancestors that are above both the garbage round and their
 * domain's <em>tip</em>, its highest committed block. A correct domain's blocks form a chain, so
 * none of them is passed over, and a checkpoint needs only one round and id per domain.
 */
public final class Committer {
  /** Blocks of round 1 have no parents to take a log time from. */
  public static final long FIRST_ANCHOR_ROUND = 2;

  /** A block is not committed once it is this many rounds below the last commit. */
  public static final int GARBAGE_DEPTH_ROUNDS = 64;

  /** Scores and the selection of parents read the tallies of up to three committed rounds. */
  private static final int TALLIED_ROUNDS = 4;

  private static final Comparator<Commit.Block> COMMIT_ORDER =
      Comparator.comparingLong(Commit.Block::round)
          .thenComparingInt(Commit.Block::domain)
          .thenComparing(Commit.Block::equivocation);

  private final Dag dag;
  private final AnchorSchedule schedule;
  private final Timelines timelines;
  private final long[] tipRounds;
  private final ByteString[] tipIds;
  private long commitIndex;
  private long logTimeMs;
  private long committedRound;
  private long decidedRound;

  /** Creates a committer, with an empty DAG, that continues after {@code state}. */
  public Committer(Roster roster, ConsensusState state) {
    dag = new Dag(roster, computeGarbageRound(state.getRound()));
    schedule = new AnchorSchedule(roster, state);
    timelines = new Timelines(state.getTimelineState());
    tipRounds = new long[roster.getDomainCount()];
    tipIds = new ByteString[roster.getDomainCount()];
    Arrays.fill(tipIds, ByteString.EMPTY);
    for (int domain = 0; domain < state.getTipsCount(); domain++) {
      tipRounds[domain] = state.getTips(domain).getRound();
      tipIds[domain] = state.getTips(domain).getId();
    }
    commitIndex = state.getCommitIndex();
    logTimeMs = state.getLogTimeMs();
    committedRound = state.getRound();
    decidedRound = Math.max(committedRound, FIRST_ANCHOR_ROUND - 1);
  }

  public static long computeGarbageRound(long committedRound) {
    return Math.max(0, committedRound - GARBAGE_DEPTH_ROUNDS);
  }

  /** Returns the next commit, or null if the DAG does not decide one yet. */
  public @Nullable Commit tryCommit() {
    while (true) {
      List<Vertex> anchors = CommitRule.decideRound(dag, schedule, decidedRound + 1);
      if (anchors == null) {
        return null;
      }
      decidedRound++;
      if (!anchors.isEmpty()) {
        List<Commit.Block> blocks = collectHistory(anchors);
        logTimeMs = Math.max(logTimeMs, computeMedianTimestamp(anchors.getFirst()));
        committedRound = decidedRound;
        schedule.scoreCommit(dag, anchors);
        dag.setGarbageRound(computeGarbageRound(committedRound));
        dag.releaseTallies(committedRound - TALLIED_ROUNDS, tipRounds);
        commitIndex++;
        return new Commit(
            commitIndex, logTimeMs, timelines.getFirstCommitIndex() == commitIndex, blocks);
      }
    }
  }

  /** Lists the new blocks, at most one conflicting block for each domain, and moves the tips. */
  private List<Commit.Block> collectHistory(List<Vertex> anchors) {
    List<Vertex> history = new ArrayList<>(anchors);
    List<Commit.Block> blocks = new ArrayList<>();
    Map<Long, Vertex> selectedBySlot = new HashMap<>();
    IndexSet equivocatingDomains = new IndexSet();
    for (int i = 0; i < history.size(); i++) {
      for (Vertex parent : history.get(i).parents) {
        int domain = parent.getDomain();
        if (parent.getRound() <= dag.getGarbageRound() || parent.getRound() < tipRounds[domain]) {
          continue;
        }
        ByteString firstId = tipIds[domain];
        if (parent.getRound() > tipRounds[domain]) {
          long slot = parent.getRound() * tipRounds.length + domain;
          Vertex selected = selectedBySlot.putIfAbsent(slot, parent);
          if (selected == null) {
            history.add(parent);
            continue;
          }
          firstId = selected.block.getKey().id();
        }
        if (!firstId.equals(parent.block.getKey().id()) && equivocatingDomains.add(domain)) {
          blocks.add(describeBlock(parent.block, true));
        }
      }
    }
    for (Vertex vertex : history) {
      blocks.add(describeBlock(vertex.block, false));
      timelines.recordBlock(vertex.block, commitIndex + 1, dag.getRoster().getMaxFaulty());
      if (vertex.getRound() > tipRounds[vertex.getDomain()]) {
        tipRounds[vertex.getDomain()] = vertex.getRound();
        tipIds[vertex.getDomain()] = vertex.block.getKey().id();
      }
    }
    blocks.sort(COMMIT_ORDER);
    return Collections.unmodifiableList(blocks);
  }

  private static Commit.Block describeBlock(Block block, boolean equivocation) {
    ByteString payload = equivocation ? ByteString.EMPTY : block.getPayload();
    return new Commit.Block(
        block.getDomain(),
        block.getRound(),
        block.getTimestampMs(),
        equivocation,
        payload,
        block.getSignedHeader(),
        block.getContent());
  }

  private static long computeMedianTimestamp(Vertex anchor) {
    return DagRound.computeMedianTimestamp(
        anchor.parents.stream().filter(parent -> parent.getRound() == anchor.getRound() - 1));
  }

  /** Returns the state after the commit that {@link #tryCommit} has just returned. */
  public ConsensusState.Builder saveState() {
    ConsensusState.Builder state =
        ConsensusState.newBuilder()
            .setEpoch(dag.getRoster().getEpoch())
            .setCommitIndex(commitIndex)
            .setLogTimeMs(logTimeMs)
            .setRound(committedRound)
            .setTimelineState(timelines.getState());
    for (int domain = 0; domain < tipRounds.length; domain++) {
      state.addTips(CommittedTip.newBuilder().setRound(tipRounds[domain]).setId(tipIds[domain]));
    }
    schedule.saveScores(state);
    return state;
  }

  public Dag getDag() {
    return dag;
  }

  public AnchorSchedule getSchedule() {
    return schedule;
  }

  public Timelines getTimelines() {
    return timelines;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public long getLogTimeMs() {
    return logTimeMs;
  }

  /** Returns the round of the last commit in this epoch, or 0. */
  public long getCommittedRound() {
    return committedRound;
  }

  /** Returns the round up to which every slot is committed or skipped. */
  public long getDecidedRound() {
    return decidedRound;
  }

  public long getTipRound(int domain) {
    return tipRounds[domain];
  }
}
