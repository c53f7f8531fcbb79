package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import org.junit.jupiter.api.Test;

class SlowLinkTest {
  /** A state of 50 kB needs 1.6 s at 256 kbit/s, and a request's timeout is 5 s. */
  @Test
  void stateQueriesLeaveASlowLinkFreeForReceipts() {
    assertRequestIsCertified(/* stateTransferMs= */ 1_600);
  }

  @Test
  void stateQueriesLeaveAFasterLinkFreeForReceipts() {
    assertRequestIsCertified(/* stateTransferMs= */ 200);
  }

  private static void assertRequestIsCertified(long stateTransferMs) {
    ScriptedHosts hosts = new ScriptedHosts(/* objectCount= */ 1, /* seed= */ 1);
    hosts.stateTransferMs = stateTransferMs;

    Outcome outcome = hosts.runRequest().outcome();

    assertThat(outcome)
        .as("outcome after %d state queries", hosts.stateQueryCount)
        .isInstanceOf(Outcome.Certified.class);
  }
}
