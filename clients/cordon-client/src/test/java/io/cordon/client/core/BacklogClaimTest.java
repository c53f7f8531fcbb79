package io.cordon.client.core;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Refusal;
import org.junit.jupiter.api.Test;

class BacklogClaimTest {
  private final ScriptedHosts hosts = new ScriptedHosts(/* objectCount= */ 1, /* seed= */ 1);

  @Test
  void oneMembersClaimOfABacklogShedsNoRequestThatBusyMembersWouldQueue() {
    hosts.setAllBehaviors(
        request ->
            hosts.lastAdmission == Admission.ADMISSION_IF_IDLE
                ? ScriptedHosts.createRefusal(REFUSAL_REASON_OVERLOADED)
                : hosts.createReceiptReply(request, ScriptedHosts.LATENCY_MS));
    hosts.runRequest();
    Refusal.Builder claim =
        Refusal.newBuilder().setReason(REFUSAL_REASON_OVERLOADED).setBacklogMs(3_000);
    hosts.core.onMessage(
        hosts.requestHosts.getFirst(),
        ManagerMessage.newBuilder().setRefusal(claim).build().toByteString());

    hosts.runLoad(/* requestsPerMs= */ 1, /* durationMs= */ 500);

    assertThat(
            hosts.completions.stream()
                .filter(c -> c.outcome() instanceof Outcome.Certified)
                .count())
        .isEqualTo(500);
  }
}
