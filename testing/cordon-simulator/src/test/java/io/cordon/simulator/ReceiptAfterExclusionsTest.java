package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Four exclusions of 13 domains lower f from 4 to 2, and readmissions would raise it to 4 again.
 */
class ReceiptAfterExclusionsTest {
  /**
   * A quorum of 4 is f + 2. With 4 copies, an endorser without a copy supplies the fifth domain.
   */
  @ParameterizedTest
  @CsvSource({"5, 0", "4, 4"})
  void aReceiptHasMoreDomainsThanTheEarlierF(int groupSize, int copyCount) {
    CoreLogging.disableLogging();
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(13, 1)
            .setObjects(8, groupSize)
            .setParameters(FailureCaseTest.PARAMETERS.toBuilder().setCopyCount(copyCount).build())
            .build();
    List<Integer> liars = List.of(1, 4, 7, 10);
    Simulation simulation =
        new Simulation(
            new Scenario(1, cluster, 20, List.of(), 0, 0, liars, List.of("wrong-reply"), true),
            TraceOptions.SILENT);
    List<Outcome> outcomes = new ArrayList<>();

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(20);
              liars.forEach(simulation::compromiseDomain);
              simulation.cluster.runUntil(
                  () -> simulation.getClusterState().getRoster().getMaxFaulty() == 2, 30_000);
              simulation.waitUntilServing("the exclusions", /* outage= */ false);
              SimulatedClient client = new SimulatedClient(simulation.cluster, () -> 0);
              client.getCore().start();
              Request request =
                  Request.newBuilder()
                      .setPayload(
                          ByteString.copyFrom(new PrescriptionRequest.Get("RX").encode().payload()))
                      .setRequestId(Digests.encodeLong(Long.MAX_VALUE))
                      .setSessionId(client.getCore().getSessionId())
                      .setDeadlineMs(simulation.cluster.getScheduler().getWallTimeMs() + 10_000)
                      .build();
              client.getCore().submitRequest(cluster.signRequest(request), 5_000, outcomes::add);
              simulation.cluster.runUntil(() -> !outcomes.isEmpty(), 6_000);
            });

    assertThat(result.failure()).isNull();
    assertThat(result.counts()).containsEntry("excluded_domains", 4L);
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Certified.class);
    Outcome.Certified outcome = (Outcome.Certified) outcomes.getFirst();
    Receipt receipt = outcome.receipt();
    assertThat(receipt.getSignaturesCount() + receipt.getEndorsementsCount()).isEqualTo(5);
    assertThat(outcome.toRecord().getFormatVersion()).isEqualTo(5);
  }
}
