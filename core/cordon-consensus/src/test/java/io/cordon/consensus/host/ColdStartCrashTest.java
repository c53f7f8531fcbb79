package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Hosts crash during the cold start of domain 0, and one other domain stays down. No disk is lost.
 */
final class ColdStartCrashTest {
  private final AtomicBoolean isSent = new AtomicBoolean();

  /** The first answer of domain 1 names a round whose blocks no host has after the crashes. */
  @Test
  void anAnswerWithARoundThatNoDiskHasIsReplacedByALowerOne() {
    LogCluster cluster = startWithoutFirstDomain(1);
    cluster.crashDomain(3);
    cluster.network.addFilter(
        (sender, receiver, channel, message) -> {
          ConsensusMessage.Builder parsed =
              Messages.parseTrusted(ConsensusMessage.parser(), message).toBuilder();
          if (sender != 1
              || receiver != 0
              || !parsed.hasColdStartAnswer()
              || isSent.getAndSet(true)) {
            return true;
          }
          parsed.getProgressBuilder().setQuorumRound(parsed.getProgress().getQuorumRound() + 1);
          cluster.injectMessage(sender, receiver, channel, parsed.build().toByteString());
          return false;
        });
    cluster.runForMs(1_000);

    cluster.getMachine(0).restart();

    cluster.waitForDomains(List.of(0, 1, 2), 5_000);
    assertThat(isSent).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void aFollowerSkipsNoRoundWhoseBlocksItLacks(int restartDelayMs) {
    LogCluster cluster = startWithoutFirstDomain(3);
    cluster.runForMs(restartDelayMs);
    SimulatedNetwork.Filter filter =
        (sender, receiver, channel, message) -> {
          if (receiver >= 3 || sender == receiver || cluster.getHost(receiver).log.isValidator()) {
            return true;
          }
          ConsensusMessage parsed = Messages.parseTrusted(ConsensusMessage.parser(), message);
          if (parsed.hasReplicate()) {
            isSent.compareAndSet(false, parsed.getReplicate().getProposal().getRound() > 0);
            ConsensusMessage.Builder withoutBlocks = parsed.toBuilder();
            withoutBlocks.getReplicateBuilder().clearBlocks();
            if (parsed.getReplicate().getBlocksCount() > 0) {
              cluster.injectMessage(
                  sender, receiver, channel, withoutBlocks.build().toByteString());
              return false;
            }
          }
          return channel == Channel.FAILOVER;
        };
    cluster.simulation.getHostsOfDomain(0).forEach(SimulatedHost::restart);
    cluster.network.addFilter(filter);
    cluster.waitUntil(isSent::get, 5_000);
    int validator = cluster.findValidator(0);
    cluster.runForMs(15);
    cluster.simulation.getHosts().forEach(SimulatedHost::crash);
    cluster.network.removeFilter(filter);

    LogCluster.listRange(0, 9).stream()
        .filter(host -> host != validator)
        .forEach(host -> cluster.getMachine(host).restart());

    cluster.waitForDomains(List.of(0, 1, 2), 10_000);
  }

  /** Between idle rounds, the last round's blocks are only in memory. */
  private static LogCluster startWithoutFirstDomain(int standbyCount) {
    LogCluster cluster = new LogCluster(4, standbyCount, 1).startCluster();
    cluster.payloadBytes = 0;
    cluster.checkpointsEnabled = false;
    cluster.crashDomain(0);
    cluster.runForMs(5_000);
    return cluster;
  }
}
