package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.StateSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seven domains (f = 2); hosts 2d and 2d + 1 belong to domain d. */
class CertificatesTest {
  private final ClusterIdentity cluster = createCluster("first");
  private final EpochChain chain = new EpochChain(cluster);
  private final CommitStatement statement = CommitStatement.newBuilder().setCommitIndex(9).build();

  @Test
  void needsOneMoreDomainThanCanBeFaulty() throws InvalidMessageException {
    assertThat(
            chain
                .minimizeCertificate(createAttestation(statement, 0, 2, 4, 6))
                .getAttestationsCount())
        .isEqualTo(3);
    assertRejected(createAttestation(statement, 0, 2));
  }

  @Test
  void hostsOfOneDomainCountOnce() {
    assertRejected(createAttestation(statement, 0, 1, 2, 3));
  }

  @Test
  void invalidAttestationsAreSkippedButNotInMinimalCertificates() throws InvalidMessageException {
    CommitCertificate certificate =
        createAttestation(statement, 0, 2, 4).toBuilder()
            .addAttestations(0, Attestation.newBuilder().setHost(6))
            .addAttestations(0, Attestation.newBuilder().setHost(-1))
            .build();
    assertThat(chain.minimizeCertificate(certificate))
        .isEqualTo(createAttestation(statement, 0, 2, 4));
    assertThatThrownBy(
            () -> Certificates.verifyMinimalCertificate(cluster, chain.getRoster(), certificate))
        .hasMessageContaining("expected exactly 3");
  }

  @Test
  void certificateOfAnotherClusterWithTheSameKeysIsRejected() {
    EpochChain otherChain = new EpochChain(createCluster("second"));
    assertThatThrownBy(() -> otherChain.minimizeCertificate(createAttestation(statement, 0, 2, 4)))
        .hasMessageContaining("0 valid attestations");
  }

  @Test
  void excludedDomainCannotAttestInTheNextEpoch() throws InvalidMessageException {
    EpochChain extended = chain.extendChain(List.of(createExclusion()));
    CommitStatement next = statement.toBuilder().setEpoch(1).build();
    assertThat(extended.getRoster().getMaxFaulty()).isEqualTo(1);
    assertThat(extended.minimizeCertificate(createAttestation(next, 0, 2, 4)))
        .isEqualTo(createAttestation(next, 2, 4));
    assertThatThrownBy(() -> extended.minimizeCertificate(createAttestation(next, 0, 2)))
        .hasMessageContaining("1 valid attestations");
  }

  @Test
  void epochChangeWithAnotherMembershipIsRejected() {
    EpochChange.Builder change = createExclusion().toBuilder();
    change.getMembershipBuilder().getHostsBuilder(3).setDomain(99);
    assertThatThrownBy(() -> chain.extendChain(List.of(change.build())))
        .hasMessageContaining("does not match its certificate");
  }

  @Test
  void anotherMembershipOfAKnownEpochNeedsActiveAttesters() throws InvalidMessageException {
    EpochChange own = createExclusion(List.of(0, 1), 4, 6, 8);
    EpochChain extended = chain.extendChain(List.of(own));
    EpochChange other = createExclusion(List.of(6), 0, 4, 6);
    assertThat(extended.verifyOtherHistory(List.of(own)).getChanges()).containsExactly(own);
    assertThat(extended.verifyOtherHistory(List.of(other)).getChanges()).containsExactly(other);

    EpochChange forged = createExclusion(List.of(6), 0, 2, 4);
    assertThatThrownBy(() -> extended.verifyOtherHistory(List.of(own, forged)))
        .hasMessageContaining("active attesters in at most 1 domains");
    EpochChange.Builder padded = forged.toBuilder();
    padded.getCertificateBuilder().addAttestationsBuilder().setHost(6);
    assertThatThrownBy(() -> extended.verifyOtherHistory(List.of(own, padded.build())))
        .hasMessageContaining("expected exactly 3");
  }

  private void assertRejected(CommitCertificate certificate) {
    assertThatThrownBy(() -> chain.minimizeCertificate(certificate))
        .hasMessageContaining("2 valid attestations, expected 3");
  }

  private EpochChange createExclusion() {
    return createExclusion(List.of(0), 2, 4, 6);
  }

  private EpochChange createExclusion(List<Integer> domains, int... attesters) {
    Membership.Builder membership = cluster.getGenesis().getMembership().toBuilder().setEpoch(1);
    for (int domain : domains) {
      membership.getDomainsBuilder(domain).setExclusion(Exclusion.getDefaultInstance());
    }
    StateSummary.Builder summary =
        StateSummary.newBuilder()
            .setMembershipDigest(MessageDigests.hashMembership(membership.build()));
    return EpochChange.newBuilder()
        .setCertificate(
            createAttestation(statement.toBuilder().setSummary(summary).build(), attesters))
        .setMembership(membership)
        .build();
  }

  private CommitCertificate createAttestation(CommitStatement attested, int... hosts) {
    CommitCertificate.Builder certificate = CommitCertificate.newBuilder().setStatement(attested);
    for (int host : hosts) {
      ByteString signature =
          cluster
              .createSigner(createKey(host))
              .signDigest(Purpose.COMMIT_STATEMENT, MessageDigests.hashStatement(attested));
      certificate.addAttestations(Attestation.newBuilder().setHost(host).setSignature(signature));
    }
    return certificate.build();
  }

  private static ClusterIdentity createCluster(String name) {
    Membership.Builder membership = Membership.newBuilder();
    for (int domain = 0; domain < 7; domain++) {
      membership.addDomains(
          Domain.newBuilder().addStandbys(2 * domain).addStandbys(2 * domain + 1));
    }
    for (int host = 0; host < 14; host++) {
      ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(createKey(host));
      membership.addHosts(Host.newBuilder().setDomain(host / 2).setPublicKey(publicKey));
    }
    return new ClusterIdentity(
        Genesis.newBuilder().setName(name).setMembership(membership).build(), Ed25519.INSTANCE);
  }

  private static ByteString createKey(int host) {
    return Digests.computeDigest(Purpose.GENESIS, Digests.encodeLong(host));
  }
}
