package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks on any number of hosts, and on the client that shares the clock of host 0. */
class ClockFaultTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long DECADE_MS = 87_600 * HOUR_MS;

  private Simulation simulation = createSimulation(4);

  static Stream<Arguments> listSkews() {
    return Stream.of(
        Arguments.of(2, 8 * HOUR_MS), Arguments.of(4, DECADE_MS), Arguments.of(4, -DECADE_MS));
  }

  @ParameterizedTest
  @MethodSource("listSkews")
  void aStepWhileRunningFailsNoRequestAndIsReported(int hostCount, long skewMs) {
    runUnderLoad(
        () -> {
          setSkew(hostCount, skewMs);
          simulation.runForMs(10_000);
          assertThat(getStatus().getClockOffsetMs()).isBetween(skewMs - 1_000, skewMs + 1_000);
          setSkew(hostCount, 0);
          simulation.runForMs(6_000);
          assertThat(simulation.workload.getFailedCount()).isZero();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
        });
  }

  @ParameterizedTest
  @MethodSource("listSkews")
  void aRestartWithWrongClocksKeepsEveryRecordAndRefusesOnlyWhileTheyAreAhead(
      int hostCount, long skewMs) {
    runUnderLoad(
        () -> {
          setSkew(hostCount, skewMs);
          restartCluster(3_000);
          assertThat(getLogTimeErrorMs()).isBetween(-5_000L, 5_000L);
          assertThat(isServing()).isEqualTo(skewMs < 0);
          setSkew(hostCount, 0);
          simulation.runForMs(2_000);
          assertThat(isServing()).isTrue();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
        });
  }

  /** Machines without a hardware clock boot with a time that they saved before the power loss. */
  @ParameterizedTest
  @CsvSource({"10000, 1200000", "60000, 1200000", "10000, 300000", "60000, 300000"})
  void clocksThatStartBehindLogTimeHideNoDowntimeAfterTheirCorrection(
      long behindMs, long downtimeMs) {
    runUnderLoad(
        () -> {
          simulation.runForMs(15_000);
          simulation.workload.stopLoad();
          simulation.cluster.getHosts().forEach(SimulatedHost::crash);
          setSkew(4, -downtimeMs - behindMs);
          restartCluster(downtimeMs);
          setSkew(4, 0);
          simulation.runForMs(3_000);
          boolean needsConfirmation = downtimeMs > Limits.MAX_CLOCK_STEP_MS;
          assertThat(simulation.getClusterState().getGlobalState().getTimeUnconfirmed())
              .isEqualTo(needsConfirmation);
          if (needsConfirmation) {
            confirmTime();
          }
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          simulation.workload.startLoad(10);
        });
  }

  @Test
  void clocksThatResumeFromTheShutdownHideNoLongDowntimeAfterTheirCorrection() {
    runUnderLoad(
        () -> {
          restartWithSavedClocks(HOUR_MS / 3);
          assertThat(getStatus().getNotReadyReason()).contains("confirm_time");
          confirmTime();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
        });
  }

  @Test
  void clocksThatResumeFromTheShutdownHideNoShortDowntimeAfterTheirCorrection() {
    runUnderLoad(
        () -> {
          restartWithSavedClocks(HOUR_MS / 6);
          simulation.workload.startLoad(10);
          assertThat(isServing()).isFalse();
          confirmTime();
          assertThat(getLogTimeErrorMs()).as("log time error").isBetween(-1_000L, 0L);
          assertThat(isServing()).isTrue();
        });
  }

  @Test
  void restartsOfSingleHostsDoNotConfirmLogTime() {
    runUnderLoad(
        () -> {
          restartWithSavedClocks(HOUR_MS / 6);
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            host.crash();
            host.restart();
            simulation.runForMs(5_000);
          }
          simulation.workload.startLoad(10);
          assertThat(isServing()).isFalse();

          confirmTime();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          assertThat(isServing()).isTrue();
        });
  }

  @Test
  void aCorrectionSoonAfterARestartCountsHoweverLongTheLogStalls() {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(SimulatedHost::crash);
          setSkew(2, -HOUR_MS);
          simulation.runForMs(HOUR_MS + 10_000);
          hosts.subList(0, 2).forEach(SimulatedHost::restart);
          simulation.runForMs(5_000);
          setSkew(2, 0);
          simulation.runForMs(Limits.MAX_CLOCK_STEP_MS);
          hosts.get(2).restart();
          simulation.workload.startLoad(10);
          assertThat(isServing()).isFalse();

          hosts.getLast().restart();
          confirmTime();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          assertThat(isServing()).isTrue();
        });
  }

  @Test
  void hostsThatStartWithCorrectedClocksDoNotOutvoteALaterCorrection() {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(SimulatedHost::crash);
          setSkew(2, -HOUR_MS / 6);
          simulation.runForMs(HOUR_MS / 6 + 10_000);
          hosts.subList(0, 3).forEach(SimulatedHost::restart);
          simulation.runForMs(5_000);
          hosts.getLast().restart();
          simulation.runForMs(5_000);
          setSkew(2, 0);
          simulation.runForMs(3_000);
          simulation.workload.startLoad(10);
          assertThat(isServing()).isFalse();

          confirmTime();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          assertThat(isServing()).isTrue();
        });
  }

  @Test
  void aConfirmationThatIsOlderThanTheDowntimeStillStepsLogTime() {
    runUnderLoad(
        () -> {
          restartWithSavedClocks(10_000);
          OperatorAction action =
              OperatorAction.newBuilder().setConfirmTimeMs(getWallTimeMs()).build();
          simulation.runForMs(20_000);
          simulation.faults.sendOperatorChange(action);
          simulation.runForMs(3_000);
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
        });
  }

  /** The hosts have the same inputs as after a short downtime in which their clocks stopped. */
  @Test
  void aWrongShortStepAfterARestartDoesNotStepLogTime() {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          restartCluster(10_000);
          setSkew(4, HOUR_MS / 6);
          simulation.runForMs(3_000);
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          setSkew(4, 0);
          simulation.workload.startLoad(10);
          assertThat(isServing()).isTrue();
        });
  }

  @Test
  @ExpectedFailure(
      reason = "Until a clock is corrected, no input shows the downtime",
      messagePattern = "log time error")
  void clocksThatResumeFromTheShutdownHideNoDowntimeBeforeTheirCorrection() {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          simulation.cluster.getHosts().forEach(SimulatedHost::crash);
          setSkew(4, -HOUR_MS / 6);
          restartCluster(HOUR_MS / 6 + 10_000);
          simulation.workload.startLoad(10);
          if (isServing()) {
            assertThat(getLogTimeErrorMs()).as("log time error").isBetween(-1_000L, 0L);
          }
        });
  }

  @Test
  void clocksThatAreCorrectedWhileEachManagerIsStoppedHideNoDowntime() {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          simulation.cluster.getHosts().forEach(SimulatedHost::crash);
          setSkew(4, -HOUR_MS / 6);
          restartCluster(HOUR_MS / 6 + 10_000);
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            host.crash();
            host.setClockSkewMs(0);
            host.restart();
            simulation.runForMs(5_000);
          }
          simulation.workload.startLoad(10);
          if (isServing()) {
            assertThat(getLogTimeErrorMs()).as("log time error").isBetween(-1_000L, 0L);
          } else {
            confirmTime();
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 9})
  void clocksThatAreCorrectedWhileOverFManagersAreStoppedHideNoDowntime(int domainCount) {
    simulation = createSimulation(domainCount);
    int batchSize = (domainCount - 1) / 3 + 1;
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(SimulatedHost::crash);
          setSkew(domainCount, -HOUR_MS / 6);
          restartCluster(HOUR_MS / 6 + 10_000);
          for (int index = 0; index < domainCount; index += batchSize) {
            for (SimulatedHost host :
                hosts.subList(index, Math.min(index + batchSize, domainCount))) {
              host.crash();
              host.setClockSkewMs(0);
              host.restart();
            }
            simulation.runForMs(5_000);
          }
          simulation.workload.startLoad(10);
          if (!isServing()) {
            confirmTime();
          }
          assertThat(getLogTimeErrorMs()).as("log time error").isBetween(-1_000L, 0L);
        });
  }

  @Test
  void aStepLongAfterARestartFailsNoRequest() {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          restartCluster(3_000);
          simulation.cluster.getHosts().forEach(SimulatedHost::pause);
          simulation.runForMs(Limits.MAX_CLOCK_STEP_MS - 10_000);
          simulation.cluster.getHosts().forEach(SimulatedHost::resume);
          simulation.runForMs(10_000);
          int failedCount = simulation.workload.getFailedCount();
          simulation.workload.startLoad(10);
          setSkew(4, HOUR_MS);
          assertThat(isServing()).isTrue();
          assertThat(getStatus().getNotReadyReason()).isEmpty();
          assertThat(simulation.workload.getFailedCount()).isEqualTo(failedCount);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollingRestartsWithClocksAheadServeAfterAConfirmedOrOldClusterRestart(boolean isConfirmed) {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          restartCluster(3_000);
          if (isConfirmed) {
            confirmTime();
          } else {
            simulation.cluster.getHosts().forEach(SimulatedHost::pause);
            simulation.runForMs(Limits.MAX_CLOCK_STEP_MS - 10_000);
            simulation.cluster.getHosts().forEach(SimulatedHost::resume);
            simulation.runForMs(10_000);
          }
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            host.crash();
            host.setClockSkewMs(HOUR_MS / 6);
            host.restart();
            simulation.runForMs(5_000);
          }
          simulation.workload.startLoad(10);
          assertThat(isServing()).isTrue();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
        });
  }

  @Test
  void aRestartWithTheClocksOfFDomainsAheadServes() {
    runUnderLoad(
        () -> {
          setSkew(1, 8 * HOUR_MS);
          restartCluster(3_000);
          assertThat(isServing()).isTrue();
        });
  }

  @Test
  void aNewClusterThatStartsWithWrongClocksServesAfterTheirCorrection() {
    setSkew(4, DECADE_MS);
    runUnderLoad(
        () -> {
          setSkew(4, 0);
          restartCluster(3_000);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aShortDowntimeCountsAtOnceAndALongOneRefusesUntilOperatorsConfirmIt(int earlyHostCount) {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          restartCluster(20_000);
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(SimulatedHost::crash);
          hosts.subList(0, earlyHostCount).forEach(SimulatedHost::restart);
          simulation.runForMs(HOUR_MS / 3);
          simulation.workload.startLoad(10);
          hosts.subList(earlyHostCount, 3).forEach(SimulatedHost::restart);
          assertThat(isServing()).isFalse();
          hosts.getLast().restart();
          assertThat(isServing()).isFalse();
          assertThat(getStatus().getNotReadyReason()).contains("confirm_time");
          assertThat(getStatus().getClockOffsetMs()).isGreaterThan(Limits.MAX_CLOCK_STEP_MS);
          confirmTime();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          assertThat(isServing()).isTrue();
        });
  }

  @Test
  void aLongStallThatMostValidatorsHaveMeasuredNeedsNoConfirmation() {
    runUnderLoad(
        () -> {
          simulation.workload.stopLoad();
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(SimulatedHost::crash);
          hosts.subList(0, 2).forEach(SimulatedHost::restart);
          simulation.runForMs(HOUR_MS / 3);
          simulation.workload.startLoad(10);
          int certifiedCount = simulation.workload.getCertifiedCount();
          hosts.get(2).restart();
          assertThat(
                  simulation.cluster.runUntil(
                      () -> simulation.workload.getCertifiedCount() > certifiedCount, 8_000))
              .isTrue();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          hosts.getLast().restart();
          assertThat(isServing()).isTrue();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
        });
  }

  private static Simulation createSimulation(int domainCount) {
    TestCluster keys =
        TestCluster.newBuilder()
            .setDomains(domainCount, 1)
            .setObjects(1, 4)
            .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
            .build();
    return new Simulation(
        new Scenario(1, keys, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
        TraceOptions.SILENT);
  }

  private void runUnderLoad(Runnable fault) {
    FailureCaseTest.runUnderLoad(simulation, _ -> fault.run());
    assertThat(simulation.monitor.getLog().getRecords())
        .noneMatch(ManagementRecord::hasPurgatoryChange);
  }

  private void confirmTime() {
    simulation.faults.sendOperatorChange(
        OperatorAction.newBuilder().setConfirmTimeMs(getWallTimeMs()).build());
    simulation.runForMs(3_000);
  }

  private boolean isServing() {
    int certifiedCount = simulation.workload.getCertifiedCount();
    simulation.runForMs(8_000);
    return simulation.workload.getCertifiedCount() > certifiedCount;
  }

  private void restartCluster(long downtimeMs) {
    simulation.cluster.getHosts().forEach(SimulatedHost::crash);
    simulation.runForMs(downtimeMs);
    simulation.cluster.getHosts().forEach(SimulatedHost::restart);
    simulation.runForMs(6_000);
  }

  /** The clocks stop during the downtime, and are corrected once the log runs again. */
  private void restartWithSavedClocks(long downtimeMs) {
    simulation.workload.stopLoad();
    simulation.cluster.getHosts().forEach(SimulatedHost::crash);
    setSkew(4, -downtimeMs);
    restartCluster(downtimeMs + 10_000);
    setSkew(4, 0);
    simulation.runForMs(3_000);
  }

  private void setSkew(int hostCount, long skewMs) {
    simulation
        .cluster
        .getHosts()
        .subList(0, hostCount)
        .forEach(host -> host.setClockSkewMs(skewMs));
  }

  private HostStatus getStatus() {
    return simulation.cluster.getHost(0).getHandler(Node.class).getStatus();
  }

  private long getWallTimeMs() {
    return simulation.cluster.getScheduler().getWallTimeMs();
  }

  private long getLogTimeErrorMs() {
    return simulation.getClusterState().getLogTimeMs() - getWallTimeMs();
  }
}
