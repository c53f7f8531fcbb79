package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All ten hosts are saturated, and three of the seven members block their group. */
class SaturatedWitnessTest {
  private static final List<Integer> BLOCKING_HOSTS = List.of(4, 5, 6);

  private final ReplicaHarness harness = new ReplicaHarness(7);

  @BeforeEach
  void saturateHosts() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
    harness.cluster.getHosts().forEach(host -> host.setComputeLatency(Latency.ofMs(50, 50)));
    harness.runLoad(0, 2_000);
  }

  @Test
  void membersThatDeliverNothingGetAMajorityOfComplaints() {
    for (int host : BLOCKING_HOSTS) {
      harness.blockChannel(host, Channel.REPLICA);
      harness.blockChannel(host, Channel.PROBE);
    }

    sendRequests(15_000);

    assertThat(BLOCKING_HOSTS).allMatch(host -> countComplainers(host, /* slow= */ false) > 5);
  }

  @Test
  void aBacklogOfFiveSecondsGetsNoComplaint() {
    for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
      BLOCKING_HOSTS.forEach(host -> harness.getHost(host).pause());
      sendRequests(5_000);
      BLOCKING_HOSTS.forEach(host -> harness.getHost(host).resume());
      sendRequests(3_000);
    }

    assertThat(harness.getMetric(0, "witness_late_polls")).isPositive();
    assertThat(BLOCKING_HOSTS)
        .allMatch(host -> countComplainers(host, /* slow= */ false) == 0)
        .allMatch(host -> countComplainers(host, /* slow= */ true) == 0);
  }

  private void sendRequests(long durationMs) {
    for (long remainingMs = durationMs; remainingMs > 0; remainingMs -= 100) {
      harness.sendIncrement(0);
      harness.cluster.runForMs(100);
    }
  }

  private long countComplainers(int host, boolean slow) {
    long replicaId = harness.group.findMember(host).getReplicaId();
    return harness.log.countComplainers(new Complaint(replicaId, slow));
  }
}
