package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.listMembers;
import static io.cordon.simulator.StagedAttack.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects whose hostile members are fewer than a quorum must keep answering. */
class AvailabilityUnderAttackTest {
  /** How long hostile members that can block a quorum may fail requests. */
  private static final long MAX_BLOCKED_MS = 15_000;

  private static final String FAILURE_PATTERN = "failed requests that were sent";

  @ParameterizedTest
  @ValueSource(ints = {Attack.DEFAULT_LEARNERS, Attack.NO_LEARNERS})
  @ExpectedFailure(
      reason = "A flood slows the log of busy hosts until requests time out",
      messagePattern = FAILURE_PATTERN)
  void aFloodFailsNoRequest(int copyCount) {
    AttackScript script = AttackScript.createScript("flood", 7, 1, 5, List.of(1, 1, 1), copyCount);
    script.setCpuSlowdown(20);

    assertNoFailure(script, 0, 20_000);
  }

  @Test
  void aFloodAtMostDoublesTheTimeOfAReplacement() {
    assertFloodAtMostDoublesReplacement(Attack.DEFAULT_LEARNERS);
  }

  @Test
  @ExpectedFailure(
      reason =
          "A flood slows the log of busy hosts, and so every replacement that needs a transfer",
      messagePattern = "replacement time during a flood")
  void aFloodAtMostDoublesTheTimeOfAReplacementWithoutLearners() {
    assertFloodAtMostDoublesReplacement(Attack.NO_LEARNERS);
  }

  private static void assertFloodAtMostDoublesReplacement(int copyCount) {
    assertThat(measureReplacementMs("flood", copyCount))
        .as("replacement time during a flood")
        .isLessThanOrEqualTo(2 * measureReplacementMs(Attack.NO_BEHAVIOR, copyCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {Attack.DEFAULT_LEARNERS, Attack.NO_LEARNERS})
  void feignedGapsFailNoRequestAfterFifteenSeconds(int copyCount) {
    assertNoFailure(
        AttackScript.createScript("feign-gap", 7, 1, 5, List.of(2), copyCount),
        MAX_BLOCKED_MS,
        60_000);
  }

  /** In the first pause, clients also have to find a correct proposer. */
  @Test
  void delayedAnswersFailNoRequestAfterTheFirstPause() {
    assertNoFailure(new AttackScript("delay-answers", 13, 1, 7, List.of(3, 4, 4)), 5_000, 36_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {Attack.DEFAULT_LEARNERS, Attack.NO_LEARNERS})
  @ExpectedFailure(
      reason = "Saturated hosts neither ask other witnesses nor count lateness",
      messagePattern = FAILURE_PATTERN)
  void withheldRepliesOnSaturatedHostsFailNoRequestAfterFifteenSeconds(int copyCount) {
    // One seed does not suffice, because a chance substitution hides the failure.
    long firstSeed = Long.getLong("attack.seed", 1);
    for (long seed = firstSeed; seed < firstSeed + 2; seed++) {
      Attack attack =
          new Attack("withhold-replies", 7, 1, 5, List.of(2, 2, 2), /* withFaults= */ true, seed);
      AttackScript script = new AttackScript(attack.withCopyCount(copyCount));
      script.setCpuSlowdown(24);
      assertNoFailure(script, MAX_BLOCKED_MS, 25_000);
    }
  }

  /** Without the attack no request fails, and if the hostile domains crash, none after a second. */
  @Test
  void withheldRepliesThatNeedEndorsersFailNoRequestAfterFifteenSeconds() {
    AttackScript script =
        new AttackScript("withhold-replies", 10, 1, 4, List.of(1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2));
    script.setCpuSlowdown(9);

    assertNoFailure(script, MAX_BLOCKED_MS, 40_000);
  }

  @Test
  void rotatingHostsFailNoRequestAfterFifteenSeconds() {
    assertNoFailure(
        new AttackScript("rotate-hosts", 13, 12, 7, List.of(4)), MAX_BLOCKED_MS, 25_000);
  }

  @Test
  void oneNewRequestAtMostDoublesTheRateOfLargeBatches() {
    assertThat(countOrderedBatches(/* newRequests= */ true))
        .as("ordered batches with one new request")
        .isLessThanOrEqualTo(2 * countOrderedBatches(/* newRequests= */ false));
  }

  /** Attacks for {@code durationMs}, and ignores the requests of the first {@code toleratedMs}. */
  private static void assertNoFailure(AttackScript script, long toleratedMs, long durationMs) {
    Workload workload = script.simulation.workload;
    script.runSteps(
        () -> {
          // A second load fills the idle gaps of the first.
          if (script.simulation.cluster.getTestCluster().getIdentity().getObjectCount() == 1) {
            workload.startLoad(10);
          }
          long startMs = script.getTimeMs();
          script.compromiseDomains();
          while (script.getTimeMs() < startMs + durationMs) {
            script.simulation.runForMs(500);
            assertThat(workload.getCompletions())
                .as("failed requests that were sent over %d ms into the attack", toleratedMs)
                .filteredOn(
                    request -> !request.certified() && request.sendTimeMs() > startMs + toleratedMs)
                .isEmpty();
          }
        });
  }

  /** Returns the time from the removal of a crashed member until its group is full. */
  private static long measureReplacementMs(String behavior, int copyCount) {
    AttackScript script = AttackScript.createScript(behavior, 7, 1, 5, 1, copyCount);
    Simulation simulation = script.simulation;
    script.setCpuSlowdown(20);
    AtomicLong removalMs = new AtomicLong();
    script.runSteps(
        () -> {
          script.compromiseDomains();
          simulation.runForMs(2_000);
          SimulatedHost crashed = script.listCorrectMembers().getFirst();
          crashed.crash();
          waitUntil(simulation, () -> !script.listCorrectMembers().contains(crashed), 60_000);
          removalMs.set(script.getTimeMs());
          waitUntil(simulation, () -> listMembers(simulation, 0).size() == 5, 60_000);
        });
    return script.getTimeMs() - removalMs.get();
  }

  /** One member proposes 200 batches in 10 s, each full of copies of one request. */
  private static long countOrderedBatches(boolean newRequests) {
    AttackScript script = new AttackScript("slow", 4, 1, 4, List.of(1));
    Simulation simulation = script.simulation;
    AtomicLong startHeight = new AtomicLong();
    script.runSteps(
        () -> {
          simulation.workload.stopLoad();
          script.compromiseDomains();
          simulation.runForMs(2_000);
          startHeight.set(simulation.getClusterState().getHead(0).getHeight());
          Member proposer =
              listMembers(simulation, 0).stream()
                  .filter(member -> !script.isCorrectHost(member.getHost()))
                  .findFirst()
                  .orElseThrow();
          long deadlineMs = simulation.getClusterState().getLogTimeMs() + 12_000;
          for (int round = 0; round < 200; round++) {
            proposeCopies(
                simulation, proposer, signRead(simulation, newRequests ? round : 0, deadlineMs));
            simulation.runForMs(50);
          }
        });
    long batchCount = simulation.getClusterState().getHead(0).getHeight() - startHeight.get();
    assertThat(batchCount).isPositive();
    return batchCount;
  }

  private static void proposeCopies(Simulation simulation, Member proposer, SignedRequest request) {
    int copyCount = (Limits.MAX_BATCH_BYTES - 64) / (request.getSerializedSize() + 4);
    Batch.Builder batch =
        Batch.newBuilder()
            .setProposerReplicaId(proposer.getReplicaId())
            .setExpiryMs(
                simulation.getClusterState().getLogTimeMs()
                    + Limits.DEFAULT_PARAMETERS.getBatchLifetimeMs())
            .addAllRequests(
                Collections.nCopies(Math.min(copyCount, Limits.MAX_BATCH_REQUESTS), request));
    ByteString message = ReplicaMessage.newBuilder().addBatches(batch).build().toByteString();
    SimulatedHost sender = simulation.cluster.getHost(proposer.getHost());
    for (Member member : listMembers(simulation, 0)) {
      sender.getEnvironment().getNetwork().send(member.getHost(), Channel.REPLICA, message);
    }
  }

  private static SignedRequest signRead(Simulation simulation, int index, long deadlineMs) {
    Request request =
        Request.newBuilder()
            .setRequestId(ByteString.copyFromUtf8("hostile-" + index))
            .setDeadlineMs(deadlineMs)
            .setPayload(ByteString.copyFrom(RequestGenerator.createProbe(0, 1).encode().payload()))
            .build();
    return simulation.cluster.getTestCluster().signRequest(request);
  }
}
