package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.cordon.consensus.HistoryProof;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.SnapshotManifest;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HistoryConflictException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seven domains, so f = 2. Domain d has the standby 2d and the host 2d + 1. Two clusters with the
 * same keys and different seeds are the two histories of a fork.
 */
final class HistoryProofTest {
  private final LogCluster lost = new LogCluster(7, 2, 1);
  private final LogCluster continuing = new LogCluster(7, 2, 2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invalidAttestationsVoidNoProof(boolean correctDomainIsDown) {
    lost.invalidAttesters.addAll(List.of(0, 2));
    lost.startCluster();
    if (correctDomainIsDown) {
      lost.crashDomain(6);
    }

    for (HistoryProof proof : collectProofs(3)) {
      SnapshotManifest manifest =
          Messages.parseTrusted(SnapshotManifest.parser(), proof.encoding());
      assertThatCode(
              () ->
                  lost.keys
                      .getIdentity()
                      .getKnownChain()
                      .minimizeCertificate(manifest.getCertificate()))
          .doesNotThrowAnyException();
    }
  }

  /** Only four domains attest, and Q is five. */
  @Test
  void withheldAttestationsVoidNoProof() {
    lost.withholdingAttesters.addAll(List.of(10, 12));
    lost.startCluster();
    lost.crashDomain(4);
    lost.runForMs(1_000);
    long commitIndex = lost.getHost(6).commitIndex;

    assertThat(collectProofs(3).getLast().commitIndex()).isGreaterThan(commitIndex);
  }

  @Test
  void aProofOutlastsAnIncreaseOfF() {
    lost.startCluster();
    changeMembership(lost, next -> next.getDomainsBuilder(6).setRemoved(true));
    HistoryProof proof = collectProofs(2).getLast();
    continuing.startCluster();
    changeMembership(continuing, next -> next.getDomainsBuilder(6).setRemoved(true));
    changeMembership(continuing, next -> next.getDomainsBuilder(6).setRemoved(false));

    assertProofHalts(proof);
  }

  /** The continuing history removes the first two attesters of the lost history's epoch change. */
  @Test
  void aProofOutlastsTheRemovalOfAttesters() {
    lost.startCluster();
    changeMembership(lost, next -> next.getHostsBuilder(13).setRemoved(true));
    HistoryProof proof = collectProofs(2).getLast();
    List<Integer> removedDomains =
        lost
            .getHost(0)
            .log
            .getEpochChain()
            .getChanges()
            .getFirst()
            .getCertificate()
            .getAttestationsList()
            .stream()
            .map(attestation -> attestation.getHost() / 2)
            .filter(domain -> domain != 3)
            .limit(2)
            .toList();
    continuing.startCluster();
    changeMembership(
        continuing,
        next -> removedDomains.forEach(domain -> next.getDomainsBuilder(domain).setRemoved(true)));

    assertProofHalts(proof);
  }

  @Test
  void reportsOfFDomainsHaltNobodyAndThoseOfOneMoreDo() {
    continuing.startCluster();
    for (int host : List.of(9, 11)) {
      continuing.getHost(host).log.reportConflict(null);
      assertThat(continuing.countCommits(6_000)).isGreaterThan(200);
    }
    assertThat(continuing.getMetric(0, "consensus_conflicting_domains")).isEqualTo(2);

    continuing.getHost(13).log.reportConflict(null);

    assertThat(catchThrowable(() -> continuing.runForMs(3_000)))
        .hasCauseInstanceOf(HistoryConflictException.class)
        .hasMessageContaining("domains [4, 5, 6]");
  }

  /** Returns the next {@code count} proofs of host 6, each as its feed would first send it. */
  private List<HistoryProof> collectProofs(int count) {
    List<HistoryProof> proofs = new ArrayList<>();
    lost.waitUntil(
        () -> {
          lost.getHost(6)
              .log
              .findHistoryProof()
              .filter(
                  proof -> proofs.isEmpty() || proof.commitIndex() > proofs.getLast().commitIndex())
              .ifPresent(proofs::add);
          return proofs.size() == count;
        },
        10_000);
    return proofs;
  }

  private static void changeMembership(LogCluster cluster, Consumer<Membership.Builder> edit) {
    cluster.scheduleEpochChange(edit);
    cluster.runForMs(2_000);
  }

  /** Host 7 sends the report of the lost history's host 7 to its standby. */
  private void assertProofHalts(HistoryProof proof) {
    List<ByteString> reports = new ArrayList<>();
    lost.network.addFilter(
        (sender, _, channel, message) -> {
          if (sender == 7
              && channel == Channel.CONSENSUS
              && Messages.parseTrusted(ConsensusMessage.parser(), message).hasHistoryConflict()) {
            reports.add(message);
          }
          return true;
        });
    lost.getHost(7).log.reportConflict(proof);
    lost.runForMs(10);

    reports.forEach(report -> continuing.injectMessage(7, 6, Channel.CONSENSUS, report));

    assertThat(catchThrowable(() -> continuing.runForMs(2_000)))
        .as("halt")
        .hasCauseInstanceOf(HistoryConflictException.class)
        .hasMessageContaining("certified commit");
  }
}
