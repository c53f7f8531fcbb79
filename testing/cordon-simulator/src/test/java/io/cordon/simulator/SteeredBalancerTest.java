package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Removal;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * An attacker with a client key wants all of domain 0's copies on host 2, and so loads an object of
 * host 1. A suspicion timeout of 1 s shortens the load history to 15 s.
 */
class SteeredBalancerTest {
  private static final int OBJECT_COUNT = 6;

  private final RankedCluster cluster =
      new RankedCluster(
          TestCluster.newBuilder()
              .setDomains(5, 3)
              .setObjects(OBJECT_COUNT, 4)
              .setCapacity(12)
              // Objects with different pins have no copysets.
              .customizeGenesis(genesis -> genesis.getObjectsBuilder(0).addPinnedDomains(0))
              .setServiceRevision(PrescriptionService.REVISION)
              .setParameters(
                  RankedCluster.PARAMETERS.toBuilder().setSuspicionTimeoutMs(1_000).build()),
          IntStream.empty());

  @Test
  void aSteeringLoadFailsNoRequestChangesNoDomainAndOverfillsNoHost() {
    cluster.runSteps(
        () -> {
          long startMs = cluster.getTimeMs();
          List<List<Integer>> initialDomains = listDomains();
          int hotObject = getObjects(1).nextSetBit(0);
          while (cluster.getTimeMs() < startMs + 18_000) {
            IntStream.range(0, 10).forEach(_ -> cluster.simulation.workload.probeObject(hotObject));
            cluster.simulation.runForMs(50);
            assertThat(listDomains()).isEqualTo(initialDomains);
          }

          assertThat(getObjects(2).cardinality())
              .as("copies of host 2, whose share is 3")
              .isEqualTo(4);
          cluster.assertNoFailureSince(startMs);
          List<ManagementRecord> records = cluster.simulation.monitor.getLog().getRecords();
          assertThat(records)
              .flatExtracting(record -> record.getViewChange().getRemovalsList())
              .extracting(Removal::getCause)
              .containsOnly(Cause.CAUSE_DISPLACED);
          assertThat(records).noneMatch(ManagementRecord::hasPurgatoryChange);
        });
  }

  private BitSet getObjects(int host) {
    return cluster.simulation.getClusterState().getPlacedShards(host);
  }

  /** Returns the domains of each object's members, and of its holders. */
  private List<List<Integer>> listDomains() {
    return IntStream.range(0, OBJECT_COUNT)
        .mapToObj(cluster.simulation.getClusterState()::getGroup)
        .flatMap(group -> Stream.of(group.getView().getMembersList(), Views.listHolders(group)))
        .map(replicas -> replicas.stream().map(Member::getDomain).sorted().toList())
        .toList();
  }
}
