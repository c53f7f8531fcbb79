package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CorroborationOrBuilder;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** Verifies commit certificates. Of f + 1 attesting domains, one is correct and saw the commit. */
public final class Certificates {
  private Certificates() {}

  /**
   * Returns {@code certificate} with exactly f + 1 valid attestations. Other attestations are
   * ignored, and at most one signature per domain is verified.
   *
   * @param roster the membership of the statement's epoch
   */
  public static CommitCertificate minimizeCertificate(
      ClusterIdentity cluster, Roster roster, CommitCertificate certificate)
      throws InvalidMessageException {
    return minimizeCertificate(cluster, roster, certificate, roster.getMaxFaulty() + 1);
  }

  static CommitCertificate minimizeCertificate(
      ClusterIdentity cluster, Roster roster, CommitCertificate certificate, int requiredCount)
      throws InvalidMessageException {
    if (certificate.getStatement().getEpoch() != roster.getEpoch()) {
      throw new InvalidMessageException(
          "certificate is of epoch %d, expected %d",
          certificate.getStatement().getEpoch(), roster.getEpoch());
    }
    CommitCertificate minimal =
        selectAttestations(cluster, roster, certificate, roster::isStandby, requiredCount);
    if (minimal.getAttestationsCount() < requiredCount) {
      throw new InvalidMessageException(
          "certificate of commit %d has %d valid attestations, expected %d",
          certificate.getStatement().getCommitIndex(),
          minimal.getAttestationsCount(),
          requiredCount);
    }
    return minimal;
  }

  /**
   * Returns whether active hosts of f + 1 domains of the current {@code roster} have attested
   * {@code certificate}. One of them is correct, whatever the statement's epoch or history.
   */
  public static boolean isAttestedByActiveHosts(
      ClusterIdentity cluster, Roster roster, CommitCertificate certificate) {
    int requiredCount = roster.getMaxFaulty() + 1;
    return selectAttestations(cluster, roster, certificate, roster::isActiveHost, requiredCount)
            .getAttestationsCount()
        == requiredCount;
  }

  /**
   * Returns {@code certificate} with at most {@code maxCount} valid attestations of distinct
   * domains.
   */
  private static CommitCertificate selectAttestations(
      ClusterIdentity cluster,
      Roster roster,
      CommitCertificate certificate,
      IntPredicate isAttester,
      int maxCount) {
    ByteString digest = MessageDigests.hashStatement(certificate.getStatement());
    CommitCertificate.Builder minimal = certificate.toBuilder().clearAttestations();
    BitSet triedDomains = new BitSet();
    for (Attestation attestation : certificate.getAttestationsList()) {
      int host = attestation.getHost();
      if (!isAttester.test(host) || triedDomains.get(roster.getDomainOf(host))) {
        continue;
      }
      triedDomains.set(roster.getDomainOf(host));
      ByteString publicKey = roster.getHost(host).getPublicKey();
      if (cluster.isValidSignature(
          publicKey, Purpose.COMMIT_STATEMENT, digest, attestation.getSignature())) {
        minimal.addAttestations(attestation);
        if (minimal.getAttestationsCount() == maxCount) {
          break;
        }
      }
    }
    return minimal.build();
  }

  /**
   * Returns whether {@code claim} rests on a certificate that the attacker can have forged. The
   * bound f holds for the keys of the current {@code roster}, and not for retired ones.
   */
  public static boolean lacksActiveAttesters(CorroborationOrBuilder claim, Roster roster) {
    return claim.getAttesterHostsCount() > 0
        && lacksActiveAttesters(claim.getAttesterHostsList(), roster);
  }

  static boolean lacksActiveAttesters(List<Integer> hosts, Roster roster) {
    return hosts.stream().filter(roster::isActiveHost).map(roster::getDomainOf).distinct().count()
        <= roster.getMaxFaulty();
  }

  /** Checks that {@code certificate} has f + 1 valid attestations and nothing else. */
  public static void verifyMinimalCertificate(
      ClusterIdentity cluster, Roster roster, CommitCertificate certificate)
      throws InvalidMessageException {
    verifyMinimalCertificate(cluster, roster, certificate, roster.getMaxFaulty() + 1);
  }

  static void verifyMinimalCertificate(
      ClusterIdentity cluster, Roster roster, CommitCertificate certificate, int requiredCount)
      throws InvalidMessageException {
    int validCount =
        minimizeCertificate(cluster, roster, certificate, requiredCount).getAttestationsCount();
    if (validCount != certificate.getAttestationsCount()) {
      throw new InvalidMessageException(
          "certificate has %d attestations, expected exactly %d",
          certificate.getAttestationsCount(), validCount);
    }
  }
}
