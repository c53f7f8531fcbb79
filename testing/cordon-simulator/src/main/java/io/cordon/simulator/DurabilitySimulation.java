package io.cordon.simulator;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.simulator.checks.Invariant;
import io.cordon.simulator.checks.ShardLineage;
import io.cordon.simulator.faults.RandomChoices;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Runs outages of all holders of an object, which the fault budget of a {@link Scenario} excludes.
 * After each, every certified write must read back, because one of its holders has kept its disk.
 * Each domain has a standby, which keeps the log running, and a second host for replicas.
 */
final class DurabilitySimulation {
  private static final int EPISODE_COUNT = 3;
  private static final int REQUESTS_PER_SECOND = 20;
  private static final int MAX_CONSECUTIVE_CHANGES = 12;

  private final RandomGenerator random;
  private final TestCluster keys;
  private final Simulation simulation;

  DurabilitySimulation(long seed, TraceOptions traceOptions) {
    random = new SplittableRandom(seed);
    keys = drawCluster(seed, random);
    simulation =
        new Simulation(
            new Scenario(
                seed,
                keys,
                REQUESTS_PER_SECOND,
                List.of(),
                0,
                0,
                List.of(),
                List.of(),
                /* outage= */ true),
            traceOptions);
  }

  RunResult runScenario() {
    return simulation.runScenario(this::runEpisodes);
  }

  private static TestCluster drawCluster(long seed, RandomGenerator random) {
    int domainCount = random.nextInt(4, 7);
    int objectCount = random.nextInt(6) == 0 ? random.nextInt(16, 41) : random.nextInt(1, 4);
    boolean preloaded = random.nextInt(4) == 0;
    int shardCount = seed < ShardScenarios.FIRST_SEED ? 0 : random.nextInt(1, 4);
    return TestCluster.newBuilder()
        .setShardCount(shardCount)
        .setDomains(domainCount, 2)
        .setObjects(objectCount + 2 * shardCount, random.nextInt(3, domainCount + 1))
        .setPlacementSeed(seed)
        .setServiceRevision(PrescriptionService.REVISION)
        .setParameters(
            Limits.DEFAULT_PARAMETERS.toBuilder()
                .setRoundIntervalMs(100)
                .setPurgatoryMs(random.nextInt(1_000, 4_000))
                .setCopyCount(1 - random.nextInt(2))
                .build())
        .customizeGenesis(
            genesis -> {
              if (preloaded) {
                PreloadedState.preloadFirstObject(genesis, PreloadedState.getRoot());
              }
            })
        .build();
  }

  private void runEpisodes() {
    simulation.cluster.startAll(simulation::createHandler);
    simulation.monitor.createChangeHistoryChecker().startChecks();
    simulation.waitUntilServing("the start", /* outage= */ false);
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      simulation.workload.startLoad(REQUESTS_PER_SECOND);
      changeConfigs(random.nextInt(4));
      simulation.runForMs(random.nextLong(1_000, 5_000));
      if (keys.getIdentity().hasObjectDirectories()) {
        startSplit();
      }
      switch (random.nextInt(3)) {
        case 0 -> changeConfigsDuringOutage();
        case 1 -> crashAfterJoin();
        default -> eraseAllButOneCopy();
      }
      simulation.cluster.getHosts().stream()
          .filter(host -> !host.isRunning())
          .forEach(SimulatedHost::restart);
      simulation.waitUntilServing("episode " + episode, /* outage= */ false);
      simulation.waitForSplits();
      simulation.workload.stopLoad();
      simulation.workload.readBackWrites();
      simulation.waitForReads("reading back");
    }
    // The one copy that an episode leaves can be a new one, which lacks the history.
    simulation.waitForChangeHistory(/* allowsLoss= */ true);
    simulation.monitor.checkFinalState();
  }

  /** The episode that follows starts at a random stage of the split. */
  private void startSplit() {
    ShardLineage lineage = simulation.monitor.getLineage();
    int object = random.nextInt(keys.getIdentity().getObjectCount());
    if (lineage.getObjects(lineage.getOwner(object)).cardinality() > 1) {
      simulation.requestSplit(object);
      simulation.runForMs(RandomChoices.drawLogUniform(random, 10, 3_000));
    }
  }

  private void changeConfigsDuringOutage() {
    simulation.counts.merge("faults.changes_during_outage", 1L, Long::sum);
    listReplicaHosts().forEach(SimulatedHost::crash);
    changeConfigs(random.nextInt(MAX_CONSECUTIVE_CHANGES + 1));
  }

  private void crashAfterJoin() {
    simulation.counts.merge("faults.crash_after_join", 1L, Long::sum);
    List<Member> members = listMembers();
    RandomChoices.drawSubset(random, members, members.size() - 1).stream()
        .filter(member -> !keys.getRoster().isStandby(member.getHost()))
        .forEach(member -> simulation.cluster.getHost(member.getHost()).crash());
    simulation.cluster.runUntil(() -> !members.containsAll(listMembers()), 10_000);
    simulation.runForMs(RandomChoices.drawLogUniform(random, 1, 3_000));
    simulation.cluster.getHosts().forEach(SimulatedHost::crash);
  }

  /** The survivors stop first, so they can miss later checkpoints and changes. */
  private void eraseAllButOneCopy() {
    simulation.counts.merge("faults.one_survivor", 1L, Long::sum);
    simulation.workload.stopLoad();
    simulation.runForMs(Workload.MAX_RESUBMISSION_DELAY_MS);
    simulation.workload.readBackWrites();
    simulation.waitForReads("the last resubmission");
    List<SimulatedHost> survivors = new ArrayList<>();
    for (int shard = 0; shard < simulation.getClusterState().getShardCount(); shard++) {
      List<SimulatedHost> holders = waitForHolders(shard);
      if (holders.stream().noneMatch(survivors::contains)) {
        survivors.add(RandomChoices.drawElement(random, holders));
      }
    }
    listReplicaHosts().stream().filter(survivors::contains).forEach(SimulatedHost::crash);
    simulation.runForMs(RandomChoices.drawLogUniform(random, 1, 3_000));
    listReplicaHosts().stream()
        .filter(host -> !survivors.contains(host))
        .forEach(SimulatedHost::eraseDisk);
    changeConfigs(random.nextInt(MAX_CONSECUTIVE_CHANGES + 1));
  }

  private void changeConfigs(int changeCount) {
    LocalClusterState state = simulation.getClusterState();
    for (int i = 0; i < changeCount; i++) {
      long sequence = state.getGlobalState().getOperatorSequence();
      simulation.applyOperatorChange(drawConfigChange((int) sequence));
    }
  }

  /** Each value depends on {@code sequence}, so that every change gives a new configuration. */
  private OperatorAction drawConfigChange(int sequence) {
    OperatorAction.Builder action = OperatorAction.newBuilder();
    if (random.nextInt(4) == 0) {
      ServiceSetting.Builder retention =
          ServiceSetting.newBuilder()
              .setName("record_retention_ms")
              .setValue(Long.toString(86_400_000L + sequence));
      return action
          .setSetService(keys.getGenesis().getService().toBuilder().addSettings(retention))
          .build();
    }
    Client client = RandomChoices.drawElement(random, keys.getGenesis().getClientsList());
    return action.setPutClient(client.toBuilder().setRateLimit(5_000 + sequence)).build();
  }

  private List<Member> listMembers() {
    return simulation.getClusterState().getGroup(0).getView().getMembersList();
  }

  private List<SimulatedHost> listReplicaHosts() {
    return simulation.cluster.getHosts().stream()
        .filter(host -> !keys.getRoster().isStandby(host.getIndex()))
        .toList();
  }

  private List<SimulatedHost> waitForHolders(int shard) {
    Invariant.PROGRESS.checkCondition(
        simulation.cluster.runUntil(() -> !listHolders(shard).isEmpty(), 5_000),
        "no host executes the last height of shard %d",
        shard);
    return listHolders(shard);
  }

  /** Returns the hosts whose member or spare has executed every height of {@code shard}. */
  private List<SimulatedHost> listHolders(int shard) {
    long height = simulation.getClusterState().getHead(shard).getHeight();
    return simulation.cluster.getHosts().stream()
        .filter(
            host ->
                host.getHandler(Node.class).getStatus().getReplicasList().stream()
                    .anyMatch(
                        copy -> copy.getShard() == shard && copy.getExecutedHeight() == height))
        .toList();
  }
}
