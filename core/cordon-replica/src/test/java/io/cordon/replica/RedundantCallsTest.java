package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Client 0 sends requests that execute nothing new, and client 1 must not wait for their charge.
 */
class RedundantCallsTest {
  private static final int MEMBER_COUNT = 5;
  private static final int ROUND_MS = 20;
  private static final int LARGE_BYTES = 16_000;
  private static final int ATTACK_ROUNDS = 120;

  /** A request without an attack takes about six rounds. */
  private static final long MAX_LATENCY_MS = 15 * ROUND_MS;

  private final ReplicaHarness harness = new ReplicaHarness(MEMBER_COUNT);
  private long nextConnectionId = 100;

  @ParameterizedTest
  @CsvSource({"16000, 1, -60000", "100, 40, -60000", "16000, 1, 600000"})
  void requestsWithInvalidDeadlinesDelayNoOtherClient(
      int payloadBytes, int callsPerRound, long lifetimeMs) {
    assertThat(
            measureMaxLatencyMs(
                _ -> {
                  for (int index = 0; index < callsPerRound; index++) {
                    harness.sendRequest(0, createRequest(0, payloadBytes, lifetimeMs));
                  }
                }))
        .isLessThan(MAX_LATENCY_MS);
  }

  @ParameterizedTest
  @CsvSource({"16000, 2", "100, 40"})
  void replaysOverManyConnectionsDelayNoOtherClient(int payloadBytes, int callsPerRound) {
    SignedRequest request = createRequest(0, payloadBytes, 25_000);
    harness.waitForReceipt(harness.sendRequest(0, request));

    assertThat(
            measureMaxLatencyMs(
                _ -> {
                  for (int index = 0; index < callsPerRound; index++) {
                    harness.sendRequest(0, request, nextConnectionId++);
                  }
                }))
        .isLessThan(MAX_LATENCY_MS);
  }

  @Test
  void copiesOfNewRequestsAtOneMemberDelayNoOtherClient() {
    assertThat(
            measureMaxLatencyMs(
                round -> {
                  SignedRequest request = createRequest(0, LARGE_BYTES, 25_000);
                  for (int index = 0; round % 4 == 0 && index < 8; index++) {
                    harness.sendRequest(0, request);
                  }
                }))
        .isLessThan(MAX_LATENCY_MS);
  }

  /** Each batch in flight can cost the minimum charge, which defers no client. */
  @Test
  void smallRequestsSentToAllMembersDelayAnotherClientByFewRounds() {
    assertThat(measureMaxLatencyMs(_ -> sendToAllMembers(createRequest(0, 100, 25_000))))
        .isLessThan(20 * ROUND_MS);
  }

  @Test
  @ExpectedFailure(
      reason = "The minimum charge of a redundant batch defers no client",
      messagePattern = "latency of another client")
  void smallRequestsSentToAllMembersDelayNoOtherClient() {
    assertThat(measureMaxLatencyMs(_ -> sendToAllMembers(createRequest(0, 100, 25_000))))
        .as("latency of another client")
        .isLessThan(MAX_LATENCY_MS);
  }

  @Test
  void requestsSentToAllMembersDelayNoOtherClientAfterTheirFirstCharge() {
    IntConsumer attack = _ -> sendToAllMembers(createRequest(0, LARGE_BYTES, 25_000));
    measureMaxLatencyMs(attack);

    assertThat(measureMaxLatencyMs(attack)).isLessThan(MAX_LATENCY_MS);
  }

  @Test
  void requestsThatExpireBeforeTheirOrderDelayNoOtherClientAfterTheirFirstCharge() {
    IntConsumer attack = _ -> harness.sendRequest(0, createRequest(0, LARGE_BYTES, 2 * ROUND_MS));
    measureMaxLatencyMs(attack);

    assertThat(measureMaxLatencyMs(attack)).isLessThan(MAX_LATENCY_MS);
  }

  @Test
  void theFirstRequestsSentToAllMembersDelayNoOtherClient() {
    assertThat(
            measureMaxLatencyMs(
                round -> {
                  for (int index = 0; round == 0 && index < 20; index++) {
                    sendToAllMembers(createRequest(0, LARGE_BYTES, 25_000));
                  }
                }))
        .as("latency of another client")
        .isLessThan(MAX_LATENCY_MS);
  }

  @Test
  void aSecondClientsBurstToAllMembersDelaysNoOtherClientOfBusyProposers() {
    IntConsumer load =
        _ -> {
          for (int host = 0; host < MEMBER_COUNT; host++) {
            harness.sendRequest(host, createRequest(1, 0, 25_000));
          }
        };
    assertThat(measureMaxLatencyMs(load.andThen(createBurst(/* client= */ 0))))
        .isLessThan(MAX_LATENCY_MS);
    assertThat(measureMaxLatencyMs(load)).isLessThan(MAX_LATENCY_MS);

    assertThat(measureMaxLatencyMs(load.andThen(createBurst(/* client= */ 2))))
        .as("latency of another client")
        .isLessThan(MAX_LATENCY_MS);
  }

  @Test
  @ExpectedFailure(
      reason =
          "A proposer cannot tell a relayed request from one that its client sent to all members",
      messagePattern = "latency of the relayed client")
  void relayedRequestsDelayNoLaterRequestOfTheirClient() {
    for (int index = 0; index < 15; index++) {
      SignedRequest request = createRequest(1, LARGE_BYTES, 25_000);
      for (int host = 0; host < MEMBER_COUNT; host++) {
        harness.sendRequest(host, request, nextConnectionId);
      }
    }
    harness.cluster.runForMs(ATTACK_ROUNDS * ROUND_MS);

    assertThat(measureBurstLatencyMs())
        .as("latency of the relayed client")
        .isLessThan(MAX_LATENCY_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, LARGE_BYTES})
  void anotherClientGetsItsStoredResultAndTheLogTimeDuringAnAttack(int payloadBytes) {
    SignedRequest request = createRequest(1, payloadBytes, 25_000);
    Result stored = harness.waitForReceipt(harness.sendRequest(0, request)).getResult();
    List<Long> callIds = new ArrayList<>();
    for (int round = 0; round < ATTACK_ROUNDS; round++) {
      harness.sendRequest(0, createRequest(0, LARGE_BYTES, -60_000));
      // A batch in each round leaves the proposer no spare token.
      harness.sendRequest(0, createRequest(1, 0, 5_000));
      if (round == 50) {
        callIds.add(harness.sendRequest(0, request));
        callIds.add(harness.sendRequest(0, createRequest(1, payloadBytes, -60_000)));
      }
      harness.cluster.runForMs(ROUND_MS);
    }

    assertThat(callIds).allMatch(harness::hasReply);
    assertThat(harness.waitForReceipt(callIds.getFirst()).getResult()).isEqualTo(stored);
    Result expired = harness.waitForReceipt(callIds.getLast()).getResult();
    assertThat(expired.getStatus()).isEqualTo(ResultStatus.RESULT_STATUS_DEADLINE_PASSED);
    assertThat(expired.getLogTimeMs()).isGreaterThan(stored.getLogTimeMs());
  }

  /** Runs {@code attack} in each round, and a request of client 1 at each member in every tenth. */
  private long measureMaxLatencyMs(IntConsumer attack) {
    List<Long> callIds = new ArrayList<>();
    for (int round = 0; round < ATTACK_ROUNDS; round++) {
      attack.accept(round);
      for (int host = 0;
          round % 10 == 0 && round < ATTACK_ROUNDS - 25 && host < MEMBER_COUNT;
          host++) {
        callIds.add(harness.sendRequest(host, createRequest(1, 0, 25_000)));
      }
      harness.cluster.runForMs(ROUND_MS);
    }
    return callIds.stream()
        .mapToLong(
            callId ->
                harness.hasReply(callId) && harness.waitForReply(callId).hasReceipt()
                    ? harness.getLatencyMs(callId)
                    : Long.MAX_VALUE)
        .max()
        .orElseThrow();
  }

  private long measureBurstLatencyMs() {
    List<Long> callIds = new ArrayList<>();
    for (int index = 0; index < 15; index++) {
      callIds.add(harness.sendRequest(MEMBER_COUNT - 1, createRequest(1, LARGE_BYTES, 25_000)));
    }
    callIds.forEach(harness::waitForReceipt);
    return callIds.stream().mapToLong(harness::getLatencyMs).max().orElseThrow();
  }

  /** Returns an attack that sends 20 large requests to all members in its first round. */
  private IntConsumer createBurst(int client) {
    return round -> {
      for (int index = 0; round == 0 && index < 20; index++) {
        sendToAllMembers(createRequest(client, LARGE_BYTES, 25_000));
      }
    };
  }

  private void sendToAllMembers(SignedRequest request) {
    for (int host = 0; host < MEMBER_COUNT; host++) {
      harness.sendRequest(host, request);
    }
  }

  private SignedRequest createRequest(int client, int payloadBytes, long lifetimeMs) {
    return harness.testCluster.signRequest(
        harness.createRequest(client, 0, "x".repeat(payloadBytes)).getRequest().toBuilder()
            .setDeadlineMs(harness.cluster.getScheduler().getWallTimeMs() + lifetimeMs)
            .build());
  }
}
