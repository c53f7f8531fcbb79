package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.ReceiptHeights;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HostQuery;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.View;
import io.cordon.replica.RequestSummary;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The simulation checks that no host crashes, no domain is excluded and no certified write is lost.
 */
class ServiceFaultTest {
  private final TestCluster keys =
      TestCluster.newBuilder()
          .setDomains(5, 1)
          .setObjects(2, 4)
          .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
          .build();
  private final Simulation simulation =
      new Simulation(
          new Scenario(1, keys, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
          TraceOptions.SILENT);

  @ParameterizedTest
  @EnumSource
  void aFailingServiceStopsOneObjectUntilOperatorsAbandonItsLastHeights(FaultyServices.Mode mode) {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
          simulation.faultyServices.setFault(mode, 0, startTimeMs, startTimeMs + 5_000);
          simulation.monitor.setDivergent(0, mode != FaultyServices.Mode.OUT_OF_MEMORY);
          simulation.runForMs(3_000);
          simulation.cluster.getHost(4).restart();
          simulation.runForMs(22_000);
          assertThat(simulation.workload.getCompletions())
              .filteredOn(completion -> completion.object() == 1)
              .isNotEmpty()
              .allMatch(Workload.Completion::certified);

          View view = simulation.getClusterState().getGroup(0).getView();
          long headHeight = simulation.getClusterState().getHead(0).getHeight();
          simulation.runForMs(1_000);
          Map<Integer, HostStatus> statuses = queryMembers(view);
          assertThat(statuses.values())
              .hasSize(view.getMembersCount())
              .noneMatch(status -> status.getReplicas(0).getServing());
          Node member =
              simulation.cluster.getHost(view.getMembers(0).getHost()).getHandler(Node.class);
          RequestSummary requests = member.createOverview().requests();
          assertThat(requests.failedCount()).isGreaterThan(requests.requestCount() / 2);
          // With a vacancy, one result of four could have a receipt, so operators trust the
          // members.
          int signerCount =
              view.getMembersCount() < view.getReplicaCount()
                  ? Views.getQuorum(view)
                  : ReceiptHeights.countCorrectSigners(view);
          long lastHeight =
              ReceiptHeights.findLastPossibleHeight(view, statuses, headHeight, signerCount);
          abandonHeights(0, lastHeight + 1);
          assertThat(getLastChangeError()).isEmpty();
          simulation.monitor.setDivergent(0, false);
        });
  }

  @Test
  void aCertifiedHeightCannotBeAbandoned() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          abandonHeights(
              0,
              simulation.getClusterState().getGroup(0).getCheckpointsList().getLast().getHeight());
          assertThat(getLastChangeError()).contains("is certified up to height");
        });
  }

  private void abandonHeights(int object, long firstHeight) {
    simulation.faults.sendOperatorChange(
        OperatorAction.newBuilder()
            .setAbandonHeights(
                AbandonHeights.newBuilder().setObject(object).setFirstHeight(firstHeight))
            .build());
    simulation.runForMs(2_000);
  }

  private String getLastChangeError() {
    return simulation.monitor.getLog().getRecords().stream()
        .filter(ManagementRecord::hasOperatorChange)
        .toList()
        .getLast()
        .getOperatorChange()
        .getError();
  }

  private Map<Integer, HostStatus> queryMembers(View view) {
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    ClientMessage query =
        ClientMessage.newBuilder()
            .setHostQuery(HostQuery.newBuilder().setObject(view.getObject()))
            .build();
    for (Member member : view.getMembersList()) {
      simulation
          .cluster
          .getNetwork()
          .connectClient(
              member.getHost(),
              reply ->
                  statuses.put(
                      member.getHost(),
                      Messages.parseTrusted(ManagerMessage.parser(), reply).getHostStatus()),
              () -> {})
          .sendToHost(query.toByteString());
    }
    simulation.runForMs(250);
    return statuses;
  }
}
