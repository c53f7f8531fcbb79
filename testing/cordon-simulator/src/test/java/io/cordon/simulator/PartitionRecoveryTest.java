package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition that stalls the log must not be taken for another fault. */
class PartitionRecoveryTest {
  @Test
  void endorsersOfferNoBatchBecauseTheLogStalls() {
    FailureCaseTest.runUnderLoad(
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(10, 1)
                .setObjects(1, 3)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build()),
        simulation -> {
          SimulatedNetwork network = simulation.cluster.getNetwork();
          List<Integer> offerRecipients = new ArrayList<>();
          network.addFilter(
              (_, receiver, channel, message) -> {
                if (channel == Channel.ENDORSEMENT
                    && Messages.parseTrusted(EndorsementMessage.parser(), message)
                            .getOfferedShardsCount()
                        > 0) {
                  offerRecipients.add(receiver);
                }
                return true;
              });

          network.partition(List.of(0, 1, 2, 3, 4));
          simulation.runForMs(15_000);
          network.removePartitions();
          simulation.runForMs(2_000);

          assertThat(offerRecipients).isEmpty();
        });
  }
}
