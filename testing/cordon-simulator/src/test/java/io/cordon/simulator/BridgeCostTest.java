package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The busiest object of the reference deployment, with 1,000 requests/s in 40 domains, while seven
 * or eight endorsers without a copy are needed. Executions, frames and verifications make up their
 * CPU time.
 */
class BridgeCostTest {
  private static final int DOMAIN_COUNT = 40;
  private static final ObjectState STATE = buildState();

  private long frameCount;
  private long byteCount;

  @Test
  void withEightCopiesARequestHasBoundedCosts() {
    assertBoundedCosts(/* copyCount= */ 8, _ -> {});
  }

  @Test
  void withThirteenSilentHoldersARequestHasBoundedCosts() {
    assertBoundedCosts(
        /* copyCount= */ 20,
        simulation -> {
          Group group = simulation.getClusterState().getGroup(0);
          assertThat(group.getCandidatesList()).hasSize(13);
          // Host 0 supplies the test's cluster state.
          Stream.concat(
                  group.getCandidatesList().stream(), group.getView().getMembersList().stream())
              .map(Member::getHost)
              .filter(host -> host != 0)
              .limit(13)
              .map(simulation.cluster::getHost)
              .forEach(SimulatedHost::crash);
        });
  }

  /** The counts include the endorsers' start, when they have no node. */
  private void assertBoundedCosts(int copyCount, Consumer<Simulation> fault) {
    CoreLogging.disableLogging();
    RequestCostTest.CountingScheme scheme = new RequestCostTest.CountingScheme();
    Simulation simulation =
        FailureCaseTest.createSimulation(createCluster(copyCount).setScheme(scheme).build());
    simulation.initialStates = InitialStateSource.createFromStates(_ -> Optional.of(STATE));
    simulation.workload.usesOneClient = true;

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(850);
              simulation.runForMs(500);
              fault.accept(simulation);
              simulation
                  .cluster
                  .getNetwork()
                  .addFilter((_, _, channel, frame) -> countFrame(channel, frame.size()));
              simulation.runForMs(2_500);
              simulation.workload.stopLoad();
              simulation.runForMs(500);
            });

    assertThat(result.failure()).isNull();
    assertThat(simulation.workload.getFailedCount()).isZero();
    double requestCount = simulation.workload.getCertifiedCount();
    double heightCount = simulation.getClusterState().getHead(0).getHeight();
    assertThat(requestCount).isGreaterThan(2_500);
    assertThat(sumMetric(simulation, "replica_endorsed_heights") / heightCount)
        .as("endorsers that execute a height")
        .isBetween(7.0, 10.0);
    assertThat(byteCount / requestCount).as("bytes to and from all endorsers").isLessThan(16_000);
    // Each endorser needs three: a storage request, a proof and its answer.
    assertThat(frameCount / heightCount).as("frames for a height").isLessThan(34);
    assertThat(scheme.countsByPurpose.get(Purpose.REQUEST) / requestCount)
        .as("verifications of requests")
        .isLessThan(14);
  }

  private boolean countFrame(Channel channel, int frameBytes) {
    if (channel == Channel.ENDORSEMENT) {
      frameCount++;
      byteCount += frameBytes;
    }
    return true;
  }

  private static long sumMetric(Simulation simulation, String name) {
    return simulation.cluster.getHosts().stream()
        .filter(SimulatedHost::isRunning)
        .mapToLong(host -> host.getEnvironment().getMetrics().getValue(name))
        .sum();
  }

  private static TestCluster.Builder createCluster(int copyCount) {
    return TestCluster.newBuilder()
        .setDomains(DOMAIN_COUNT, 1)
        .setObjects(1, 7)
        .setParameters(
            Limits.DEFAULT_PARAMETERS.toBuilder()
                .setRoundIntervalMs(50)
                .setCopyCount(copyCount)
                .build())
        .customizeGenesis(
            genesis -> genesis.getObjectsBuilder(0).setInitialStateRoot(STATE.getRoot()));
  }

  /** As large as an object's share of 10 million prescriptions. */
  private static ObjectState buildState() {
    StateBuilder builder = new StateBuilder();
    IntStream.range(0, 33_000)
        .forEach(
            index -> builder.put(("key-" + index).getBytes(StandardCharsets.UTF_8), new byte[200]));
    return builder.buildState();
  }
}
