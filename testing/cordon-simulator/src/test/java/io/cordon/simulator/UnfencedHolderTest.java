package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Role;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cordon service recover} does not reach one holder, which still takes requests. */
class UnfencedHolderTest {
  private static final long SIGNING_DURATION_MS = 20_000;

  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setDomains(7, 1)
              .setObjects(1, 4)
              .addClientRole(Role.ROLE_BACKUP)
              .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
              .build());

  /** The holder at index 0 is a member, and the one at index 6 a learner. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void fencedMembersGetNoComplaintsWhileOperatorsSignTheAbandonment(int unfencedIndex) {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
          simulation.faultyServices.setFault(
              FaultyServices.Mode.RESULT_PER_HOST, 0, startTimeMs, startTimeMs + 5_000);
          simulation.monitor.setDivergent(0, true);
          simulation.runForMs(20_000);

          AbandonHeights action = prepareAbandonment(unfencedIndex);
          simulation.runForMs(SIGNING_DURATION_MS);
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setAbandonHeights(action).build());
          simulation.runForMs(2_000);

          assertThat(StagedAttack.listSanctionedHosts(simulation)).isEmpty();
          assertThat(simulation.monitor.getLog().getRecords())
              .filteredOn(ManagementRecord::hasOperatorChange)
              .extracting(record -> record.getOperatorChange().getError())
              .containsExactly("");
          simulation.monitor.setDivergent(0, false);
        });
  }

  /** Fences every holder but the one at {@code unfencedIndex}. */
  private AbandonHeights prepareAbandonment(int unfencedIndex) {
    List<Member> holders = Views.listHolders(simulation.getClusterState().getGroup(0));
    List<Integer> hosts =
        holders.stream()
            .filter(holder -> !holder.equals(holders.get(unfencedIndex)))
            .map(Member::getHost)
            .toList();
    RecoveryQueries.queryHosts(simulation, hosts);
    OrderHead head = simulation.getClusterState().getHead(0);
    Map<Integer, HostStatus> statuses = RecoveryQueries.queryHosts(simulation, hosts);
    return ReceiptHeights.planAbandonment(
        simulation.getClusterState().getRoster(),
        UncertifiedOrder.verifyOrder(head, simulation.monitor.getLog().getRecords(), statuses),
        statuses,
        Assumption.TRUSTED_MEMBERS);
  }
}
