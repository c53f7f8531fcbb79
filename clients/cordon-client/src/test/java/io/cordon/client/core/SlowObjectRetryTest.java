package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import org.junit.jupiter.api.Test;

class SlowObjectRetryTest {
  private static final int REQUEST_COUNT = 20_000;

  @Test
  void receiptsOfOtherObjectsCauseNoRetryBeyondTheBudget() {
    ScriptedHosts hosts = new ScriptedHosts(140, 1);
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, 700));
    hosts.runLoad(1, 2_000);
    hosts.setAllBehaviors(
        request -> hosts.createReceiptReply(request, request.getObject() < 50 ? 3_000 : 700));

    hosts.runLoad(1, REQUEST_COUNT);

    assertThat(hosts.completions).allMatch(item -> item.outcome() instanceof Outcome.Certified);
    assertThat(hosts.requestHosts.size() - REQUEST_COUNT)
        .isLessThan(
            HedgePolicy.BUDGET_CAPACITY + (int) (REQUEST_COUNT * HedgePolicy.BUDGET_PER_REQUEST));
  }
}
