package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.ExclusionRecord;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.List;

/** Builds the files that {@link RecordVerifier} accepts. */
public final class ExclusionRecords {
  private ExclusionRecords() {}

  /**
   * Returns the record of the exclusion of {@code domain} that lists {@code evidence}. It ends at
   * that exclusion, also if the domain has been readmitted since.
   */
  public static VerifiableRecord buildRecord(EpochChain chain, int domain, Evidence evidence)
      throws InvalidMessageException {
    ByteString digest = MessageDigests.hashEvidence(evidence);
    List<EpochChange> changes = chain.getChanges();
    for (int epoch = 1; epoch <= changes.size(); epoch++) {
      if (listsEvidence(chain.getRoster(epoch), domain, digest)) {
        return VerifiableRecord.newBuilder()
            .setFormatVersion(Limits.EXCLUSION_FORMAT_VERSION)
            .addAllEpochs(changes.subList(0, epoch))
            .setExclusion(ExclusionRecord.newBuilder().setDomain(domain).setEvidence(evidence))
            .build();
      }
    }
    throw new InvalidMessageException(
        "no exclusion of domain %d lists the evidence %s", domain, Digests.formatHex(digest));
  }

  /** Returns whether {@code domain} is excluded and a corroborator named this evidence. */
  static boolean listsEvidence(Roster roster, int domain, ByteString evidenceDigest) {
    return roster.isKnownDomain(domain)
        && roster.getDomain(domain).getExclusion().getCorroboratorsList().stream()
            .anyMatch(corroborator -> corroborator.getEvidenceDigest().equals(evidenceDigest));
  }
}
