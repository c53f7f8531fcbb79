package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Membership;
import org.junit.jupiter.api.Test;

class ClusterGaugesTest {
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
