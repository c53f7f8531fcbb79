package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.execution.ObjectState;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Sets up attacks that need a given ranking or schedule. Domains 0 to 3 of 13 are hostile. */
final class StagedAttack {
  static final List<Integer> HOSTILE_DOMAINS = List.of(0, 1, 2, 3);
  private static final int DOMAIN_COUNT = 13;
  private static final int GROUP_SIZE = 7;
  private static final int ROUND_INTERVAL_MS = 50;

  private StagedAttack() {}

  /** Returns a cluster whose objects all have the leading domains {@code ranking}. */
  static TestCluster createCluster(
      int hostsPerDomain, int objectCount, List<Integer> ranking, ObjectState initialState) {
    return createCluster(hostsPerDomain, objectCount, ranking, initialState, Attack.NO_LEARNERS);
  }

  static TestCluster createCluster(
      int hostsPerDomain,
      int objectCount,
      List<Integer> ranking,
      ObjectState initialState,
      int copyCount) {
    return TestCluster.newBuilder()
        .setDomains(DOMAIN_COUNT, hostsPerDomain)
        .setObjects(objectCount, GROUP_SIZE)
        .setCapacity(2 * objectCount)
        .setServiceRevision(PrescriptionService.REVISION)
        .setParameters(
            Limits.DEFAULT_PARAMETERS.toBuilder()
                .setRoundIntervalMs(ROUND_INTERVAL_MS)
                .setIdleRoundIntervalMs(ROUND_INTERVAL_MS)
                .setCopyCount(copyCount)
                .build())
        .customizeGenesis(
            genesis ->
                genesis
                    .getObjectsBuilderList()
                    .forEach(
                        object ->
                            object
                                .addAllPinnedDomains(ranking)
                                .setInitialStateRoot(initialState.getRoot())))
        .build();
  }

  static Simulation createSimulation(TestCluster cluster, String... behaviors) {
    return new Simulation(
        new Scenario(
            1,
            cluster,
            10,
            List.of(),
            0,
            0,
            HOSTILE_DOMAINS,
            List.of(behaviors),
            /* outage= */ true),
        TraceOptions.SILENT);
  }

  /** Runs {@code stages} under load, after the compromise and the grace period that it causes. */
  static void runStages(Simulation simulation, Runnable stages) {
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(
                  10 * simulation.cluster.getTestCluster().getIdentity().getObjectCount());
              HOSTILE_DOMAINS.forEach(simulation::compromiseDomain);
              simulation.runForMs(6_000);
              simulation.endFaults();
              stages.run();
            });
    assertThat(result.failure()).isNull();
  }

  static void waitUntil(Simulation simulation, BooleanSupplier condition, long timeoutMs) {
    for (long elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += ROUND_INTERVAL_MS) {
      assertThat(elapsedMs).as("time until the condition holds").isLessThan(timeoutMs);
      simulation.runForMs(ROUND_INTERVAL_MS);
    }
  }

  static List<Member> listMembers(Simulation simulation, int object) {
    return simulation.getClusterState().getGroup(object).getView().getMembersList();
  }

  /** Returns every host that has ever been in purgatory. */
  static List<Integer> listSanctionedHosts(Simulation simulation) {
    return simulation.monitor.getLog().getRecords().stream()
        .flatMap(record -> record.getPurgatoryChange().getHostsList().stream())
        .distinct()
        .toList();
  }

  static void pauseHosts(Simulation simulation, List<SimulatedHost> hosts, long durationMs) {
    hosts.forEach(SimulatedHost::pause);
    simulation.runForMs(durationMs);
    hosts.forEach(SimulatedHost::resume);
  }

  /** Returns a behavior that drops the outgoing messages whose channel matches {@code filter}. */
  static Behavior dropMessages(Predicate<Channel> filter) {
    return new Behavior() {
      @Override
      public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
        if (!filter.test(channel)) {
          next.acceptMessage(host, channel, message);
        }
      }
    };
  }
}
