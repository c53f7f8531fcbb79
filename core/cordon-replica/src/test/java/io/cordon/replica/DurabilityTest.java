package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.InitialStateSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A signer's disk has everything that a replay of its certified writes needs. */
class DurabilityTest {
  private static final List<Integer> NEW_HOSTS = List.of(4, 5, 6, 7);

  private ReplicaHarness harness;
  private boolean stateFileExists = true;

  @Test
  void membersThatJoinedWithAnEmptyStateKeepTheirWritesWithoutASnapshot() {
    harness = new ReplicaHarness(4);
    NEW_HOSTS.forEach(host -> harness.getHost(host).getSnapshotStorage().setFull(true));
    NEW_HOSTS.forEach(host -> harness.getHost(host).getStateDisk().setFull(true));
    rebuildGroup(Checkpoint.newBuilder().setStateRoot(ObjectState.EMPTY.getRoot()));
    assertWriteSurvivesPowerLoss(NEW_HOSTS);
  }

  @Test
  void membersThatJoinedFromARestoredFileKeepTheirWritesWithoutTheFile() {
    harness = new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> createStateFileSource(), 1);
    rebuildGroup(
        Checkpoint.newBuilder()
            .setStateRoot(TransferTest.INITIAL_STATE.getRoot())
            .setRestored(true));
    assertWriteSurvivesPowerLoss(NEW_HOSTS);
  }

  @Test
  void initialMembersKeepTheirWritesWithoutTheInitialStateFile() {
    harness = TransferTest.createHarness(_ -> stateFileExists);
    assertWriteSurvivesPowerLoss(List.of(0, 1, 2, 3));
  }

  @Test
  void initialMemberServesOnlyOnceItsDownloadedStateIsDurable() {
    stateFileExists = false;
    harness = TransferTest.createHarness(_ -> stateFileExists);
    stateFileExists = true;
    harness.getHost(0).restart();
    harness.getHost(3).getSnapshotStorage().setSyncLatency(Latency.ofMs(500, 500));
    harness.getHost(3).getStateDisk().setSyncLatency(Latency.ofMs(500, 500));
    harness.waitForJoin(3, 20_000);
    assertThat(harness.getHost(3).getSnapshotStorage().getDurableEntries(Table.REPLICA_STATE))
        .hasSize(1);
  }

  /** Replaces all members by candidates that start from {@code checkpoint}, at height 1. */
  private void rebuildGroup(Checkpoint.Builder checkpoint) {
    IntStream.range(0, 4).forEach(host -> harness.getHost(host).crash());
    IntStream.range(0, 4).forEach(harness::removeMember);
    harness.group.entries.add(OrderEntry.newBuilder().setHeight(1).build());
    harness.group.checkpoints.set(
        0, checkpoint.setHeight(1).setOrderHash(harness.group.getHead().getOrderHash()).build());
    NEW_HOSTS.forEach(harness.group::addCandidate);
  }

  private void assertWriteSurvivesPowerLoss(List<Integer> hosts) {
    hosts.forEach(host -> harness.waitForJoin(host, 2_000));
    long count = harness.incrementCounter(hosts.getFirst());
    hosts.stream().map(harness::getHost).forEach(SimulatedHost::crash);
    stateFileExists = false;
    hosts.stream().map(harness::getHost).forEach(SimulatedHost::restart);
    harness.cluster.runForMs(1_000);
    assertThat(harness.log.resignedIds).isEmpty();
    assertThat(harness.incrementCounter(hosts.getFirst())).isEqualTo(count + 1);
  }

  private InitialStateSource createStateFileSource() {
    return InitialStateSource.createFromStates(
        _ -> Optional.of(TransferTest.INITIAL_STATE).filter(_ -> stateFileExists));
  }
}
