package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One client overloads a shard, over any number of connections. Durations are virtual time. */
class DominantClientTest {
  private static final int HOST_COUNT = 4;
  private static final int FLOODING_CLIENT = 0;
  private static final int QUIET_CLIENT = 1;
  private static final long QUIET_CONNECTION = 1_000_000;

  private final ReplicaHarness harness =
      new ReplicaHarness(ReplicaHarness.createBuilder(HOST_COUNT), _ -> InitialStateSource.NONE, 1);

  @ParameterizedTest
  @CsvSource({"1", "16", "1000"})
  void theOverloadOfOneClientRefusesNoOtherClient(int connectionCount) {
    for (int host = 0; host < HOST_COUNT; host++) {
      harness.getHost(host).setComputeLatency(Latency.ofMs(30, 30));
    }
    String payload = "x".repeat(16_000);
    List<Long> floodIds = new ArrayList<>();
    List<Long> quietIds = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      for (int index = 0; index < 8; index++) {
        floodIds.add(
            harness.sendRequest(
                0,
                harness.createRequest(FLOODING_CLIENT, 0, payload),
                floodIds.size() % connectionCount));
      }
      if (step >= 50) {
        quietIds.add(
            harness.sendRequest(0, harness.createRequest(QUIET_CLIENT, 0, ""), QUIET_CONNECTION));
      }
      harness.cluster.runForMs(20);
    }

    assertThat(floodIds).anyMatch(id -> harness.waitForReply(id).hasRefusal());
    assertThat(quietIds.stream().filter(id -> !harness.waitForReply(id).hasReceipt()).count())
        .as("failed requests of the quiet client")
        .isZero();
  }
}
