package io.cordon.replica;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_RATE_LIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusal and recovery under overload. All durations are virtual time. */
class OverloadTest {
  private static final int HOST_COUNT = 4;
  private static final int FLOODING_CLIENT = 0;
  private static final int HONEST_CLIENT = 1;

  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(HOST_COUNT)
              .customizeGenesis(
                  genesis -> genesis.getClientsBuilder(FLOODING_CLIENT).setRateLimit(1_000_000)),
          _ -> InitialStateSource.NONE,
          1);

  @ParameterizedTest
  @ValueSource(ints = {1, HOST_COUNT})
  void floodIsRefusedEarlyAndLatencyIsNormalTwoSecondsAfterIt(int floodedHostCount) {
    for (int host = 0; host < HOST_COUNT; host++) {
      harness.getHost(host).setComputeLatency(Latency.ofMs(30, 30));
    }
    long normalLatencyMs = measureLatencyMs(FLOODING_CLIENT);
    List<Long> floodIds = new ArrayList<>();
    List<Long> honestIds = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      for (int index = 0; index < 1_000 * floodedHostCount; index++) {
        floodIds.add(sendRequest(index % floodedHostCount, FLOODING_CLIENT));
      }
      honestIds.add(sendRequest(0, HONEST_CLIENT));
      harness.cluster.runForMs(100);
    }
    harness.cluster.runForMs(1_900);

    assertThat(floodIds.stream().filter(id -> !harness.hasReply(id)).count()).isZero();
    List<Long> refusedIds =
        floodIds.stream().filter(id -> !harness.waitForReply(id).hasReceipt()).toList();
    assertThat(refusedIds.size()).isGreaterThan(floodIds.size() / 2);
    assertThat(
            refusedIds.stream()
                .map(id -> harness.waitForReply(id).getRefusal().getReason())
                .distinct())
        .containsExactly(REFUSAL_REASON_OVERLOADED);
    assertThat(getMaxLatencyMs(refusedIds)).as("refusal latency").isLessThanOrEqualTo(600);
    honestIds.forEach(harness::waitForReceipt);
    assertThat(getMaxLatencyMs(honestIds)).as("honest latency").isLessThanOrEqualTo(2_000);
    assertThat(measureLatencyMs(FLOODING_CLIENT))
        .isLessThanOrEqualTo(normalLatencyMs + harness.log.roundIntervalMs);
    // No refused request has executed.
    assertThat(harness.incrementCounter(0))
        .isEqualTo(floodIds.size() - refusedIds.size() + honestIds.size() + 3);
  }

  @Test
  void lightLoadThatWaitsForSlowRoundsIsNotRefused() {
    harness.log.roundIntervalMs = 700;
    List<Long> callIds = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      callIds.add(harness.sendIncrement(0));
      harness.cluster.runForMs(20);
    }

    assertThat(callIds).allMatch(id -> harness.waitForReply(id).hasReceipt());
  }

  @Test
  void forwardedCallThatIsNeverOrderedGetsAnUnknownOutcome() {
    harness.log.filter = (_, _) -> false;
    long callId = harness.sendIncrement(0);
    harness.waitUntil(() -> harness.hasReply(callId), 15_100);
    assertThat(harness.waitForReply(callId).getOutcomeUnknown()).isTrue();
  }

  @Test
  void forwardedCallGetsAnUnknownOutcomeWhenItsCopyIsDeleted() {
    SimulatedNetwork.Filter isolation = (sender, _, _, _) -> sender != 0;
    harness.cluster.getNetwork().addFilter(isolation);
    long callId = harness.sendIncrement(0);
    harness.cluster.runForMs(10);
    harness.removeMember(0);
    harness.cluster.getNetwork().removeFilter(isolation);
    harness.runLoad(1, 1_500);
    harness.waitUntil(() -> harness.getReplicas(0).getStatuses().isEmpty(), 1_000);
    assertThat(harness.waitForReply(callId).getOutcomeUnknown()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void changedRateLimitIsEnforcedFromItsCommit(int changedLimit) {
    for (int limit : List.of(4, changedLimit)) {
      Client client = harness.testCluster.getGenesis().getClients(HONEST_CLIENT);
      harness.log.changedConfig =
          ExecutionConfig.newBuilder(harness.testCluster.getIdentity().getInitialConfig())
              .setVersion(limit)
              .addClientOverrides(client.toBuilder().setRateLimit(limit))
              .build();
      harness.cluster.runForMs(100);
      List<Long> callIds =
          IntStream.range(0, limit).mapToObj(_ -> sendRequest(0, HONEST_CLIENT)).toList();
      harness.cluster.runForMs(10);
      assertThat(harness.waitForReply(sendRequest(0, HONEST_CLIENT)).getRefusal().getReason())
          .isEqualTo(REFUSAL_REASON_RATE_LIMITED);
      callIds.forEach(harness::waitForReceipt);
    }
  }

  private long sendRequest(int host, int client) {
    return harness.sendRequest(host, harness.createRequest(client, 0, ""));
  }

  private long measureLatencyMs(int client) {
    long callId = sendRequest(0, client);
    harness.waitForReceipt(callId);
    return harness.getLatencyMs(callId);
  }

  private long getMaxLatencyMs(List<Long> callIds) {
    return callIds.stream().mapToLong(harness::getLatencyMs).max().orElseThrow();
  }
}
