package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ForwardingEnvironment;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Network;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Host 0 monitors domain 1, whose host 7 is a standby and whose host 13 is none. */
class FloodMonitorTest {
  private final TestCluster keys = TestCluster.newBuilder().setDomains(4, 7).build();
  private final SimulatedCluster cluster = new SimulatedCluster(keys, 1);
  private final Set<Integer> restrictedDomains = new HashSet<>();
  private boolean backlogged;
  private boolean stateCurrent = true;
  private FloodMonitor monitor;

  @BeforeEach
  void startMonitor() {
    HostContext host = cluster.getHost(0).startProcess();
    Environment environment = new ScriptedEnvironment(host.environment());
    monitor =
        new FloodMonitor(
            new HostContext(host.cluster(), 0, 0, host.signer(), environment),
            keys::getRoster,
            () -> stateCurrent);
    monitor.start();
  }

  @Test
  void aLastingBacklogRestrictsItsDomainAndAShortOneDoesNot() {
    backlogged = true;
    cluster.runForMs(10_500);
    assertThat(restrictedDomains).isEmpty();

    cluster.runForMs(3_000);
    assertThat(restrictedDomains).containsExactly(1);
    assertThat(monitor.listRestrictedDomains()).containsExactly(1);
  }

  @Test
  void aBacklogThatTheRestrictionCausesDoesNotRenewIt() {
    sendBlocks(13, 20);
    backlogged = true;

    cluster.runForMs(FloodMonitor.FIRST_PENALTY_MS + 2_500);

    assertThat(restrictedDomains).isEmpty();
    assertThat(monitor.getPenaltyCount(1)).isEqualTo(1);
  }

  @Test
  void thePenaltyDoublesAndIsForgottenAfterTheLongestOne() {
    for (long durationMs = 10_000; durationMs <= 40_000; durationMs *= 2) {
      sendBlocks(13, 20);
      cluster.runForMs(durationMs - 500);
      assertThat(restrictedDomains).containsExactly(1);
      cluster.runForMs(2_000);
      assertThat(restrictedDomains).isEmpty();
    }
    assertThat(monitor.getPenaltyCount(1)).isEqualTo(3);

    cluster.runForMs(FloodMonitor.MAX_PENALTY_MS);
    assertThat(monitor.getPenaltyCount(1)).isZero();
  }

  @Test
  void theBlocksOfAStandbyAreNoOffence() {
    sendBlocks(7, 100);

    assertThat(restrictedDomains).isEmpty();
  }

  @Test
  void aStandbyTakesAnyNumberOfPollsForEpochs() {
    for (int index = 0; index < 100; index++) {
      monitor.recordMessage(13, Channel.CATCH_UP);
    }

    assertThat(restrictedDomains).isEmpty();
  }

  @Test
  void aHostWithAnOutdatedStateRestrictsNobody() {
    stateCurrent = false;
    backlogged = true;
    sendBlocks(13, 100);
    cluster.runForMs(60_000);

    assertThat(restrictedDomains).isEmpty();
  }

  private void sendBlocks(int host, int messageCount) {
    for (int index = 0; index < messageCount; index++) {
      monitor.recordMessage(host, Channel.CONSENSUS);
    }
  }

  private final class ScriptedEnvironment extends ForwardingEnvironment implements Network {
    ScriptedEnvironment(Environment delegate) {
      super(delegate);
    }

    @Override
    public Network getNetwork() {
      return this;
    }

    @Override
    public boolean hasExcessBacklog(int domain) {
      return backlogged && domain == 1;
    }

    @Override
    public void setRestricted(int domain, boolean restricted) {
      assertThat(restricted ? restrictedDomains.add(domain) : restrictedDomains.remove(domain))
          .isTrue();
    }

    @Override
    public void send(int host, Channel channel, ByteString message) {}

    @Override
    public void setMembership(Membership membership) {}
  }
}
