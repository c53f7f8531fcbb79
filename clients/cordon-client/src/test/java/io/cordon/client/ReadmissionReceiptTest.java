package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A receipt with the fewest domains that a client accepts, from a time at which exclusions or
 * removals had lowered f to 1.
 */
class ReadmissionReceiptTest {
  private static final int REMAINING_DOMAIN_COUNT = 6;

  @Test
  void aReceiptVerifiesAfterReadmissionsRaiseFByOne() throws InvalidMessageException {
    assertVerifiesAfterReadmissions(7);
  }

  @Test
  void aReceiptVerifiesAfterReadmissionsRaiseFByTwo() throws InvalidMessageException {
    assertVerifiesAfterReadmissions(10);
  }

  /** Earlier releases collected f + 2 domains, however many were excluded. */
  @Test
  @ExpectedFailure(
      reason = "A receipt of an earlier release has too few signatures for the later f",
      messagePattern = "--allow-unendorsed")
  void aReceiptOfVersion4VerifiesAfterReadmissionsRaiseFByTwo() throws InvalidMessageException {
    assertVerifiesAfterReadmissions(10, Endorsements::getRequiredDomainCount, /* removed= */ false);
  }

  @Test
  void aReceiptVerifiesAfterAddedDomainsRaiseFByOne() throws InvalidMessageException {
    assertVerifiesAfterReadmissions(7, Endorsements::getReceiptDomainCount, /* removed= */ true);
  }

  @Test
  @ExpectedFailure(
      reason = "A receipt has no signatures for the domains that operators add later",
      messagePattern = "--allow-unendorsed")
  void aReceiptVerifiesAfterAddedDomainsRaiseFByTwo() throws InvalidMessageException {
    assertVerifiesAfterReadmissions(10, Endorsements::getReceiptDomainCount, /* removed= */ true);
  }

  private static void assertVerifiesAfterReadmissions(int domainCount)
      throws InvalidMessageException {
    assertVerifiesAfterReadmissions(
        domainCount, Endorsements::getReceiptDomainCount, /* removed= */ false);
  }

  private static void assertVerifiesAfterReadmissions(
      int domainCount, ToIntFunction<Roster> signerCounter, boolean removed)
      throws InvalidMessageException {
    TestCluster cluster =
        TestCluster.newBuilder().setDomains(domainCount, 1).setObjects(1, 4).build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    for (int domain = REMAINING_DOMAIN_COUNT; domain < domainCount; domain++) {
      if (removed) {
        authority.resetDomain(domain, /* removed= */ true, 1);
      } else {
        authority.excludeDomain(domain, List.of(), 1);
      }
    }
    Request request = Request.getDefaultInstance();
    VerifiedState state =
        VerifiedState.verifyState(cluster.getIdentity(), null, false, authority.certifyState(2));
    Receipt signed = authority.createReceipt(request, ByteString.EMPTY);
    var unsigned = List.of(ResultHeaders.Unsigned.createEndorsement(signed.getHeader()));
    List<HeaderSignature> endorsements =
        IntStream.range(0, REMAINING_DOMAIN_COUNT)
            .mapToObj(
                host -> ResultHeaders.signHeaders(cluster.createHostSigner(host), host, unsigned))
            .map(headers -> headers.getFirst().getSignature())
            .toList();
    Receipt receipt =
        new ReceiptVerifier(cluster.getIdentity())
            .attachEndorsements(
                signed,
                endorsements,
                state.getRoster(),
                signerCounter.applyAsInt(state.getRoster()));
    VerifiableRecord record =
        new Outcome.Certified(cluster.signRequest(request), receipt, state).toRecord();
    for (int domain = REMAINING_DOMAIN_COUNT; domain < domainCount; domain++) {
      authority.resetDomain(domain, /* removed= */ false, 3);
    }
    ClusterIdentity identity =
        cluster.getIdentity().withKnownEpochs(authority.certifyState(4).getEpochsList());

    Roster signers = ReceiptRecords.verifyRecord(identity, record);

    assertThat(signers.getMaxFaulty()).isEqualTo(1);
  }
}
