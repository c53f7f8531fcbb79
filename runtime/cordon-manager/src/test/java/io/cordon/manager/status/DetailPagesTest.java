package io.cordon.manager.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.node.ActivityReports;
import io.cordon.node.ClusterOverview;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.runtime.DurationHistogram;
import io.cordon.replica.RequestSummary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DetailPagesTest {
  @Test
  void aLearnerIsCompleteOnlyBetweenItsTransferAndItsExpiry() {
    Group.Builder group = Group.newBuilder();
    group.getViewBuilder().setReplicaCount(1).addMembersBuilder();
    for (int host = 1; host <= 3; host++) {
      group.addCandidatesBuilder().setReplicaId(host).setHost(host).setDomain(host);
    }
    group.addCompleteLearnersBuilder().setReplicaId(1);
    group.addCompleteLearnersBuilder().setReplicaId(2).setExpired(true);

    assertThat(renderPage(group.build(), "/objects/0"))
        .containsSubsequence(
            "Complete copies",
            ">2<",
            "Quorum",
            ">member<",
            ">learner<",
            ">incomplete learner<",
            ">incomplete learner<");
    assertThat(renderPage(group.build(), "/hosts/1")).contains(">learner<");
    assertThat(renderPage(group.build(), "/")).contains("; learners: ");
  }

  @Test
  void everyObjectOfAShardHasAPageAndCounts() {
    Group.Builder group = Group.newBuilder();
    group.getViewBuilder().setReplicaCount(4).addAllObjectRanges(List.of(0, 3)).addMembersBuilder();

    assertThat(renderPage(group.build(), "/objects/2")).contains("0, with the objects 0-2");
    assertThat(renderPage(group.build(), "/hosts/0")).contains(">3 of ", ">Objects 0-2<");
    assertThat(renderPage(group.build(), "/")).contains("3 without a quorum", ">Shards<");
  }

  private static String renderPage(Group group, String path) {
    HostStatus.Builder status = HostStatus.newBuilder();
    status.addReplicasBuilder().setReplicaId(1).setPhase("spare");
    ClusterOverview overview =
        new ClusterOverview(
            TestCluster.newBuilder().setDomains(7, 1).build().getRoster(),
            GlobalState.getDefaultInstance(),
            List.of(group),
            status.build(),
            /* commitAgeMs= */ 20,
            /* maxCommitAgeMs= */ 2_000,
            /* historyConfirmed= */ true,
            /* activeTimeMs= */ 1_000,
            List.of(),
            /* inGracePeriod= */ false,
            new RequestSummary(10_000, 0, 0, Map.of(), new DurationHistogram()),
            List.of(),
            List.of(),
            ActivityReports.NONE);
    return new StatusPage("cluster", "host").renderPage(overview, path).orElseThrow();
  }
}
