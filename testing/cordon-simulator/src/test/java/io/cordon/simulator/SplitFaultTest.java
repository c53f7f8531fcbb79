package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.simulator.SplitCluster.Stage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Injects each fault at each stage of a split, in seven domains with groups of five. */
class SplitFaultTest {
  private static final int MAX_FAULTY = 2;
  private static final int LIAR_DOMAIN = 0;

  private enum Fault {
    /** Two holders stay down until they are replaced. */
    CRASH,
    /** Every holder restarts, and the log goes on. */
    RESTART,
    POWER_LOSS,
    /** With the default copies, f + 1 holders lose their disks. Otherwise q - 1 do. */
    LOST_DISKS,
    /** The members cannot reach the other hosts. */
    PARTITION,
    /** Operators remove a holder, which ends the epoch. */
    HOST_REMOVAL,
    EXCLUSION,
    FREEZE
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                Stream.of(Stage.values())
                    .map(
                        stage ->
                            Arguments.of(fault, stage, (fault.ordinal() + stage.ordinal()) % 2)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void theSplitFinishesAndNoWriteIsLost(Fault fault, Stage stage, int copyCount) {
    SplitCluster cluster =
        new SplitCluster(
            SplitCluster.createBuilder(7, 5, copyCount),
            List.of(LIAR_DOMAIN),
            List.of("wrong-reply"));
    cluster.runSteps(
        () -> {
          cluster.splitUntil(stage);
          injectFault(cluster, fault);
        });
    assertThat(cluster.getState().getShardCount()).isEqualTo(2);
  }

  @Test
  void theParentKeepsTheStateOfAChildThatCannotStart() {
    SplitCluster cluster = new SplitCluster(SplitCluster.createBuilder(7, 5, 0));
    cluster.runSteps(cluster::splitWithStalledChild);
    assertThat(cluster.listFailures(0))
        .anyMatch(failure -> failure.object() == SplitCluster.MOVED_OBJECT);
  }

  /** The group needs every domain, so its vacancy remains until operators lower its size. */
  @Test
  void aShardSplitsAlthoughNoDomainCanFillItsVacancy() {
    SplitCluster cluster =
        new SplitCluster(
            SplitCluster.createBuilder(4, 4, 0), List.of(LIAR_DOMAIN), List.of("wrong-reply"));
    cluster.runSteps(
        () -> {
          injectFault(cluster, Fault.EXCLUSION);
          cluster.splitUntil(Stage.SETTLED);
        });
  }

  /** The restored state is empty, so only the writes after the restore must read back. */
  @ParameterizedTest
  @EnumSource
  void operatorsRestoreShardsThatHaveLostAllCopies(Stage stage) {
    SplitCluster cluster = new SplitCluster(SplitCluster.createBuilder(4, 4, 0));

    cluster.runSteps(
        () -> {
          cluster.splitUntil(stage);
          long logTimeMs = cluster.getState().getLogTimeMs();
          cluster.eraseAndRestoreShards();
          assertThat(cluster.getState().getGlobalState().getDiscardTimeMs())
              .isGreaterThan(logTimeMs);
        });
    assertThat(cluster.getState().getShardCount()).isEqualTo(2);
  }

  private static void injectFault(SplitCluster cluster, Fault fault) {
    Simulation simulation = cluster.simulation;
    List<SimulatedHost> holders = cluster.listHolders(SplitCluster.PARENT);
    switch (fault) {
      case CRASH -> {
        holders.subList(0, MAX_FAULTY).forEach(SimulatedHost::crash);
        simulation.endFaults();
        simulation.waitUntilServing("the crash", /* outage= */ true);
        simulation.waitForSplits();
        holders.subList(0, MAX_FAULTY).forEach(SimulatedHost::restart);
      }
      case RESTART -> holders.forEach(SimulatedHost::restart);
      case POWER_LOSS -> {
        simulation.cluster.getHosts().forEach(SimulatedHost::crash);
        simulation.runForMs(2_000);
        simulation.cluster.getHosts().forEach(SimulatedHost::restart);
      }
      case LOST_DISKS -> {
        holders.subList(0, MAX_FAULTY + 1).forEach(SimulatedHost::eraseDisk);
        holders.forEach(SimulatedHost::restart);
      }
      case PARTITION -> {
        simulation
            .cluster
            .getNetwork()
            .partition(holders.stream().limit(5).map(SimulatedHost::getIndex).toList());
        simulation.runForMs(8_000);
        simulation.cluster.getNetwork().removePartitions();
      }
      case HOST_REMOVAL -> removeHost(cluster, holders.getFirst().getIndex());
      case EXCLUSION -> {
        simulation.compromiseDomain(LIAR_DOMAIN);
        StagedAttack.waitUntil(
            simulation, () -> !cluster.getState().getRoster().isActiveDomain(LIAR_DOMAIN), 30_000);
      }
      case FREEZE -> {
        cluster.applyActions(
            OperatorAction.newBuilder().setFreezeObject(SplitCluster.MOVED_OBJECT));
        simulation.runForMs(8_000);
        cluster.applyActions(
            OperatorAction.newBuilder().setUnfreezeObject(SplitCluster.MOVED_OBJECT));
      }
    }
  }

  /** The log refuses the removal while the child has no quorum, so operators repeat it. */
  private static void removeHost(SplitCluster cluster, int host) {
    OperatorAction action =
        OperatorAction.newBuilder()
            .setRemoveHost(cluster.getState().getRoster().getHost(host).getName())
            .build();
    cluster.simulation.applyOperatorChange(action);
    if (cluster.getState().getRoster().isActiveHost(host)) {
      cluster.waitForStage(Stage.JOINED);
      cluster.simulation.applyOperatorChange(action);
    }
    assertThat(cluster.getState().getRoster().isActiveHost(host)).isFalse();
  }
}
