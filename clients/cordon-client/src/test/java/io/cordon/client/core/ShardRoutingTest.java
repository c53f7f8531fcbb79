package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.client.core.ScriptedHosts.Completion;
import io.cordon.client.core.ScriptedHosts.Reply;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.View;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shard 0 has objects 0 to 3, and shard 1 objects 4 to 7. A split moves 2 and 3 to shard 2. */
class ShardRoutingTest {
  private static final ObjectSet MOVED_OBJECTS = ObjectSet.ofRange(2, 4);
  private static final List<Integer> MEMBER_HOSTS = List.of(0, 1, 2, 3, 4, 5, 6);

  private final ScriptedHosts hosts =
      new ScriptedHosts(/* objectCount= */ 8, /* shardCount= */ 2, /* seed= */ 1);

  @BeforeEach
  void waitForState() {
    hosts.scheduler.runForMs(100);
  }

  @Test
  void outcomeNamesTheRequestsObjectAndItsShard() {
    Outcome.Certified outcome = (Outcome.Certified) runRequest(6).outcome();

    assertThat(List.of(outcome.getObject(), outcome.getShard())).containsExactly(6, 1);
  }

  @Test
  void wrongShardIsSentAgainToTheChildWithoutWaitingForAHedge() {
    splitAtOnce();
    hosts.setAllBehaviors(
        request ->
            hosts.core.getState().getShardCount() == 2
                ? signResult(request, ResultStatus.RESULT_STATUS_WRONG_SHARD, 0)
                : hosts.createReceiptReply(request, /* delayMs= */ 1));

    Completion completion = runRequest(3);

    assertThat(((Outcome.Certified) completion.outcome()).getShard()).isEqualTo(2);
    assertThat(completion.latencyMs()).isLessThan(ScriptedHosts.LATENCY_MS);
  }

  @Test
  void wrongShardFromEveryMemberLeavesTheOutcomeUnknownAndLimitsStateQueries() {
    hosts.setAllBehaviors(
        request -> signResult(request, ResultStatus.RESULT_STATUS_WRONG_SHARD, 0));

    hosts.runLoad(/* requestsPerMs= */ 1, /* durationMs= */ 100);

    assertThat(hosts.completions).allMatch(item -> item.outcome() instanceof Outcome.Unknown);
    assertThat(hosts.stateQueryCount).isLessThan(5_200 / 20);
  }

  @Test
  void receiptOfAShardThatIsNotYetCertifiedWaitsForTheState() {
    splitAtOnce();

    assertThat(((Outcome.Certified) runRequest(3).outcome()).getShard()).isEqualTo(2);
  }

  @Test
  void receiptOfTheParentsEarlierViewIsAcceptedAfterTheSplit() {
    View earlierView = hosts.authority.getView(0);
    splitAtOnce();
    hosts.scheduler.runForMs(3_000);
    hosts.setAllBehaviors(
        request -> signResult(request, ResultStatus.RESULT_STATUS_EXECUTED, earlierView));

    Outcome.Certified outcome = (Outcome.Certified) runRequest(3).outcome();

    assertThat(outcome.state().getShardCount()).isEqualTo(3);
    assertThat(outcome.toRecord().getReceipt().getViews().getViews(0).getShard()).isZero();
  }

  @Test
  void executionByAViewWithoutTheObjectIsNoOutcome() {
    splitAtOnce();
    hosts.setAllBehaviors(request -> signResult(request, ResultStatus.RESULT_STATUS_EXECUTED, 0));

    assertThat(((Outcome.Unknown) runRequest(3).outcome()).reason())
        .contains("does not have object 3");
  }

  @Test
  void childMustSignAboveTheParentsEarlierHead() {
    hosts.authority.setHeadHeight(1);
    hosts.scheduler.runForMs(3_000);
    splitAtOnce();

    assertThat(((Outcome.Unknown) runRequest(3).outcome()).reason())
        .contains("not above the earlier certified head 1");
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "REFUSAL_REASON_NOT_MEMBER",
        "REFUSAL_REASON_NO_QUORUM",
        "REFUSAL_REASON_UNAVAILABLE"
      })
  void splitUnderLoadFailsNoRequestAndLeavesTheUsualProposers(RefusalReason reason) {
    hosts.runLoad(/* requestsPerMs= */ 1, /* durationMs= */ 500);
    long startMs = hosts.getMonotonicTimeMs();
    hosts.setAllBehaviors(
        request ->
            MOVED_OBJECTS.contains(request.getObject())
                    && hosts.getMonotonicTimeMs() < startMs + 1_500
                ? ScriptedHosts.createRefusal(reason)
                : hosts.createReceiptReply(request, ScriptedHosts.LATENCY_MS));
    hosts.schedule(500, () -> hosts.authority.splitShard(0, MOVED_OBJECTS, hosts.getWallTimeMs()));
    hosts.schedule(1_500, () -> hosts.authority.changeView(2, MEMBER_HOSTS, hosts.getWallTimeMs()));

    hosts.runLoad(/* requestsPerMs= */ 1, /* durationMs= */ 2_000);

    assertThat(hosts.completions)
        .allMatch(item -> item.outcome() instanceof Outcome.Certified && item.latencyMs() < 1_800);
    hosts.runLoad(/* requestsPerMs= */ 1, /* durationMs= */ 200);
    assertThat(hosts.requestHosts).as("one send a request").hasSize(200);
  }

  private void splitAtOnce() {
    hosts.authority.splitShard(0, MOVED_OBJECTS, hosts.getWallTimeMs());
    hosts.authority.changeView(2, MEMBER_HOSTS, hosts.getWallTimeMs());
  }

  private Reply signResult(Request request, ResultStatus status, int shard) {
    return signResult(request, status, hosts.authority.getView(shard));
  }

  private Reply signResult(Request request, ResultStatus status, View view) {
    Result result =
        hosts
            .authority
            .createReceipt(request, status, ScriptedHosts.PAYLOAD, view, List.of())
            .getResult();
    return hosts.signReply(result, view, /* delayMs= */ 1);
  }

  private Completion runRequest(int object) {
    hosts.submitRequest(object);
    assertThat(hosts.scheduler.runUntil(() -> !hosts.completions.isEmpty(), 6_000)).isTrue();
    return hosts.completions.getFirst();
  }
}
