package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.FreezeCoverage;
import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.simulator.SplitCluster.Stage;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The service fails on the object that moves, which stops its whole shard. */
class StoppedShardTest {
  private final SplitCluster cluster = new SplitCluster(SplitCluster.createBuilder(7, 5, 0));
  private final Simulation simulation = cluster.simulation;

  @Test
  void aStoppedShardSplitsOnlyAfterItsRecovery() {
    cluster.runSteps(
        () -> {
          failMovedObject();
          simulation.requestSplit(SplitCluster.MOVED_OBJECT);
          simulation.runForMs(10_000);
          assertThat(cluster.getState().getShardCount()).isOne();
          recoverShard(SplitCluster.PARENT);
        });
    assertThat(cluster.getState().getShardCount()).isEqualTo(2);
  }

  /** The writes that the parent confirms meanwhile are read back in the end. */
  @Test
  void theParentServesWhileItsUnsettledChildIsStopped() {
    cluster.runSteps(
        () -> {
          cluster.splitUntil(Stage.CREATED);
          long startMs = cluster.getTimeMs();
          failMovedObject();
          simulation.runForMs(120_000);
          assertThat(cluster.listFailures(startMs))
              .extracting(Workload.Completion::object)
              .containsOnly(SplitCluster.MOVED_OBJECT);
          recoverShard(SplitCluster.CHILD);
        });
  }

  @Test
  void theParentServesWhileItsUnsettledChildIsFrozen() {
    cluster.runSteps(
        () -> {
          cluster.splitUntil(Stage.CREATED);
          long startMs = cluster.getTimeMs();
          cluster.applyActions(
              OperatorAction.newBuilder().setFreezeObject(SplitCluster.MOVED_OBJECT));
          simulation.runForMs(120_000);
          assertThat(cluster.listFailures(startMs))
              .extracting(Workload.Completion::object)
              .containsOnly(SplitCluster.MOVED_OBJECT);
          cluster.applyActions(
              OperatorAction.newBuilder().setUnfreezeObject(SplitCluster.MOVED_OBJECT));
        });
  }

  private void failMovedObject() {
    long startTimeMs = cluster.getState().getLogTimeMs() + 1;
    simulation.faultyServices.setFault(
        FaultyServices.Mode.OUT_OF_MEMORY,
        SplitCluster.MOVED_OBJECT,
        startTimeMs,
        startTimeMs + 5_000);
    simulation.workload.probeObject(SplitCluster.MOVED_OBJECT);
    simulation.runForMs(6_000);
  }

  /** Follows {@code cordon service recover}. */
  private void recoverShard(int shard) {
    cluster.applyActions(OperatorAction.newBuilder().setFreezeObject(SplitCluster.MOVED_OBJECT));
    simulation.runForMs(300);
    List<Integer> hosts =
        simulation.cluster.getHosts().stream().map(SimulatedHost::getIndex).toList();
    RecoveryQueries.queryHosts(simulation, hosts, shard);
    Map<Integer, HostStatus> statuses = RecoveryQueries.queryHosts(simulation, hosts, shard);
    LocalClusterState state = cluster.getState();
    List<ManagementRecord> history = simulation.monitor.getLog().getRecords();
    AbandonHeights action =
        ReceiptHeights.planFrozenAbandonment(
            state.getRoster(),
            UncertifiedOrder.verifyOrder(state.getHead(shard), history, statuses),
            statuses,
            new FreezeCoverage(
                FrozenShards.getFreezeId(state.getGlobalState(), shard),
                state.getRoster(),
                state.getHead(shard),
                history,
                statuses),
            Assumption.NONE);
    cluster.applyActions(OperatorAction.newBuilder().setAbandonHeights(action));
  }
}
