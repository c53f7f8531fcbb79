package io.cordon.operations.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.ObjectLearners;
import io.cordon.protocol.proto.View;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five domains of two hosts. Four have a member, and host 8, which had the learner, drains. */
class MissingCopiesTest {
  private final GlobalState.Builder globalState = GlobalState.newBuilder().addDrainingHosts(8);
  private final ObjectLearners.Builder learners = globalState.addLearnersBuilder();

  @Test
  void aDrainWaitsUntilTheNewLearnerIsPlacedAndComplete() {
    assertThat(listBlockers(/* capacity= */ 2)).singleElement().asString().contains("1 objects");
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

  /** Host 14 can still take a member, so the log does not use the empty first standby, host 12. */
  @Test
  void aDrainDoesNotWaitForALearnerOnAFirstStandbyThatTheLogAvoids() {
    TestCluster cluster =
        TestCluster.newBuilder().setDomains(5, 3).setObjects(2, 4).setCapacity(2).build();
    Roster roster = new Roster(cluster.getGenesis().getMembership());
    View.Builder view = View.newBuilder().setReplicaCount(4);
    List.of(0, 3, 6, 9).forEach(host -> view.addMembersBuilder().setHost(host));
    List<View> views = List.of(view.build(), view.setObject(1).build());
    globalState.clearDrainingHosts().addDrainingHosts(13).addLearnersBuilder().addCompleteHosts(14);

    assertThat(
            new MissingCopies(Limits.DEFAULT_PARAMETERS, roster, globalState.build(), views)
                .listBlockers())
        .isEmpty();
    globalState.addDownHosts(14);
    assertThat(
            new MissingCopies(Limits.DEFAULT_PARAMETERS, roster, globalState.build(), views)
                .listBlockers())
        .hasSize(1);
  }

  private List<String> listBlockers(int capacity) {
    TestCluster cluster =
        TestCluster.newBuilder().setDomains(5, 2).setObjects(1, 4).setCapacity(capacity).build();
    View.Builder view = View.newBuilder().setReplicaCount(4);
    List.of(0, 2, 4, 6).forEach(host -> view.addMembersBuilder().setHost(host));
    return new MissingCopies(
            Limits.DEFAULT_PARAMETERS,
            new Roster(cluster.getGenesis().getMembership()),
            globalState.build(),
            List.of(view.build()))
        .listBlockers();
  }
}
