package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.suspicion.Restarts;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.SetStandbys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Log time does not depend on which hosts are the validators, or on how often that changes. */
class FailoverClockTest {
  private static final int DOMAIN_COUNT = 4;
  private static final long MINUTE_MS = 60_000;

  private Simulation simulation;

  @Test
  void validatorRestartsDoNotAdvanceALogTimeThatIsAhead() {
    runUnderLoad(
        3,
        () -> {
          setClockSkew(-3_000);
          for (int restart = 0; restart < 12; restart++) {
            findValidator(restart % DOMAIN_COUNT).restart();
            simulation.runForMs(3_000);
          }
          assertThat(getLogTimeErrorMs()).isBetween(-4_000L, 0L);
        });
  }

  @Test
  void clusterRestartsDoNotAdvanceALogTimeThatIsAhead() {
    runUnderLoad(
        1,
        () -> {
          setClockSkew(-MINUTE_MS);
          for (int restart = 0; restart < 3; restart++) {
            restartCluster();
          }
          assertThat(getLogTimeErrorMs()).isBetween(-4_000L, 0L);
        });
  }

  @Test
  void rollingRestartsWithClocksAheadDoNotStepLogTime() {
    runUnderLoad(
        1,
        () -> {
          setClockSkew(14 * MINUTE_MS);
          simulation.runForMs(3_000);
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            host.restart();
            simulation.runForMs(5_000);
          }
          assertThat(getLogTimeErrorMs()).as("log time error").isBetween(-1_000L, 1_000L);
        });
  }

  /** The successors of the last step have restarted as followers, and take over together. */
  @Test
  void restartsOfOneHostInEveryDomainWithClocksAheadDoNotStepLogTime() {
    runUnderLoad(
        3,
        () -> {
          setClockSkew(14 * MINUTE_MS);
          for (int index = 2; index >= 0; index--) {
            for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
              simulation.cluster.getHostsOfDomain(domain).get(index).restart();
            }
            simulation.runForMs(5_000);
          }
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
        });
  }

  /** With one domain down, the log stalls in each restart. */
  @Test
  void rollingRestartsOfABareQuorumWithClocksAheadDoNotStepLogTime() {
    runUnderLoad(
        1,
        () -> {
          setClockSkew(14 * MINUTE_MS);
          simulation.cluster.getHost(DOMAIN_COUNT - 1).crash();
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            host.restart();
            simulation.runForMs(5_000);
          }
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
        });
  }

  @Test
  void simultaneousFailoversDoNotRenumberTheViews() {
    runUnderLoad(
        3,
        () -> {
          for (int failover = 0; failover < 2; failover++) {
            IntStream.range(0, DOMAIN_COUNT).forEach(domain -> findValidator(domain).restart());
            simulation.runForMs(3_000);
          }
          assertThat(simulation.getClusterState().getGlobalState().getRestartView()).isZero();
          restartCluster();
          assertThat(simulation.getClusterState().getGlobalState().getRestartView()).isPositive();
        });
  }

  /** A rollback of all disks can be as short. */
  @Test
  void aClusterRestartWithoutDowntimeRenumbersTheViews() {
    runUnderLoad(
        1,
        () -> {
          long logTimeMs = simulation.getClusterState().getLogTimeMs();
          restartCluster();
          assertThat(simulation.getClusterState().getGlobalState().getRestartView())
              .as("restart_view")
              .isGreaterThan(logTimeMs * Restarts.VIEWS_PER_MS);
        });
  }

  @Test
  void successiveFailoversAndAnEpochChangeDoNotRenumberTheViews() {
    runUnderLoad(
        4,
        () -> {
          for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
            findValidator(domain).restart();
            simulation.runForMs(3_000);
          }
          String hostName = simulation.getClusterState().getRoster().getHost(3).getName();
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setRemoveHost(hostName).build());
          simulation.runForMs(4_000);
          assertThat(simulation.getClusterState().getRoster().getEpoch()).isOne();
          assertThat(simulation.getClusterState().getGlobalState().getRestartView()).isZero();
        });
  }

  @Test
  void aFollowerThatTakesOverIgnoresAnEarlierClockStep() {
    runUnderLoad(
        3,
        () -> {
          setClockSkew(14 * MINUTE_MS);
          for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
            SimulatedHost validator = findValidator(domain);
            validator.pause();
            simulation.runForMs(2_500);
            validator.resume();
            simulation.runForMs(3_000);
            assertThat(findValidator(domain)).isNotSameAs(validator);
          }
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {14 * MINUTE_MS, 60 * MINUTE_MS})
  void aHostThatBecomesAStandbyIgnoresAnEarlierClockStep(long stepMs) {
    runUnderLoad(
        2,
        () -> {
          setClockSkew(stepMs);
          Roster roster = simulation.getClusterState().getRoster();
          for (int domain = 0; domain < DOMAIN_COUNT - 1; domain++) {
            int host = roster.getActiveHosts(domain).getLast();
            simulation.faults.sendOperatorChange(buildSetStandbys(roster, host));
            simulation.runForMs(4_000);
            assertThat(findValidator(domain).getIndex()).isEqualTo(host);
          }
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
          assertThat(simulation.getClusterState().getGlobalState().getTimeUnconfirmed()).isFalse();
        });
  }

  @Test
  void hostsThatBecomeStandbysTogetherIgnoreClocksThatWereAheadAtTheirStart() {
    runUnderLoad(
        2,
        () -> {
          setClockSkew(14 * MINUTE_MS);
          Roster roster = simulation.getClusterState().getRoster();
          OperatorAction[] actions = new OperatorAction[2];
          for (int domain = 0; domain < actions.length; domain++) {
            int host = roster.getActiveHosts(domain).getLast();
            simulation.cluster.getHost(host).restart();
            simulation.runForMs(5_000);
            actions[domain] = buildSetStandbys(roster, host);
          }
          simulation.faults.sendOperatorChange(actions);
          simulation.runForMs(8_000);
          assertThat(simulation.getClusterState().getRoster().getEpoch()).isOne();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 1_000L);
        });
  }

  @Test
  void hostsThatBecomeStandbysTogetherHaveNotSlewedAwayFromLogTime() {
    runUnderLoad(
        2,
        () -> {
          simulation.workload.stopLoad();
          Roster roster = simulation.getClusterState().getRoster();
          OperatorAction[] actions = new OperatorAction[DOMAIN_COUNT];
          for (int domain = 0; domain < actions.length; domain++) {
            int host = roster.getActiveHosts(domain).getLast();
            simulation.cluster.getHost(host).setClockSkewMs(14 * MINUTE_MS);
            actions[domain] = buildSetStandbys(roster, host);
          }
          simulation.runForMs(1_000);
          // The clocks slew in a pause too, which takes no time to simulate.
          simulation.cluster.getHosts().forEach(SimulatedHost::pause);
          simulation.runForMs(120 * MINUTE_MS);
          simulation.cluster.getHosts().forEach(SimulatedHost::resume);
          simulation.runForMs(6_000);
          simulation.faults.sendOperatorChange(actions);
          simulation.runForMs(8_000);
          assertThat(simulation.getClusterState().getRoster().getEpoch()).isOne();
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 4_000L);
        });
  }

  @Test
  void followersThatTakeOverAfterALongStallCountIt() {
    runUnderLoad(
        3,
        () -> {
          simulation.workload.stopLoad();
          List<SimulatedHost> validators =
              IntStream.range(0, DOMAIN_COUNT).mapToObj(this::findValidator).toList();
          simulation.cluster.getHosts().forEach(SimulatedHost::pause);
          simulation.runForMs(16 * MINUTE_MS);
          simulation.cluster.getHosts().stream()
              .filter(host -> !validators.contains(host))
              .forEach(SimulatedHost::resume);
          simulation.runForMs(6_000);
          assertThat(getLogTimeErrorMs()).isBetween(-1_000L, 0L);
          validators.forEach(SimulatedHost::resume);
          simulation.workload.startLoad(10);
        });
  }

  private void runUnderLoad(int hostsPerDomain, Runnable fault) {
    simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(DOMAIN_COUNT, hostsPerDomain)
                .setParameters(
                    Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
                .build());
    FailureCaseTest.runUnderLoad(simulation, _ -> fault.run());
  }

  private static OperatorAction buildSetStandbys(Roster roster, int host) {
    SetStandbys.Builder standbys =
        SetStandbys.newBuilder()
            .setDomain(roster.getDomain(roster.getDomainOf(host)).getName())
            .addHosts(roster.getHost(host).getName());
    return OperatorAction.newBuilder().setSetStandbys(standbys).build();
  }

  private void restartCluster() {
    simulation.cluster.getHosts().forEach(SimulatedHost::crash);
    simulation.cluster.getHosts().forEach(SimulatedHost::restart);
    simulation.runForMs(8_000);
  }

  private SimulatedHost findValidator(int domain) {
    return simulation.cluster.getHostsOfDomain(domain).stream()
        .filter(host -> host.getHandler(Node.class).getStatus().getValidator())
        .findFirst()
        .orElseThrow();
  }

  private void setClockSkew(long skewMs) {
    simulation.cluster.getHosts().forEach(host -> host.setClockSkewMs(skewMs));
  }

  private long getLogTimeErrorMs() {
    return simulation.getClusterState().getLogTimeMs()
        - simulation.cluster.getScheduler().getWallTimeMs();
  }
}
