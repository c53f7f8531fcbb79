package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PurgatoryEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member with slow syncs supplies every item, so witnesses must not report withholding. */
class SlowDiskSanctionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aSlowMemberThatEveryQuorumNeedsStaysOutOfPurgatory(int seed) {
    assertDisplacedWithoutPurgatory(seed, 1_200);
  }

  @Test
  void aMemberWithSyncsOfThreeSecondsStaysOutOfPurgatory() {
    for (int seed = 1; seed <= 4; seed++) {
      assertDisplacedWithoutPurgatory(seed, 3_000);
    }
  }

  private static void assertDisplacedWithoutPurgatory(int seed, int syncMs) {
    AttackScript script = new AttackScript(Attack.NO_BEHAVIOR, 4, 2, 4, List.of(1), seed);
    Simulation simulation = script.simulation;
    script.runSteps(
        () -> {
          simulation.runForMs(20_000);
          List<Member> members = StagedAttack.listMembers(simulation, 0);
          simulation.cluster.getHosts().stream()
              .filter(host -> host.getDomain() == members.getFirst().getDomain())
              .forEach(SimulatedHost::crash);
          simulation.runForMs(6_000);

          SimulatedHost slowHost = simulation.cluster.getHost(members.getLast().getHost());
          slowHost.getLogStorage().setSyncLatency(Latency.ofMs(syncMs, syncMs));
          simulation.runForMs(15_000);

          assertThat(StagedAttack.listMembers(simulation, 0)).doesNotContain(members.getLast());
          assertThat(simulation.getClusterState().getGlobalState().getPurgatoryList())
              .as("hosts in purgatory")
              .extracting(PurgatoryEntry::getHost)
              .doesNotContain(slowHost.getIndex());
        });
  }
}
