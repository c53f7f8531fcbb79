package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.View;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  private static final int OTHER_HOST = 99;
  private static final long END_MS = 1_000;

  private final View view = new ScriptedHosts(2, 1).authority.getView(0);
  private final HedgePolicy policy = new HedgePolicy(0);

  @Test
  void aSlowQuorumDelaysTheHedgesOfItsGroupWhileItAnswers() {
    recordLatencies(Views.getQuorum(view));
    assertThat(policy.getHedgeDelayMs(view, END_MS)).isBetween(1_100L, 1_400L);
    assertThat(policy.getUnprovenHedgeDelayMs()).isLessThan(200);
    assertThat(policy.getHedgeDelayMs(view, END_MS + 5_000)).isLessThan(200);
  }

  @Test
  void fewerSlowMembersThanAQuorumDelayNoHedge() {
    recordLatencies(Views.getQuorum(view) - 1);
    assertThat(policy.getHedgeDelayMs(view, END_MS)).isLessThan(200);
  }

  /** Slow members answer in 800 ms, and the other hosts, which get most requests, in 100 ms. */
  private void recordLatencies(int slowCount) {
    for (long timeMs = 0; timeMs < END_MS; timeMs += 10) {
      for (int index = 0; index < view.getMembersCount(); index++) {
        policy.recordLatency(
            view.getMembers(index).getHost(), index < slowCount ? 800 : 100, timeMs);
        policy.recordLatency(OTHER_HOST, 100, timeMs);
        policy.recordLatency(OTHER_HOST, 100, timeMs);
      }
    }
  }
}
