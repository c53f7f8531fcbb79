package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.LogApplication;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large blocks that only some validators hold, and the correct domains' own large blocks. */
final class WithheldBacklogTest {
  private static final int ATTACK_ROUNDS = Integer.getInteger("cordon.attackRounds", 90);
  private static final int DOMAIN_COUNT = 40;
  private static final int MAX_FAULTY = 13;

  @ParameterizedTest
  @ValueSource(ints = {LogApplication.MAX_PAYLOAD_BYTES, 8_000})
  void backlogShownToOneValidatorDoesNotStallTheLog(int payloadBytes) {
    checkAttack(1, payloadBytes, false, 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {MAX_FAULTY, MAX_FAULTY + 1})
  void backlogShownToHalfOfTheCorrectValidatorsDoesNotStallTheLog(int targetCount) {
    checkAttack(targetCount, LogApplication.MAX_PAYLOAD_BYTES, false, 100);
  }

  @Test
  void backlogThatOneConfirmationReleasesIsFetchedInBoundedTime() {
    checkAttack(MAX_FAULTY + 1, LogApplication.MAX_PAYLOAD_BYTES, true, 2_000);
  }

  private static void checkAttack(
      int targetCount, int payloadBytes, boolean singleCarrierBlock, long maxStallMs) {
    LogCluster cluster =
        new LogCluster(
                TestCluster.newBuilder().setDomains(DOMAIN_COUNT, 1).setObjects(1, 7).build(), 1)
            .startCluster();
    BacklogAttack attack = new BacklogAttack(cluster, targetCount, payloadBytes);
    attack.singleCarrierBlock = singleCarrierBlock;
    long startMs = cluster.getTimeMs();
    attack.runRounds(ATTACK_ROUNDS);

    System.out.printf(
        "targets=%d payload_bytes=%d sent_mib=%d longest_stall_ms=%d mean_round_ms=%d%n",
        targetCount,
        payloadBytes,
        attack.sentBytes >> 20,
        attack.longestStallMs,
        (cluster.getTimeMs() - startMs) / ATTACK_ROUNDS);
    assertThat(attack.sentBytes).isGreaterThan(8L << 20);
    assertThat(attack.longestStallMs).isLessThan(maxStallMs);
    cluster.waitForDomains(
        LogCluster.listRange(0, cluster.keys.getRoster().getQuorum()), maxStallMs + 5_000);
  }

  @Test
  void fullBlocksAreCommittedWithExactlyAQuorumOfDomains() {
    LogCluster cluster = new LogCluster(7, 1, 2).startCluster();
    cluster.crashDomain(5);
    cluster.crashDomain(6);
    cluster.payloadBytes = LogApplication.MAX_PAYLOAD_BYTES;
    assertThat(cluster.countCommits(600)).isGreaterThan(22);
    checkPayloadsCommitted(cluster, LogCluster.listRange(0, 5));
  }

  @Test
  void fullBlocksOfASlowDomainAreAllCommitted() {
    LogCluster cluster = new LogCluster(4, 1, 3).startCluster();
    cluster.setBehavior(3, Behaviors.createSlow(cluster, 300, 300));
    cluster.payloadBytes = LogApplication.MAX_PAYLOAD_BYTES;
    cluster.runForMs(1_000);
    checkPayloadsCommitted(cluster, List.of(3));
  }

  private static void checkPayloadsCommitted(LogCluster cluster, List<Integer> domains) {
    cluster.payloadBytes = 0;
    cluster.waitUntil(
        () ->
            domains.stream()
                .allMatch(
                    domain ->
                        cluster.oracle.committedPayloadCounts[domain]
                            == cluster.oracle.takenPayloadCounts[domain]),
        1_000);
  }

  @Test
  void fullBlocksCauseNoHoldingQuery() {
    LogCluster cluster = new LogCluster(7, 1, 4).startCluster();
    cluster.payloadBytes = LogApplication.MAX_PAYLOAD_BYTES;
    cluster.network.addFilter(
        (_, _, _, bytes) -> {
          assertThat(Messages.parseTrusted(ConsensusMessage.parser(), bytes).hasHoldingQuery())
              .isFalse();
          return true;
        });
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
  }
}
