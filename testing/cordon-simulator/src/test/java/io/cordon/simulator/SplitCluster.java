package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.simulator.checks.Invariant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster under load that splits {@link #MOVED_OBJECT} from shard 0. Each domain has a standby,
 * and a second host for the replicas.
 */
final class SplitCluster {
  static final int OBJECT_COUNT = 3;
  static final int MOVED_OBJECT = 1;
  static final int PARENT = 0;
  static final int CHILD = 1;

  /** A lower rate would have idle periods, in which a split could pass without a request. */
  private static final int REQUESTS_PER_SECOND = 35;

  private static final long STAGE_TIMEOUT_MS = 60_000;

  /** The stages of a split, as the log shows them. */
  enum Stage {
    REQUESTED,
    /** The parent has ordered the empty checkpoint. */
    PAUSED,
    /** The child has candidates. */
    CREATED,
    /** The child has a quorum. */
    JOINED,
    /** The child has ordered a request, and its checkpoint above the split has not settled. */
    ORDERED,
    SETTLED
  }

  final Simulation simulation;
  final List<Integer> hostileDomains;

  SplitCluster(TestCluster.Builder builder) {
    this(builder, List.of(), List.of());
  }

  SplitCluster(TestCluster.Builder builder, List<Integer> hostileDomains, List<String> behaviors) {
    CoreLogging.disableLogging();
    this.hostileDomains = hostileDomains;
    simulation =
        new Simulation(
            new Scenario(
                1,
                builder.build(),
                REQUESTS_PER_SECOND,
                List.of(),
                0,
                0,
                hostileDomains,
                behaviors,
                /* outage= */ true),
            Boolean.getBoolean("cordon.trace")
                ? new TraceOptions(System.out::println, Set.of(), Set.of(), 0)
                : TraceOptions.SILENT);
  }

  /** The members are in the first {@code groupSize} domains. */
  static TestCluster.Builder createBuilder(int domainCount, int groupSize, int copyCount) {
    List<Integer> memberDomains = IntStream.range(0, groupSize).boxed().toList();
    return TestCluster.newBuilder()
        .setDomains(domainCount, 2)
        .setObjects(OBJECT_COUNT, groupSize)
        .setShardCount(1)
        .addClientRole(Role.ROLE_BACKUP)
        .setServiceRevision(PrescriptionService.REVISION)
        .setParameters(FailureCaseTest.PARAMETERS.toBuilder().setCopyCount(copyCount).build())
        .customizeGenesis(
            genesis ->
                genesis
                    .getObjectsBuilderList()
                    .forEach(object -> object.addAllPinnedDomains(memberDomains)));
  }

  /** Afterwards every split must finish, every write read back and every copy be complete. */
  void runSteps(Runnable steps) {
    assertThat(runAndGetResult(steps).failure()).isNull();
  }

  RunResult runAndGetResult(Runnable steps) {
    return simulation.runScenario(
        () -> {
          simulation.cluster.startAll(simulation::createHandler);
          simulation.monitor.createChangeHistoryChecker().startChecks();
          simulation.waitUntilServing("the start", /* outage= */ false);
          simulation.workload.startLoad(REQUESTS_PER_SECOND);
          simulation.runForMs(2_000);
          steps.run();
          simulation.endFaults();
          simulation.waitUntilServing("the fault", /* outage= */ false);
          simulation.waitForSplits();
          simulation.workload.stopLoad();
          simulation.workload.readBackWrites();
          simulation.waitForReads("reading back");
          simulation.waitForCopies();
          simulation.waitForChangeHistory(/* allowsLoss= */ false);
          simulation.monitor.checkFinalState();
        });
  }

  /** Erases the parent's holders, and gives every shard the empty state. */
  void eraseAndRestoreShards() {
    List<SimulatedHost> holders = listHolders(PARENT);
    holders.forEach(SimulatedHost::eraseDisk);
    holders.forEach(SimulatedHost::restart);
    simulation.runForMs(12_000);
    simulation.workload.forgetWrites();
    applyActions(
        IntStream.range(0, getState().getShardCount())
            .mapToObj(
                shard ->
                    OperatorAction.newBuilder()
                        .setRestoreObject(
                            RestoreObject.newBuilder()
                                .setObject(
                                    getState().getShardMap().getObjects(shard).getFirstObject())
                                .setExpectedHeight(getState().getHead(shard).getHeight())
                                .setStateRoot(ObjectState.EMPTY.getRoot())))
            .toArray(OperatorAction.Builder[]::new));
    simulation.runForMs(5_000);
  }

  /** Splits, and lets no host load the child's state for 20 s. Then all holders restart. */
  void splitWithStalledChild() {
    SimulatedNetwork.Filter filter =
        (_, _, channel, message) ->
            channel != Channel.TRANSFER
                || Messages.parseTrusted(TransferMessage.parser(), message).getChunkRequestsCount()
                    == 0;
    simulation.cluster.getNetwork().addFilter(filter);
    splitUntil(Stage.CREATED);
    simulation.runForMs(20_000);
    assertThat(hasReached(Stage.JOINED)).as("the child has a quorum").isFalse();
    listHolders(PARENT).forEach(SimulatedHost::restart);
    simulation.cluster.getNetwork().removeFilter(filter);
  }

  /** Requests the split, and returns in the event in which the log reaches {@code stage}. */
  void splitUntil(Stage stage) {
    simulation.requestSplit(MOVED_OBJECT);
    waitForStage(stage);
  }

  void waitForStage(Stage stage) {
    Invariant.SPLITS_FINISH.checkCondition(
        simulation.cluster.runUntil(() -> hasReached(stage), STAGE_TIMEOUT_MS),
        "the split has not reached %s after %d ms",
        stage,
        STAGE_TIMEOUT_MS);
  }

  LocalClusterState getState() {
    return simulation.getClusterState();
  }

  long getSplitHeight() {
    return simulation.monitor.getLineage().getStartHeight(CHILD);
  }

  /** Returns the hosts of the members and then of the learners. */
  List<SimulatedHost> listHolders(int shard) {
    return Views.listHolders(getState().getGroup(shard)).stream()
        .map(holder -> simulation.cluster.getHost(holder.getHost()))
        .toList();
  }

  /** Returns the requests of the load that were sent from {@code startMs} on and have failed. */
  List<Workload.Completion> listFailures(long startMs) {
    return simulation.workload.getCompletions().stream()
        .filter(completion -> !completion.certified() && completion.sendTimeMs() >= startMs)
        .toList();
  }

  long getTimeMs() {
    return simulation.cluster.getScheduler().getTimeMs();
  }

  /** Applies a change that the log must accept. */
  void applyActions(OperatorAction.Builder... actions) {
    simulation.applyOperatorChange(
        Stream.of(actions).map(OperatorAction.Builder::build).toArray(OperatorAction[]::new));
    assertThat(simulation.monitor.getLog().getRecords())
        .extracting(record -> record.getOperatorChange().getError())
        .containsOnly("");
  }

  private boolean hasReached(Stage stage) {
    boolean hasChild = getState().getShardCount() > CHILD;
    return switch (stage) {
      case REQUESTED -> true;
      case PAUSED -> hasChild || simulation.monitor.endsWithEmptyCheckpoint(PARENT);
      case CREATED -> hasChild;
      case JOINED -> hasChild && Views.hasQuorum(getState().getGroup(CHILD).getView());
      case ORDERED ->
          hasChild
              && getState().getHead(CHILD).getHeight() > getSplitHeight()
              && !simulation.monitor.endsWithEmptyCheckpoint(CHILD);
      case SETTLED -> hasChild && getState().getGroup(CHILD).getSettledHeight() > getSplitHeight();
    };
  }
}
