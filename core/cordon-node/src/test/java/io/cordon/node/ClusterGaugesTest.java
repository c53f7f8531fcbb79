package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.Parameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterGaugesTest {
  /** With 10 domains, f + 2 is 5. The group has 3 members. */
  @ParameterizedTest
  @CsvSource({"4,0,2,0,0", "4,0,1,0,1", "4,0,2,1,1", "4,5,1,0,1", "4,4,0,0,0", "3,0,0,0,0"})
  void aShardIsUnderreplicatedOnlyIfItsCopyCountAsksForTheRequiredCopies(
      int protocolVersion, int copyCount, int learnerCount, int expiredCount, int expectedCount) {
    LocalClusterState state =
        new LocalClusterState(
            TestCluster.newBuilder().setDomains(10, 1).setObjects(1, 3).build().getIdentity());
    ClusterUpdate.Builder update = ClusterUpdate.newBuilder();
    update.getGlobalStateBuilder().setProtocolVersion(protocolVersion);
    Group.Builder group = update.addGroupsBuilder().getGroupBuilder();
    for (int host = 0; host < 3; host++) {
      group.getViewBuilder().setReplicaCount(3).addMembersBuilder().setHost(host);
    }
    for (int index = 0; index < learnerCount; index++) {
      group.addCompleteLearnersBuilder().setExpired(index < expiredCount);
    }
    state.applyUpdate(update.build());
    Parameters parameters = Parameters.newBuilder().setCopyCount(copyCount).build();
    assertThat(ClusterGauges.countUnderreplicatedShards(parameters, state))
        .isEqualTo(expectedCount);
  }

  @Test
  void anExcludedDomainCountsUntilItsRemoval() {
    Membership.Builder membership =
        TestCluster.newBuilder().setDomains(7, 1).build().getRoster().getMembership().toBuilder();
    membership.getDomainsBuilder(0).getExclusionBuilder().setCommitIndex(1);
    assertThat(ClusterGauges.countExcluded(new Roster(membership.build()))).isEqualTo(1);

    membership.getDomainsBuilder(0).clearStandbys().setRemoved(true);
    membership.getHostsBuilder(0).setRemoved(true);
    assertThat(ClusterGauges.countExcluded(new Roster(membership.build()))).isZero();
  }
}
