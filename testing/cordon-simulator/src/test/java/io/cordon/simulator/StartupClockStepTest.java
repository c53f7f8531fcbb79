package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionResult;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.StateQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All wall clocks step forward between a new cluster's first proposals and its first commit. */
class StartupClockStepTest {
  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setDomains(4, 3)
              .setParameters(FailureCaseTest.PARAMETERS)
              .build());

  @ParameterizedTest
  @ValueSource(longs = {300_000, 4_320_000})
  void followersAdoptTheValidatorsTime(long stepMs) {
    RunResult result =
        simulation.runScenario(
            () -> {
              List<SimulatedHost> hosts = simulation.cluster.getHosts();
              hosts.forEach(host -> host.setClockSkewMs(-stepMs));
              simulation.cluster.startAll(simulation::createHandler);
              assertThat(
                      simulation.cluster.runUntil(
                          () -> listStatuses().stream().allMatch(status -> status.getRound() >= 2),
                          10_000))
                  .isTrue();
              assertThat(listStatuses()).allMatch(status -> status.getCommitIndex() == 0);
              hosts.forEach(host -> host.setClockSkewMs(0));
              simulation.runForMs(5_000);

              for (SimulatedHost host : hosts) {
                ClientMessage.Builder query =
                    ClientMessage.newBuilder().setStateQuery(StateQuery.getDefaultInstance());
                ManagerMessage reply =
                    HostMaintenanceTest.callHost(simulation, host.getIndex(), query);
                assertThat(reply.hasState()).isTrue();
                assertThat(reply.getState().getAgeMs())
                    .as("state age on host %d", host.getIndex())
                    .isLessThan(3_000);
              }
            });

    assertThat(result.failure()).isNull();
  }

  /** A prescription is valid for one day, and is kept for 365 more. */
  @ParameterizedTest
  @CsvSource({"365, FOUND", "367, NOT_FOUND"})
  void aConfirmedJumpDeletesOnlyThePrescriptionsBeyondTheirRetention(
      long stepDays, Status expected) {
    List<Status> statuses = new ArrayList<>();
    RunResult result =
        simulation.runScenario(
            () -> {
              List<SimulatedHost> hosts = simulation.cluster.getHosts();
              hosts.forEach(host -> host.setClockSkewMs(-Duration.ofDays(stepDays).toMillis()));
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(35);
              simulation.runForMs(2_000);
              simulation.workload.stopLoad();
              simulation.runForMs(1_000);
              hosts.forEach(host -> host.setClockSkewMs(0));
              hosts.forEach(SimulatedHost::restart);
              simulation.endFaults();
              simulation.runForMs(5_000);
              simulation.waitUntilServing("the step", /* outage= */ false);

              simulation.workload.readBackWrites();
              simulation.waitForReads("reading back");
              simulation.workload.startRead(
                  new PrescriptionRequest.Get("RX-0"),
                  outcome ->
                      statuses.add(PrescriptionResult.decode(outcome.getPayload()).getStatus()));
              simulation.waitForReads("reading back");
            });

    assertThat(result.failure()).isNull();
    assertThat(statuses).containsExactly(expected);
  }

  private List<HostStatus> listStatuses() {
    return simulation.cluster.getHosts().stream()
        .map(host -> host.getHandler(Node.class).getStatus())
        .toList();
  }
}
