package io.cordon.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResourceWarningsTest {
  @Test
  void namesTheHostsFromTheThresholdOn() {
    Roster roster = TestCluster.newBuilder().setDomains(4, 1).build().getRoster();
    Map<Integer, HostStatus> statuses =
        Map.of(0, createStatus(84, 84), 1, createStatus(85, 10), 2, createStatus(10, 93));

    assertThat(ResourceWarnings.listWarnings(roster, statuses))
        .containsExactly(
            "the disk is nearly full on " + roster.getHost(1).getName() + " (85%)",
            "the heap is nearly full on " + roster.getHost(2).getName() + " (93%)");
  }

  private static HostStatus createStatus(int diskPercent, int heapPercent) {
    return HostStatus.newBuilder()
        .setDiskUsedPercent(diskPercent)
        .setHeapUsedPercent(heapPercent)
        .build();
  }
}
