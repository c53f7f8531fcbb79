package io.cordon.protocol;

import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.CommitCertificate;
import java.util.Comparator;
import java.util.List;

/**
 * Determines who must attest the last commit of an epoch. The next epoch starts from that commit,
 * which only its attesters are known to store, and a removed host can serve it to nobody.
 *
 * <p>A domain <em>retains</em> the log if every majority of its standbys in {@code previous} has a
 * host that is active in {@code next}.
 */
public record EpochTransition(Roster previous, Roster next) {
  /** Q - 1 correct domains must attest, and a departing one can be stopped before it has. */
  public static final int MAX_RUNNING_DEPARTURES = 1;

  /**
   * A forger can omit the rule from a membership that it adds. So a membership's rule protects only
   * the parties that know it, and that of the genesis file protects all.
   */
  public static boolean requiresQuorum(ClusterIdentity cluster, Roster roster) {
    return ProtocolFeature.QUORUM_EPOCH_ENDS.isEnabled(cluster.getInitialProtocolVersion())
        || roster.getMembership().getQuorumEndsEpoch();
  }

  /**
   * Returns the number of attestations that end the epoch of {@code roster}. With f + 1, any later
   * increase of f lets the attacker fork the epoch for parties that know no later one.
   */
  public static int getAttesterCount(ClusterIdentity cluster, Roster roster) {
    int quorumCount =
        requiresQuorum(cluster, roster) ? roster.getQuorum() - MAX_RUNNING_DEPARTURES : 0;
    return Math.max(roster.getMaxFaulty() + 1, quorumCount);
  }

  /** Counts the domains of {@code previous} that do not retain the log. */
  public int countDepartingDomains() {
    return countDepartingDomains(previous.getActiveDomains());
  }

  /** Counts the {@code domains} that do not retain the log. */
  public int countDepartingDomains(List<Integer> domains) {
    return (int) domains.stream().filter(domain -> !retainsLog(domain)).count();
  }

  /** With at most this many departing domains, any Q domains include f + 1 that retain the log. */
  public int getMaxDepartingCount() {
    return previous.getQuorum() - (previous.getMaxFaulty() + 1);
  }

  /** Returns a minimal form of {@code certificate} that passes {@link #checkAttesters}. */
  public CommitCertificate minimizeCertificate(
      ClusterIdentity cluster, CommitCertificate certificate) throws InvalidMessageException {
    List<Attestation> retainingFirst =
        certificate.getAttestationsList().stream()
            .sorted(Comparator.comparing(attestation -> !isRetained(attestation)))
            .toList();
    CommitCertificate minimal =
        Certificates.minimizeCertificate(
            cluster,
            previous,
            certificate.toBuilder().clearAttestations().addAllAttestations(retainingFirst).build(),
            getAttesterCount(cluster, previous));
    checkAttesters(minimal);
    return minimal;
  }

  /**
   * Checks that f + 1 attesters of {@code verified} retain the log. If more than {@link
   * #getMaxDepartingCount} domains depart, it requires only as many as any Q domains include.
   */
  public void checkAttesters(CommitCertificate verified) throws InvalidMessageException {
    long retainingCount = verified.getAttestationsList().stream().filter(this::isRetained).count();
    int requiredCount =
        Math.min(previous.getMaxFaulty() + 1, previous.getQuorum() - countDepartingDomains());
    if (retainingCount < requiredCount) {
      throw new InvalidMessageException(
          "the end of epoch %d has %d attesters that retain the log, expected %d",
          previous.getEpoch(), retainingCount, requiredCount);
    }
  }

  private boolean isRetained(Attestation attestation) {
    int host = attestation.getHost();
    return previous.isStandby(host) && retainsLog(previous.getDomainOf(host));
  }

  private boolean retainsLog(int domain) {
    List<Integer> standbys = previous.getStandbys(domain);
    return standbys.stream().filter(host -> !next.isActiveHost(host)).count()
        < Quorums.getMajority(standbys.size());
  }
}
