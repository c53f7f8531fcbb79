package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.RequestSummary;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The simulation checks that no host crashes, no domain is excluded and no certified write is lost.
 */
class ServiceFaultTest {
  private TestCluster keys;
  private Simulation simulation = createSimulation(Limits.DEFAULT_PARAMETERS.toBuilder());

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
          queryMembers(view);
          OrderHead head = simulation.getClusterState().getHead(0);
          simulation.runForMs(1_000);
          Map<Integer, HostStatus> statuses = queryMembers(view);
          assertThat(statuses.values())
              .hasSize(view.getMembersCount())
              .noneMatch(status -> status.getReplicas(0).getServing());
          Node member =
              simulation.cluster.getHost(view.getMembers(0).getHost()).getHandler(Node.class);
          RequestSummary requests = member.createOverview().requests();
          assertThat(requests.failedCount()).isGreaterThan(requests.requestCount() / 2);
          // With a vacancy or a restart, one result of four could have a receipt.
          Assumption assumption =
              mode == FaultyServices.Mode.RESULT_PER_HOST
                      || mode == FaultyServices.Mode.RESULT_PER_CALL
                  ? Assumption.TRUSTED_MEMBERS
                  : Assumption.NONE;
          submitAbandonment(planAbandonment(head, statuses, assumption));
          assertThat(getLastChangeError()).isEmpty();
          simulation.monitor.setDivergent(0, false);
        });
  }

  @Test
  void endorsersFollowTheAbandonmentOfAFailedObject() {
    simulation = createSimulation(Limits.DEFAULT_PARAMETERS.toBuilder(), 10, 3);
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          submitAbandonment(injectFaultAndPrepareChange(25_000, Assumption.UNCAPTURED));
          assertThat(getLastChangeError()).isEmpty();
        });
  }

  @Test
  void aCertifiedHeightCannotBeAbandoned() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          submitAbandonment(
              AbandonHeights.newBuilder().setFirstHeight(getCertifiedHeight()).build());
          assertThat(getLastChangeError()).contains("is certified up to height");
        });
  }

  /**
   * The long checkpoint interval keeps the heights uncertified until the change is submitted. The
   * command fences every copy. A learner that it misses becomes a member, which voids the change.
   */
  @ParameterizedTest
  @CsvSource({"true, ''", "false, .*with members that are not fenced.*"})
  void anObjectThatRecoversBeforeTheChangeIsSubmittedLosesNoWriteWithAReceipt(
      boolean fencesLearners, String errorPattern) {
    // A restart of more than f domains would change the view, which invalidates the change.
    simulation =
        createSimulation(
            Limits.DEFAULT_PARAMETERS.toBuilder().setCheckpointIntervalMs(10_000), 13, 4);
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          waitForCheckpoint();
          AbandonHeights action = injectFaultAndPrepareChange(1_500, Assumption.UNCAPTURED);
          if (fencesLearners) {
            List<Member> learners = simulation.getClusterState().getGroup(0).getCandidatesList();
            RecoveryQueries.queryHosts(simulation, learners.stream().map(Member::getHost).toList());
          }
          simulation.faultyServices.clearFault();
          restartMembers();
          simulation.runForMs(5_000);
          submitAbandonment(action);
          assertThat(getLastChangeError()).matches(errorPattern);
        });
  }

  @Test
  void aChangeFromBeforeARestartOfMoreThanFDomainsIsRefusedAndLosesNoWrite() {
    simulation =
        createSimulation(Limits.DEFAULT_PARAMETERS.toBuilder().setCheckpointIntervalMs(10_000));
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          waitForCheckpoint();
          AbandonHeights action = prepareChangeAndEndFault(Assumption.NONE);
          simulation.runForMs(5_000);
          submitAbandonment(action);
          assertThat(getLastChangeError()).contains("may have new receipts");
        });
  }

  @Test
  void heightsWithAReceiptAreKeptIfTheirReplayFails() {
    simulation =
        createSimulation(Limits.DEFAULT_PARAMETERS.toBuilder().setCheckpointIntervalMs(10_000));
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          waitForCheckpoint();
          simulation.runForMs(500);
          long startTimeMs = simulation.getClusterState().getLogTimeMs();
          runWithRequest(2_000);
          long signedHeight = simulation.getClusterState().getHead(0).getHeight();
          simulation.runForMs(500);
          simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, startTimeMs + 2_000);
          restartMembers();
          simulation.runForMs(3_000);
          View view = simulation.getClusterState().getGroup(0).getView();
          queryMembers(view);
          OrderHead head = simulation.getClusterState().getHead(0);
          Map<Integer, HostStatus> statuses = queryMembers(view);

          assertThat(planAbandonment(head, statuses, Assumption.TRUSTED_MEMBERS).getFirstHeight())
              .isLessThanOrEqualTo(signedHeight);
          assertThat(planAbandonment(head, statuses, Assumption.NONE).getFirstHeight())
              .isGreaterThan(signedHeight);
          simulation.faultyServices.clearFault();
          restartMembers();
        });
  }

  @Test
  void aLaterCheckpointClearsTheFenceAndInvalidatesTheChange() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          AbandonHeights action = prepareChangeAndEndFault(Assumption.NONE);
          waitForCheckpoint();
          submitAbandonment(action);
          assertThat(getLastChangeError()).contains("certified");
        });
  }

  @Test
  void aChangeForAnotherViewOrAnEarlierCheckpointIsRefused() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          AbandonHeights action = injectFaultAndPrepareChange(25_000, Assumption.NONE);
          submitAbandonment(
              action.toBuilder().setExpectedView(action.getExpectedView() + 1).build());
          assertThat(getLastChangeError()).contains("may have new receipts");
          submitAbandonment(
              action.toBuilder()
                  .setExpectedCertifiedHeight(action.getExpectedCertifiedHeight() - 1)
                  .build());
          assertThat(getLastChangeError()).contains("may have new receipts");
          submitAbandonment(action);
          assertThat(getLastChangeError()).isEmpty();
        });
  }

  /** A downtime of 10 s convicts the members, so that their copies are retired or take new ids. */
  @ParameterizedTest
  @CsvSource({"0, 4, 4", "10000, 4, 2", "0, 0, 4", "10000, 0, 4"})
  void restartedMembersStillRuleOutAReceipt(
      long downtimeMs, int copyCount, int expectedMemberCount) {
    simulation =
        createSimulation(
            Limits.DEFAULT_PARAMETERS.toBuilder().setPurgatoryMs(4_000).setCopyCount(copyCount),
            7,
            4);
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.runForMs(20_000);
          View view = simulation.getClusterState().getGroup(0).getView();
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
          simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, startTimeMs + 5_000);
          simulation.runForMs(5_000);

          List<SimulatedHost> hosts =
              view.getMembersList().subList(0, 2).stream()
                  .map(member -> simulation.cluster.getHost(member.getHost()))
                  .toList();
          hosts.forEach(SimulatedHost::crash);
          simulation.runForMs(downtimeMs);
          hosts.forEach(SimulatedHost::restart);
          simulation.runForMs(10_000);
          assertThat(simulation.getClusterState().getGroup(0).getView().getMembersCount())
              .isEqualTo(expectedMemberCount);

          submitAbandonment(copyCount == 4 ? prepareChange(view) : prepareChangeWithAllHosts());
          assertThat(getLastChangeError()).isEmpty();
        });
  }

  @Test
  void aReceiptIsKeptAfterTheGroupHasDroppedItsSigners() {
    simulation =
        createSimulation(
            Limits.DEFAULT_PARAMETERS.toBuilder().setCheckpointIntervalMs(10_000), 5, 5);
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          waitForCheckpoint();
          View view = simulation.getClusterState().getGroup(0).getView();
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 2_000;
          simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, startTimeMs + 4_000);
          simulation.faultyServices.setHostStartTimeMs(
              view.getMembers(0).getHost(), startTimeMs - 1_500);
          runWithRequest(1_500);
          long signedHeight = simulation.getClusterState().getHead(0).getHeight();
          simulation.runForMs(3_000);

          OperatorAction.Builder shrink = OperatorAction.newBuilder();
          shrink.getSetReplicaCountBuilder().setReplicaCount(3);
          simulation.faults.sendOperatorChange(shrink.build());
          simulation.runForMs(2_000);
          assertThat(simulation.getClusterState().getGroup(0).getView().getMembersList())
              .hasSize(3)
              .contains(view.getMembers(0));

          AbandonHeights action = prepareChange(view);
          assertThat(action.getFirstHeight()).isGreaterThan(signedHeight);
          submitAbandonment(action);
          assertThat(getLastChangeError()).isEmpty();
          simulation.faultyServices.clearFault();
          simulation.cluster.getHost(view.getMembers(0).getHost()).restart();
        });
  }

  /**
   * The learner has the members displaced, because they cannot report. The command asks former
   * members too.
   */
  @Test
  void displacedDivergentMembersStillRuleOutAReceipt() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long divergentHeight = injectDivergence();
          restartMembers();
          simulation.runForMs(20_000);
          endDivergence(prepareChangeWithAllHosts(), divergentHeight);
        });
  }

  @Test
  void divergentMembersStillRuleOutAReceiptAfterAReplayWithOtherResults() {
    simulation =
        createSimulation(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(Attack.NO_LEARNERS));
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long divergentHeight = injectDivergence();
          restartMembers();
          simulation.runForMs(20_000);
          endDivergence(
              prepareChange(simulation.getClusterState().getGroup(0).getView()), divergentHeight);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustedFormerMembersEndAFailureThatAnEarlierAbandonmentKept(boolean dropsJoins) {
    SimulatedNetwork.Filter joinFilter =
        (_, _, channel, message) ->
            !dropsJoins
                || channel != Channel.SUBMISSION
                || Messages.parseTrusted(Payload.parser(), message).getJoinsCount() == 0;
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long divergentHeight = injectDivergence();
          simulation.runForMs(20_000);
          View view = simulation.getClusterState().getGroup(0).getView();
          simulation.cluster.getNetwork().addFilter(joinFilter);
          submitAbandonment(
              prepareChange(view).toBuilder()
                  .setFirstHeight(simulation.getClusterState().getHead(0).getHeight())
                  .build());
          simulation.runForMs(20_000);
          assertThat(simulation.getClusterState().getGroup(0).getView().getMembersList())
              .matches(members -> !dropsJoins || members.isEmpty())
              .doesNotContainAnyElementsOf(view.getMembersList());

          queryMembers(view);
          OrderHead head = simulation.getClusterState().getHead(0);
          Map<Integer, HostStatus> statuses = queryMembers(view);
          // With one unreachable member, any other member's result may have a receipt.
          statuses.remove(view.getMembers(0).getHost());
          endDivergence(
              planAbandonment(head, statuses, Assumption.TRUSTED_MEMBERS), divergentHeight);
          simulation.cluster.getNetwork().removeFilter(joinFilter);
        });
  }

  @Test
  void aRecoveryDiscardsAResultThatNoEndorserReproduces() {
    simulation = createSimulation(Limits.DEFAULT_PARAMETERS.toBuilder(), 4, 1);
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long divergentHeight = injectDivergence();
          simulation.runForMs(20_000);
          List<Integer> hosts = List.of(0, 1, 2, 3);
          RecoveryQueries.queryHosts(simulation, hosts);
          OrderHead head = simulation.getClusterState().getHead(0);
          Map<Integer, HostStatus> statuses = RecoveryQueries.queryHosts(simulation, hosts);

          assertThat(planAbandonment(head, statuses, Assumption.UNCAPTURED).getFirstHeight())
              .isGreaterThan(divergentHeight);
          endDivergence(
              planAbandonment(head, statuses, Assumption.TRUSTED_MEMBERS), divergentHeight);
        });
  }

  /** Returns a height at which every execution has another result. */
  private long injectDivergence() {
    long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
    simulation.faultyServices.setFault(
        FaultyServices.Mode.RESULT_PER_CALL, 0, startTimeMs, startTimeMs + 5_000);
    simulation.monitor.setDivergent(0, true);
    simulation.runForMs(500);
    runWithRequest(1_500);
    long divergentHeight = simulation.getClusterState().getHead(0).getHeight();
    runWithRequest(2_000);
    return divergentHeight;
  }

  private void endDivergence(AbandonHeights action, long divergentHeight) {
    assertThat(action.getFirstHeight()).isLessThanOrEqualTo(divergentHeight);
    submitAbandonment(action);
    assertThat(getLastChangeError()).isEmpty();
    simulation.monitor.setDivergent(0, false);
  }

  private Simulation createSimulation(Parameters.Builder parameters) {
    return createSimulation(parameters, 5, 4);
  }

  private Simulation createSimulation(
      Parameters.Builder parameters, int domainCount, int replicaCount) {
    keys =
        TestCluster.newBuilder()
            .setDomains(domainCount, 1)
            .setObjects(2, replicaCount)
            .addClientRole(Role.ROLE_BACKUP)
            .setParameters(parameters.setRoundIntervalMs(100).build())
            .build();
    return new Simulation(
        new Scenario(1, keys, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
        TraceOptions.SILENT);
  }

  private AbandonHeights injectFaultAndPrepareChange(long durationMs, Assumption assumption) {
    long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
    simulation.faultyServices.setFault(
        FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, startTimeMs + 5_000);
    runWithRequest(durationMs);
    View view = simulation.getClusterState().getGroup(0).getView();
    queryMembers(view);
    OrderHead head = simulation.getClusterState().getHead(0);
    AbandonHeights action = planAbandonment(head, queryMembers(view), assumption);
    assertThat(action.getFirstHeight()).isLessThanOrEqualTo(head.getHeight());
    return action;
  }

  /** Asks the hosts of {@code view}, which need not be the current one. */
  private AbandonHeights prepareChange(View view) {
    queryMembers(view);
    OrderHead head = simulation.getClusterState().getHead(0);
    return planAbandonment(head, queryMembers(view), Assumption.NONE);
  }

  private AbandonHeights prepareChangeWithAllHosts() {
    List<Integer> hosts =
        simulation.cluster.getHosts().stream().map(SimulatedHost::getIndex).toList();
    // The command repeats its query too, because a copy that takes a new id loses its fence.
    RecoveryQueries.queryHosts(simulation, hosts);
    RecoveryQueries.queryHosts(simulation, hosts);
    OrderHead head = simulation.getClusterState().getHead(0);
    return planAbandonment(head, RecoveryQueries.queryHosts(simulation, hosts), Assumption.NONE);
  }

  private AbandonHeights planAbandonment(
      OrderHead head, Map<Integer, HostStatus> statuses, Assumption assumption) {
    UncertifiedOrder order =
        UncertifiedOrder.verifyOrder(head, simulation.monitor.getLog().getRecords(), statuses);
    return ReceiptHeights.planAbandonment(
        simulation.getClusterState().getRoster(), order, statuses, assumption);
  }

  private AbandonHeights prepareChangeAndEndFault(Assumption assumption) {
    AbandonHeights action = injectFaultAndPrepareChange(1_500, assumption);
    simulation.faultyServices.clearFault();
    restartMembers();
    return action;
  }

  /** The random load can pause for 3 s, and then no request would reach the fault. */
  private void runWithRequest(long durationMs) {
    simulation.runForMs(500);
    simulation.workload.probeObject(0);
    simulation.runForMs(durationMs - 500);
  }

  private void restartMembers() {
    for (Member member : simulation.getClusterState().getGroup(0).getView().getMembersList()) {
      simulation.cluster.getHost(member.getHost()).restart();
    }
  }

  private void waitForCheckpoint() {
    long previousHeight = getCertifiedHeight();
    for (int i = 0; i < 200 && getCertifiedHeight() == previousHeight; i++) {
      simulation.runForMs(100);
    }
    assertThat(getCertifiedHeight()).isGreaterThan(previousHeight);
  }

  private long getCertifiedHeight() {
    return simulation.getClusterState().getGroup(0).getCheckpointsList().getLast().getHeight();
  }

  private void submitAbandonment(AbandonHeights action) {
    simulation.faults.sendOperatorChange(
        OperatorAction.newBuilder().setAbandonHeights(action).build());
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
    return RecoveryQueries.queryHosts(
        simulation, view.getMembersList().stream().map(Member::getHost).toList());
  }
}
