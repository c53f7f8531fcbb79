package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.runtime.Channel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve domains of four hosts are in four sites, and hold four shards with groups of seven. */
class SiteLossTest {
  private static final int DOMAIN_COUNT = 12;
  private static final int SITE_COUNT = 4;
  private static final long WINDOW_MS = 20_000;

  /** What the hosts sent to other hosts in one period. A connection is a pair of hosts. */
  private static final class Traffic implements SimulatedNetwork.Filter {
    final Set<Set<Integer>> connections = new HashSet<>();
    long messageCount;
    long byteCount;
    long endorsementMessageCount;

    @Override
    public boolean acceptMessage(int sender, int receiver, Channel channel, ByteString message) {
      if (sender != receiver) {
        connections.add(Set.of(sender, receiver));
        messageCount++;
        endorsementMessageCount += channel == Channel.ENDORSEMENT ? 1 : 0;
        byteCount += message.size();
      }
      return true;
    }
  }

  private final SplitCluster cluster =
      new SplitCluster(
          TestCluster.newBuilder()
              .setDomains(DOMAIN_COUNT, 4)
              .setSiteCount(SITE_COUNT)
              .setObjects(40, 7)
              .setShardCount(4)
              .setServiceRevision(PrescriptionService.REVISION)
              .setParameters(FailureCaseTest.PARAMETERS));
  private final Simulation simulation = cluster.simulation;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossAndReturnOfASiteFailNoRequestAndSanctionNoOtherHost(boolean erasesDisks) {
    List<SimulatedHost> lostHosts = listHosts(domain -> domain % SITE_COUNT == 1);
    cluster.runSteps(
        () -> {
          lostHosts.forEach(erasesDisks ? SimulatedHost::eraseDisk : SimulatedHost::crash);
          simulation.endFaults();
          simulation.runForMs(WINDOW_MS);
          assertThat(simulation.monitor.getRecoveryChecker().findProblem()).isNull();
          lostHosts.forEach(SimulatedHost::restart);
          simulation.waitUntilServing("the return", /* outage= */ false);
          simulation.waitForPlacement();
          simulation.runForMs(5_000);
        });
    assertThat(cluster.listFailures(0)).isEmpty();
    assertThat(StagedAttack.listSanctionedHosts(simulation))
        .isSubsetOf(lostHosts.stream().map(SimulatedHost::getIndex).toList());
  }

  /**
   * Each lost standby or copy may cause one new connection to each domain. The divisor 12 selects
   * one domain, and 4 one site. The states are small, so transfers add few bytes.
   */
  @ParameterizedTest
  @ValueSource(ints = {DOMAIN_COUNT, SITE_COUNT})
  void aLossAddsLittleTraffic(int domainDivisor) {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> lostHosts = listHosts(domain -> domain % domainDivisor == 1);
          Traffic before = measureTraffic();
          long lostRoleCount =
              lostHosts.stream().mapToLong(host -> countRoles(host.getIndex())).sum();
          lostHosts.forEach(SimulatedHost::crash);
          Traffic after = measureTraffic();
          after.connections.removeAll(before.connections);
          System.out.printf(
              "%d lost hosts: messages %d to %d, bytes %d to %d, connections %d and %d new%n",
              lostHosts.size(),
              before.messageCount,
              after.messageCount,
              before.byteCount,
              after.byteCount,
              before.connections.size(),
              after.connections.size());

          assertThat(after.messageCount).isLessThan(before.messageCount * 11 / 10);
          assertThat(after.byteCount).isLessThan(before.byteCount * 11 / 10);
          assertThat(after.endorsementMessageCount).as("messages of endorsers").isZero();
          assertThat((long) after.connections.size())
              .as("new connections")
              .isLessThanOrEqualTo(lostRoleCount * DOMAIN_COUNT);
          lostHosts.forEach(SimulatedHost::restart);
        });
  }

  private long countRoles(int host) {
    return cluster.getState().getPlacedShards(host).cardinality()
        + (cluster.getState().getRoster().isStandby(host) ? 1L : 0L);
  }

  private Traffic measureTraffic() {
    Traffic traffic = new Traffic();
    simulation.cluster.getNetwork().addFilter(traffic);
    simulation.runForMs(WINDOW_MS);
    simulation.cluster.getNetwork().removeFilter(traffic);
    return traffic;
  }

  private List<SimulatedHost> listHosts(IntPredicate domainFilter) {
    return simulation.cluster.getHosts().stream()
        .filter(host -> domainFilter.test(host.getDomain()))
        .toList();
  }
}
