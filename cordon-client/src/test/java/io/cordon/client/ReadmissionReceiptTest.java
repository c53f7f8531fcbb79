package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A receipt of f + 2 domains, from a time at which exclusions had lowered f to 1. */
class ReadmissionReceiptTest {
  private static final int REMAINING_DOMAIN_COUNT = 6;

  @Test
  void aReceiptVerifiesAfterReadmissionsRaiseFByOne() throws InvalidMessageException {
    assertVerifiesAfterReadmissions(7);
  }

  @Test
  @ExpectedFailure(
      reason = "Readmissions that raise f by two invalidate the receipts of the time before",
      messagePattern = "--allow-unendorsed accepts it")
  void aReceiptVerifiesAfterReadmissionsRaiseFByTwo() throws InvalidMessageException {
    assertVerifiesAfterReadmissions(10);
  }

  private static void assertVerifiesAfterReadmissions(int domainCount)
      throws InvalidMessageException {
    TestCluster cluster =
        TestCluster.newBuilder().setDomains(domainCount, 1).setObjects(1, 4).build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    for (int domain = REMAINING_DOMAIN_COUNT; domain < domainCount; domain++) {
      authority.excludeDomain(domain, List.of(), 1);
    }
    Request request = Request.getDefaultInstance();
    VerifiableRecord record =
        new Outcome.Certified(
                cluster.signRequest(request),
                authority.createReceipt(request, ByteString.EMPTY),
                VerifiedState.verifyState(
                    cluster.getIdentity(), null, false, authority.certifyState(2)))
            .toRecord();
    for (int domain = REMAINING_DOMAIN_COUNT; domain < domainCount; domain++) {
      authority.resetDomain(domain, /* removed= */ false, 3);
    }
    ClusterIdentity identity =
        cluster.getIdentity().withKnownEpochs(authority.certifyState(4).getEpochsList());

    Roster signers = ReceiptRecords.verifyRecord(identity, record);

    assertThat(signers.getMaxFaulty()).isEqualTo(1);
  }
}
