package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.host.FeedMonitor;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTest {
  private ReplicaHarness harness = new ReplicaHarness(7);

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5, 6, 7})
  void everyMemberReturnsReceiptsOfOneHistory(int replicaCount) {
    harness = new ReplicaHarness(replicaCount);
    for (int host = 0; host < replicaCount; host++) {
      assertThat(harness.incrementCounter(host)).isEqualTo(host + 1);
    }
    assertThat(harness.accusations).isEmpty();
  }

  @Test
  void requestHedgedToSeveralMembersExecutesOnce() {
    SignedRequest request = harness.createRequest(0, 0, "");
    long first = harness.sendRequest(0, request);
    long second = harness.sendRequest(1, request);
    assertThat(harness.waitForCount(first)).isEqualTo(1);
    assertThat(harness.waitForCount(second)).isEqualTo(1);
    assertThat(harness.incrementCounter(2)).isEqualTo(2);
  }

  @Test
  void burstIsSplitIntoFewFullBatches() {
    List<Long> callIds = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      callIds.add(harness.sendIncrement(0));
    }
    assertThat(callIds.stream().map(harness::waitForCount))
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 2_000).boxed().toList());
    assertThat(harness.group.entries.size()).isBetween(2_000 / Limits.MAX_BATCH_REQUESTS, 12);
  }

  @Test
  void steadyLoadCertifiesCheckpointsAndStartsNoProbe() {
    harness.runLoad(0, 3_500);
    harness.cluster.runForMs(300);
    assertThat(harness.group.checkpoints).hasSize(5);
    assertThat(harness.group.hasAllReports()).isTrue();
    assertThat(harness.getMetric(0, "replica_probe_requests")).isZero();
  }

  @Test
  void headersOfAllShardsInOneCommitShareOneFrame() {
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4).setObjects(8, 4), _ -> InitialStateSource.NONE, 1);
    for (int host = 0; host < 4; host++) {
      harness.getHost(host).setComputeLatency(new Latency(100, 500));
    }
    List<ByteString> frames = new ArrayList<>();
    harness
        .cluster
        .getNetwork()
        .addFilter((from, to, _, frame) -> from != 1 || to != 0 || frames.add(frame));
    for (int round = 0; round < 2; round++) {
      frames.clear();
      List<Long> callIds = new ArrayList<>();
      for (int shard = 0; shard < 8; shard++) {
        callIds.add(harness.sendRequest(0, harness.createRequest(0, shard, "")));
      }
      callIds.forEach(harness::waitForReceipt);
      harness.cluster.runForMs(200);
    }
    assertThat(frames).hasSize(1);
  }

  @Test
  void invalidRequestsAreRefusedWithTheirReason() {
    SignedRequest valid = harness.createRequest(0, 0, "");
    SignedRequest forged =
        valid.toBuilder().setSignature(ByteString.copyFrom(new byte[64])).build();
    assertRefused(0, forged, RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC);
    assertRefused(0, harness.createRequest(0, -1, ""), RefusalReason.REFUSAL_REASON_INVALID);
    assertRefused(9, valid, RefusalReason.REFUSAL_REASON_NOT_MEMBER);
    String largest = "x".repeat(Limits.MAX_REQUEST_PAYLOAD_BYTES);
    assertRefused(
        0, harness.createRequest(0, 0, largest + largest), RefusalReason.REFUSAL_REASON_INVALID);
    assertThat(harness.waitForCount(harness.sendRequest(0, harness.createRequest(0, 0, largest))))
        .isEqualTo(1);
  }

  @Test
  void groupAnswersWithQuorumAndRefusesBelowIt() {
    harness.removeMember(6);
    harness.removeMember(5);
    harness.cluster.runForMs(40);
    assertThat(harness.incrementCounter(0)).isEqualTo(1);
    harness.removeMember(4);
    harness.cluster.runForMs(40);
    assertRefused(0, harness.createRequest(0, 0, ""), RefusalReason.REFUSAL_REASON_NO_QUORUM);
  }

  @Test
  void staleFeedRefusesAndRecoversAtOnce() {
    harness.log.halted = true;
    harness.cluster.runForMs(FeedMonitor.STALE_AFTER_MS + 50);
    assertRefused(0, harness.createRequest(0, 0, ""), RefusalReason.REFUSAL_REASON_UNAVAILABLE);
    harness.log.halted = false;
    harness.cluster.runForMs(40);
    assertThat(harness.incrementCounter(0)).isEqualTo(1);
  }

  @Test
  void batchThatExpiresInALogStallIsProposedAgain() {
    Request.Builder request = harness.createRequest(0, 0, "").getRequest().toBuilder();
    request.setDeadlineMs(request.getDeadlineMs() + 5_000);
    long callId = harness.sendRequest(0, harness.testCluster.signRequest(request.build()));
    harness.log.halted = true;
    harness.cluster.runForMs(8_000);
    harness.log.halted = false;
    assertThat(harness.waitForCount(callId)).isEqualTo(1);
    assertThat(harness.getMetric(0, "replica_proposed_batches")).isEqualTo(2);
  }

  @Test
  void clientIsLimitedToItsRateAndForgeriesDoNotCount() {
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4)
                .customizeGenesis(genesis -> genesis.getClientsBuilder(0).setRateLimit(3)),
            _ -> InitialStateSource.NONE,
            1);
    for (int i = 0; i < 10; i++) {
      SignedRequest forged = harness.createRequest(0, 0, "").toBuilder().clearSignature().build();
      assertRefused(0, forged, RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC);
    }
    List<Long> callIds =
        List.of(harness.sendIncrement(0), harness.sendIncrement(0), harness.sendIncrement(0));
    assertRefused(0, harness.createRequest(0, 0, ""), RefusalReason.REFUSAL_REASON_RATE_LIMITED);
    callIds.forEach(harness::waitForReceipt);
    harness.waitForReceipt(harness.sendRequest(0, harness.createRequest(1, 0, "")));
  }

  @Test
  void replayedRequestIsRefusedAfterTheCopyLimit() {
    SignedRequest request = harness.createRequest(0, 0, "");
    for (int i = 0; i < RequestIntake.MAX_COPIES; i++) {
      assertThat(harness.waitForCount(harness.sendRequest(0, request))).isEqualTo(1);
    }
    assertRefused(0, request, RefusalReason.REFUSAL_REASON_RATE_LIMITED);
    assertThat(harness.incrementCounter(0)).isEqualTo(2);
  }

  @Test
  void replaysByAHostileProposerDoNotBlockTheHedgeOfTheClient() {
    SignedRequest request = harness.createRequest(0, 0, "");
    for (int i = 0; i < 2 * RequestIntake.MAX_COPIES; i++) {
      harness.waitForReply(harness.sendRequest(0, request, /* connectionId= */ 99));
    }
    assertThat(harness.waitForCount(harness.sendRequest(0, request))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysDoNotUseUpTheRateOfTheirClient(boolean expired) {
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4)
                .customizeGenesis(genesis -> genesis.getClientsBuilder(0).setRateLimit(4)),
            _ -> InitialStateSource.NONE,
            1);
    SignedRequest request = harness.createRequest(0, 0, "");
    for (int i = 0; i < 8; i++) {
      Request.Builder old = request.getRequest().toBuilder().setDeadlineMs(i);
      harness.sendRequest(
          0,
          expired ? harness.testCluster.signRequest(old.build()) : request,
          /* connectionId= */ 99);
    }
    harness.cluster.runForMs(10);
    harness.waitForReceipt(harness.sendIncrement(0));
  }

  @Test
  void floodingClientIsRefusedWhileAnotherIsServed() {
    harness = new ReplicaHarness(4);
    String payload = "x".repeat(8_000);
    List<Long> floodIds = new ArrayList<>();
    List<Long> otherIds = new ArrayList<>();
    for (int step = 0; step < 10; step++) {
      for (int i = 0; i < 100; i++) {
        floodIds.add(harness.sendRequest(0, harness.createRequest(0, 0, payload)));
      }
      otherIds.add(harness.sendRequest(0, harness.createRequest(1, 0, "")));
      harness.cluster.runForMs(10);
    }
    otherIds.forEach(harness::waitForReceipt);
    assertThat(floodIds.stream().map(id -> harness.waitForReply(id).getRefusal().getReason()))
        .contains(RefusalReason.REFUSAL_REASON_OVERLOADED);
    harness.waitForReceipt(harness.sendIncrement(0));
  }

  @Test
  void lostVotesAreSubmittedAgainWhenTheValidatorChanges() {
    harness.log.filter = (_, _) -> false;
    long callId = harness.sendIncrement(0);
    harness.cluster.runForMs(50);
    harness.log.filter = (_, _) -> true;
    for (int host = 0; host < 7; host++) {
      harness.getReplicas(host).onValidatorChanged();
    }
    harness.waitForReceipt(callId);
    assertThat(harness.getMetric(0, "replica_probe_requests")).isZero();
  }

  @Test
  void twoSilentMembersOfSevenCauseNoProbe() {
    harness.getHost(5).crash();
    harness.getHost(6).crash();
    harness.runLoad(0, 1_000);
    assertThat(harness.getMetric(0, "replica_probe_requests")).isZero();
  }

  @Test
  void slowLogAndPausedProposerCauseNoProbe() {
    harness.log.roundIntervalMs = 150;
    harness.runLoad(0, 3_000);
    harness.log.roundIntervalMs = 20;
    harness.runLoad(0, 1_000);
    long callId = harness.sendIncrement(0);
    harness.cluster.runForMs(30);
    harness.getHost(0).pause();
    harness.cluster.runForMs(2_000);
    harness.getHost(0).resume();
    harness.waitForReceipt(callId);
    assertThat(harness.getMetric(0, "replica_probe_requests")).isZero();
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void hangingServiceFaultsOnlyItsShard() {
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4).setObjects(2, 4), _ -> InitialStateSource.NONE, 1);
    harness.sendRequest(0, harness.createRequest(0, 1, CounterService.HANG_PAYLOAD));
    harness.runLoad(0, 3_000);
    assertThat(harness.getStatus(0).getPhase()).isEqualTo("faulted");
    assertRefused(0, harness.createRequest(0, 1, ""), RefusalReason.REFUSAL_REASON_UNAVAILABLE);
    harness.runLoad(1, 3_000);
    assertThat(harness.log.resignedIds).isEmpty();
  }

  private void assertRefused(int host, SignedRequest request, RefusalReason reason) {
    assertThat(harness.waitForReply(harness.sendRequest(host, request)).getRefusal().getReason())
        .isEqualTo(reason);
  }
}
