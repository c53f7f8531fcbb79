package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.client.core.ScriptedHosts.Completion;
import io.cordon.client.core.ScriptedHosts.Reply;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientCoreTest {
  private final ScriptedHosts hosts = new ScriptedHosts(14, 1);

  @Test
  void clientsAgreeOnTheProposerAndObjectsSpreadOverHosts() {
    ScriptedHosts otherClient = new ScriptedHosts(14, 2);
    for (ScriptedHosts client : List.of(hosts, otherClient)) {
      IntStream.range(0, 14).forEach(client::submitRequest);
      client.scheduler.runForMs(1_000);
    }
    assertThat(hosts.requestHosts).hasSize(14).isEqualTo(otherClient.requestHosts);
    assertThat(Set.copyOf(hosts.requestHosts).size()).isGreaterThanOrEqualTo(4);
  }

  @Test
  void healthyClusterGetsOneSendPerRequestAndBatchedAuditsOfEveryReceipt() {
    hosts.runLoad(1, 3_000);
    assertAllCertified();
    assertThat(hosts.requestHosts).hasSize(3_000);
    assertThat(hosts.stateQueryCount).isEqualTo(2);
    hosts.scheduler.runForMs(5_000);
    assertThat(hosts.samples).isEmpty();
    assertThat(hosts.auditedHeaderCount).isEqualTo(2 * 3_000);
    assertThat(hosts.auditedHosts).containsOnly(5, 6).hasSizeLessThanOrEqualTo(16);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "silent",
        "slow",
        "forging",
        "refusing",
        "overloaded",
        "inventing",
        "disconnected"
      })
  void fourHostileMembersOfSevenKeepP99Under300Ms(String behavior) {
    hosts.runLoad(1, 500);
    for (int host = 0; host < 4; host++) {
      hosts.requestBehaviors.put(host, request -> createHostileReply(behavior, request));
    }
    hosts.runLoad(1, 20_000);
    assertAllCertified();
    assertThat(hosts.getP99Ms()).isLessThan(300);
    assertThat(hosts.requestHosts.size()).isLessThan(21_000);
  }

  @Test
  void silentDomainKeepsP99Under300MsAndIsUsedAgainWhenItReturns() {
    hosts.runLoad(1, 500);
    int proposer = hosts.requestHosts.getFirst();
    hosts.requestBehaviors.put(proposer, _ -> null);
    hosts.runLoad(1, 10_000);
    assertAllCertified();
    assertThat(hosts.getP99Ms()).isLessThan(300);
    hosts.requestBehaviors.clear();
    hosts.scheduler.runForMs(32_000);
    hosts.runLoad(1, 1_000);
    assertThat(Collections.frequency(hosts.requestHosts, proposer)).isGreaterThan(30);
  }

  @Test
  void uniformSlowdownAddsAtMostTheHedgeBudget() {
    hosts.runLoad(1, 500);
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, 1_500));
    hosts.runLoad(2, 10_000);
    assertAllCertified();
    assertThat(hosts.requestHosts.size()).isLessThan(20_000 + HedgePolicy.BUDGET_CAPACITY + 2_300);
  }

  @Test
  void objectsThatSpendTheHedgeBudgetDoNotKeepAnotherAtASilentProposer() {
    hosts.runLoad(1, 200);
    hosts.setAllBehaviors(
        request -> request.getObject() == 0 ? hosts.createReceiptReply(request, 100) : null);
    hosts.requestHosts.clear();
    hosts.runRequest();
    hosts.requestBehaviors.put(hosts.requestHosts.getFirst(), _ -> null);
    for (int index = 0; index < 1_000; index++) {
      hosts.submitRequest(1);
    }
    hosts.scheduler.runForMs(500);

    ScriptedHosts.Completion completion = hosts.runRequest();

    assertThat(completion.outcome()).isInstanceOf(Outcome.Certified.class);
    assertThat(completion.latencyMs()).isLessThan(1_000);
  }

  @Test
  void silentProposersCostNoBudgetEvenIfEveryHostIsSuspected() {
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, 900));
    hosts.runLoad(1, 2_000);
    hosts.completions.clear();
    IntStream.range(0, 7).forEach(hosts.core::onConnectionFailure);
    IntStream.range(0, 2)
        .forEach(
            host ->
                hosts.requestBehaviors.put(
                    host,
                    _ -> ScriptedHosts.createRefusal(RefusalReason.REFUSAL_REASON_RATE_LIMITED)));

    hosts.runLoad(10, 3_000);

    assertAllCertified();
    assertThat(hosts.getP99Ms()).isLessThan(3_000);
  }

  @Test
  void refusalsForOverloadDoNotFanOutToEveryMember() {
    hosts.setAllBehaviors(
        _ -> ScriptedHosts.createRefusal(RefusalReason.REFUSAL_REASON_OVERLOADED));
    hosts.runLoad(10, 2_000);
    assertThat(hosts.requestHosts.size())
        .isLessThan(3 * 20_000 + HedgePolicy.BUDGET_CAPACITY + 2_300);
    assertThat(hosts.completions)
        .allMatch(
            c -> c.outcome() instanceof Outcome.Unknown u && u.reason().contains("OVERLOADED"));
  }

  @Test
  void slowdownUnderALightLoadDoesNotMultiplyIt() {
    hosts.runLoad(1, 200);
    hosts.scheduler.runForMs(20_000);
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, 2_500));
    int earlierSendCount = hosts.requestHosts.size();
    for (int index = 0; index < 500; index++) {
      hosts.submitRequest(index % 14);
      hosts.scheduler.runForMs(20);
    }
    hosts.scheduler.runForMs(5_000);
    assertThat(hosts.completions).allMatch(c -> c.outcome() instanceof Outcome.Certified);
    assertThat(hosts.requestHosts.size() - earlierSendCount).isLessThan(2 * 500);
  }

  @ParameterizedTest
  @EnumSource
  void refusalsOfAQuorumEndRequestsAtOnceWithABackoff(Outcome.BackoffCause cause) {
    RefusalReason reason = RefusalReason.valueOf("REFUSAL_REASON_" + cause);
    hosts.setAllBehaviors(_ -> ScriptedHosts.createRefusal(reason));
    hosts.runLoad(2, 6_000);

    assertThat(hosts.requestHosts.size()).isLessThan(12_000 * 21 / 20);
    for (Completion completion : hosts.completions) {
      Outcome.Backoff backoff = ((Outcome.Unknown) completion.outcome()).backoff();
      assertThat(backoff.cause()).isEqualTo(cause);
      assertThat(backoff.retryAfterMs()).isBetween(1_000L, 3_000L);
      assertThat(completion.latencyMs()).isLessThan(100);
    }

    hosts.requestBehaviors.clear();
    hosts.runLoad(2, 500);
    assertAllCertified();
  }

  @Test
  void overloadOfEveryMemberLeavesTheObjectsSpreadOverHosts() {
    hosts.runLoad(1, 500);
    int[] sendCount = {0};
    hosts.setAllBehaviors(
        request ->
            sendCount[0]++ % 5 == 0
                ? hosts.createReceiptReply(request, 1_500)
                : ScriptedHosts.createRefusal(RefusalReason.REFUSAL_REASON_OVERLOADED));
    hosts.runLoad(2, 8_000);

    for (int start = 8_000; start + 500 < hosts.requestHosts.size(); start += 500) {
      List<Integer> sends = hosts.requestHosts.subList(start, start + 500);
      for (int host : Set.copyOf(sends)) {
        assertThat(Collections.frequency(sends, host)).isLessThan(250);
      }
    }
    assertThat(hosts.requestHosts.size()).isGreaterThan(10_000);
  }

  @Test
  void requestSurvivesARestartOfEveryMember() {
    hosts.setAllBehaviors(_ -> new Reply(1, null));
    hosts.schedule(3_000, hosts.requestBehaviors::clear);
    Completion completion = hosts.runRequest();
    assertThat(completion.outcome()).isInstanceOf(Outcome.Certified.class);
    assertThat(completion.latencyMs()).isBetween(3_000L, 3_500L);
  }

  @Test
  void receiptOfANewViewIsVerifiedAfterOneRefreshWithoutResending() {
    hosts.scheduler.runForMs(100);
    hosts.authority.changeView(0, List.of(6, 7, 8, 9, 10, 11, 12), hosts.getWallTimeMs());
    Completion completion = hosts.runRequest();
    assertThat(((Outcome.Certified) completion.outcome()).getSignerNames()).contains("d10-h00");
    assertThat(completion.latencyMs()).isLessThan(ScriptedHosts.LATENCY_MS + 10);
    assertThat(hosts.requestHosts).hasSize(1);
  }

  @Test
  void requestFollowsAGroupThatMovedEntirely() {
    hosts.scheduler.runForMs(100);
    hosts.authority.changeView(0, List.of(7, 8, 9, 10, 11, 12), hosts.getWallTimeMs());
    for (int host = 0; host < 7; host++) {
      hosts.requestBehaviors.put(
          host, _ -> ScriptedHosts.createRefusal(RefusalReason.REFUSAL_REASON_NOT_MEMBER));
    }
    assertThat(hosts.runRequest().latencyMs()).isLessThan(150);
    assertAllCertified();
  }

  @Test
  void viewWithoutQuorumRefusesWithoutSendingOnceRepairIsOverdue() {
    hosts.authority.changeView(0, List.of(0, 1, 2, 3), hosts.getWallTimeMs());
    assertThat(hosts.runRequest().latencyMs()).isBetween(ClientCore.QUORUM_REPAIR_WAIT_MS, 3_400L);
    assertThat(hosts.runRequest().latencyMs()).isZero();
    assertThat(hosts.completions).allMatch(c -> c.outcome() instanceof Outcome.Refused);
    assertThat(hosts.requestHosts).isEmpty();
    hosts.authority.changeView(0, List.of(0, 1, 2, 3, 4), hosts.getWallTimeMs());
    hosts.scheduler.runForMs(100);
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
  }

  /** The scripted results have log time 0. A result is remembered up to the deadline. */
  @ParameterizedTest
  @ValueSource(longs = {0, -1})
  void certifiedRejectionAfterTheDeadlineIsNotARefusal(long deadlineMs) {
    hosts.deadlineMs = deadlineMs;
    hosts.setAllBehaviors(
        request -> hosts.createStatusReply(request, ResultStatus.RESULT_STATUS_REQUEST_ID_REUSED));
    assertThat(hosts.runRequest().outcome())
        .isInstanceOf(deadlineMs == 0 ? Outcome.Refused.class : Outcome.Unknown.class);
  }

  @Test
  void paddedReceiptIsRejectedAndNotKept() {
    hosts.setAllBehaviors(
        request -> {
          Reply reply = hosts.createReceiptReply(request, 1);
          // Each field is within its bound, so the decoder accepts it.
          for (int i = 0; i < 100; i++) {
            reply
                .message()
                .getReceiptBuilder()
                .addSignaturesBuilder()
                .getPathBuilder()
                .addAllSiblings(Collections.nCopies(32, ByteString.copyFrom(new byte[32])));
          }
          return reply;
        });
    assertThat(hosts.runRequest().outcome())
        .isInstanceOfSatisfying(
            Outcome.Unknown.class,
            unknown -> assertThat(unknown.reason()).contains("bytes, limit"));
  }

  @Test
  void uncertifiedRefusalsNeverGiveARefusedOutcome() {
    hosts.setAllBehaviors(
        _ -> ScriptedHosts.createRefusal(RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC));
    Completion completion = hosts.runRequest();
    assertThat(((Outcome.Unknown) completion.outcome()).reason())
        .contains("5 members", "NOT_AUTHENTIC");
    assertThat(hosts.requestHosts).hasSize(5);
  }

  @Test
  void copyCertifiedAsNotAuthenticDoesNotEndTheRequest() {
    hosts.runRequest();
    hosts.requestBehaviors.put(
        hosts.requestHosts.getFirst(),
        request -> hosts.createStatusReply(request, ResultStatus.RESULT_STATUS_NOT_AUTHENTIC));
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
    assertThat(hosts.requestHosts).hasSize(3);
  }

  @Test
  void onlyDeduplicatedRejectionsAreRefused() {
    List<ResultStatus> refusedStatuses = new ArrayList<>();
    for (int number = 2; number <= ResultStatus.RESULT_STATUS_BATCH_FULL_VALUE; number++) {
      ResultStatus status = ResultStatus.forNumber(number);
      hosts.setAllBehaviors(request -> hosts.createStatusReply(request, status));
      Outcome outcome = hosts.runRequest().outcome();
      assertThat(outcome).isNotInstanceOf(Outcome.Certified.class);
      if (outcome instanceof Outcome.Refused) {
        refusedStatuses.add(status);
      }
    }
    assertThat(refusedStatuses)
        .containsExactly(
            ResultStatus.RESULT_STATUS_REQUEST_ID_REUSED,
            ResultStatus.RESULT_STATUS_SERVICE_FAILED,
            ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED);
  }

  @Test
  void suspectedStandbysAreAskedWhenTheOthersAreSilent() {
    for (int host = 0; host < 13; host++) {
      if (host % 4 == 0) {
        hosts.stateBehaviors.put(host, () -> null);
      } else {
        hosts.core.onConnectionFailure(host);
      }
    }
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
  }

  @Test
  void stalledLogRefusesWithoutSending() {
    CertifiedState old =
        hosts.authority.certifyState(hosts.getWallTimeMs() - 10_001).toBuilder()
            .setAgeMs(10_001)
            .build();
    IntStream.range(0, 13).forEach(host -> hosts.stateBehaviors.put(host, () -> old));
    assertThat(((Outcome.Refused) hosts.runRequest().outcome()).reason()).contains("stalled");
    assertThat(hosts.requestHosts).isEmpty();
    assertThat(hosts.stateQueryCount).isLessThan(50);
  }

  @Test
  void staleSilentAndLyingStandbysNeverRollTheStateBack() {
    CertifiedState old = hosts.authority.certifyState(hosts.getWallTimeMs() - 5_000);
    CertifiedState.Builder forged = old.toBuilder();
    forged.getCertificateBuilder().getStatementBuilder().setCommitIndex(1_000_000);
    hosts.stateBehaviors.putAll(
        Map.of(0, () -> old, 1, () -> old, 2, () -> null, 3, forged::build));
    hosts.scheduler.runForMs(500);
    long commitIndex = 0;
    for (int step = 0; step < 1_200; step++) {
      VerifiedState state = hosts.core.getState();
      assertThat(state.getStatement().getCommitIndex()).isBetween(commitIndex, 1_000L);
      assertThat(hosts.getWallTimeMs() - state.getLogTimeMs()).isLessThan(2_500);
      commitIndex = state.getStatement().getCommitIndex();
      hosts.scheduler.runForMs(100);
    }
  }

  @Test
  void rejectedReceiptIsForwardedToAnotherMember() {
    hosts.runRequest();
    hosts.requestBehaviors.put(
        hosts.requestHosts.getFirst(), request -> createHostileReply("forging", request));
    hosts.runRequest();
    assertThat(hosts.samples).extracting(Receipt::getSignaturesCount).contains(4);
  }

  private @Nullable Reply createHostileReply(String behavior, Request request) {
    Reply reply = hosts.createReceiptReply(request, 1);
    switch (behavior) {
      case "forging" -> reply.message().getReceiptBuilder().removeSignatures(0);
      case "inventing" -> reply.message().getReceiptBuilder().getHeaderBuilder().setView(99);
      case "slow" -> reply = hosts.createReceiptReply(request, 260);
      case "refusing" ->
          reply = ScriptedHosts.createRefusal(RefusalReason.REFUSAL_REASON_FORBIDDEN);
      case "overloaded" ->
          reply = ScriptedHosts.createRefusal(RefusalReason.REFUSAL_REASON_OVERLOADED);
      case "disconnected" -> reply = new Reply(1, null);
      default -> reply = null;
    }
    return reply;
  }

  private void assertAllCertified() {
    assertThat(hosts.completions)
        .isNotEmpty()
        .allMatch(c -> c.outcome() instanceof Outcome.Certified);
  }
}
