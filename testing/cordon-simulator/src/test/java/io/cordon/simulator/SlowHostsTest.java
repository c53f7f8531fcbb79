package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shortage of processor time in more than f of ten domains must not destroy a group of seven. */
class SlowHostsTest {
  private static final int DOMAIN_COUNT = 10;

  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setDomains(DOMAIN_COUNT, 1)
              .setObjects(1, 7)
              .setParameters(FailureCaseTest.PARAMETERS)
              .build());

  @ParameterizedTest
  @ValueSource(ints = {5, DOMAIN_COUNT})
  void overloadOfAtLeastHalfOfTheDomainsConvictsNobody(int slowCount) {
    FailureCaseTest.runUnderLoad(simulation, _ -> overloadHosts(slowCount));

    assertThat(simulation.workload.getFailedCount()).isPositive();
    assertThat(listRemovals()).isEmpty();
    assertThat(simulation.monitor.getLog().getRecords())
        .noneMatch(ManagementRecord::hasPurgatoryChange);
  }

  @Test
  void overloadOfFourDomainsRemovesOnlyMembersThatHaveASubstitute() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          List<Integer> slowHosts = listMemberHosts().subList(0, 4);
          overloadHosts(4);
          assertThat(listRemovals())
              .isNotEmpty()
              .allMatch(removal -> slowHosts.contains(removal.getMember().getHost()));
        });

    assertThat(simulation.monitor.getLog().getRecords())
        .filteredOn(ManagementRecord::hasViewChange)
        .allMatch(record -> record.getViewChange().getView().getMembersCount() == 7);
  }

  @Test
  void aMemberThatNeverVotesAfterAPowerLossLeavesOnlyAfterItsGracePeriod() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          int host = listMemberHosts().getFirst();
          SimulatedNetwork.Filter filter =
              (sender, _, channel, _) -> sender != host || channel != Channel.SUBMISSION;
          simulation.cluster.getNetwork().addFilter(filter);
          simulation.cluster.getHosts().forEach(SimulatedHost::crash);
          simulation.runForMs(4_000);
          simulation.cluster.getHosts().forEach(SimulatedHost::restart);

          simulation.runForMs(FailureCaseTest.PARAMETERS.getGracePeriodMs());
          assertThat(listRemovals()).isEmpty();
          simulation.runForMs(6_000);
          assertThat(listRemovals())
              .extracting(Removal::getCause)
              .containsExactly(Cause.CAUSE_SUBSTITUTED);
          assertThat(listMemberHosts()).doesNotContain(host);
          simulation.cluster.getNetwork().removeFilter(filter);
        });
  }

  /** Delays every computation of {@code slowCount} hosts, members first, for 30 s. */
  private void overloadHosts(int slowCount) {
    List<SimulatedHost> hosts =
        Stream.concat(listMemberHosts().stream(), IntStream.range(0, DOMAIN_COUNT).boxed())
            .distinct()
            .limit(slowCount)
            .map(simulation.cluster::getHost)
            .toList();
    hosts.forEach(host -> host.setComputeLatency(Latency.ofMs(2_000, 3_000)));
    simulation.runForMs(30_000);
    hosts.forEach(SimulatedHost::resetLatencies);
  }

  private List<Integer> listMemberHosts() {
    return simulation.getClusterState().getGroup(0).getView().getMembersList().stream()
        .map(Member::getHost)
        .toList();
  }

  private List<Removal> listRemovals() {
    return simulation.monitor.getLog().getRecords().stream()
        .flatMap(record -> record.getViewChange().getRemovalsList().stream())
        .toList();
  }
}
