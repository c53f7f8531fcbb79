package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.cordon.consensus.commit.Timelines;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.SnapshotManifest;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.HostFailureException;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seven domains, so f = 2. */
final class HistoryConflictTest {
  private final LogCluster cluster = new LogCluster(7, 1, 1).startCluster();

  @Test
  void hostWhoseStateDivergesHaltsAndTheOthersContinue() {
    cluster.divergentHosts.add(3);

    assertHalts(3, "attest another state");
    assertThat(cluster.getMetric(3, "consensus_divergent_attestations")).isGreaterThan(2);
    cluster.getMachine(3).crash();
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
  }

  @Test
  void claimsOfFDomainsWithForgedManifestsHaltNobodyAndThoseOfOneMoreDo() {
    cluster.runForMs(1_000);
    claimConflict(5);
    claimConflict(6);
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
    assertThat(cluster.getMetric(0, "consensus_conflicting_domains")).isEqualTo(2);
    assertThat(cluster.getMetric(0, "consensus_invalid_messages")).isEqualTo(2);

    ConsensusMessage.Builder claim = ConsensusMessage.newBuilder();
    claim.getProgressBuilder().setCommitIndex(5).setTimelineId(1);
    cluster.injectMessage(4, 0, Channel.CONSENSUS, claim.build().toByteString());
    assertHalts(0, "domains [4, 5, 6]");
  }

  @Test
  void restartsBeyondTheRetainedTimelinesAreNoConflictForALaggingHost() {
    cluster.getMachine(6).crash();
    for (int count = 0; count <= Timelines.MAX_TIMELINES / 2; count++) {
      LogCluster.listRange(0, 6).forEach(host -> cluster.getMachine(host).restart());
      cluster.waitForDomains(LogCluster.listRange(0, 6), 5_000);
    }
    cluster.getMachine(6).restart();

    cluster.waitForCluster(5_000);
    for (int host = 0; host < 7; host++) {
      assertThat(cluster.getMetric(host, "consensus_conflicting_domains")).isZero();
      assertThat(cluster.getMetric(host, "consensus_divergent_attestations")).isZero();
    }
  }

  /** Domains 0 and 1 certify a state of epoch 1, in which f was 1. */
  @Test
  void aCertificateFromBeforeAnIncreaseOfFHaltsNobody() {
    for (boolean removed : new boolean[] {true, false}) {
      cluster.scheduleEpochChange(
          membership -> membership.getDomainsBuilder(6).setRemoved(removed));
      cluster.runForMs(2_000);
    }
    assertManifestRejected(/* certificateEpoch= */ 1, /* stateEpoch= */ 1, List.of(0, 1));
  }

  /** The cluster grows from two domains to seven, so those two are within f. */
  @Test
  @ExpectedFailure(
      reason = "Nothing on the old disks shows that their epoch has ended",
      messagePattern = "fork of the earlier epoch")
  void oldDisksOfFDomainsDoNotContinueAnEarlierEpoch() {
    setLaterDomainsRemoved(true);
    List<SimulatedHost> machines = List.of(cluster.getMachine(0), cluster.getMachine(1));
    List<SimulatedHost.DiskImage> images = machines.stream().map(SimulatedHost::copyDisk).toList();
    cluster.runForMs(1_000);
    setLaterDomainsRemoved(false);
    assertThat(cluster.getHost(0).log.getEpochChain().getRoster().getEpoch()).isEqualTo(2);
    cluster.network.partition(List.of(0, 1));
    machines.forEach(machine -> machine.restoreDisk(images.get(machine.getIndex())));
    machines.forEach(SimulatedHost::restart);

    assertThatCode(() -> cluster.runForMs(3_000))
        .as("fork of the earlier epoch")
        .doesNotThrowAnyException();
  }

  @Test
  void oldDisksOfFDomainsWithTheLatestEpochFileDoNotContinueAnEarlierEpoch()
      throws InvalidMessageException {
    setLaterDomainsRemoved(true);
    List<SimulatedHost> machines = List.of(cluster.getMachine(0), cluster.getMachine(1));
    List<SimulatedHost.DiskImage> images = machines.stream().map(SimulatedHost::copyDisk).toList();
    cluster.runForMs(1_000);
    setLaterDomainsRemoved(false);
    List<EpochChange> epochs = cluster.getHost(0).log.getEpochChain().getChanges();
    cluster.network.partition(List.of(0, 1));
    for (SimulatedHost machine : machines) {
      machine.restoreDisk(images.get(machine.getIndex()));
      restartWithEpochs(machine, epochs);
    }

    assertThatCode(() -> cluster.runForMs(3_000)).doesNotThrowAnyException();
    cluster.network.removePartitions();
    cluster.waitForCluster(10_000);
  }

  @Test
  void aHostWhoseStoredEpochsForkFromTheEpochFileHalts() {
    LogCluster other = new LogCluster(7, 1, 2).startCluster();
    other.scheduleEpochChange(membership -> membership.getDomainsBuilder(5).setRemoved(true));
    other.runForMs(2_000);
    cluster.scheduleEpochChange(membership -> membership.getDomainsBuilder(6).setRemoved(true));
    cluster.runForMs(2_000);
    List<EpochChange> epochs = other.getHost(0).log.getEpochChain().getChanges();

    assertThatCode(() -> restartWithEpochs(cluster.getMachine(0), epochs))
        .hasCauseInstanceOf(HistoryConflictException.class)
        .hasMessageContaining("epochs.json");
  }

  private void restartWithEpochs(SimulatedHost machine, List<EpochChange> epochs)
      throws InvalidMessageException {
    ClusterIdentity identity = cluster.keys.getIdentity().withKnownEpochs(epochs);
    machine.crash();
    machine.start(
        context ->
            new TestHost(
                new HostContext(
                    identity,
                    context.host(),
                    context.domain(),
                    context.signer(),
                    context.environment()),
                cluster));
  }

  private void setLaterDomainsRemoved(boolean removed) {
    cluster.scheduleEpochChange(
        membership ->
            LogCluster.listRange(2, 7)
                .forEach(domain -> membership.getDomainsBuilder(domain).setRemoved(removed)));
    cluster.runForMs(2_000);
  }

  /** Domains 5 and 6 have left, so domain 0 is the only hostile one. */
  @Test
  void aCertificateOfAnEarlierEpochCertifiesNoStateOfALaterOne() {
    removeLastTwoDomains();
    assertManifestRejected(/* certificateEpoch= */ 0, /* stateEpoch= */ 1, List.of(0, 5, 6));
  }

  @Test
  void retiredKeysProveNoConflictInTheirEpoch() {
    removeLastTwoDomains();
    assertManifestRejected(/* certificateEpoch= */ 0, /* stateEpoch= */ 0, List.of(0, 5, 6));
  }

  /** Host 1 has missed the removal, accepts the forged manifest and forwards it as it halts. */
  @Test
  void aForwardedManifestOfRetiredKeysCountsAsNoConflictOfItsSender() {
    removeLastTwoDomains();
    ConsensusMessage.Builder message = ConsensusMessage.newBuilder();
    attestManifest(addConflictingManifest(message), /* certificateEpoch= */ 0, List.of(0, 5, 6));
    ByteString claim = message.build().toByteString();
    message.getHistoryConflictBuilder().setHalting(true);

    cluster.injectMessage(1, 3, Channel.CONSENSUS, message.build().toByteString());
    for (int count = 0; count < 2; count++) {
      cluster.injectMessage(0, 3, Channel.CONSENSUS, claim);
      cluster.runForMs(1_000);
    }

    assertThat(cluster.getMetric(3, "consensus_conflicting_domains")).isOne();
  }

  /** Host 0 answers each request of the restarted host 3, and the other servers are silent. */
  @Test
  void retiredKeysCertifyNoSnapshotOfTheirEpoch() {
    removeLastTwoDomains();
    ConsensusMessage.Builder page = ConsensusMessage.newBuilder();
    SnapshotManifest.Builder manifest = page.getRangePageBuilder().getSnapshotBuilder();
    manifest.getStateBuilder().setCommitIndex(1_000_000).setApplicationStateBytes(1);
    attestManifest(manifest, /* certificateEpoch= */ 0, List.of(0, 5, 6));
    List<ConsensusMessage> requests = new ArrayList<>();
    cluster.crashDomain(3);
    cluster.runForMs(2_000);
    cluster.network.addFilter(
        (sender, receiver, channel, message) -> {
          if (sender != 3 || channel != Channel.CATCH_UP) {
            return true;
          }
          if (receiver == 0) {
            requests.add(Messages.parseTrusted(ConsensusMessage.parser(), message));
            cluster.injectMessage(0, 3, Channel.CATCH_UP, page.build().toByteString());
          }
          return false;
        });

    cluster.startHost(3);
    cluster.runForMs(10_000);

    assertThat(requests)
        .anyMatch(ConsensusMessage::hasRangeRequest)
        .noneMatch(ConsensusMessage::hasChunkRequest);
  }

  private void removeLastTwoDomains() {
    cluster.scheduleEpochChange(
        membership ->
            List.of(5, 6).forEach(domain -> membership.getDomainsBuilder(domain).setRemoved(true)));
    cluster.runForMs(2_000);
  }

  private void assertManifestRejected(
      long certificateEpoch, long stateEpoch, List<Integer> attesters) {
    ConsensusMessage.Builder message = ConsensusMessage.newBuilder();
    SnapshotManifest.Builder manifest = addConflictingManifest(message);
    manifest.getStateBuilder().setEpoch(stateEpoch);
    attestManifest(manifest, certificateEpoch, attesters);
    long invalidCount = cluster.getMetric(3, "consensus_invalid_messages");

    cluster.injectMessage(0, 3, Channel.CONSENSUS, message.build().toByteString());
    cluster.runForMs(2_000);

    assertThat(cluster.getMetric(3, "consensus_invalid_messages")).isEqualTo(invalidCount + 1);
  }

  private void attestManifest(
      SnapshotManifest.Builder manifest, long certificateEpoch, List<Integer> attesters) {
    CommitStatement statement =
        CommitStatement.newBuilder()
            .setEpoch(certificateEpoch)
            .setConsensusDigest(Digests.computeDigest(Purpose.CONSENSUS_STATE, manifest.getState()))
            .build();
    manifest.getCertificateBuilder().setStatement(statement);
    for (int host : attesters) {
      manifest
          .getCertificateBuilder()
          .addAttestationsBuilder()
          .setHost(host)
          .setSignature(
              cluster
                  .keys
                  .createHostSigner(host)
                  .signDigest(Purpose.COMMIT_STATEMENT, MessageDigests.hashStatement(statement)));
    }
  }

  private static SnapshotManifest.Builder addConflictingManifest(ConsensusMessage.Builder message) {
    SnapshotManifest.Builder result = message.getHistoryConflictBuilder().addManifestsBuilder();
    result
        .getStateBuilder()
        .setCommitIndex(5)
        .getTimelineStateBuilder()
        .addTimelinesBuilder()
        .setId(1);
    return result;
  }

  private void claimConflict(int sender) {
    ConsensusMessage.Builder message = ConsensusMessage.newBuilder();
    addConflictingManifest(message).setCertificate(cluster.getHost(sender).certificate);
    cluster.injectMessage(sender, 0, Channel.CONSENSUS, message.build().toByteString());
  }

  private void assertHalts(int host, String expectedReason) {
    HostFailureException failure =
        catchThrowableOfType(HostFailureException.class, () -> cluster.runForMs(2_000));
    assertThat(failure)
        .hasCauseInstanceOf(HistoryConflictException.class)
        .hasMessageContaining(expectedReason);
    assertThat(failure.getHost()).isEqualTo(host);
  }
}
