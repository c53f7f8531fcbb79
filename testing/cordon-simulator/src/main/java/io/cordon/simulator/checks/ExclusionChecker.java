package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.evidence.ExclusionRecords;
import io.cordon.evidence.RecordVerifier;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.EvidenceQuery;
import io.cordon.protocol.proto.EvidenceRequest;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Downloads the record of each exclusion as an auditor would, and verifies it as an outsider. */
final class ExclusionChecker {
  private static final int AUDITOR = 0;
  private static final long QUERY_TIMEOUT_MS = 100;
  private static final long QUERY_LIFETIME_MS = 10_000;

  private final SimulatedCluster cluster;
  private final ReferenceLog log;
  private final ServiceResolver services;

  ExclusionChecker(SimulatedCluster cluster, ReferenceLog log, ServiceResolver services) {
    this.cluster = cluster;
    this.log = log;
    this.services = services;
  }

  void checkExclusions() {
    Roster roster = log.getChain().getRoster();
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      if (roster.getDomain(domain).hasExclusion()) {
        checkExclusion(roster, domain);
      }
    }
  }

  private void checkExclusion(Roster roster, int domain) {
    String error = "no corroborator has the evidence";
    for (Corroborator corroborator :
        roster.getDomain(domain).getExclusion().getCorroboratorsList()) {
      for (int host : roster.getStandbys(corroborator.getDomain())) {
        try {
          if (fetchEvidence(host, corroborator.getEvidenceDigest()) instanceof Evidence evidence) {
            VerifiableRecord record =
                ExclusionRecords.buildRecord(log.getChain(), domain, evidence);
            ClusterIdentity identity = cluster.getTestCluster().getIdentity();
            var _ = new RecordVerifier(identity, services).verifyExclusion(record.toByteString());
            return;
          }
        } catch (InvalidMessageException e) {
          error = String.valueOf(e.getMessage());
        }
      }
    }
    throw new InvariantViolation(Invariant.EXCLUSION_VERIFIES, "domain %d: %s", domain, error);
  }

  private @Nullable Evidence fetchEvidence(int host, ByteString digest)
      throws InvalidMessageException {
    EvidenceRequest request =
        EvidenceRequest.newBuilder()
            .setClient(AUDITOR)
            .setHost(host)
            .setDeadlineMs(log.getView().getLogTimeMs() + QUERY_LIFETIME_MS)
            .setEvidenceDigest(digest)
            .build();
    ByteString signature =
        cluster
            .getTestCluster()
            .createClientSigner(AUDITOR)
            .signDigest(Purpose.EVIDENCE_REQUEST, MessageDigests.hashEvidenceRequest(request));
    EvidenceQuery query =
        EvidenceQuery.newBuilder().setRequest(request).setSignature(signature).build();
    List<ByteString> replies = new ArrayList<>();
    cluster
        .getNetwork()
        .connectClient(host, replies::add, () -> {})
        .sendToHost(ClientMessage.newBuilder().setEvidenceQuery(query).build().toByteString());
    if (!cluster.runUntil(() -> !replies.isEmpty(), QUERY_TIMEOUT_MS)) {
      return null;
    }
    ManagerMessage reply = Messages.parseMessage(ManagerMessage.parser(), replies.getFirst());
    return reply.hasEvidence() ? reply.getEvidence() : null;
  }
}
