package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoreCapacityTest {
  @Test
  void aRestoreIsRefusedOnlyIfTooFewDomainsMayHaveTheDiskSpace() throws IOException {
    Roster roster = TestCluster.newBuilder().setDomains(4, 1).build().getRoster();
    View view = View.newBuilder().setReplicaCount(4).build();
    HostStatus small = HostStatus.newBuilder().setStateCapacityBytes(100).build();

    RestoreCapacity.checkStateFits(roster, Map.of(0, small, 1, small), view, 100);
    RestoreCapacity.checkStateFits(roster, Map.of(0, small), view, 101);
    assertThatThrownBy(
            () -> RestoreCapacity.checkStateFits(roster, Map.of(0, small, 1, small), view, 101))
        .hasMessageContaining("needs 101 bytes, which hosts of only 2 domains have");
  }
}
