package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedStateDisk;
import org.junit.jupiter.api.Test;

/** All hosts are below their disk reserve. */
class DiskReserveTest {
  private static final int HOST_COUNT = 7;

  private final ReplicaHarness harness = new ReplicaHarness(HOST_COUNT);

  /** One request's budget leaves too few entries, but each host admits one at the same time. */
  @Test
  void requestsThatLeaveExpiringEntriesStopGrowingTheState() {
    for (int step = 0; step < 12; step++) {
      sendToAllHosts(CounterService.RECORDS_PREFIX);
    }
    sendToAllHosts(CounterService.EXPIRING_RECORDS_PREFIX);
    sendDuringShortage(/* stepCount= */ 10);
    long stateBytes = harness.getStatus(0).getStateBytes();

    sendDuringShortage(/* stepCount= */ 3);
    assertThat(harness.getStatus(0).getStateBytes()).isLessThanOrEqualTo(stateBytes);
  }

  private void sendDuringShortage(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      for (int host = 0; host < HOST_COUNT; host++) {
        SimulatedStateDisk disk = harness.getHost(host).getStateDisk();
        disk.setCapacityBytes(disk.countBytes() + (2 << 20));
      }
      harness.cluster.runForMs(4_500);
      assertThat(harness.getReplicas(0).findDiskShortage()).isNotEmpty();
      sendToAllHosts(CounterService.EXPIRING_RECORDS_PREFIX);
    }
  }

  private void sendToAllHosts(String prefix) {
    for (int host = 0; host < HOST_COUNT; host++) {
      String payload = prefix + host + " " + harness.getTimeMs();
      harness.sendRequest(host, harness.createRequest(0, 0, payload));
    }
    harness.cluster.runForMs(1_000);
  }
}
