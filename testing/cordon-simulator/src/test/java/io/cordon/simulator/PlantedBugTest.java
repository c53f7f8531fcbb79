package io.cordon.simulator;

import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.proto.SplitRecord;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.simulator.PatchingClassLoader.Patch;
import io.cordon.simulator.checks.Invariant;
import io.cordon.simulator.faults.FaultKind;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Alters one production method at class loading, and expects some seed to report the bug. */
class PlantedBugTest {
  private static final int MAX_SEED = 200;

  /**
   * Runs a seed on a small cluster with frequent faults, and returns its failure kind. It is also
   * loaded through the patching class loader.
   */
  public static final class SeedRunner implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      TestCluster cluster =
          TestCluster.newBuilder()
              .setParameters(
                  Limits.DEFAULT_PARAMETERS.toBuilder()
                      .setRoundIntervalMs(50)
                      .setPurgatoryMs(1_000)
                      .build())
              .build();
      List<FaultKind> faults =
          List.of(
              FaultKind.CRASH,
              FaultKind.OLD_DISK,
              FaultKind.SLOW_HOST,
              FaultKind.PARTITION,
              FaultKind.BROKEN_LINKS);
      Scenario scenario =
          new Scenario(seed, cluster, 20, faults, 20_000, 1_500, List.of(), List.of(), false);
      CoreLogging.disableLogging();
      return new Simulation(scenario, TraceOptions.SILENT).runScenario().getFailureKind();
    }
  }

  /** Erases the learner's disk in a cluster whose checkpoints settle without that learner. */
  public static final class LearnerSeedRunner implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      TestCluster cluster =
          TestCluster.newBuilder()
              .setDomains(7, 1)
              .setObjects(1, 6)
              .setParameters(
                  Limits.DEFAULT_PARAMETERS.toBuilder()
                      .setRoundIntervalMs(150)
                      .setIdleRoundIntervalMs(200)
                      .setPurgatoryMs(1_000)
                      .build())
              .build();
      Scenario scenario =
          new Scenario(seed, cluster, 2, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true);
      CoreLogging.disableLogging();
      Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
      return simulation.runScenario(() -> eraseLearner(simulation)).getFailureKind();
    }

    /** The check of copies comes first, because a host without its learner is not ready either. */
    private static void eraseLearner(Simulation simulation) {
      simulation.cluster.startAll(simulation::createHandler);
      simulation.waitUntilServing("the start", /* outage= */ false);
      simulation.waitForCopies();
      SimulatedHost host =
          simulation.cluster.getHost(
              simulation.getClusterState().getGroup(0).getCandidates(0).getHost());
      host.eraseDisk();
      host.restart();
      simulation.waitForCopies();
      simulation.waitUntilServing("the loss of the disk", /* outage= */ false);
    }
  }

  /**
   * Runs a split with a host that proposes other shards' requests. In odd seeds the child stalls.
   */
  public static final class SplitSeedRunner implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      int hostileDomain = (int) (seed % 4);
      SplitCluster cluster =
          new SplitCluster(
              SplitCluster.createBuilder(4, 4, 0).setPlacementSeed(seed),
              List.of(hostileDomain),
              List.of("cross-shard"));
      return cluster
          .runAndGetResult(
              () -> {
                cluster.simulation.compromiseDomain(hostileDomain);
                cluster.simulation.runForMs(2_000);
                if (seed % 2 == 0) {
                  cluster.splitUntil(SplitCluster.Stage.SETTLED);
                } else {
                  cluster.splitWithStalledChild();
                }
                cluster.simulation.runForMs(2_000);
              })
          .getFailureKind();
    }
  }

  /** Restores a shard that has lost all copies. */
  public static final class RestoreSeedRunner implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      SplitCluster cluster =
          new SplitCluster(SplitCluster.createBuilder(4, 4, 0).setPlacementSeed(seed));
      return cluster.runAndGetResult(cluster::eraseAndRestoreShards).getFailureKind();
    }
  }

  @Test
  void detectsARestoreThatNoOperatorRequested() throws ReflectiveOperationException {
    assertDetected(
        new RestoreSeedRunner(),
        patchResult(
            "simulator.faults.FaultInjector", "hasSentChange", code -> code.pop().iconst_0()),
        Invariant.ORDER_QUORUM);
  }

  @Test
  void detectsAParentThatOrdersRequestsDuringItsSplit() throws ReflectiveOperationException {
    assertDetected(
        new SplitSeedRunner(),
        ignoreSplitStage("cluster.ordering.Ordering", "applyVotes"),
        Invariant.ONE_SHARD_PER_OBJECT);
  }

  @Test
  void detectsAParentThatDeletesTheStateOfItsChild() throws ReflectiveOperationException {
    assertDetected(
        new SplitSeedRunner(),
        ignoreSplitStage("cluster.checkpoint.Checkpoints", "settleCheckpoints"),
        Invariant.RECEIPT_HAS_TWO_COPIES);
  }

  @Test
  void detectsAChildThatStartsWithoutItsState() throws ReflectiveOperationException {
    ClassDesc builder = ClassDesc.of(Checkpoint.Builder.class.getName());
    assertDetected(
        new SplitSeedRunner(),
        new Patch(
            "io.cordon.cluster.split.ChildShards",
            "createRecord",
            matchCall("setParentShard"),
            code ->
                code.swap()
                    .invokevirtual(builder, "clearStateRoot", MethodTypeDesc.of(builder))
                    .swap(),
            true),
        Invariant.RECEIPT_MATCHES_REPLAY);
  }

  @Test
  void detectsAShardThatExecutesTheRequestsOfAnother() throws ReflectiveOperationException {
    assertDetected(
        new SplitSeedRunner(),
        patchResult("execution.ShardBatch", "hasObject", code -> code.pop().iconst_1()),
        Invariant.ONE_SHARD_PER_OBJECT);
  }

  @Test
  void detectsALearnerThatIsNeverRebuilt() throws ReflectiveOperationException {
    assertDetected(
        new LearnerSeedRunner(),
        patchResult(
            "cluster.placement.HostSelector", "hasSpareCapacity", code -> code.pop().iconst_0()),
        Invariant.COPIES_RESTORED);
  }

  @Test
  void detectsAGroupQuorumOneTooSmall() throws ReflectiveOperationException {
    assertDetected(
        patchResult("protocol.Quorums", "getGroupQuorum", code -> code.iconst_1().isub()),
        Invariant.ORDER_QUORUM,
        Invariant.RECEIPT_QUORUM);
  }

  @Test
  void detectsAConsensusQuorumOneTooSmall() throws ReflectiveOperationException {
    assertDetected(
        patchResult("protocol.Quorums", "getDomainQuorum", code -> code.iconst_1().isub()),
        Invariant.ONE_COMMIT_SEQUENCE);
  }

  @Test
  void detectsAVoteWithoutAnFsync() throws ReflectiveOperationException {
    assertDetected(
        skipSync("replica.store.BatchStore", "syncWrites"), Invariant.DURABLE_BEFORE_VOTE);
  }

  @Test
  void detectsAVoteBeforeCatchUp() throws ReflectiveOperationException {
    assertDetected(
        patchResult(
            "replica.execution.ExecutionPipeline", "isCaughtUp", code -> code.pop().iconst_1()),
        Invariant.CAUGHT_UP_BEFORE_VOTE);
  }

  @Test
  void detectsASnapshotBeforeItsChangesAreDurable() throws ReflectiveOperationException {
    assertDetected(
        patchResult(
            "replica.changes.ChangeStore",
            "getDurableHeight",
            code -> code.pop2().loadConstant(Long.MAX_VALUE)),
        Invariant.CHANGE_HISTORY_IS_DURABLE);
  }

  @Test
  void patchWithoutATargetIsRefused() {
    assertThatThrownBy(() -> new PatchingClassLoader(skipSync("protocol.Quorums", "getMajority")))
        .hasMessageContaining("matches no instruction");
  }

  /** Applies {@code edit} to the value on the stack at each return. */
  private static Patch patchResult(String className, String method, Consumer<CodeBuilder> edit) {
    return new Patch(
        "io.cordon." + className, method, ReturnInstruction.class::isInstance, edit, true);
  }

  private static Patch ignoreSplitStage(String className, String method) {
    ClassDesc stage = ClassDesc.of(SplitRecord.Stage.class.getName());
    return new Patch(
        "io.cordon." + className,
        method,
        matchCall("getStage"),
        code -> code.pop().getstatic(stage, "NONE", stage),
        false);
  }

  private static Predicate<CodeElement> matchCall(String method) {
    return element -> element instanceof InvokeInstruction call && call.name().equalsString(method);
  }

  /** Replaces {@code storage.sync(callback)} with {@code callback.run()}. */
  private static Patch skipSync(String className, String method) {
    return new Patch(
        "io.cordon." + className,
        method,
        matchCall("sync"),
        code -> code.invokeinterface(ClassDesc.of("java.lang.Runnable"), "run", MTD_void).pop(),
        false);
  }

  private static void assertDetected(Patch patch, Invariant... expected)
      throws ReflectiveOperationException {
    assertDetected(new SeedRunner(), patch, expected);
  }

  private static void assertDetected(
      LongFunction<String> unpatchedRunner, Patch patch, Invariant... expected)
      throws ReflectiveOperationException {
    @SuppressWarnings("unchecked")
    LongFunction<String> runner =
        (LongFunction<String>)
            new PatchingClassLoader(patch)
                .loadClass(unpatchedRunner.getClass().getName())
                .getConstructor()
                .newInstance();
    List<String> expectedKinds = Arrays.stream(expected).map(Invariant::name).toList();
    long seed = 1;
    while (seed <= MAX_SEED && !expectedKinds.contains(runner.apply(seed))) {
      seed++;
    }
    System.out.printf(
        "%s.%s: first detected by seed %d%n", patch.className(), patch.methodName(), seed);
    assertThat(seed).as("first seed that reports %s", expectedKinds).isLessThanOrEqualTo(MAX_SEED);
    assertThat(unpatchedRunner.apply(seed)).as("seed %d without the patch", seed).isEmpty();
  }
}
