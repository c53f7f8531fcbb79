package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.protocol.proto.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three of seven domains crash and restart, so the log stalls and resumes. */
class LogResumptionTest {
  private static final long TIMEOUT_MS = 10_000;

  private final TestCluster keys =
      TestCluster.newBuilder().setDomains(7, 1).setObjects(8, 4).build();
  private final Simulation simulation =
      new Simulation(
          new Scenario(1, keys, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
          TraceOptions.SILENT);
  private final List<SimulatedHost> crashedHosts = simulation.cluster.getHosts().subList(4, 7);

  /** For each receipt, its request's send time minus its log time. */
  private final List<Long> lagsMs = new ArrayList<>();

  @Test
  void overviewShowsAGracePeriodAfterTheStartAndAfterAStall() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          Node node = simulation.cluster.getHost(0).getHandler(Node.class);
          assertThat(node.createOverview().inGracePeriod()).isTrue();
          simulation.runForMs(20_000);
          assertThat(node.createOverview().inGracePeriod()).isFalse();
          crashedHosts.forEach(SimulatedHost::crash);
          simulation.runForMs(10_000);
          crashedHosts.forEach(SimulatedHost::restart);
          simulation.runForMs(20_000);
          assertThat(node.createOverview().inGracePeriod()).isTrue();
          simulation.runForMs(10_000);
          assertThat(node.createOverview().inGracePeriod()).isFalse();
        });
  }

  @Test
  void aRequestSentDuringAStallExecutesAtACurrentLogTime() {
    assertCurrentLogTimeAfterStall();
  }

  @Test
  void twoHostsWithClocksBehindAdmitNoRequestAtAnOldLogTime() {
    crashedHosts.subList(1, 3).forEach(host -> host.setClockSkewMs(-6_000));
    assertCurrentLogTimeAfterStall();
  }

  private void assertCurrentLogTimeAfterStall() {
    SimulatedClient client = new SimulatedClient(simulation.cluster, () -> 0);
    client.getCore().start();
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          crashedHosts.forEach(SimulatedHost::crash);
          sendRequests(client, 6_000);
          crashedHosts.forEach(SimulatedHost::restart);
          sendRequests(client, 4_000);
        });
    // Hosts admit requests during the first 2 s of a stall, and log time trails by up to 1 s.
    assertThat(Collections.max(lagsMs)).as("largest lag of log time").isLessThanOrEqualTo(3_000);
  }

  @Test
  void hostsWithWrongWallClocksServeAtACurrentLogTimeAfterAStall() {
    SimulatedClient client = new SimulatedClient(simulation.cluster, () -> 0);
    client.getCore().start();
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.cluster.getHosts().forEach(host -> host.setClockSkewMs(60_000));
          crashedHosts.forEach(SimulatedHost::crash);
          simulation.runForMs(3_000);
          sendRequests(client, 3_000);
          crashedHosts.forEach(SimulatedHost::restart);
          sendRequests(client, 3_000);
          assertThat(lagsMs).as("receipts within 3 s of the restart").isNotEmpty();
        });
    assertThat(Collections.max(lagsMs)).as("largest lag of log time").isLessThanOrEqualTo(1_000);
  }

  private void sendRequests(SimulatedClient client, long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
      long sendTimeMs = simulation.cluster.getScheduler().getWallTimeMs();
      var encoded = new PrescriptionRequest.Get("RX-" + sendTimeMs).encode();
      Request request =
          Request.newBuilder()
              .setRequestId(ByteString.copyFromUtf8("stall-" + sendTimeMs))
              .setDeadlineMs(sendTimeMs + TIMEOUT_MS)
              .setObject(encoded.getObjectIndex(keys.getIdentity().getObjectCount()))
              .setPayload(ByteString.copyFrom(encoded.payload()))
              .build();
      simulation.monitor.getOutcomeChecker().onSubmitted(request);
      client
          .getCore()
          .submitRequest(
              keys.signRequest(request),
              TIMEOUT_MS,
              outcome -> {
                if (outcome instanceof Outcome.Certified certified) {
                  lagsMs.add(sendTimeMs - certified.receipt().getResult().getLogTimeMs());
                }
              });
      simulation.runForMs(50);
    }
  }
}
