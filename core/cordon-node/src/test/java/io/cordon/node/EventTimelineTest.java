package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.node.ClusterOverview.Recovery;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.PurgatoryEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventTimelineTest {
  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(7, 1).setObjects(2, 4).setShardCount(1).build();
  private final LocalClusterState clusterState = new LocalClusterState(cluster.getIdentity());
  private final EventTimeline timeline = new EventTimeline(clusterState);

  @BeforeEach
  void applyFirstState() {
    applyUpdate(createViewUpdate(0, 1, 2, 3).setFull(true).setGlobalState(createPurgatory(6)));
  }

  @Test
  void recoveryRunsFromTheFirstConvictionToTheLastJoin() {
    applyUpdate(createViewUpdate(0, 1, 2));
    assertThat(listEvents()).isEmpty();
    applyUpdate(createViewUpdate(0, 1));
    applyUpdate(createViewUpdate(0, 1, 4));
    List<String> domains = List.of("d02", "d03");
    assertThat(timeline.listRecoveries())
        .containsExactly(new Recovery(100, 200, false, domains, 2));
    applyUpdate(createViewUpdate(0, 1, 4, 5));
    applyUpdate(createViewUpdate(0, 1, 4, 3));
    assertThat(timeline.listRecoveries()).containsExactly(new Recovery(100, 300, true, domains, 2));
    assertThat(listEvents()).containsExactly("quorum lost [0]", "quorum restored [0]");
  }

  @Test
  void eachChangeOfMembershipPurgatoryAndValidatorIsOneEvent() {
    Membership.Builder membership = cluster.getRoster().getMembership().toBuilder();
    membership.setEpoch(1).getDomainsBuilder(5).getExclusionBuilder().setCommitIndex(1);
    applyUpdate(
        ClusterUpdate.newBuilder().setMembership(membership).setGlobalState(createPurgatory(4)));
    applyUpdate(
        ClusterUpdate.newBuilder().setMembership(membership).setGlobalState(createPurgatory(4)));
    membership.setEpoch(2).getDomainsBuilder(5).clearExclusion();
    applyUpdate(ClusterUpdate.newBuilder().setMembership(membership));
    List.of(0, 0, 1).forEach(timeline::onValidatorChanged);
    assertThat(listEvents())
        .containsExactly(
            "domain excluded [d05]",
            "purgatory entered [d04-h00]",
            "purgatory left [d06-h00]",
            "domain readmitted [d05]",
            "validator changed [d01-h00]");
  }

  @Test
  void aMemberThatASpareReplacesInTheSameCommitIsCounted() {
    applyUpdate(createViewUpdate(0, 1, 2, 4).setGlobalState(createPurgatory(3)));
    assertThat(timeline.listRecoveries())
        .containsExactly(new Recovery(100, 0, true, List.of("d03"), 1));
  }

  @Test
  void aHostThatMissedTheConvictionReportsNoRecovery() {
    applyUpdate(createViewUpdate(0, 1, 2).setFull(true));
    applyUpdate(createViewUpdate(0, 1, 2, 4));
    assertThat(timeline.listRecoveries()).isEmpty();
  }

  @Test
  void onlyTheLatestEntriesAreKept() {
    for (int index = 0; index < EventTimeline.MAX_EVENTS; index++) {
      applyUpdate(createViewUpdate(0, 1));
      applyUpdate(createViewUpdate(0, 1, 2, 3));
    }
    assertThat(timeline.listRecoveries()).hasSize(EventTimeline.MAX_RECOVERIES);
    assertThat(timeline.listEvents()).hasSize(EventTimeline.MAX_EVENTS);
    assertThat(timeline.listEvents().getFirst().logTimeMs()).isEqualTo(clusterState.getLogTimeMs());
  }

  @Test
  void aPurgatoryFromBeforeAFullUpdateKeepsItsTime() {
    GlobalState.Builder globalState = createPurgatory(6);
    globalState.addPurgatoryBuilder().setHost(5).setStartTimeMs(20);
    applyUpdate(createViewUpdate(0, 1, 2, 3).setFull(true).setGlobalState(globalState));

    assertThat(timeline.listEvents().getFirst().logTimeMs())
        .as("time of the purgatory")
        .isEqualTo(20);
  }

  @Test
  void aSplitIsOneEventAndItsFormingChildLosesNoQuorum() {
    GlobalState.Builder globalState = createPurgatory(6);
    globalState.addSplitRequestsBuilder().addAllObjectRanges(List.of(1, 2));
    ClusterUpdate.Builder update = createViewUpdate(0, 1, 2, 3).setGlobalState(globalState);
    update.getGroupsBuilder(0).getGroupBuilder().getViewBuilder().addAllObjectRanges(List.of(0, 1));
    GroupUpdate.Builder child = update.addGroupsBuilder().setPlacementChanged(true);
    child.getHeadBuilder().setShard(1);
    child
        .getGroupBuilder()
        .getViewBuilder()
        .setShard(1)
        .setReplicaCount(4)
        .addAllObjectRanges(List.of(1, 2));

    applyUpdate(update);

    assertThat(listEvents()).containsExactly("objects split off [1]");
  }

  private List<String> listEvents() {
    return timeline.listEvents().reversed().stream()
        .map(event -> event.kind().message + " " + event.subjects())
        .toList();
  }

  private void applyUpdate(ClusterUpdate.Builder builder) {
    long commitIndex = clusterState.getCommitIndex() + 1;
    ClusterUpdate update =
        builder.setCommitIndex(commitIndex).setLogTimeMs(commitIndex * 100).build();
    clusterState.applyUpdate(update);
    timeline.onUpdate(update);
  }

  private static GlobalState.Builder createPurgatory(int host) {
    return GlobalState.newBuilder().addPurgatory(PurgatoryEntry.newBuilder().setHost(host));
  }

  private static ClusterUpdate.Builder createViewUpdate(int... hosts) {
    GroupUpdate.Builder group = GroupUpdate.newBuilder().setPlacementChanged(true);
    for (int host : hosts) {
      group
          .getGroupBuilder()
          .getViewBuilder()
          .setReplicaCount(4)
          .addMembers(Member.newBuilder().setReplicaId(host).setHost(host).setDomain(host));
    }
    return ClusterUpdate.newBuilder().addGroups(group);
  }
}
