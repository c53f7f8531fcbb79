package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Admission while the members of a group keep up with the requests, and its endorsers do not. */
class EndorsementBacklogTest {
  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(3)
              .customizeGenesis(genesis -> genesis.getClientsBuilder(0).setRateLimit(1_000_000)),
          _ -> InitialStateSource.NONE,
          1);

  @BeforeEach
  void requireEndorsements() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
    harness.cluster.runForMs(100);
    harness.incrementCounter(0);
  }

  @Test
  void aLargeBacklogWaitsUnorderedUntilItIsEndorsed() {
    List<Long> callIds = sendWithoutEndorsers(100);
    assertThat(harness.getMetric(0, "replica_unanswered_calls")).isLessThan(callIds.size() / 8);

    callIds.forEach(harness::waitForReceipt);
    assertThat(harness.incrementCounter(0)).isEqualTo(callIds.size() + 2);
  }

  @Test
  void aSmallBacklogGetsNoRequestRefused() {
    sendWithoutEndorsers(1).forEach(harness::waitForReceipt);
  }

  private List<Long> sendWithoutEndorsers(int requestsPerStep) {
    SimulatedNetwork.Filter filter = (_, _, channel, _) -> channel != Channel.ENDORSEMENT;
    harness.cluster.getNetwork().addFilter(filter);
    List<Long> callIds = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      for (int index = 0; index < requestsPerStep; index++) {
        callIds.add(harness.sendIncrement(0));
      }
      harness.cluster.runForMs(100);
    }
    harness.cluster.getNetwork().removeFilter(filter);
    return callIds;
  }
}
