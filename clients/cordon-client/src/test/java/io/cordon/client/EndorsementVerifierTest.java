package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With 13 domains, a receipt of three members needs two further domains. */
class EndorsementVerifierTest {
  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(13, 2).setObjects(1, 3).build();
  private final Roster roster = cluster.getRoster();
  private final ReceiptVerifier verifier = new ReceiptVerifier(cluster.getIdentity());
  private final Receipt receipt =
      new ScriptedAuthority(cluster).createReceipt(Request.getDefaultInstance(), ByteString.EMPTY);
  private final BitSet memberDomains =
      Endorsements.collectDomains(roster, receipt.getSignaturesList());
  private final List<Integer> otherDomains =
      roster.getActiveDomains().stream().filter(domain -> !memberDomains.get(domain)).toList();
  private final HeaderSignature first =
      signEndorsement(otherDomains.get(0), 0, receipt.getHeader());
  private final HeaderSignature second =
      signEndorsement(otherDomains.get(1), 0, receipt.getHeader());

  @Test
  void moreThanFDomainsAreRequired() {
    assertThat(verifier.attachEndorsements(receipt, List.of(first), roster, 5)).isNull();
    assertThat(verifier.attachEndorsements(receipt, List.of(first, second), roster, 5))
        .isEqualTo(receipt.toBuilder().addEndorsements(first).addEndorsements(second).build());
  }

  @Test
  void aFurtherRequiredDomainIsVerifiedAndAttached() {
    HeaderSignature third = signEndorsement(otherDomains.get(2), 0, receipt.getHeader());
    Receipt expected =
        receipt.toBuilder().addAllEndorsements(List.of(first, second, third)).build();

    assertThat(verifier.attachEndorsements(receipt, List.of(first, second), roster, 6)).isNull();
    assertThat(verifier.attachEndorsements(receipt, List.of(first, second, third), roster, 6))
        .isNotNull()
        .isEqualTo(expected);
  }

  @Test
  void invalidAndSurplusEndorsementsAreNotAttached() {
    HeaderSignature invalid =
        signEndorsement(otherDomains.get(2), 0, ResultHeader.getDefaultInstance());
    HeaderSignature surplus = signEndorsement(otherDomains.get(3), 0, receipt.getHeader());
    assertThat(
            verifier.attachEndorsements(
                receipt, List.of(invalid, first, second, surplus), roster, 5))
        .isEqualTo(receipt.toBuilder().addEndorsements(first).addEndorsements(second).build());
  }

  @Test
  void aCachedSelectionIsNotUsedWithOtherSignersOrInAnotherEpoch() {
    List<HeaderSignature> offered = List.of(first, second);
    assertThat(verifier.attachEndorsements(receipt, offered, roster, 5)).isNotNull();
    Receipt overlapping = receipt.toBuilder().setSignatures(0, first).build();
    assertThat(verifier.attachEndorsements(overlapping, offered, roster, 5)).isNull();
    var membership = roster.getMembership().toBuilder().setEpoch(1);
    membership.getHostsBuilder(first.getHost()).setRemoved(true);
    assertThat(verifier.attachEndorsements(receipt, offered, new Roster(membership.build()), 5))
        .isNull();
  }

  @Test
  void aDomainCountsOnceAndOnlyWithAValidSignatureOfTheHeader() {
    ResultHeader otherHeader = receipt.getHeader().toBuilder().setHeight(Long.MAX_VALUE).build();

    assertThat(
            List.of(
                first,
                signEndorsement(otherDomains.get(0), 1, receipt.getHeader()),
                signEndorsement(memberDomains.nextSetBit(0), 0, receipt.getHeader()),
                signEndorsement(otherDomains.get(1), 0, otherHeader),
                second.toBuilder().setReplicaId(1).build(),
                second.toBuilder().setHost(-1).build()))
        .allMatch(
            other ->
                verifier.attachEndorsements(receipt, List.of(first, other), roster, 5) == null);
  }

  @Test
  void anEndorsementIsNotValidAsASignedHeaderInEvidence() {
    SignedHeader signed =
        SignedHeader.newBuilder().setHeader(receipt.getHeader()).setSignature(first).build();

    assertThat(new ResultHeaders(cluster.getIdentity()).isValidHeader(roster, signed)).isFalse();
  }

  private HeaderSignature signEndorsement(int domain, int hostIndex, ResultHeader header) {
    int host = roster.getActiveHosts(domain).get(hostIndex);
    List<ResultHeaders.Unsigned> unsigned =
        List.of(ResultHeaders.Unsigned.createEndorsement(header));
    return ResultHeaders.signHeaders(cluster.createHostSigner(host), host, unsigned)
        .getFirst()
        .getSignature();
  }
}
