package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard in ten domains, at a rate at which its proposer rotates. Every receipt is checked. */
class RotatingProposerTest {
  private static final int REQUESTS_PER_SECOND = 800;
  private static final int HOSTILE_DOMAIN_COUNT = 3;

  @Test
  void everyHolderProposesAndARoundHasAtMostTwoBatches() {
    runUnderLoad(
        List.of(),
        simulation -> {
          long firstHeight = simulation.getClusterState().getHead(0).getHeight();
          long firstCommitIndex = simulation.getClusterState().getCommitIndex();
          simulation.runForMs(4_000);

          assertThat(simulation.getClusterState().getHead(0).getHeight() - firstHeight)
              .isLessThan(2 * (simulation.getClusterState().getCommitIndex() - firstCommitIndex));
          assertThat(simulation.getClusterState().getGroup(0).getCandidatesList())
              .isNotEmpty()
              .allMatch(learner -> getMetric(simulation, learner, "replica_receipts") > 0);
        });
  }

  @Test
  void aBusyHolderProposesLittle() {
    runUnderLoad(
        List.of(),
        simulation -> {
          Member member = simulation.getClusterState().getGroup(0).getView().getMembers(0);
          simulation.cluster.getHost(member.getHost()).setBusyPercent(90);
          simulation.runForMs(5_000);
          long firstCount = getMetric(simulation, member, "replica_receipts");
          simulation.runForMs(3_000);

          assertThat(getMetric(simulation, member, "replica_receipts") - firstCount)
              .isLessThan(3 * REQUESTS_PER_SECOND / 20);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "withhold-replies"})
  void hostileProposersFailNoRequest(String behavior) {
    runUnderLoad(
        List.of(behavior),
        simulation -> {
          compromiseDomains(simulation);
          simulation.runForMs(4_000);
        });
  }

  @Test
  void liarsAreExcluded() {
    runUnderLoad(
        List.of("wrong-reply"),
        simulation -> {
          compromiseDomains(simulation);
          simulation.runForMs(3_000);

          assertThat(simulation.getClusterState().getRoster().getActiveDomains())
              .hasSize(10 - HOSTILE_DOMAIN_COUNT);
        });
  }

  private static void compromiseDomains(Simulation simulation) {
    listHostileDomains().forEach(simulation::compromiseDomain);
  }

  private static List<Integer> listHostileDomains() {
    return List.of(7, 8, 9);
  }

  private static long getMetric(Simulation simulation, Member member, String name) {
    return simulation
        .cluster
        .getHost(member.getHost())
        .getEnvironment()
        .getMetrics()
        .getValue(name);
  }

  private static void runUnderLoad(List<String> behaviors, Consumer<Simulation> steps) {
    CoreLogging.disableLogging();
    TestCluster cluster =
        TestCluster.newBuilder().setDomains(10, 1).setObjects(4, 7).setShardCount(1).build();
    List<Integer> hostileDomains = behaviors.isEmpty() ? List.of() : listHostileDomains();
    Simulation simulation =
        new Simulation(
            new Scenario(
                1, cluster, 0, List.of(), 0, 0, hostileDomains, behaviors, /* outage= */ true),
            TraceOptions.SILENT);

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(REQUESTS_PER_SECOND);
              simulation.runForMs(2_500);
              steps.accept(simulation);
              simulation.workload.stopLoad();
              simulation.runForMs(5_000);
              simulation.monitor.checkFinalState();
            });

    assertThat(result.failure()).isNull();
    assertThat(simulation.workload.getFailedCount()).isZero();
  }
}
