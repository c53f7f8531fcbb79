package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.StoredEntry;
import io.cordon.replica.store.SignedResults;
import org.junit.jupiter.api.Test;

class SignedResultsTest {
  private final ReplicaHarness harness = new ReplicaHarness(4);

  @Test
  void everySignerOfAReceiptHasItsDigestOnDisk() {
    harness.incrementCounter(0);
    harness
        .cluster
        .getHosts()
        .forEach(host -> host.getLogStorage().setSyncLatency(Latency.ofMs(60, 60)));

    Receipt receipt = harness.waitForReceipt(harness.sendIncrement(0));

    for (HeaderSignature signature : receipt.getSignaturesList()) {
      ByteString lastEntry =
          harness
              .getHost(signature.getHost())
              .getLogStorage()
              .getDurableEntries(Table.REPLICA_ORDER)
              .lastEntry()
              .getValue();
      assertThat(Messages.parseTrusted(StoredEntry.parser(), lastEntry).getSignedDigestsList())
          .containsExactly(SignedResults.hashHeader(receipt.getHeader()));
    }
  }
}
