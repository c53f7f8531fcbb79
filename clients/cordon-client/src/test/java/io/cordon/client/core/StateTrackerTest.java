package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.EpochChain;
import org.junit.jupiter.api.Test;

class StateTrackerTest {
  @Test
  void repliesThatArriveDuringTheFirstVerificationReuseItsEpochChain() {
    ScriptedHosts hosts = new ScriptedHosts(/* objectCount= */ 1, /* seed= */ 1);
    hosts.authority.moveHost(1, 9_000, 1);
    hosts.authority.moveHost(1, 9_001, 2);
    hosts.computeDelayMs = 1_000;

    hosts.scheduler.runForMs(2_000);

    EpochChain chain = hosts.verifiedStates.getFirst().getChain();
    assertThat(chain.getChanges()).hasSize(2);
    assertThat(hosts.verifiedStates)
        .hasSizeGreaterThan(1)
        .allSatisfy(state -> assertThat(state.getChain()).isSameAs(chain));
  }
}
