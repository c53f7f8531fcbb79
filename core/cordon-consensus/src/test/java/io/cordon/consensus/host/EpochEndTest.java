package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.RangePage;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Epochs whose last commit removes standbys. Domain d has the standby 2d and the host 2d + 1. */
final class EpochEndTest {
  private static final int SEED_COUNT = 12;

  private static LogCluster startCluster(long seed) {
    return new LogCluster(4, 2, seed).startCluster();
  }

  /** A key rotation of a standby has the same effect on the membership. */
  private static void replaceStandby(Membership.Builder membership, int domain) {
    membership.getHostsBuilder(2 * domain).setRemoved(true);
    membership.getDomainsBuilder(domain).clearStandbys().addStandbys(2 * domain + 1);
  }

  private static List<EpochChange> getChanges(LogCluster cluster, int host) {
    return cluster.getHost(host).log.getEpochChain().getChanges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void certificateOfTheLastCommitOmitsTheRemovedStandby(boolean exclusion) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      LogCluster cluster = startCluster(seed);
      cluster.scheduleEpochChange(
          exclusion
              ? next -> next.getDomainsBuilder(0).getExclusionBuilder().setCommitIndex(1)
              : next -> replaceStandby(next, 0));
      cluster.waitUntil(() -> !getChanges(cluster, 2).isEmpty(), 1_000);

      assertThat(getChanges(cluster, 2).getFirst().getCertificate().getAttestationsList())
          .extracting(Attestation::getHost)
          .hasSize(2)
          .doesNotContain(0);
    }
  }

  @Test
  void lastCommitSurvivesOneLostDiskBesideTheRemovedStandby() {
    LogCluster cluster = startCluster(1);
    cluster.crashDomain(3);
    cluster.runForMs(1_000);
    long lastIndex = cluster.scheduleEpochChange(next -> replaceStandby(next, 0));
    // Host 4 sends the block that decides the last commit for the others, and receives no more.
    SimulatedNetwork.Filter filter =
        (_, receiver, _, _) -> receiver != 4 || cluster.getHost(4).commitIndex < lastIndex - 1;
    cluster.network.addFilter(filter);
    cluster.runForMs(500);
    assertThat(cluster.getHost(2).commitIndex).isEqualTo(lastIndex);
    assertThat(cluster.getHost(4).commitIndex).isLessThan(lastIndex);
    cluster.network.removeFilter(filter);
    cluster.waitUntil(() -> !getChanges(cluster, 0).isEmpty(), 2_000);
    cluster.getMachine(4).crash();
    cluster.getMachine(2).eraseDisk();
    cluster.waitUntil(() -> !getChanges(cluster, 1).isEmpty(), 30_000);
    cluster.getMachine(0).crash();

    List.of(2, 4, 6).forEach(host -> cluster.getMachine(host).restart());

    cluster.waitForCluster(30_000);
    assertThat(cluster.getHost(1).commitIndex).isGreaterThan(lastIndex);
  }

  @Test
  void logResumesWithoutTheRemovedStandbyAfterTheEpochChangeIsLost() {
    loseOnlyEpochChange().waitForCluster(30_000);
  }

  @Test
  void logResumesWithTheRemovedStandbyAfterTheEpochChangeIsLost() {
    LogCluster cluster = loseOnlyEpochChange();

    cluster.getMachine(0).restart();

    cluster.waitForCluster(30_000);
  }

  @Test
  void aDomainWithoutBlocksAttestsTheLastCommitOnlyOnceItIsDurable() {
    LogCluster cluster = loseOnlyEpochChange();
    cluster.getMachine(2).crash();
    SimulatedNetwork.Filter filter = (_, receiver, _, _) -> receiver != 6;
    cluster.network.addFilter(filter);
    cluster.waitUntil(
        () -> cluster.getMachine(6).isRunning() && cluster.getHost(6).log.isValidator(), 5_000);
    cluster.getMachine(6).getLogStorage().setSyncLatency(Latency.ofMs(5_000, 5_000));
    cluster.network.removeFilter(filter);

    cluster.runForMs(4_000);
    assertThat(cluster.getHost(6).commitIndex).isEqualTo(cluster.getHost(4).commitIndex);
    assertThat(getChanges(cluster, 4)).isEmpty();

    cluster.waitUntil(() -> !getChanges(cluster, 4).isEmpty(), 15_000);
  }

  /** Host 2 alone ends the epoch and then loses its disk, and the removed host 0 is stopped. */
  private static LogCluster loseOnlyEpochChange() {
    LogCluster cluster = startCluster(1);
    cluster.crashDomain(3);
    long lastIndex = cluster.scheduleEpochChange(next -> replaceStandby(next, 0));
    SimulatedNetwork.Filter filter =
        (sender, _, _, bytes) -> sender != 2 || !hasAttestation(bytes, lastIndex);
    cluster.network.addFilter(filter);
    cluster.waitUntil(() -> !getChanges(cluster, 2).isEmpty(), 2_000);
    cluster.getMachine(2).eraseDisk();
    cluster.getMachine(0).crash();
    cluster.network.removeFilter(filter);
    List.of(2, 6).forEach(host -> cluster.getMachine(host).restart());
    return cluster;
  }

  private static boolean hasAttestation(ByteString message, long commitIndex) {
    return Messages.parseTrusted(ConsensusMessage.parser(), message)
        .getBlocks()
        .getBlocksList()
        .stream()
        .flatMap(encoding -> Block.decodeTrusted(encoding).getAttestations().stream())
        .anyMatch(attestation -> attestation.getCommitIndex() == commitIndex);
  }

  @Test
  void epochEndsWithADeadDomainWhenHalfOfTheDomainsReplaceTheirStandbys() {
    LogCluster cluster = startCluster(1);
    cluster.crashDomain(3);

    cluster.scheduleEpochChange(next -> List.of(0, 1).forEach(d -> replaceStandby(next, d)));

    cluster.waitUntil(() -> !getChanges(cluster, 4).isEmpty(), 1_000);
    cluster.waitForDomains(List.of(0, 1, 2), 60_000);
  }

  @Test
  void hostileDomainCannotEndTheEpochWithTheRemovedStandbysAttestation() {
    LogCluster cluster = startCluster(1);
    cluster.network.addFilter((sender, receiver, _, _) -> receiver != 6 || sender == 3);
    cluster.scheduleEpochChange(next -> replaceStandby(next, 0));
    cluster.waitUntil(() -> !getChanges(cluster, 2).isEmpty(), 1_000);
    EpochChange genuine = getChanges(cluster, 2).getFirst();
    CommitCertificate.Builder premature = genuine.getCertificate().toBuilder().clearAttestations();
    for (int host : List.of(0, 2)) {
      premature
          .addAttestationsBuilder()
          .setHost(host)
          .setSignature(
              cluster
                  .keys
                  .createHostSigner(host)
                  .signDigest(
                      Purpose.COMMIT_STATEMENT,
                      MessageDigests.hashStatement(premature.getStatement())));
    }

    sendToHost6(cluster, genuine.toBuilder().setCertificate(premature).build());
    assertThat(getChanges(cluster, 6)).isEmpty();

    cluster.runForMs(1_000);
    sendToHost6(cluster, genuine);
    assertThat(getChanges(cluster, 6)).containsExactly(genuine);
  }

  private static void sendToHost6(LogCluster cluster, EpochChange change) {
    ConsensusMessage message =
        ConsensusMessage.newBuilder()
            .setRangePage(RangePage.newBuilder().addEpochChanges(change))
            .build();
    cluster.injectMessage(3, 6, Channel.CATCH_UP, message.toByteString());
    cluster.runForMs(50);
  }
}
