package io.cordon.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusReportTest {
  private final Roster roster =
      new Roster(
          GenesisBuilder.buildGenesis(ClusterSpec.createLoopback(5, 1, 1, List.of(5), 1))
              .genesis()
              .getMembership());
  private final Map<Integer, HostStatus> statuses = new HashMap<>();

  @Test
  void aFullViewWithFewerThanAQuorumOfServingMembersIsAProblem() {
    View.Builder view = View.newBuilder().setReplicaCount(5);
    for (int host = 0; host < 5; host++) {
      view.addMembersBuilder().setHost(host).setDomain(host).setReplicaId(host);
      putStatus(host, "member", true);
    }
    statuses.remove(0);
    assertThat(StatusReport.explainUnavailability(view.build(), roster, statuses)).isEmpty();
    putStatus(3, "faulted", false);
    assertThat(StatusReport.explainUnavailability(view.build(), roster, statuses))
        .hasValue(
            "object 0 cannot certify requests: 3 members serve, and its quorum is 4;"
                + " d00-h00: unreachable; d03-h00: replica faulted");
  }

  private void putStatus(int host, String phase, boolean serving) {
    HostStatus.Builder status = HostStatus.newBuilder();
    status.addReplicasBuilder().setReplicaId(host).setPhase(phase).setServing(serving);
    statuses.put(host, status.build());
  }
}
