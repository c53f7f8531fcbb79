package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each group of four is in domains 0 to 3, and domain 4 is free. Each domain has two hosts. */
class RebuildTest {
  /** The host of domain 4 that gets the first candidate. */
  private static final int PREFERRED_HOST = 9;

  private Simulation simulation;
  private int spareCount;
  private int objectCount = 1;

  @Test
  void aCopyThatMissedOnlyAnEmptyCheckpointRebuildsItsGroup() {
    runStages(
        ObjectState.EMPTY,
        () -> {
          simulation.workload.stopLoad();
          // Until then the feed can send a restarted host every update since the genesis.
          StagedAttack.waitUntil(
              simulation, () -> simulation.getClusterState().getCommitIndex() > 1_024, 300_000);
          // The first read is a checkpoint, so the log orders an empty batch after the second.
          for (int readCount = 0; readCount < 2; readCount++) {
            simulation.workload.probeObject(0);
            simulation.waitForReads("the last request");
          }
          SimulatedHost survivor = listMemberHosts().getFirst();
          long lastHeight = simulation.getClusterState().getHead(0).getHeight();
          SimulatedNetwork.Filter noTransfers = (_, _, channel, _) -> channel != Channel.TRANSFER;
          simulation.cluster.getNetwork().addFilter(noTransfers);
          survivor.crash();
          StagedAttack.waitUntil(
              simulation,
              () -> simulation.getClusterState().getGroup(0).getSettledHeight() > lastHeight,
              10_000);
          List<SimulatedHost> hosts =
              simulation.cluster.getHosts().stream()
                  .filter(
                      host -> !simulation.getClusterState().getRoster().isStandby(host.getIndex()))
                  .toList();
          hosts.forEach(SimulatedHost::crash);
          hosts.stream().filter(host -> host != survivor).forEach(SimulatedHost::eraseDisk);
          simulation.runForMs(6_000);
          simulation.cluster.getNetwork().removeFilter(noTransfers);
          hosts.forEach(SimulatedHost::restart);
          simulation.waitUntilServing("the restart", /* outage= */ false);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"full disk", "stalled disk", "slow execution", "partition"})
  void aHostThatCannotBecomeReadyDoesNotBlockItsDomain(String fault) {
    runStages(
        ObjectState.EMPTY,
        () -> {
          SimulatedHost host = simulation.cluster.getHost(PREFERRED_HOST);
          switch (fault) {
            case "full disk" -> host.setDiskFull(true);
            case "stalled disk" ->
                host.getLogStorage().setSyncLatency(Latency.ofMs(600_000, 600_000));
            case "slow execution" -> host.setComputeLatency(Latency.ofMs(900, 900));
            default ->
                simulation
                    .cluster
                    .getNetwork()
                    .addFilter(
                        (from, to, _, _) -> from != PREFERRED_HOST || to / 2 == host.getDomain());
          }
          assertThat(replaceMember()).isNotEqualTo(PREFERRED_HOST);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderWhoseDomainHasNoValidatorRebuildsItsGroup(boolean holderRestarts) {
    runStages(
        ObjectState.EMPTY,
        () -> {
          List<SimulatedHost> members = listMemberHosts();
          SimulatedHost holder = members.getFirst();
          simulation.cluster.getHostsOfDomain(holder.getDomain()).getFirst().crash();
          members.subList(1, members.size()).forEach(SimulatedHost::crash);
          if (holderRestarts) {
            simulation.runForMs(1_000);
            holder.restart();
          }
          simulation.runForMs(30_000);

          assertThat(listMemberHosts()).hasSize(4).doesNotContainAnyElementsOf(members);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpareWhoseDomainHasNoValidatorRebuildsItsGroup(boolean spareRestarts) {
    rebuildFromSpare(host -> spareRestarts && host.getIndex() == PREFERRED_HOST);
  }

  @Test
  void aSpareWithoutAValidatorRebuildsItsGroupAfterEveryWitnessRestarts() {
    rebuildFromSpare(host -> host.getDomain() < 4 && host.getIndex() % 2 == 0);
  }

  @Test
  void aRestartedHolderWithoutAValidatorServesHostsThatTheGenesisLacks() {
    runStages(
        ObjectState.EMPTY,
        () -> {
          List<SimulatedHost> members = listMemberHosts();
          members.subList(1, members.size()).forEach(member -> addHost(member.getDomain()));
          simulation.cluster.getHostsOfDomain(members.getFirst().getDomain()).getFirst().crash();
          members.forEach(SimulatedHost::crash);
          members.getFirst().restart();
          simulation.runForMs(30_000);

          assertThat(listMemberHosts()).hasSize(4).doesNotContainAnyElementsOf(members);
        });
  }

  @Test
  void aHolderWithoutAValidatorRebuildsMoreGroupsThanFitItsMemory() {
    objectCount = 3;
    StateBuilder builder = new StateBuilder();
    builder.put(new byte[8], new byte[1_000]);
    runStages(
        builder.buildState(),
        () -> {
          List<SimulatedHost> members = listMemberHosts();
          SimulatedHost holder = members.getFirst();
          simulation.cluster.getHostsOfDomain(holder.getDomain()).getFirst().crash();
          members.forEach(SimulatedHost::crash);
          holder.start(
              context -> {
                holder.getEnvironment().setStateMemoryBytes(1);
                return simulation.createHandler(context);
              });

          StagedAttack.waitUntil(
              simulation,
              () -> {
                assertThat(holder.getHandler(Node.class).getStatus().getReplicasList())
                    .hasSize(objectCount);
                return IntStream.range(0, objectCount)
                    .mapToObj(object -> StagedAttack.listMembers(simulation, object))
                    .allMatch(
                        group ->
                            group.size() == 4
                                && group.stream().noneMatch(m -> m.getHost() == holder.getIndex()));
              },
              90_000);
        });
  }

  @Test
  void aSlowDownloadStaysOnItsHost() {
    StateBuilder builder = new StateBuilder();
    for (int key = 0; key < 10_000; key++) {
      builder.put(Digests.encodeLong(key).toByteArray(), new byte[1_000]);
    }
    runStages(
        builder.buildState(),
        () -> {
          // One of the state's 20 chunks arrives in each second.
          long[] nextChunkMs = {0};
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (_, _, channel, frame) -> {
                    if (channel != Channel.TRANSFER || frame.size() < 100_000) {
                      return true;
                    }
                    boolean due = getTimeMs() >= nextChunkMs[0];
                    nextChunkMs[0] = due ? getTimeMs() + 700 : nextChunkMs[0];
                    return due;
                  });
          long startMs = getTimeMs();
          assertThat(replaceMember()).isEqualTo(PREFERRED_HOST);
          assertThat(getTimeMs() - startMs).isGreaterThan(18_000);
        });
  }

  /** Crashes every member and the spare's standby, and restarts hosts before the first transfer. */
  private void rebuildFromSpare(Predicate<SimulatedHost> isRestarted) {
    spareCount = 1;
    runStages(
        ObjectState.EMPTY,
        () -> {
          simulation.workload.stopLoad();
          simulation.runForMs(10_000);
          SimulatedNetwork.Filter noTransfers = (_, _, channel, _) -> channel != Channel.TRANSFER;
          simulation.cluster.getNetwork().addFilter(noTransfers);
          listMemberHosts().forEach(SimulatedHost::crash);
          simulation.cluster.getHostsOfDomain(4).getFirst().crash();
          simulation.runForMs(7_000);
          simulation.cluster.getHosts().stream()
              .filter(isRestarted)
              .forEach(SimulatedHost::restart);
          simulation.runForMs(3_000);
          simulation.cluster.getNetwork().removeFilter(noTransfers);
          simulation.runForMs(20_000);

          assertThat(listMemberHosts()).as("members after the rebuild").hasSize(4);
        });
  }

  private void addHost(int domain) {
    Roster roster = simulation.getClusterState().getRoster();
    int index = roster.getHostCount();
    OperatorAction.Builder action = OperatorAction.newBuilder();
    action
        .getAddHostBuilder()
        .setDomain(roster.getDomain(domain).getName())
        .setHost(roster.getHost(0))
        .getHostBuilder()
        .setName("added-" + index)
        .setAddress("127.1.0." + index)
        .setPublicKey(
            simulation
                .cluster
                .getTestCluster()
                .getScheme()
                .derivePublicKey(TestCluster.getHostKey(index)));
    simulation.faults.sendOperatorChange(action.build());
    simulation.runForMs(3_000);
    assertThat(simulation.getClusterState().getRoster().isActiveHost(index)).isTrue();
  }

  /** Stops a member's domain, and returns the host of the replacement. */
  private int replaceMember() {
    simulation.cluster.getHostsOfDomain(0).forEach(SimulatedHost::crash);
    StagedAttack.waitUntil(simulation, () -> listMemberHosts().size() == 3, 10_000);
    assertThat(simulation.getClusterState().getGroup(0).getCandidatesList())
        .extracting(Member::getHost)
        .containsExactly(PREFERRED_HOST);
    StagedAttack.waitUntil(simulation, () -> listMemberHosts().size() == 4, 30_000);
    return listMemberHosts().getLast().getIndex();
  }

  private long getTimeMs() {
    return simulation.cluster.getScheduler().getTimeMs();
  }

  private List<SimulatedHost> listMemberHosts() {
    return StagedAttack.listMembers(simulation, 0).stream()
        .map(member -> simulation.cluster.getHost(member.getHost()))
        .toList();
  }

  /** Runs {@code stages} under load, and then reads back every write. */
  private void runStages(ObjectState initialState, Runnable stages) {
    CoreLogging.disableLogging();
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(5, 2)
            .setObjects(objectCount, 4)
            .setServiceRevision(PrescriptionService.REVISION)
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(4 + spareCount).build())
            .customizeGenesis(
                genesis ->
                    genesis
                        .getObjectsBuilderList()
                        .forEach(
                            object ->
                                object
                                    .addAllPinnedDomains(List.of(0, 1, 2, 3))
                                    .setInitialStateRoot(initialState.getRoot())))
            .build();
    simulation =
        new Simulation(
            new Scenario(1, cluster, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
            TraceOptions.SILENT);
    simulation.initialStates = InitialStateSource.createFromStates(_ -> Optional.of(initialState));
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(10);
              simulation.runForMs(5_000);
              stages.run();
              simulation.workload.stopLoad();
              simulation.workload.readBackWrites();
              simulation.waitForReads("reading back");
            });
    assertThat(result.failure()).isNull();
  }
}
