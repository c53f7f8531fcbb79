package io.cordon.client.core;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Refusal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client must stop shedding, and stop making hosts shed, once an overload has ended. */
class OverloadRecoveryTest {
  private static final int BURST_SIZE = 1_000;

  private final ScriptedHosts hosts = new ScriptedHosts(/* objectCount= */ 1, /* seed= */ 1);

  @BeforeEach
  void sendFirstRequests() {
    // The client becomes dominant, so that all later requests have the same window.
    hosts.runLoad(/* requestsPerMs= */ 1, /* durationMs= */ 100);
    hosts.scheduler.runForMs(1_000);
  }

  @Test
  void receiptsForLaterRequestsEndTheBacklogs() {
    reportBacklogs(/* backlogMs= */ 3_000);
    for (int index = 0; index < 10; index++) {
      hosts.runRequest();
    }

    assertThat(submitBurst()).isEqualTo(BURST_SIZE);
  }

  @Test
  void receiptsForEarlierRequestsEndNoBacklog() {
    hosts.submitRequest(0);
    reportBacklogs(/* backlogMs= */ 3_000);
    hosts.scheduler.runForMs(2 * ScriptedHosts.LATENCY_MS);

    assertThat(submitBurst()).isLessThan(BURST_SIZE / 4);
  }

  @Test
  void theSheddingForBacklogsEndsWithTheirMemory() {
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, /* delayMs= */ 3_000));
    reportBacklogs(/* backlogMs= */ 1);
    hosts.scheduler.runForMs(1_900);
    assertThat(submitBurst()).isLessThan(BURST_SIZE / 4);

    hosts.scheduler.runForMs(500);

    assertThat(submitBurst()).isEqualTo(BURST_SIZE);
  }

  @Test
  void aSheddingClientSendsOneHundredRequestsBeyondItsWindow() {
    runRefusedRequest();

    assertThat(submitBurst()).isBetween(64 + 100, 64 + 100 + 2);
  }

  @Test
  void requestsClaimAnOverloadOnlyWhileOthersEndInTheClient() {
    runRefusedRequest();
    hosts.submitRequest(0);
    assertThat(hosts.lastAdmission).isEqualTo(Admission.ADMISSION_DEFAULT);

    submitBurst();
    hosts.scheduler.runForMs(2 * ScriptedHosts.LATENCY_MS);
    hosts.submitRequest(0);
    assertThat(hosts.lastAdmission).isEqualTo(Admission.ADMISSION_DURING_OVERLOAD);

    hosts.scheduler.runForMs(1_000);
    hosts.submitRequest(0);
    assertThat(hosts.lastAdmission).isEqualTo(Admission.ADMISSION_DEFAULT);
  }

  private void reportBacklogs(int backlogMs) {
    Refusal.Builder refusal =
        Refusal.newBuilder().setReason(REFUSAL_REASON_OVERLOADED).setBacklogMs(backlogMs);
    for (int host = 0; host < 13; host++) {
      hosts.core.onMessage(host, ManagerMessage.newBuilder().setRefusal(refusal).build());
    }
  }

  private void runRefusedRequest() {
    hosts.setAllBehaviors(_ -> ScriptedHosts.createRefusal(REFUSAL_REASON_OVERLOADED));
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Unknown.class);
    hosts.requestBehaviors.clear();
  }

  /** Returns the number of requests that did not end in the client. */
  private int submitBurst() {
    int completionCount = hosts.completions.size();
    for (int index = 0; index < BURST_SIZE; index++) {
      hosts.submitRequest(0);
    }
    return BURST_SIZE - (hosts.completions.size() - completionCount);
  }
}
