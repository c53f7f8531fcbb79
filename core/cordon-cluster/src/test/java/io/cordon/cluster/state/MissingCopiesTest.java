package io.cordon.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five domains of two hosts. Four have a member, and host 8, which had the learner, drains. */
class MissingCopiesTest {
  private static final List<Integer> CANDIDATE_FIRST = List.of(4, 0, 1, 2, 3);
  private static final List<Integer> CANDIDATE_LAST = List.of(0, 1, 2, 3, 4);

  private final GlobalState.Builder globalState = GlobalState.newBuilder().addDrainingHosts(8);
  private final ShardLearners.Builder learners = globalState.addLearnersBuilder();

  @Test
  void aDrainWaitsUntilTheNewLearnerIsPlacedAndComplete() {
    assertThat(listBlockers(/* capacity= */ 2)).singleElement().asString().contains("1 shards");
    learners.addIncompleteHosts(9);
    assertThat(listBlockers(/* capacity= */ 2)).hasSize(1);
    learners.clear().addCompleteHosts(9);
    assertThat(listBlockers(/* capacity= */ 2)).isEmpty();
  }

  @Test
  void aDrainDoesNotWaitForALearnerThatNoHostCanTake() {
    assertThat(listBlockers(/* capacity= */ 1)).isEmpty();
    globalState.addDownHosts(9);
    assertThat(listBlockers(/* capacity= */ 2)).isEmpty();
  }

  @Test
  void aDrainWaitsOnlyForACandidateThatCanAddACopy() {
    learners.addIncompleteHosts(9);
    assertThat(listBlockers(/* capacity= */ 1)).isEmpty();
    assertThat(createCopies(/* capacity= */ 1).listBlockers(_ -> CANDIDATE_LAST)).hasSize(1);
    learners.setTargetReplicaCount(5);
    assertThat(listBlockers(/* capacity= */ 1)).hasSize(1);
  }

  @Test
  void aRestartedHostWaitsForEachCandidateThatCanAddACopy() {
    learners.addIncompleteHosts(9);
    assertThat(createCopies(/* capacity= */ 1).listIncompleteViews(8, _ -> CANDIDATE_FIRST))
        .isEmpty();
    assertThat(createCopies(/* capacity= */ 1).listIncompleteViews(8, _ -> CANDIDATE_LAST))
        .hasSize(1);
    assertThat(createCopies(/* capacity= */ 2).listIncompleteViews(8, _ -> CANDIDATE_FIRST))
        .hasSize(1);
    learners.setTargetReplicaCount(5);
    assertThat(createCopies(/* capacity= */ 1).listIncompleteViews(8, _ -> CANDIDATE_FIRST))
        .hasSize(1);
  }

  private List<String> listBlockers(int capacity) {
    return createCopies(capacity).listBlockers(_ -> CANDIDATE_FIRST);
  }

  private MissingCopies createCopies(int capacity) {
    TestCluster cluster =
        TestCluster.newBuilder().setDomains(5, 2).setObjects(1, 4).setCapacity(capacity).build();
    View.Builder view = View.newBuilder().setReplicaCount(4);
    List.of(0, 2, 4, 6).forEach(host -> view.addMembersBuilder().setHost(host));
    return new MissingCopies(
        Limits.DEFAULT_PARAMETERS,
        new Roster(cluster.getGenesis().getMembership()),
        globalState.build(),
        List.of(view.build()));
  }
}
