package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.fixtures.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SlowLinkTest {
  /** A state of 50 kB needs 1.6 s at 256 kbit/s, and a request's timeout is 5 s. */
  @Test
  @ExpectedFailure(
      reason = "Late state replies cause further queries, whose replies delay the receipt.",
      messagePattern = "no receipt before the timeout")
  void stateQueriesLeaveASlowLinkFreeForReceipts() {
    ScriptedHosts hosts = new ScriptedHosts(/* objectCount= */ 1, /* seed= */ 1);
    hosts.stateTransferMs = 1_600;

    assertThat(hosts.runRequest().outcome()).isInstanceOf(Outcome.Certified.class);
  }
}
