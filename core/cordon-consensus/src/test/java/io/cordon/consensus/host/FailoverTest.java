package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.ConsensusStatus;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockKey;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Replicate;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The standbys of domain 0, while exactly Q domains are alive so that the log depends on them. */
final class FailoverTest {
  /**
   * Every other validator knows that the successor has missed rounds, and could send all of them.
   */
  @Test
  void successorReceivesEachMissedBlockOnlyAFewTimes() {
    LogCluster cluster = new LogCluster(22, 3, 11).startCluster();
    cluster.runForMs(1_500);
    int predecessor = cluster.findValidator(0);
    Map<BlockKey, Integer> copyCounts = new HashMap<>();
    cluster.network.addFilter(
        (_, receiver, _, bytes) -> {
          if (receiver < 3 && receiver != predecessor) {
            Messages.parseTrusted(ConsensusMessage.parser(), bytes)
                .getBlocks()
                .getBlocksList()
                .forEach(
                    block ->
                        copyCounts.merge(Block.decodeTrusted(block).getKey(), 1, Integer::sum));
          }
          return receiver != predecessor;
        });
    cluster.runForMs(20);

    cluster.getMachine(predecessor).crash();
    cluster.waitForDomains(List.of(0), 500);

    assertThat(Collections.max(copyCounts.values())).isLessThanOrEqualTo(3);
  }

  private static final List<Integer> LIVE_DOMAINS = List.of(0, 1, 2);

  private static LogCluster startAtQuorum(int standbyCount, long seed) {
    LogCluster cluster = new LogCluster(4, standbyCount, seed).startCluster();
    cluster.crashDomain(3);
    cluster.runForMs(1_500 + cluster.simulation.createRandom().nextInt(50));
    return cluster;
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void successorRejoinsWithinHalfASecondOfACrash(int seed) {
    LogCluster cluster = startAtQuorum(seed % 2 == 0 ? 3 : 5, seed);
    cluster.getMachine(cluster.findValidator(0)).crash();

    cluster.waitForDomains(LIVE_DOMAINS, 500);
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pausedValidatorDoesNotEquivocateAndBecomesAFollower(int seed) {
    LogCluster cluster = startAtQuorum(seed % 2 == 0 ? 3 : 5, seed);
    int paused = cluster.findValidator(0);
    cluster.getMachine(paused).pause();
    cluster.waitForDomains(LIVE_DOMAINS, 1_725);
    int successor = cluster.findValidator(0);
    cluster.runForMs(seed * 100L);

    cluster.getMachine(paused).resume();
    cluster.waitForHost(paused, 1_000);
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
    assertThat(cluster.getHost(paused).log.getValidatorHost()).hasValue(successor);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @Test
  void validatorThatIsCutOffFromItsStandbysStopsSigning() {
    LogCluster cluster = startAtQuorum(3, 1);
    int isolated = cluster.findValidator(0);
    for (int host = 0; host < 3; host++) {
      cluster.network.setLinkBlocked(isolated, host, true);
      cluster.network.setLinkBlocked(host, isolated, true);
    }

    cluster.runForMs(100);
    assertThat(cluster.countCommits(1_300)).isZero();
    cluster.waitForDomains(LIVE_DOMAINS, 325);
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
    cluster.runForMs(600);
    assertThat(cluster.getHost(isolated).log.isValidator()).isFalse();
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @Test
  void followerThatCannotHearTheValidatorDoesNotDeposeIt() {
    LogCluster cluster = startAtQuorum(3, 2);
    int validator = cluster.findValidator(0);
    cluster.network.setLinkBlocked(validator, (validator + 1) % 3, true);

    assertThat(cluster.countCommits(3_000)).isGreaterThan(140);
    assertThat(cluster.findValidator(0)).isEqualTo(validator);
    assertThat(cluster.getMetric(validator, "consensus_takeovers")).isEqualTo(1);
  }

  @Test
  void domainSignsWithAMajorityOfStandbysAndNotWithFewer() {
    LogCluster cluster = startAtQuorum(5, 3);
    for (int crashCount = 1; crashCount <= 2; crashCount++) {
      cluster.getMachine(cluster.findValidator(0)).crash();
      cluster.waitForDomains(LIVE_DOMAINS, 500);
    }
    int last = cluster.findValidator(0);
    cluster.getMachine(last).crash();
    cluster.runForMs(500);
    assertThat(cluster.countCommits(3_000)).isZero();

    cluster.getMachine(last).restart();
    cluster.waitForDomains(LIVE_DOMAINS, 2_000);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @Test
  void validatorWithAFullDiskStepsDownAndFollowsOnceSpaceIsFreed() {
    LogCluster cluster = startAtQuorum(3, 4);
    int full = cluster.findValidator(0);
    cluster.getMachine(full).setDiskFull(true);
    cluster.runForMs(100);
    cluster.waitForDomains(LIVE_DOMAINS, 700);
    assertThat(cluster.findValidator(0)).isNotEqualTo(full);
    cluster.runForMs(2_000);

    cluster.getMachine(full).setDiskFull(false);
    cluster.waitForHost(full, 1_000);
    cluster.getMachine(cluster.findValidator(0)).crash();
    cluster.waitForDomains(LIVE_DOMAINS, 700);
  }

  @Test
  void singleStandbyWithAFullDiskStopsSigningAndResumes() {
    LogCluster cluster = startAtQuorum(1, 5);
    cluster.getMachine(0).setDiskFull(true);
    cluster.runForMs(500);
    assertThat(cluster.countCommits(2_000)).isZero();
    assertThat(cluster.getHost(0).log.getStatus().stallReason()).contains("disk");

    cluster.getMachine(0).setDiskFull(false);
    cluster.waitForDomains(LIVE_DOMAINS, 1_000);
  }

  @Test
  void standbysCanBeErasedOneAfterAnother() {
    LogCluster cluster = startAtQuorum(3, 6);
    for (int step = 0; step < 4; step++) {
      int host = cluster.findValidator(0);
      cluster.getMachine(host).eraseDisk();
      cluster.getMachine(host).restart();
      assertThat(cluster.getHost(host).log.getStatus().role())
          .isEqualTo(ConsensusStatus.Role.RECOVERING);
      cluster.waitForDomains(LIVE_DOMAINS, 500);
      cluster.waitUntil(
          () -> cluster.getHost(host).log.getStatus().role() == ConsensusStatus.Role.FOLLOWER,
          2_000);
    }
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @Test
  void rolledBackStandbyDoesNotMakeAMajorityWithALaggingOne() {
    LogCluster cluster = startAtQuorum(3, 7);
    int validator = cluster.findValidator(0);
    SimulatedHost lagging = cluster.getMachine((validator + 1) % 3);
    SimulatedHost rolledBack = cluster.getMachine((validator + 2) % 3);
    SimulatedHost.DiskImage image = rolledBack.copyDisk();
    cluster.network.partition(List.of(lagging.getIndex()));
    cluster.runForMs(300);

    cluster.getMachine(validator).crash();
    rolledBack.restoreDisk(image);
    rolledBack.restart();
    cluster.network.removePartitions();
    cluster.runForMs(500);
    assertThat(cluster.countCommits(3_000)).isZero();

    cluster.getMachine(validator).restart();
    cluster.waitForDomains(LIVE_DOMAINS, 5_000);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingSuccessorDoesNotEquivocateAndDeliversTheBlockThatItTookOver(boolean missesEpoch) {
    LogCluster cluster = startAtQuorum(5, 8);
    int validator = cluster.findValidator(0);
    int successor = (validator + 1) % 5;
    SimulatedNetwork.Filter heartbeatsOnly =
        (sender, receiver, channel, bytes) ->
            channel == Channel.FAILOVER
                ? receiver != successor || filterReplicate(cluster, sender, receiver, bytes)
                : receiver != successor && sender != successor;
    cluster.network.addFilter(heartbeatsOnly);
    if (missesEpoch) {
      cluster.runForMs(100);
      cluster.scheduleEpochChange(_ -> {});
    }
    cluster.runForMs(600);
    // The last proposal is chosen, but its signed block reaches no other host.
    boolean[] signed = {false};
    cluster.network.addFilter(
        (sender, _, channel, bytes) -> {
          signed[0] |=
              sender == validator
                  && channel == Channel.CONSENSUS
                  && Messages.parseTrusted(ConsensusMessage.parser(), bytes).hasBlocks();
          return sender != validator || !signed[0];
        });
    cluster.waitUntil(() -> signed[0], 100);
    cluster.getMachine(validator).crash();
    cluster.waitUntil(() -> cluster.getHost(successor).log.isValidator(), 500);
    cluster.runForMs(500);
    assertThat(cluster.getHost(successor).log.getStatus().epoch()).isZero();

    cluster.network.removeFilter(heartbeatsOnly);
    cluster.waitForDomains(LIVE_DOMAINS, 1_000);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  /** Replaces a Replicate message that has contents with an empty one, and then returns false. */
  private static boolean filterReplicate(
      LogCluster cluster, int sender, int receiver, ByteString bytes) {
    Replicate replicate = Messages.parseTrusted(ConsensusMessage.parser(), bytes).getReplicate();
    Replicate heartbeat =
        replicate.toBuilder().clearBlocks().clearEpochChanges().clearProposal().build();
    if (heartbeat.equals(replicate)) {
      return true;
    }
    ByteString message =
        ConsensusMessage.newBuilder().setReplicate(heartbeat).build().toByteString();
    cluster.injectMessage(sender, receiver, Channel.FAILOVER, message);
    return false;
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }
}
