package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.DrainChange;
import io.cordon.protocol.proto.ManagementRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainRecordTest {
  @Test
  void historyHasTheStartAndEndOfADrainFromProtocolVersionThree() throws InvalidMessageException {
    assertThat(listDrainRecords(2)).isEmpty();
    assertThat(listDrainRecords(3))
        .containsExactly(
            DrainChange.newBuilder().setHost(4).setDraining(true).build(),
            DrainChange.newBuilder().setHost(4).build());
  }

  private static List<DrainChange> listDrainRecords(int protocolVersion)
      throws InvalidMessageException {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(5, 1)
                .setObjects(1, 4)
                .setProtocolVersion(protocolVersion));
    for (boolean draining : List.of(true, true, false)) {
      driver.getPayload(4).addDrainRequestsBuilder().setHost(4).setDraining(draining);
      driver.runFor(5_000);
    }
    return driver.records.stream()
        .filter(ManagementRecord::hasDrainChange)
        .map(ManagementRecord::getDrainChange)
        .toList();
  }
}
