package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Domain 0 falls behind while the log continues without it. */
final class PauseTest {
  private static final int PAUSE_MS = 2_000;

  private record HeldMessage(int sender, Channel channel, ByteString bytes) {}

  @Test
  void backlogThatArrivesSocketBySocketNeedsNoFetchAndIsCommittedInSlices() {
    LogCluster cluster = new LogCluster(7, 1, 1).startCluster();
    List<HeldMessage> backlog = holdMessages(cluster, PAUSE_MS);
    long expectedIndex = cluster.oracle.getCommitCount() - 1;
    cluster.network.partition(List.of(0));
    backlog.sort(Comparator.comparingInt(HeldMessage::sender));

    long startIndex = cluster.getHost(0).commitIndex;
    backlog.forEach(message -> deliverMessage(cluster, message));

    assertThat(expectedIndex - startIndex).isGreaterThan(90);
    assertThat(cluster.getHost(0).commitIndex - startIndex).isLessThan(20);
    while (cluster.getHost(0).commitIndex < expectedIndex) {
      long previousIndex = cluster.getHost(0).commitIndex;
      cluster.waitUntil(() -> cluster.getHost(0).commitIndex > previousIndex, 2);
      assertThat(cluster.getHost(0).commitIndex - previousIndex).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void validatorThatIsCatchingUpHasItsBlocksCommitted() {
    LogCluster cluster = new LogCluster(7, 1, 2).startCluster();
    // Blocks arrive 30 rounds late, with their senders' current positions.
    cluster.network.addFilter(
        (sender, receiver, channel, bytes) -> {
          if (receiver == 0) {
            HeldMessage message = new HeldMessage(sender, channel, bytes);
            cluster
                .simulation
                .getScheduler()
                .scheduleMs(600, () -> deliverWithCurrentRound(cluster, message));
          }
          return receiver != 0;
        });
    cluster.runForMs(1_000);

    for (int blockCount = 0; blockCount < 5; blockCount++) {
      cluster.waitForDomains(List.of(0), 500);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 2", "2, 2", "0, 3"})
  void pauseOfAMajorityOfStandbysCausesNoTakeover(int firstOffset, int pausedCount) {
    LogCluster cluster = new LogCluster(4, 3, firstOffset).startCluster();
    int validator = cluster.findValidator(0);
    List<Integer> paused =
        LogCluster.listRange(firstOffset, firstOffset + pausedCount).stream()
            .map(offset -> (validator + offset) % 3)
            .toList();
    cluster.runForMs(1_500);
    long takeoverCount = countTakeovers(cluster);

    // The pause begins while the validator's sync is pending.
    long payloadCount = cluster.oracle.takenPayloadCounts[0];
    cluster.waitUntil(() -> cluster.oracle.takenPayloadCounts[0] > payloadCount, 100);
    paused.forEach(host -> cluster.getMachine(host).pause());
    cluster.runForMs(PAUSE_MS);
    paused.forEach(host -> cluster.getMachine(host).resume());

    cluster.waitForDomains(List.of(0), 300);
    cluster.runForMs(500);
    assertThat(countTakeovers(cluster)).isEqualTo(takeoverCount);
  }

  @Test
  void connectionResetAtOneFollowerDoesNotDeposeTheValidator() {
    LogCluster cluster = new LogCluster(4, 3, 3).startCluster();
    int validator = cluster.findValidator(0);
    int follower = (validator + 1) % 3;
    cluster.runForMs(1_500);
    long takeoverCount = countTakeovers(cluster);

    cluster.network.setLinkBlocked(validator, follower, true);
    cluster.getHost(follower).onPeerDisconnected(validator);
    cluster.runForMs(500);
    assertThat(countTakeovers(cluster)).isEqualTo(takeoverCount);
  }

  private static long countTakeovers(LogCluster cluster) {
    return LogCluster.listRange(0, 3).stream()
        .mapToLong(host -> cluster.getMetric(host, "consensus_takeovers"))
        .sum();
  }

  private static List<HeldMessage> holdMessages(LogCluster cluster, long durationMs) {
    List<HeldMessage> held = new ArrayList<>();
    SimulatedNetwork.Filter filter =
        (sender, receiver, channel, bytes) ->
            receiver != 0 || !held.add(new HeldMessage(sender, channel, bytes));
    cluster.network.addFilter(filter);
    cluster.runForMs(durationMs);
    cluster.network.removeFilter(filter);
    return held;
  }

  private static void deliverWithCurrentRound(LogCluster cluster, HeldMessage held) {
    ConsensusMessage.Builder message =
        Messages.parseTrusted(ConsensusMessage.parser(), held.bytes()).toBuilder();
    message
        .getProgressBuilder()
        .setQuorumRound(cluster.getHost(held.sender()).log.getStatus().round());
    cluster.getHost(0).onPeerMessage(held.sender(), held.channel(), message.build().toByteString());
  }

  private static void deliverMessage(LogCluster cluster, HeldMessage message) {
    cluster.getHost(0).onPeerMessage(message.sender(), message.channel(), message.bytes());
  }
}
