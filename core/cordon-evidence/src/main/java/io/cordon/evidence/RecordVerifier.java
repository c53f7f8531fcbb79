package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.WrongExecution;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Verifies exclusion records offline, from the genesis file. Changing any byte of a valid file
 * makes it invalid: the encoding must be canonical, and every field is signed, hashed or compared.
 */
public final class RecordVerifier {
  /** Starts the error of a record that may be valid, as when its service jar is missing. */
  public static final String UNDECIDED_PREFIX = "evidence cannot be verified: ";

  private final ClusterIdentity cluster;
  private final EvidenceVerifier evidenceVerifier;

  public RecordVerifier(ClusterIdentity cluster, ServiceResolver resolver) {
    this.cluster = cluster;
    this.evidenceVerifier = new EvidenceVerifier(cluster, resolver);
  }

  /** Decodes a record of any kind, and checks its version and that its encoding is canonical. */
  public static VerifiableRecord parseRecord(ByteString file) throws InvalidMessageException {
    VerifiableRecord record = Messages.parseReleased(VerifiableRecord.parser(), file);
    int minVersion = getMinFormatVersion(record.getExclusion().getEvidence());
    int maxVersion =
        record.hasExclusion() ? Limits.EXCLUSION_FORMAT_VERSION : Limits.RECEIPT_FORMAT_VERSION;
    if (record.getFormatVersion() < minVersion || record.getFormatVersion() > maxVersion) {
      throw new InvalidMessageException(
          "record has format_version %d, expected %d", record.getFormatVersion(), maxVersion);
    }
    Messages.checkCanonical(record, file);
    return record;
  }

  /** Verifies the epochs of a record of any kind. None may be repeated. */
  public static EpochChain verifyEpochs(ClusterIdentity cluster, VerifiableRecord record)
      throws InvalidMessageException {
    EpochChain chain = new EpochChain(cluster).extendChain(record.getEpochsList());
    if (chain.getChanges().size() != record.getEpochsCount()) {
      throw new InvalidMessageException(
          "record has %d epoch changes for %d epochs",
          record.getEpochsCount(), chain.getChanges().size());
    }
    return chain;
  }

  /** Verifies the certified exclusion and, independently of the corroborators, its evidence. */
  public VerifiedExclusion verifyExclusion(ByteString file) throws InvalidMessageException {
    VerifiableRecord record = parseRecord(file);
    if (!record.hasExclusion() || record.getEpochsCount() == 0) {
      throw new InvalidMessageException("record has no exclusion or no epoch change");
    }
    EpochChain chain = verifyEpochs(cluster, record);
    cluster.getKnownChain().verifyCommonPrefix(chain);
    return verifyExclusion(
        chain, record.getExclusion().getDomain(), record.getExclusion().getEvidence());
  }

  /** Verifies the exclusion that starts the last epoch of the verified {@code chain}. */
  public VerifiedExclusion verifyExclusion(EpochChain chain, int domain, Evidence evidence)
      throws InvalidMessageException {
    Roster after = chain.getRoster();
    Roster before = chain.getRoster(after.getEpoch() - 1);

    if (!before.isActiveDomain(domain)
        || !ExclusionRecords.listsEvidence(after, domain, MessageDigests.hashEvidence(evidence))) {
      throw new InvalidMessageException(
          "epoch %d does not exclude domain %d with this evidence", after.getEpoch(), domain);
    }
    Exclusion exclusion = after.getDomain(domain).getExclusion();
    checkCorroborators(before, exclusion);
    // The commit of the exclusion may also remove the host, so the earlier roster decides.
    int host = verifyEvidence(chain, before, domain, evidence);
    return new VerifiedExclusion(
        domain,
        after.getDomain(domain).getName(),
        before.getHost(host).getName(),
        evidence.getKindCase(),
        after.getEpoch(),
        exclusion);
  }

  /**
   * Verifies only the evidence of a record whose domain is still active in its last epoch, and
   * returns the accused host's name. That is nothing for the record of an exclusion.
   */
  public Optional<String> verifyPendingExclusion(VerifiableRecord record)
      throws InvalidMessageException {
    EpochChain chain = verifyEpochs(cluster, record);
    int domain = record.getExclusion().getDomain();
    Roster roster = chain.getRoster();
    if (!roster.isActiveDomain(domain)) {
      return Optional.empty();
    }
    cluster.getKnownChain().verifyCommonPrefix(chain);
    int host = verifyEvidence(chain, roster, domain, record.getExclusion().getEvidence());
    return Optional.of(roster.getHost(host).getName());
  }

  /** Returns the accused host, which is an active one of {@code domain} in {@code roster}. */
  private int verifyEvidence(EpochChain chain, Roster roster, int domain, Evidence evidence)
      throws InvalidMessageException {
    try {
      evidenceVerifier.verifyEvidence(evidence, chain);
    } catch (UndecidedException e) {
      throw new InvalidMessageException(UNDECIDED_PREFIX + "%s", Objects.toString(e.getMessage()));
    }
    int host = EvidenceVerifier.getAccusedHost(evidence, roster);
    if (!roster.isActiveHost(host) || roster.getDomainOf(host) != domain) {
      throw new InvalidMessageException(
          "evidence accuses host %d, which is not an active host of domain %d", host, domain);
    }
    return host;
  }

  private static void checkCorroborators(Roster roster, Exclusion exclusion)
      throws InvalidMessageException {
    long domainCount =
        exclusion.getCorroboratorsList().stream()
            .map(Corroborator::getDomain)
            .filter(roster::isActiveDomain)
            .distinct()
            .count();
    if (domainCount <= roster.getMaxFaulty()) {
      throw new InvalidMessageException(
          "exclusion has %d corroborating domains, expected %d",
          domainCount, roster.getMaxFaulty() + 1);
    }
  }

  /** Version 1 has no block records, and its entries no batch size and no marked header. */
  private static int getMinFormatVersion(Evidence evidence) {
    WrongExecution execution = evidence.getWrongExecution();
    boolean hasNewField =
        Stream.concat(
                execution.getEntriesList().stream(),
                evidence.getOrderContradiction().getEntriesList().stream())
            .anyMatch(
                entry ->
                    entry.getBatchKib() != 0
                        || entry.getAbandonsRange()
                        || !entry.getMarkedHeaderDigest().isEmpty());
    return hasNewField
            || execution.hasStartRecord()
            || execution.hasDisputedReport()
            || !execution.getExpectedHeaderDigest().isEmpty()
        ? 2
        : 1;
  }
}
