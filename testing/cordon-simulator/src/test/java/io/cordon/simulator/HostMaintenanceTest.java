package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.DrainInstruction;
import io.cordon.protocol.proto.HistoryQuery;
import io.cordon.protocol.proto.HostQuery;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disk replacements, drains and changes of standbys, on whole nodes under load. */
class HostMaintenanceTest {
  private Simulation simulation;

  /** With five domains, another host replaces the lost copy. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void anEmptiedHostIsNotReadyUntilItsCopiesAreReplacedEvenAfterASecondRestart(int domainCount) {
    runUnderLoad(
        domainCount,
        1,
        () -> {
          SimulatedHost host = simulation.cluster.getHost(getView().getMembers(0).getHost());
          SimulatedNetwork.Filter noTransfers = (_, _, channel, _) -> channel != Channel.TRANSFER;
          simulation.cluster.getNetwork().addFilter(noTransfers);
          // A spare would replace the copy without a transfer.
          List<SimulatedHost> spares =
              simulation.getClusterState().getGroup(0).getCandidatesList().stream()
                  .map(spare -> simulation.cluster.getHost(spare.getHost()))
                  .toList();
          for (SimulatedHost spare : spares) {
            replaceDisk(spare);
          }
          replaceDisk(host);
          assertThat(getStatus(host).getNotReadyReason())
              .endsWith("shard 0 has only 3 of 4 members");

          host.restart();
          simulation.runForMs(8_000);
          assertThat(getStatus(host).getNotReadyReason())
              .endsWith("shard 0 has only 3 of 4 members");

          simulation.cluster.getNetwork().removeFilter(noTransfers);
          assertThat(
                  simulation.cluster.runUntil(
                      () -> getStatus(host).getNotReadyReason().isEmpty(), 90_000))
              .isTrue();
          assertThat(getView().getMembersCount()).isEqualTo(4);
        });
  }

  @Test
  void aHostWithAnOldDiskIsNotReadyUntilItsCopiesAreRebuilt() {
    runUnderLoad(
        4,
        1,
        () -> {
          SimulatedHost host = simulation.cluster.getHost(0);
          SimulatedHost.DiskImage oldDisk = host.copyDisk();
          // The other members then have no batches from the old copy's height.
          simulation.runForMs(60_000);
          SimulatedNetwork.Filter noTransfers = (_, _, channel, _) -> channel != Channel.TRANSFER;
          simulation.cluster.getNetwork().addFilter(noTransfers);
          host.restoreDisk(oldDisk);
          host.restart();

          assertThat(simulation.cluster.runUntil(() -> isReadyWithIncompleteGroup(host), 20_000))
              .as("ready while the group is incomplete")
              .isFalse();
          simulation.cluster.getNetwork().removeFilter(noTransfers);
        });
  }

  @Test
  void anEmptiedStandbyIsNotReadyUntilItHasTheManagementHistory() {
    runUnderLoad(
        4,
        1,
        () -> {
          SimulatedNetwork.Filter noHistory = (_, _, channel, _) -> channel != Channel.HISTORY;
          simulation.cluster.getNetwork().addFilter(noHistory);
          setDraining(simulation.cluster.getHost(1), true);
          setDraining(simulation.cluster.getHost(1), false);
          // The blocks of those records are then pruned, so the standby starts from a snapshot.
          simulation.runForMs(45_000);
          SimulatedHost host = simulation.cluster.getHost(0);
          replaceDisk(host);
          simulation.runForMs(60_000);
          assertThat(getStatus(host).getNotReadyReason()).contains("management history");
          ClientMessage.Builder query =
              ClientMessage.newBuilder().setHostQuery(HostQuery.getDefaultInstance());
          assertThat(callHost(0, query).getHostStatus().getMissingRecordCount()).isPositive();

          simulation.cluster.getNetwork().removeFilter(noHistory);
          simulation.runForMs(5_000);
          assertThat(getStatus(host).getNotReadyReason()).isEmpty();
        });
  }

  @Test
  void anEmptiedFollowerIsNotReadyUntilItHasCaughtUp() {
    runUnderLoad(
        4,
        3,
        () -> {
          simulation.runForMs(45_000);
          SimulatedHost host =
              simulation.cluster.getHosts().stream()
                  .filter(standby -> !getStatus(standby).getValidator())
                  .findFirst()
                  .orElseThrow();
          Set<Channel> logChannels = Set.of(Channel.CATCH_UP, Channel.FAILOVER, Channel.HISTORY);
          SimulatedNetwork.Filter noLog =
              (_, receiver, channel, _) ->
                  receiver != host.getIndex() || !logChannels.contains(channel);
          simulation.cluster.getNetwork().addFilter(noLog);
          replaceDisk(host);
          simulation.runForMs(20_000);
          assertThat(getStatus(host).getNotReadyReason()).contains("management history");

          simulation.cluster.getNetwork().removeFilter(noLog);
          simulation.runForMs(10_000);
          assertThat(getStatus(host).getNotReadyReason()).isEmpty();
        });
  }

  @Test
  void clientsAndTheHistoryFollowAChangeOfEveryStandby() {
    runUnderLoad(
        4,
        2,
        () -> {
          // The first blocks are then pruned, so new standbys start from a snapshot.
          simulation.runForMs(45_000);
          setAllStandbys(1);
          simulation.runForMs(20_000);
          assertThat(simulation.getClusterState().getRoster().getEpoch()).isEqualTo(1);

          ClientMessage.Builder query =
              ClientMessage.newBuilder()
                  .setHistoryQuery(
                      HistoryQuery.newBuilder()
                          .setEndSequence(simulation.monitor.getLog().getRecords().size()));
          assertThat(callHost(1, query).getHistory().getRecordsList())
              .isEqualTo(simulation.monitor.getLog().getRecords());
        });
  }

  @Test
  void aDrainOfAHostThatIsNotReadyCanBeCancelled() {
    runUnderLoad(
        4,
        2,
        () -> {
          SimulatedHost host = simulation.cluster.getHost(1);
          setDraining(host, true);
          assertThat(simulation.getClusterState().getGlobalState().getDrainingHostsList())
              .containsExactly(1);

          host.setDiskFull(true);
          setDraining(host, false);
          assertThat(getStatus(host).getNotReadyReason()).isNotEmpty();
          assertThat(simulation.getClusterState().getGlobalState().getDrainingHostsList())
              .isEmpty();
          host.setDiskFull(false);
        });
  }

  @Test
  void aStandbyAwaitsLostRecordsOnlyUntilEveryHostHasAnswered() {
    runUnderLoad(
        4,
        1,
        () -> {
          SimulatedNetwork.Filter noHistory = (_, _, channel, _) -> channel != Channel.HISTORY;
          SimulatedNetwork.Filter silentHost =
              (from, _, channel, _) -> channel != Channel.HISTORY || from != 3;
          simulation.cluster.getNetwork().addFilter(noHistory);
          simulation.cluster.getNetwork().addFilter(silentHost);
          setDraining(simulation.cluster.getHost(1), true);
          setDraining(simulation.cluster.getHost(1), false);
          simulation.workload.stopLoad();
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            simulation.runForMs(45_000);
            replaceDisk(host);
          }
          simulation.cluster.getNetwork().removeFilter(noHistory);
          simulation.runForMs(45_000);
          SimulatedHost host = simulation.cluster.getHost(0);
          assertThat(getStatus(host).getNotReadyReason()).contains("management history");

          simulation.cluster.getNetwork().removeFilter(silentHost);
          simulation.runForMs(15_000);
          assertThat(getStatus(host).getNotReadyReason()).isEmpty();
        });
  }

  private void runUnderLoad(int domainCount, int hostsPerDomain, Runnable steps) {
    simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(domainCount, hostsPerDomain)
                .setObjects(1, 4)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());
    FailureCaseTest.runUnderLoad(simulation, _ -> steps.run());
  }

  private boolean isReadyWithIncompleteGroup(SimulatedHost host) {
    return getView().getMembersCount() < 4 && getStatus(host).getNotReadyReason().isEmpty();
  }

  private void replaceDisk(SimulatedHost host) {
    host.eraseDisk();
    host.restart();
    simulation.runForMs(8_000);
  }

  private void setAllStandbys(int hostIndex) {
    Roster roster = simulation.getClusterState().getRoster();
    List<OperatorAction> actions = new ArrayList<>();
    for (int domain : roster.getActiveDomains()) {
      OperatorAction.Builder action = OperatorAction.newBuilder();
      action
          .getSetStandbysBuilder()
          .setDomain(roster.getDomain(domain).getName())
          .addHosts(roster.getHost(roster.getActiveHosts(domain).get(hostIndex)).getName());
      actions.add(action.build());
    }
    simulation.faults.sendOperatorChange(actions.toArray(OperatorAction[]::new));
  }

  private void setDraining(SimulatedHost host, boolean draining) {
    setDraining(simulation, host, draining);
  }

  static void setDraining(Simulation simulation, SimulatedHost host, boolean draining) {
    DrainInstruction instruction =
        DrainInstruction.newBuilder()
            .setHost(host.getIndex())
            .setNonce(getStatus(host).getDrainNonce())
            .setDraining(draining)
            .build();
    ClientMessage.Builder call = ClientMessage.newBuilder();
    call.getDrainCommandBuilder()
        .setInstruction(instruction)
        .setSignature(
            simulation
                .cluster
                .getTestCluster()
                .createHostSigner(host.getIndex())
                .signDigest(
                    Purpose.DRAIN_INSTRUCTION,
                    Digests.computeDigest(Purpose.DRAIN_INSTRUCTION, instruction)));
    assertThat(callHost(simulation, host.getIndex(), call).getAccepted()).isTrue();
    simulation.runForMs(2_000);
  }

  private ManagerMessage callHost(int host, ClientMessage.Builder call) {
    return callHost(simulation, host, call);
  }

  static ManagerMessage callHost(Simulation simulation, int host, ClientMessage.Builder call) {
    List<ManagerMessage> replies = new ArrayList<>();
    simulation
        .cluster
        .getNetwork()
        .connectClient(
            host,
            reply -> replies.add(Messages.parseTrusted(ManagerMessage.parser(), reply)),
            () -> {})
        .sendToHost(call.build().toByteString());
    simulation.runForMs(250);
    return replies.getFirst();
  }

  private View getView() {
    return simulation.getClusterState().getGroup(0).getView();
  }

  private static HostStatus getStatus(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus();
  }
}
