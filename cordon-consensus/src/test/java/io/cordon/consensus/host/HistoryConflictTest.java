package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.cordon.consensus.commit.Timelines;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.SnapshotManifest;
import io.cordon.fixtures.HostFailureException;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HistoryConflictException;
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

  private void claimConflict(int sender) {
    ConsensusMessage.Builder message = ConsensusMessage.newBuilder();
    SnapshotManifest.Builder manifest = message.getHistoryConflictBuilder().addManifestsBuilder();
    manifest.setCertificate(cluster.getHost(sender).certificate);
    manifest
        .getStateBuilder()
        .setCommitIndex(5)
        .getTimelineStateBuilder()
        .addTimelinesBuilder()
        .setId(1);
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
