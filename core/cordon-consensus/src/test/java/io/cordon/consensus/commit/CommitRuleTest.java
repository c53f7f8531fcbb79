package io.cordon.consensus.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.Commit;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.TestBlocks;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.host.LogCluster;
import io.cordon.protocol.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commit rule on DAGs that are built by hand or at random, without a network. */
final class CommitRuleTest {
  private final TestBlocks blocks = new TestBlocks(4);
  private final Committer committer = blocks.createCommitter();
  private final List<Block> firstRound = addBlocks(blocks.createRound(1, _ -> List.of()));
  private final List<Block> anchors = addBlocks(blocks.createRound(2, _ -> firstRound));

  private List<Block> addBlocks(List<Block> added) {
    added.forEach(block -> assertThat(committer.getDag().tryAddBlock(block)).isNotNull());
    return added;
  }

  private @Nullable List<Integer> decideAnchors() {
    List<Vertex> decided = CommitRule.decideRound(committer.getDag(), committer.getSchedule(), 2);
    return decided == null ? null : decided.stream().map(Vertex::getDomain).sorted().toList();
  }

  /** Adds round 3, in which the domains below {@code voteCount} vote for the anchor of domain 3. */
  private List<Block> addVotes(int voteCount) {
    return addBlocks(blocks.createRound(3, d -> d < voteCount ? anchors : anchors.subList(0, 3)));
  }

  private void addCompleteRounds(List<Block> lastRound, int roundCount) {
    if (roundCount > 0) {
      long round = lastRound.getFirst().getRound() + 1;
      addCompleteRounds(addBlocks(blocks.createRound(round, _ -> lastRound)), roundCount - 1);
    }
  }

  @Test
  void anchorCommitsWithAQuorumOfCertificatesAndNotWithFewer() {
    List<Block> votes = addVotes(3);
    List<Block> next = blocks.createRound(4, d -> d == 0 ? votes.subList(1, 4) : votes);
    addBlocks(next.subList(0, 3));
    assertThat(decideAnchors()).isNull();
    addBlocks(next.subList(3, 4));
    assertThat(decideAnchors()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void conflictingCertificatesCountOnce() {
    List<Block> votes = addVotes(3);
    addBlocks(blocks.createRound(4, d -> d < 2 ? votes.subList(1, 4) : votes));
    addBlocks(List.of(blocks.createBlock(4, 3, votes)));
    assertThat(decideAnchors()).isNull();
  }

  @Test
  void anchorIsSkippedWithAQuorumOfNonVotes() {
    addCompleteRounds(addVotes(1), 1);
    assertThat(decideAnchors()).containsExactly(0, 1, 2);
  }

  @Test
  void anchorWithFewerNonVotesIsSkippedOnlyOnceALaterAnchorCommits() {
    List<Block> votes = addVotes(2);
    List<Block> fourth = addBlocks(blocks.createRound(4, _ -> votes));
    List<Block> fifth = addBlocks(blocks.createRound(5, _ -> fourth));
    List<Block> sixth = addBlocks(blocks.createRound(6, _ -> fifth));
    assertThat(decideAnchors()).isNull();
    addCompleteRounds(sixth, 1);
    assertThat(decideAnchors()).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void singleCertificateCommitsExactlyIfTheLaterAnchorReachesIt(boolean reached) {
    List<Block> votes = addVotes(3);
    List<Block> fourth =
        addBlocks(blocks.createRound(4, d -> d == 0 ? votes : votes.subList(1, 4)));
    addCompleteRounds(reached ? fourth : fourth.subList(1, 4), 3);
    assertThat(decideAnchors()).isEqualTo(LogCluster.listRange(0, reached ? 4 : 3));
  }

  /**
   * Validators receive one adversarial DAG in different orders, prune at different moments, and
   * restart from checkpoints.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyDeliveryOrderGivesTheSameCommits(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestBlocks builder = new TestBlocks(List.of(4, 5, 7, 10).get(seed % 4));
    List<Block> dag = createRandomDag(builder, random);
    List<Commit> expected = replayDag(builder, dag, 1, random);
    assertThat(expected.size()).isGreaterThan(Committer.GARBAGE_DEPTH_ROUNDS);
    for (int window : new int[] {10, 40, 200}) {
      assertThat(replayDag(builder, dag, window, random)).isEqualTo(expected);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  /** The first f domains equivocate. Every block omits a random part of the previous round. */
  private static List<Block> createRandomDag(TestBlocks builder, SplittableRandom random) {
    Roster roster = builder.roster;
    List<Block> dag = new ArrayList<>(builder.createRound(1, _ -> List.of()));
    List<Block> previous = List.copyOf(dag);
    for (long round = 2; round <= 130; round++) {
      List<Block> current = new ArrayList<>();
      boolean complete = round > 125 || random.nextInt(3) == 0;
      for (int domain : roster.getActiveDomains()) {
        int versionCount =
            domain < roster.getMaxFaulty() && round <= 120 ? random.nextInt(1, 4) : 1;
        for (int version = 0; version < versionCount; version++) {
          int parentCount = complete ? roster.getDomainCount() : roster.getQuorum();
          List<Block> parents = selectParents(dag, previous, parentCount, random);
          current.add(builder.createBlock(round, domain, parents));
        }
      }
      dag.addAll(current);
      previous = current;
    }
    return dag;
  }

  private static List<Block> selectParents(
      List<Block> dag, List<Block> previous, int parentCount, SplittableRandom random) {
    List<Block> candidates = new ArrayList<>(previous);
    Collections.shuffle(candidates, random);
    Map<Integer, Block> parents = new TreeMap<>();
    candidates.stream()
        .takeWhile(_ -> parents.size() < parentCount)
        .forEach(block -> parents.putIfAbsent(block.getDomain(), block));
    Block old = dag.get(random.nextInt(dag.size()));
    parents.putIfAbsent(old.getDomain(), old);
    return List.copyOf(parents.values());
  }

  /** Delivers each block at a random position among the next {@code window} ones. */
  private static List<Commit> replayDag(
      TestBlocks builder, List<Block> dag, int window, SplittableRandom random) {
    Committer committer = builder.createCommitter();
    List<Commit> commits = new ArrayList<>();
    List<Block> pending = new ArrayList<>(dag);
    while (!pending.isEmpty()) {
      int index = random.nextInt(Math.min(window, pending.size()));
      Block block = pending.get(index);
      Dag local = committer.getDag();
      if (block.getRound() > local.getGarbageRound() && local.tryAddBlock(block) == null) {
        continue;
      }
      pending.remove(index);
      for (Commit commit = committer.tryCommit(); commit != null; commit = committer.tryCommit()) {
        commits.add(commit);
        if (window > 1 && random.nextInt(100) == 0) {
          committer = new Committer(builder.roster, committer.saveState().build());
          pending = new ArrayList<>(dag);
        } else if (window > 1 && random.nextBoolean()) {
          local.pruneRounds(Long.MAX_VALUE);
        }
      }
    }
    return commits;
  }
}
