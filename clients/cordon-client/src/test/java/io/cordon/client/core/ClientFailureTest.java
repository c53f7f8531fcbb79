package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientFailureTest {
  private final ScriptedHosts hosts = new ScriptedHosts(2, 1);

  @Test
  void anExceptionInOneHedgeEndsOnlyThatRequest() {
    hosts.failureHandler = failure -> assertThat(failure).hasMessage("injected");
    hosts.setAllBehaviors(_ -> null);
    hosts.submitRequest(0);
    hosts.submitRequest(1);
    hosts.scheduler.runForMs(20);
    hosts.setAllBehaviors(
        request -> {
          if (request.getObject() == 0) {
            throw new IllegalStateException("injected");
          }
          return hosts.createReceiptReply(request, 1);
        });
    hosts.scheduler.runForMs(4_000);
    assertThat(hosts.completions)
        .extracting(ScriptedHosts.Completion::outcome)
        .hasExactlyElementsOfTypes(Outcome.Unknown.class, Outcome.Certified.class);
  }

  @Test
  void nothingIsSentWhileLogTimeIsUnconfirmed() {
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
    hosts.authority.setGlobalState(GlobalState.newBuilder().setTimeUnconfirmed(true).build());
    hosts.scheduler.runForMs(2_100);
    hosts.requestHosts.clear();

    assertThat(hosts.core.findNotReadyReason()).isEqualTo(Limits.UNCONFIRMED_TIME_REASON);
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Refused.class);
    assertThat(hosts.requestHosts).isEmpty();

    hosts.authority.setGlobalState(GlobalState.getDefaultInstance());
    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
    assertThat(hosts.core.findNotReadyReason()).isNull();
  }

  /** A delayed copy of a request can get the result of a much later copy with its request_id. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void aReceiptIsReturnedOnlyIfItsTimePassesOfflineVerification(
      long excessMs, boolean expectsReceipt) {
    long logTimeMs =
        hosts.deadlineMs
            + hosts.cluster.getIdentity().getParameters().getMaxRequestLifetimeMs()
            + excessMs;
    View view = hosts.authority.getView(0);
    hosts.setAllBehaviors(
        request -> {
          Result result =
              hosts.authority.createReceipt(request, ScriptedHosts.PAYLOAD).getResult().toBuilder()
                  .setLogTimeMs(logTimeMs)
                  .build();
          return hosts.signReply(result, view, /* delayMs= */ 1);
        });
    assertThat(hosts.runRequest().outcome() instanceof Outcome.Certified).isEqualTo(expectsReceipt);
  }
}
