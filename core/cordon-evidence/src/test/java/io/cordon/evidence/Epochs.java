package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.StateSummary;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Certifies statements and memberships with the keys of a test cluster. */
final class Epochs {
  private Epochs() {}

  static CommitCertificate certifySummary(
      TestCluster cluster, Roster roster, StateSummary.Builder summary, int attesterCount) {
    CommitStatement statement =
        CommitStatement.newBuilder()
            .setEpoch(roster.getEpoch())
            .setCommitIndex(9)
            .setSummary(summary)
            .build();
    CommitCertificate.Builder certificate = CommitCertificate.newBuilder().setStatement(statement);
    for (int domain : roster.getActiveDomains().subList(0, attesterCount)) {
      int host = roster.getStandbys(domain).getFirst();
      certificate
          .addAttestationsBuilder()
          .setHost(host)
          .setSignature(
              cluster
                  .createHostSigner(host)
                  .signDigest(Purpose.COMMIT_STATEMENT, MessageDigests.hashStatement(statement)));
    }
    return certificate.build();
  }

  static EpochChain appendEpoch(
      TestCluster cluster, EpochChain chain, Consumer<Membership.Builder> edit) {
    Roster roster = chain.getRoster();
    Membership.Builder membership =
        roster.getMembership().toBuilder().setEpoch(roster.getEpoch() + 1);
    edit.accept(membership);
    StateSummary.Builder summary =
        StateSummary.newBuilder()
            .setMembershipDigest(MessageDigests.hashMembership(membership.build()));
    try {
      return chain.appendTrusted(
          EpochChange.newBuilder()
              .setMembership(membership)
              .setCertificate(
                  certifySummary(
                      cluster,
                      roster,
                      summary,
                      EpochTransition.getAttesterCount(cluster.getIdentity(), roster)))
              .build());
    } catch (InvalidMessageException e) {
      throw new AssertionError(e);
    }
  }

  static EpochChain excludeDomain(
      TestCluster cluster,
      EpochChain chain,
      int domain,
      Map<Integer, ByteString> digestsByCorroborator) {
    Exclusion.Builder exclusion = Exclusion.newBuilder().setCommitIndex(9);
    new TreeMap<>(digestsByCorroborator)
        .forEach(
            (corroborator, digest) ->
                exclusion
                    .addCorroboratorsBuilder()
                    .setDomain(corroborator)
                    .setEvidenceDigest(digest));
    return appendEpoch(
        cluster, chain, membership -> membership.getDomainsBuilder(domain).setExclusion(exclusion));
  }
}
