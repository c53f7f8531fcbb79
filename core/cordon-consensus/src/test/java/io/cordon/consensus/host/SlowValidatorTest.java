package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.RangeRequest;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The validator of domain 0 has too little CPU time for the rate of rounds. */
final class SlowValidatorTest {
  private static final int CPU_SLOWDOWN = 20;

  @Test
  void slowValidatorHandsOverToAFollower() {
    LogCluster cluster = startWithSlowHosts(1);

    cluster.runForMs(7_000);

    assertThat(cluster.findValidator(0)).isNotZero();
    assertThat(countTakeovers(cluster, 3)).isEqualTo(2);
    cluster.waitForDomains(List.of(0), 200);
  }

  @Test
  void equallySlowStandbysHandOverAtMostOnceEachWithinTheBackoff() {
    LogCluster cluster = startWithSlowHosts(3);

    cluster.runForMs(25_000);

    assertThat(countTakeovers(cluster, 3)).isBetween(2L, 4L);
  }

  @Test
  void successorKeepsTheRoleForTheCatchUpTimeout() {
    LogCluster cluster = startWithSlowHosts(3);
    cluster.waitUntil(() -> countTakeovers(cluster, 3) == 2, 25_000);

    cluster.runForMs(LagMonitor.CATCH_UP_TIMEOUT_MS - 1_000);

    assertThat(countTakeovers(cluster, 3)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 0"})
  void pausingValidatorHandsOverOnlyToAFollowerWithoutPauses(int pausingCount, int expectedHost) {
    Parameters parameters = Limits.DEFAULT_PARAMETERS.toBuilder().setGracePeriodMs(4_000).build();
    LogCluster cluster =
        new LogCluster(
                TestCluster.newBuilder().setDomains(7, 3).setParameters(parameters).build(), 1)
            .startCluster();
    for (int step = 0; step < 56; step++) {
      LogCluster.listRange(0, pausingCount).forEach(host -> cluster.getMachine(host).pause());
      cluster.runForMs(80);
      LogCluster.listRange(0, pausingCount).forEach(host -> cluster.getMachine(host).resume());
      cluster.runForMs(170);
    }

    assertThat(cluster.findValidator(0)).isEqualTo(expectedHost);
  }

  @Test
  void uniformlySlowClusterKeepsItsValidators() {
    LogCluster cluster = startWithSlowHosts(21);
    cluster.waitForCluster(5_000);
    long takeoverCount = countTakeovers(cluster, 21);

    assertThat(cluster.countCommits(8_000)).isBetween(20L, 200L);
    assertThat(countTakeovers(cluster, 21)).isEqualTo(takeoverCount);
  }

  @Test
  void rangePageIncludesMissingAncestorsBelowTheFirstRound() {
    LogCluster cluster = new LogCluster(4, 2, 1).startCluster();
    cluster.runForMs(600);
    List<ByteString> encodings = new ArrayList<>();
    cluster.network.addFilter(
        (_, _, _, bytes) -> {
          encodings.addAll(parseMessage(bytes).getRangePage().getBlocksList());
          return true;
        });
    RangeRequest.Builder request =
        RangeRequest.newBuilder().setFirstRound(20).addAllLatestRounds(List.of(22L, 22L, 22L, 15L));

    cluster.injectMessage(
        1,
        0,
        Channel.CATCH_UP,
        ConsensusMessage.newBuilder().setRangeRequest(request).build().toByteString());
    cluster.waitUntil(() -> !encodings.isEmpty(), 100);

    assertThat(encodings.stream().map(encoding -> Block.decodeTrusted(encoding).getRound()))
        .startsWith(16L, 17L, 18L, 19L, 20L, 21L, 22L, 23L, 23L)
        .isSorted();
    assertThat(encodings).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"0, 300", "100, 1200"})
  void rangeTimeoutExcludesBusyTimeUpToALimit(int busyPercent, long expectedTimeoutMs) {
    LogCluster cluster = new LogCluster(7, 1, 1).startCluster();
    cluster.getMachine(0).setBusyPercent(busyPercent);
    cluster.network.partition(List.of(0));
    cluster.runForMs(800);
    cluster.network.removePartitions();
    List<Long> requestTimesMs = new ArrayList<>();
    cluster.network.addFilter(
        (sender, _, channel, _) -> {
          if (sender == 0 && channel == Channel.CATCH_UP) {
            requestTimesMs.add(cluster.getTimeMs());
          }
          return sender != 0;
        });

    cluster.waitUntil(() -> requestTimesMs.size() >= 2, 2_000);

    assertThat(requestTimesMs.get(1) - requestTimesMs.get(0))
        .isBetween(expectedTimeoutMs, expectedTimeoutMs + 100);
  }

  private static LogCluster startWithSlowHosts(int hostCount) {
    LogCluster cluster = new LogCluster(7, 3, 1);
    cluster.network.enableHostSchedulers();
    LogCluster.listRange(0, hostCount)
        .forEach(host -> cluster.getMachine(host).setCpuSlowdown(CPU_SLOWDOWN));
    cluster.simulation.getHosts().forEach(host -> cluster.startHost(host.getIndex()));
    return cluster;
  }

  private static long countTakeovers(LogCluster cluster, int hostCount) {
    return LogCluster.listRange(0, hostCount).stream()
        .mapToLong(host -> cluster.getMetric(host, "consensus_takeovers"))
        .sum();
  }

  private static ConsensusMessage parseMessage(ByteString bytes) {
    return Messages.parseTrusted(ConsensusMessage.parser(), bytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void blockedValidatorCountsAsCatchingUpOnlyWhileItsFollowersAnswer(boolean followersAnswer) {
    LogCluster cluster = new LogCluster(4, 3, 1).startCluster();
    int validator = cluster.findValidator(0);
    for (int host = 0; host < 3; host++) {
      if (host != validator && followersAnswer) {
        cluster.getMachine(host).getLogStorage().setSyncLatency(Latency.ofMs(2_500, 2_500));
      } else if (host != validator) {
        cluster.getMachine(host).crash();
      }
    }

    cluster.runForMs(2_000);

    assertThat(
            cluster
                .getHost(cluster.findValidator(1))
                .log
                .listCatchingUpValidators()
                .contains(validator))
        .isEqualTo(followersAnswer);
  }
}
