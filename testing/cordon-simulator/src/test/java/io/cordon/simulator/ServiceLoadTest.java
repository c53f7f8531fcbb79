package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each host has a new service version some time after it has first asked for it. */
class ServiceLoadTest {
  @Test
  void aVersionThatLoadsQuicklyFailsNoRequest() {
    assertNoRequestFails(/* loadTimeMs= */ 200);
  }

  @Test
  @ExpectedFailure(
      reason = "set_service takes effect before the hosts have loaded the jar",
      messagePattern = "failed requests after set_service")
  void aVersionThatLoadsSlowlyFailsNoRequest() {
    assertNoRequestFails(/* loadTimeMs= */ 9_000);
  }

  private static void assertNoRequestFails(long loadTimeMs) {
    TestCluster keys =
        TestCluster.newBuilder()
            .setDomains(5, 1)
            .setObjects(2, 4)
            .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
            .build();
    Simulation simulation =
        new Simulation(
            new Scenario(1, keys, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
            TraceOptions.SILENT);
    ServiceVersion newVersion =
        keys.getGenesis().getService().toBuilder()
            .addSettings(
                ServiceSetting.newBuilder().setName("record_retention_ms").setValue("86400001"))
            .build();
    Map<Integer, Long> startTimesMsByHost = new HashMap<>();
    simulation.faultyServices.setLoadCondition(
        (host, version) -> {
          long nowMs = simulation.cluster.getScheduler().getWallTimeMs();
          return !version.equals(newVersion)
              || nowMs - startTimesMsByHost.computeIfAbsent(host, _ -> nowMs) >= loadTimeMs;
        });

    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setSetService(newVersion).build());
          simulation.runForMs(loadTimeMs + 6_000);
        });

    assertThat(startTimesMsByHost).isNotEmpty();
    assertThat(simulation.workload.getFailedCount())
        .as("failed requests after set_service")
        .isZero();
  }
}
