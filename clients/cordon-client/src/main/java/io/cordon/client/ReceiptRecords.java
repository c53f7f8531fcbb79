package io.cordon.client;

import io.cordon.protocol.Certificates;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Builds and verifies receipt records. Version 1 contains its epochs, and version 2 takes them from
 * the epoch file. Version 3 is version 2 with endorsements that complete f + 1 domains. Those of
 * version 4 complete f + 2, so it stays valid if f rises by one. Version 5 has the further domains
 * that {@link Endorsements#getReceiptDomainCount} requires after exclusions.
 */
public final class ReceiptRecords {
  private ReceiptRecords() {}

  static VerifiableRecord createRecord(Outcome.Certified outcome) {

    return VerifiableRecord.newBuilder()
        .setFormatVersion(selectFormatVersion(outcome.receipt(), outcome.state().getRoster()))
        .setReceipt(
            outcome
                .state()
                .createViewProof(outcome.getShard(), outcome.receipt().getHeader().getView())
                .setRequest(outcome.request().toBuilder().clearSignature())
                .setReceipt(outcome.receipt()))
        .build();
  }

  /**
   * Verifies a receipt record offline and returns the membership that names its signers. The check
   * is strict: a surplus epoch, attestation or signature is an error, so that no altered record
   * verifies. A record omits the client's signature: the replicas checked it against the client
   * keys then in force, which the genesis file alone does not give.
   */
  public static Roster verifyRecord(ClusterIdentity cluster, VerifiableRecord record)
      throws InvalidMessageException {
    return verifyRecord(cluster, record, /* allowsUnendorsed= */ false);
  }

  /**
   * As {@link #verifyRecord(ClusterIdentity, VerifiableRecord)}.
   *
   * @param allowsUnendorsed whether to accept a receipt that {@link #isForgeable}
   */
  public static Roster verifyRecord(
      ClusterIdentity cluster, VerifiableRecord record, boolean allowsUnendorsed)
      throws InvalidMessageException {
    Roster roster = verifyContent(cluster, record);
    if (!allowsUnendorsed && isForgeable(cluster, record.getReceipt().getReceipt(), roster)) {
      throw new InvalidMessageException(
          "at most f domains signed or endorsed the receipt, so they can have forged it; it claims to precede protocol version 3 or an increase of f. If it has been in trusted storage since then, --allow-unendorsed accepts it");
    }
    return roster;
  }

  private static Roster verifyContent(ClusterIdentity cluster, VerifiableRecord record)
      throws InvalidMessageException {
    if (!record.hasReceipt()) {
      throw new InvalidMessageException("record is not a receipt");
    }
    EpochChain chain = selectChain(cluster, record);
    ReceiptRecord content = record.getReceipt();
    if (!content.getRequest().getSignature().isEmpty()) {
      throw new InvalidMessageException("record has a client signature, expected none");
    }
    CommitStatement statement = content.getCertificate().getStatement();
    VerifiedState.checkLatestEpoch(chain, statement);
    Certificates.verifyMinimalCertificate(
        cluster, chain.getRoster(statement.getEpoch()), content.getCertificate());
    MerkleTree.verifyPath(
        MessageDigests.hashViews(content.getViews()),
        content.getViewsPath(),
        statement.getSummary().getViewsRoot());

    // The record has no send time; a request is not valid earlier than this.
    Request request = content.getRequest().getRequest();
    long resultTimeMs = content.getReceipt().getResult().getLogTimeMs();
    if (request.getDeadlineMs() < 0
        || resultTimeMs < 0
        || statement.getLogTimeMs() < 0
        || content.getViews().getViewsList().stream().anyMatch(view -> view.getEndTimeMs() < 0)) {
      throw new InvalidMessageException("a deadline_ms, log_time_ms or end_time_ms is negative");
    }
    long earliestSendMs =
        request.getDeadlineMs() - cluster.getParameters().getMaxRequestLifetimeMs();
    ReceiptVerifier.CertifiedViews views =
        new ReceiptVerifier.CertifiedViews(
            chain.getRoster(), content.getViews(), statement.getLogTimeMs());
    Receipt receipt = content.getReceipt();
    ReceiptVerifier verifier = new ReceiptVerifier(cluster);
    Receipt minimal = verifier.verifyReceipt(request, earliestSendMs, receipt, views);
    if (minimal.getSignaturesCount() != receipt.getSignaturesCount()) {
      throw new InvalidMessageException(
          "receipt has %d signatures, expected exactly %d",
          receipt.getSignaturesCount(), minimal.getSignaturesCount());
    }
    verifyEndorsements(verifier, chain.getRoster(), record, minimal);
    if (receipt.getResult().getStatus() != ResultStatus.RESULT_STATUS_EXECUTED) {
      throw new InvalidMessageException(
          "receipt has status %s, expected an execution", receipt.getResult().getStatus());
    }
    // The certificate bounds the deadline, and so the time that a captured group can claim.
    long maxLogTimeMs = verifier.getMaxResultTimeMs(request);
    int domainCount = countSigningDomains(receipt, chain.getRoster(), _ -> true);
    if (domainCount <= chain.getRoster().getMaxFaulty()
        && resultTimeMs - request.getDeadlineMs()
            > cluster.getParameters().getMaxRequestLifetimeMs()) {
      throw new InvalidMessageException(
          "result has log_time_ms %d, expected at most %d for the request's deadline_ms",
          resultTimeMs, maxLogTimeMs);
    }
    checkEpochEnd(cluster, chain, receipt);
    return chain.getRoster();
  }

  /**
   * Retired keys, and signers within a later f, can forge the certificate too. Only the known chain
   * then bounds the time.
   */
  private static void checkEpochEnd(ClusterIdentity cluster, EpochChain chain, Receipt receipt)
      throws InvalidMessageException {
    EpochChain known = cluster.getKnownChain();
    int epoch = known.verifyCommonPrefix(chain);
    Roster roster = chain.getRoster();
    Roster latest = known.getRoster();
    IntPredicate hasCurrentKey =
        host ->
            latest.isActiveHost(host)
                && latest.getHost(host).getPublicKey().equals(roster.getHost(host).getPublicKey());
    if (epoch == latest.getEpoch()
        || countSigningDomains(receipt, roster, hasCurrentKey) > known.getMaxFaultySince(epoch)) {
      return;
    }
    long resultTimeMs = receipt.getResult().getLogTimeMs();
    long maxLogTimeMs =
        known.getFinalStatement(epoch).getLogTimeMs()
            + cluster.getParameters().getViewWindowMs()
            + 2L * cluster.getParameters().getMaxRequestLifetimeMs();
    if (resultTimeMs > maxLogTimeMs) {
      throw new InvalidMessageException(
          "result has log_time_ms %d, expected at most %d for the end of epoch %d",
          resultTimeMs, maxLogTimeMs, epoch);
    }
  }

  /**
   * Returns whether at most f domains signed or endorsed the verified {@code receipt}, with the
   * largest f of {@code roster} and the later known epochs.
   */
  public static boolean isForgeable(ClusterIdentity cluster, Receipt receipt, Roster roster) {
    EpochChain known = cluster.getKnownChain();
    int laterMaxFaulty =
        roster.getEpoch() < known.getRoster().getEpoch()
            ? known.getMaxFaultySince(roster.getEpoch() + 1)
            : 0;
    return countSigningDomains(receipt, roster, _ -> true)
        <= Math.max(roster.getMaxFaulty(), laterMaxFaulty);
  }

  /** Takes the domains from {@code roster}, because a forged view can list one host many times. */
  private static int countSigningDomains(Receipt receipt, Roster roster, IntPredicate hostFilter) {
    return (int)
        Stream.concat(receipt.getSignaturesList().stream(), receipt.getEndorsementsList().stream())
            .mapToInt(HeaderSignature::getHost)
            .filter(hostFilter)
            .map(roster::getDomainOf)
            .distinct()
            .count();
  }

  /** The certificate decides whether endorsements may be absent, because no group can alter it. */
  private static void verifyEndorsements(
      ReceiptVerifier verifier, Roster roster, VerifiableRecord record, Receipt minimal)
      throws InvalidMessageException {
    ReceiptRecord content = record.getReceipt();
    Receipt receipt = content.getReceipt();
    if (receipt.getEndorsementsCount() == 0
        && !content.getCertificate().getStatement().getSummary().getRequiresEndorsements()) {
      return;
    }
    int domainCount = getDomainCount(record.getFormatVersion(), roster);
    Receipt endorsed =
        verifier.attachEndorsements(minimal, receipt.getEndorsementsList(), roster, domainCount);
    if (endorsed == null) {
      throw new InvalidMessageException(
          "receipt has too few valid endorsements, expected %d domains with its signers",
          domainCount);
    }
    if (endorsed.getEndorsementsCount() != receipt.getEndorsementsCount()) {
      throw new InvalidMessageException(
          "receipt has %d endorsements, expected exactly %d",
          receipt.getEndorsementsCount(), endorsed.getEndorsementsCount());
    }
  }

  private static int getDomainCount(int formatVersion, Roster roster)
      throws InvalidMessageException {
    if (formatVersion < 5) {
      return roster.getMaxFaulty() + (formatVersion == 4 ? 2 : 1);
    }
    int domainCount = Endorsements.getReceiptDomainCount(roster);
    if (domainCount <= roster.getMaxFaulty() + 2) {
      throw new InvalidMessageException(
          "receipt has format_version 5, but epoch %d requires at most f + 2 domains",
          roster.getEpoch());
    }
    return domainCount;
  }

  /** The version states how many domains signed, which the verifiers check. */
  private static int selectFormatVersion(Receipt receipt, Roster roster) {
    if (receipt.getEndorsementsCount() == 0) {
      return 2;
    }
    int surplusCount =
        countSigningDomains(receipt, roster, roster::isActiveHost) - roster.getMaxFaulty() - 1;
    return 3 + Math.clamp(surplusCount, 0, 2);
  }

  /** Returns whether {@code record} is verified against {@link ClusterIdentity#getKnownChain}. */
  public static boolean usesEpochFile(VerifiableRecord record) {
    int version = record.getFormatVersion();
    boolean hasEndorsements = record.getReceipt().getReceipt().getEndorsementsCount() > 0;
    return record.hasReceipt()
        && (hasEndorsements
            ? version >= 3 && version <= Limits.RECEIPT_FORMAT_VERSION
            : version == 2)
        && record.getEpochsCount() == 0;
  }

  private static EpochChain selectChain(ClusterIdentity cluster, VerifiableRecord record)
      throws InvalidMessageException {
    if (usesEpochFile(record)) {
      return selectPrefix(
          cluster.getKnownChain(), record.getReceipt().getCertificate().getStatement());
    }
    int endorsementCount = record.getReceipt().getReceipt().getEndorsementsCount();
    if (record.getFormatVersion() != 1 || endorsementCount > 0) {
      throw new InvalidMessageException(
          "receipt has format_version %d, %d epochs and %d endorsements, expected version 1, or version 2 to 5 without epochs, and endorsements exactly from version 3",
          record.getFormatVersion(), record.getEpochsCount(), endorsementCount);
    }
    EpochChain chain = new EpochChain(cluster).extendChain(record.getEpochsList());
    if (chain.getChanges().size() != record.getEpochsCount()) {
      throw new InvalidMessageException("record repeats an epoch");
    }
    return chain;
  }

  /** The last statement of an epoch states the membership of the next one. */
  private static EpochChain selectPrefix(EpochChain known, CommitStatement statement)
      throws InvalidMessageException {
    long lastEpoch = known.getRoster().getEpoch();
    long epoch = statement.getEpoch();
    if (epoch <= lastEpoch
        && !known
            .getRoster(epoch)
            .getDigest()
            .equals(statement.getSummary().getMembershipDigest())) {
      epoch++;
    }
    if (epoch > lastEpoch) {
      throw new InvalidMessageException(
          "receipt needs epoch %d, but the known epochs end at %d: epochs.json is missing or outdated, or the receipt is not of this cluster",
          epoch, lastEpoch);
    }
    return known.getPrefix((int) epoch);
  }
}
