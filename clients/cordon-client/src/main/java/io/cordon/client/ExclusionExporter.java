package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.EvidenceQuery;
import io.cordon.protocol.proto.EvidenceRequest;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.ExclusionRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.PendingExclusion;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Assembles an exclusion record from the epoch chain and a corroborator's copy of the evidence. */
final class ExclusionExporter {
  private static final long QUERY_LIFETIME_MS = 10_000;

  private record Source(int host, ByteString digest) {}

  private final ClusterQueries queries;
  private final ClientKey auditKey;
  private final Predicate<VerifiableRecord> isValid;

  ExclusionExporter(
      ClusterQueries queries, ClientKey auditKey, Predicate<VerifiableRecord> isValid) {
    this.queries = queries;
    this.auditKey = auditKey;
    this.isValid = isValid;
  }

  /**
   * Exports the domain's latest exclusion up to {@code maxEpoch}, also after a readmission. A
   * pending one counts as that of the next epoch, and its record ends with the current epoch.
   */
  VerifiableRecord exportExclusion(String domainName, int maxEpoch, Deadline deadline)
      throws IOException {
    VerifiedState state = queries.fetchState(deadline);
    EpochChain chain = state.getChain();
    int epoch = chain.getChanges().size();
    for (PendingExclusion pending : state.getGlobalState().getPendingExclusionsList()) {
      String name = state.getRoster().getDomain(pending.getDomain()).getName();
      if (name.equalsIgnoreCase(domainName) && epoch < maxEpoch) {
        Exclusion details =
            Exclusion.newBuilder().addAllCorroborators(pending.getCorroboratorsList()).build();
        return fetchRecord(
            chain, new DomainExclusion(pending.getDomain(), name, epoch, details), deadline);
      }
    }
    for (DomainExclusion exclusion : DomainExclusion.listExclusions(chain).reversed()) {
      if (exclusion.domainName().equalsIgnoreCase(domainName) && exclusion.epoch() <= maxEpoch) {
        return fetchRecord(chain, exclusion, deadline);
      }
    }
    throw new IOException("domain " + domainName + " has never been excluded");
  }

  private VerifiableRecord fetchRecord(
      EpochChain chain, DomainExclusion exclusion, Deadline initialDeadline) throws IOException {
    Deadline deadline = initialDeadline;
    Map<Integer, ByteString> digestsByDomain = new HashMap<>();
    for (Corroborator corroborator : exclusion.details().getCorroboratorsList()) {
      digestsByDomain.put(corroborator.getDomain(), corroborator.getEvidenceDigest());
    }
    // The corroborating domains have the evidence first; all other standbys copy it later.
    Set<Source> sources = new LinkedHashSet<>();
    List<Integer> standbys = queries.rankStandbys();
    for (int host : standbys) {
      if (digestsByDomain.get(queries.getRoster().getDomainOf(host)) instanceof ByteString digest) {
        sources.add(new Source(host, digest));
      }
    }
    for (ByteString digest : digestsByDomain.values()) {
      standbys.forEach(host -> sources.add(new Source(host, digest)));
    }
    String lastError = "timeout";
    for (Source source : sources) {
      int host = source.host();
      if (deadline.hasPassed()) {
        break;
      }
      long remainingMs = deadline.getRemainingMs();
      try {
        VerifiableRecord record =
            VerifiableRecord.newBuilder()
                .setFormatVersion(Limits.EXCLUSION_FORMAT_VERSION)
                .addAllEpochs(chain.getChanges().subList(0, exclusion.epoch()))
                .setExclusion(
                    ExclusionRecord.newBuilder()
                        .setDomain(exclusion.domain())
                        .setEvidence(fetchEvidence(host, source.digest(), deadline)))
                .build();
        if (isValid.test(record)) {
          return record;
        }
        throw new InvalidMessageException("its evidence does not verify");
      } catch (InvalidMessageException e) {
        lastError = queries.describeError(host, e);
        // A source that sends slowly uses no more of the timeout than a silent one.
        deadline =
            new Deadline(
                Math.max(deadline.getRemainingMs(), remainingMs - ClusterQueries.CALL_TIMEOUT_MS));
      }
    }
    throw new IOException(
        "no standby returned evidence against %s; last error: %s"
            .formatted(exclusion.domainName(), lastError));
  }

  private Evidence fetchEvidence(int host, ByteString digest, Deadline deadline)
      throws InvalidMessageException, InterruptedIOException {
    EvidenceRequest request =
        EvidenceRequest.newBuilder()
            .setClient(auditKey.clientId())
            .setHost(host)
            .setDeadlineMs(queries.getLogTimeMs() + QUERY_LIFETIME_MS)
            .setEvidenceDigest(digest)
            .build();
    ByteString signature =
        auditKey
            .signer()
            .signDigest(Purpose.EVIDENCE_REQUEST, MessageDigests.hashEvidenceRequest(request));
    ClientMessage.Builder query =
        ClientMessage.newBuilder()
            .setEvidenceQuery(
                EvidenceQuery.newBuilder().setRequest(request).setSignature(signature));
    Evidence evidence =
        queries
            .downloadFromHost(host, query, ManagerMessage.ReplyCase.EVIDENCE, deadline)
            .getEvidence();
    if (!MessageDigests.hashEvidence(evidence).equals(digest)) {
      throw new InvalidMessageException("evidence does not match the corroborated digest");
    }
    return evidence;
  }
}
