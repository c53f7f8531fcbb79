package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.FreezeCoverage;
import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.RecordedHeight;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.simulator.faults.FaultyServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both members, hosts 0 and 1 of seven domains, are hostile, and deny their signatures. */
class FrozenRecoveryTest {
  private static final List<Integer> HOSTS = IntStream.range(0, 7).boxed().toList();

  private RankedCluster cluster;

  /** With two copies, endorsers complete the receipts. With seven, learners do. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void aFailedObjectIsRecoveredWithoutAnAssumptionIfOneDomainIsSilent(int copyCount) {
    createCluster(copyCount);
    cluster.runSteps(
        () -> {
          long startTimeMs = getState().getLogTimeMs() + 200;
          cluster.simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, startTimeMs + 1_000);
          cluster.simulation.runForMs(1_000);
          applyAction(OperatorAction.newBuilder().setFreezeObject(0));

          assertThat(planAbandonment(HOSTS.subList(0, 5), Assumption.NONE).getFirstHeight())
              .as("first_height with two silent domains")
              .isGreaterThan(cluster.getHeight());
          applyAction(
              OperatorAction.newBuilder()
                  .setAbandonHeights(planAbandonment(HOSTS.subList(0, 6), Assumption.NONE)));
          cluster.waitForReceipt(20_000);
        });
  }

  /** The members withhold the proofs of ordered heights until the change is prepared. */
  @Test
  void aCapturedGroupGetsNoReceiptWhileOperatorsSign() {
    createCluster(/* copyCount= */ 2);
    cluster.runSteps(
        () -> {
          Runnable sendProofs =
              cluster.addFilter(
                  (_, _, channel, message) ->
                      channel != Channel.ENDORSEMENT
                          || Messages.parseTrusted(EndorsementMessage.parser(), message)
                                  .getProofsCount()
                              == 0);
          cluster.simulation.runForMs(500);
          applyAction(OperatorAction.newBuilder().setFreezeObject(0));
          AbandonHeights action = planAbandonment(HOSTS, Assumption.NONE);
          assertThat(action.getFirstHeight()).isLessThanOrEqualTo(cluster.getHeight());
          long receiptCount = countReceipts();
          List<SignedHeader> endorsements = new ArrayList<>();
          cluster.addFilter(
              (_, _, channel, message) -> {
                if (channel == Channel.ENDORSEMENT) {
                  endorsements.addAll(
                      Messages.parseTrusted(EndorsementMessage.parser(), message)
                          .getEndorsementsList());
                }
                return true;
              });

          sendProofs.run();
          cluster.simulation.runForMs(3_000);

          assertThat(countReceipts()).isEqualTo(receiptCount);
          assertThat(endorsements).isEmpty();
          applyAction(OperatorAction.newBuilder().setAbandonHeights(action));
          cluster.waitForReceipt(20_000);
        });
  }

  @Test
  void anObjectServesAgainAfterUnfreezeObject() {
    createCluster(/* copyCount= */ 3);
    cluster.runSteps(
        () -> {
          applyAction(OperatorAction.newBuilder().setFreezeObject(0));
          planAbandonment(HOSTS, Assumption.NONE);
          long startMs = cluster.getTimeMs();
          long view = cluster.getGroup().getView().getNumber();
          cluster.getHost(6).restart();
          cluster.simulation.runForMs(8_000);
          assertThat(cluster.hasReceiptSince(startMs)).isFalse();

          applyAction(OperatorAction.newBuilder().setUnfreezeObject(0));
          cluster.waitForReceipt(10_000);
          assertThat(cluster.getGroup().getView().getNumber()).isEqualTo(view);
        });
  }

  @Test
  void aReceiptIsKeptIfOneCorrectSignerAnswers() {
    createCluster(/* copyCount= */ 4);
    runWithDeniedReceipt(() -> {}, List.of(0, 1, 3, 4, 5, 6), Assumption.NONE);
  }

  @Test
  void aReceiptIsKeptIfBothCorrectSignersAreSilent() {
    createCluster(/* copyCount= */ 4);
    runWithDeniedReceipt(() -> {}, List.of(0, 1, 4, 5, 6), Assumption.NONE);
  }

  /** The second restart finds an intact disk. */
  @Test
  void aReceiptIsKeptIfOneCorrectSignerIsSilentAndTheOtherHasLostItsDisk() {
    createCluster(/* copyCount= */ 4);
    runWithDeniedReceipt(
        () -> {
          cluster.addFilter(
              (_, receiver, channel, _) ->
                  receiver != 3 || !RankedCluster.OBJECT_CHANNELS.contains(channel));
          cluster.getHost(3).crash();
          cluster.getHost(3).eraseDisk();
          cluster.getHost(3).restart();
          cluster.simulation.runForMs(2_000);
          cluster.getHost(3).restart();
          cluster.simulation.runForMs(2_000);
        },
        List.of(0, 1, 3, 4, 5, 6),
        Assumption.NONE);
  }

  @Test
  @ExpectedFailure(
      reason =
          "The answers equal those of a run without a receipt, in which hosts 2 and 3 are hostile",
      messagePattern = "(?s).*last kept height.*")
  void assumeUncapturedKeepsAReceiptWhoseCorrectSignersAreSilent() {
    createCluster(/* copyCount= */ 4);
    runWithDeniedReceipt(() -> {}, List.of(0, 1, 4, 5, 6), Assumption.UNCAPTURED);
  }

  /** Only the learners on hosts 2 and 3 complete the receipts, and no checkpoint covers those. */
  private void runWithDeniedReceipt(Runnable fault, List<Integer> hosts, Assumption assumption) {
    cluster.readsBackWrites = false;
    cluster.runSteps(
        () -> {
          cluster.payloadEditor = payload -> payload.clearCheckpointReports();
          cluster.addFilter((_, _, channel, _) -> channel != Channel.ENDORSEMENT);
          cluster.simulation.runForMs(500);
          long startHeight = cluster.getHeight();
          cluster.waitForReceipt(2_000);
          applyAction(OperatorAction.newBuilder().setFreezeObject(0));
          fault.run();

          assertThat(planAbandonment(hosts, assumption).getFirstHeight() - 1)
              .as("last kept height")
              .isGreaterThan(startHeight);
        });
  }

  private void createCluster(int copyCount) {
    cluster =
        new RankedCluster(
            RankedCluster.createBuilder(HOSTS.size(), 2)
                .addClientRole(Role.ROLE_BACKUP)
                .setParameters(
                    RankedCluster.PARAMETERS.toBuilder().setCopyCount(copyCount).build()),
            IntStream.range(0, 2));
  }

  private void applyAction(OperatorAction.Builder action) {
    long sequence = getState().getGlobalState().getOperatorSequence();
    cluster.simulation.faults.sendOperatorChange(action.build());
    cluster.waitUntil(
        "the change is recorded",
        () -> getState().getGlobalState().getOperatorSequence() > sequence,
        2_000);
    cluster.simulation.runForMs(200);
    assertThat(cluster.simulation.monitor.getLog().getRecords())
        .allMatch(record -> record.getOperatorChange().getError().isEmpty());
  }

  private AbandonHeights planAbandonment(List<Integer> hosts, Assumption assumption) {
    RecoveryQueries.queryHosts(cluster.simulation, hosts);
    Map<Integer, HostStatus> statuses = RecoveryQueries.queryHosts(cluster.simulation, hosts);
    assertThat(statuses.values()).hasSameSizeAs(hosts).allMatch(HostStatus::hasFreeze);
    cluster.hostileDomains.forEach(host -> statuses.put(host, denySignatures(statuses.get(host))));
    LocalClusterState state = getState();
    List<ManagementRecord> history = cluster.simulation.monitor.getLog().getRecords();
    return ReceiptHeights.planFrozenAbandonment(
        state.getRoster(),
        UncertifiedOrder.verifyOrder(state.getHead(0), history, statuses),
        statuses,
        new FreezeCoverage(
            FrozenShards.getFreezeId(state.getGlobalState(), 0),
            state.getRoster(),
            state.getHead(0),
            history,
            statuses),
        assumption);
  }

  private static HostStatus denySignatures(HostStatus answer) {
    HostStatus.Builder status = answer.toBuilder().clearEndorserResults();
    for (ReplicaStatus.Builder copy : status.getReplicasBuilderList()) {
      copy.clearResultDigests()
          .getSigningRecordBuilder()
          .getHeightsBuilderList()
          .forEach(RecordedHeight.Builder::clearSignedDigests);
    }
    return status.build();
  }

  private long countReceipts() {
    return cluster.listCompletionsSince(Long.MIN_VALUE).stream()
        .filter(Workload.Completion::certified)
        .count();
  }

  private LocalClusterState getState() {
    return cluster.simulation.getClusterState();
  }
}
