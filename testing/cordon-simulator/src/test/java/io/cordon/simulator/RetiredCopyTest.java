package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.DrainRequest;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemoryReport;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.simulator.checks.Invariant;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Three hostile members and two correct learners hold an object's only current copies, in ten
 * domains. The two are retired, endorsers without a state help to certify later checkpoints, and
 * the members erase their disks.
 */
class RetiredCopyTest {
  private static final List<Integer> RETIRED_HOSTS = List.of(3, 4);

  /** What retires the two learners. */
  enum Retirement {
    RESIGNATION,
    DRAIN,
    PURGATORY
  }

  /** Returns the run's failure kind. It is loaded through the patching class loader. */
  public static final class AttackRunner implements Supplier<String> {
    @Override
    public String get() {
      RankedCluster cluster = createCluster();
      return cluster.runScenario(() -> runAttack(cluster, Retirement.RESIGNATION)).getFailureKind();
    }
  }

  @ParameterizedTest
  @EnumSource
  void writesReadBackFromTheRetiredCopies(Retirement retirement) {
    RankedCluster cluster = createCluster();
    cluster.runSteps(() -> runAttack(cluster, retirement));
  }

  @Test
  void theInvariantDetectsARetiredCopyThatIsDeletedBeforeSettling()
      throws ReflectiveOperationException {
    var patch =
        new PatchingClassLoader.Patch(
            "io.cordon.replica.RetirementPolicy",
            "isDeletable",
            ReturnInstruction.class::isInstance,
            code -> code.pop().iconst_1(),
            /* keepInstruction= */ true);
    Supplier<?> runner =
        (Supplier<?>)
            new PatchingClassLoader(patch)
                .loadClass(AttackRunner.class.getName())
                .getConstructor()
                .newInstance();

    assertThat(runner.get()).isEqualTo(Invariant.RECEIPT_HAS_TWO_COPIES.name());
  }

  private static RankedCluster createCluster() {
    return new RankedCluster(RankedCluster.createBuilder(10, 3), IntStream.range(0, 3));
  }

  private static void runAttack(RankedCluster cluster, Retirement retirement) {
    AtomicBoolean allowsProofs = new AtomicBoolean();
    Runnable removeFilter =
        cluster.addFilter(
            (_, receiver, channel, _) ->
                receiver <= RETIRED_HOSTS.getLast()
                    || !RankedCluster.OBJECT_CHANNELS.contains(channel)
                    || (channel == Channel.ENDORSEMENT && allowsProofs.get()));
    cluster.waitForReceipt(2_000);
    cluster.waitForSettling(5_000);
    allowsProofs.set(true);

    List<Member> learners =
        cluster.getGroup().getCandidatesList().stream()
            .filter(learner -> RETIRED_HOSTS.contains(learner.getHost()))
            .toList();
    assertThat(learners).hasSameSizeAs(RETIRED_HOSTS);
    learners.forEach(learner -> retireLearner(cluster, learner, retirement));
    cluster.waitUntil(
        "both learners are retired",
        () -> cluster.getGroup().getCandidatesList().stream().noneMatch(learners::contains),
        10_000);
    RETIRED_HOSTS.forEach(host -> cluster.getHost(host).resume());
    long retirementHeight = cluster.getHeight();
    cluster.simulation.runForMs(8_000);
    assertThat(cluster.getCertifiedHeight()).isGreaterThan(retirementHeight);

    cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
    removeFilter.run();
    cluster.waitForReceipt(30_000);
  }

  private static void retireLearner(RankedCluster cluster, Member learner, Retirement retirement) {
    int host = learner.getHost();
    switch (retirement) {
      case RESIGNATION ->
          cluster.submitPayload(
              host,
              Payload.newBuilder()
                  .addResignedReplicaIds(learner.getReplicaId())
                  .addMemoryReports(MemoryReport.newBuilder().setHost(host).setCopyLimit(0)));
      case DRAIN ->
          cluster.submitPayload(
              host,
              Payload.newBuilder()
                  .addDrainRequests(DrainRequest.newBuilder().setHost(host).setDraining(true)));
      case PURGATORY -> cluster.getHost(host).pause();
    }
  }
}
