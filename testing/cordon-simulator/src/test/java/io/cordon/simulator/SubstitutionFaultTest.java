package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults and lies of a founding member, whose id has no binding, after its substitution. One shard
 * has 5 members and 2 learners.
 */
class SubstitutionFaultTest {
  enum Disk {
    KEPT,
    OLD,
    EMPTY
  }

  @ParameterizedTest
  @EnumSource
  void aSubstitutedMemberRestartsAndReturns(Disk disk) {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(7, 5), IntStream.empty());
    cluster.runSteps(
        () -> {
          SimulatedHost host = cluster.getHost(0);
          long replicaId = findMember(cluster).getReplicaId();
          SimulatedHost.DiskImage oldDisk = host.copyDisk();
          cluster.simulation.runForMs(3_000);
          host.crash();
          cluster.waitUntil("the substitution", () -> !isMember(cluster), 1_500);
          assertThat(Views.findCompleteLearner(cluster.getGroup(), replicaId)).isNotNull();

          switch (disk) {
            case KEPT -> {}
            case OLD -> host.restoreDisk(oldDisk);
            case EMPTY -> host.eraseDisk();
          }
          host.restart();
          cluster.waitUntil("the return", () -> isMember(cluster), 15_000);

          cluster.assertNoFailureSince(0);
          if (disk != Disk.OLD) {
            assertThat(findMember(cluster).getReplicaId() == replicaId)
                .as("the id stays")
                .isEqualTo(disk == Disk.KEPT);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatSubstitutesItselfAndLiesIsExcluded(boolean returnsFirst) {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(7, 5), IntStream.of(0));
    cluster.runSteps(
        () -> {
          cluster.simulation.runForMs(3_000);
          cluster.payloadEditor =
              payload -> payload.addHostReportsBuilder().setHost(0).setUnresponsive(true);
          cluster.waitUntil("the substitution", () -> !isMember(cluster), 1_500);
          if (returnsFirst) {
            cluster.payloadEditor = _ -> {};
            cluster.waitUntil("the return", () -> isMember(cluster), 15_000);
          }

          cluster.payloadEditor = SubstitutionFaultTest::forgeRoots;

          cluster.waitUntil(
              "the exclusion",
              () -> cluster.simulation.getClusterState().getRoster().getDomain(0).hasExclusion(),
              4_000);
          cluster.assertNoFailureSince(0);
        });
  }

  private static void forgeRoots(Payload.Builder payload) {
    payload
        .getCheckpointReportsBuilderList()
        .forEach(
            report ->
                report.setStateRoot(Digests.computeDigest(Purpose.RESULT, report.getStateRoot())));
  }

  private static boolean isMember(RankedCluster cluster) {
    return cluster.listMemberDomains().contains(0);
  }

  private static Member findMember(RankedCluster cluster) {
    return Views.findByHost(cluster.getGroup().getView().getMembersList(), 0);
  }
}
