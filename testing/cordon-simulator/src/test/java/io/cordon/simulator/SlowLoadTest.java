package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.ManagementRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard of 7 members and 4 learners, in 13 domains. Some hosts load its state slowly. */
class SlowLoadTest {
  private final RankedCluster cluster =
      new RankedCluster(RankedCluster.createBuilder(13, 7), IntStream.empty());
  private final Simulation simulation = cluster.simulation;

  /** The group lacks a quorum of loaded members for three grace periods. */
  @Test
  void aNewClusterWhoseHostsLoadForOverAMinuteSanctionsNobodyAndAddsNoCopy() {
    List<SimulatedHost> slowHosts = IntStream.of(0, 2, 4, 8).mapToObj(cluster::getHost).toList();
    RunResult result =
        simulation.runScenario(
            () -> {
              slowHosts.forEach(host -> host.setComputeLatency(Latency.ofMs(25_000, 25_000)));
              simulation.cluster.startAll(simulation::createHandler);
              simulation.runForMs(1_000);
              int firstRecord = listRecords().size();
              simulation.workload.startLoad(5);
              simulation.runForMs(65_000);
              slowHosts.forEach(SimulatedHost::resetLatencies);
              simulation.waitUntilServing("the start", /* outage= */ false);
              assertNoSanctionAndNoNewCopy(firstRecord);
            });
    assertThat(result.failure()).isNull();
  }

  @Test
  void membersThatAreSaturatedForHalfAMinuteAreOnlySubstituted() {
    List<SimulatedHost> slowHosts = IntStream.of(0, 2, 4).mapToObj(cluster::getHost).toList();
    cluster.runSteps(
        () -> {
          int firstRecord = listRecords().size();
          slowHosts.getFirst().setComputeLatency(Latency.ofMs(20_000, 20_000));
          simulation.runForMs(20_000);
          slowHosts.forEach(host -> host.setComputeLatency(Latency.ofMs(8_000, 8_000)));
          simulation.runForMs(10_000);
          slowHosts.forEach(SimulatedHost::resetLatencies);
          cluster.assertNoFailureSince(0);
          assertNoSanctionAndNoNewCopy(firstRecord);
        });
  }

  private void assertNoSanctionAndNoNewCopy(int firstRecord) {
    assertThat(StagedAttack.listSanctionedHosts(simulation)).as("hosts in purgatory").isEmpty();
    assertThat(listRecords().subList(firstRecord, listRecords().size()))
        .filteredOn(ManagementRecord::hasCandidateChange)
        .map(record -> record.getCandidateChange().getCandidate().getDomain())
        .as("domains of new learners")
        .allMatch(domain -> domain < 11);
  }

  private List<ManagementRecord> listRecords() {
    return simulation.monitor.getLog().getRecords();
  }
}
