package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.StoredEntry;
import io.cordon.replica.store.SignedResults;
import java.util.ArrayList;
import java.util.List;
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

  /**
   * A service's caches can change a replay. Two consecutive headers from before and after it would
   * be evidence of a wrong execution, and would not contain the request that differs.
   */
  @Test
  void aCopyWhoseReplayContradictsItsSignatureSignsNoLaterHeight() {
    Receipt receipt = harness.waitForReceipt(harness.sendIncrement(0));
    int host = receipt.getSignaturesList().getLast().getHost();
    List<ResultHeader> laterHeaders = new ArrayList<>();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (sender, _, channel, bytes) -> {
              if (sender == host && channel == Channel.REPLICA) {
                Messages.parseTrusted(ReplicaMessage.parser(), bytes)
                    .getHeadersList()
                    .forEach(signed -> laterHeaders.add(signed.getHeader()));
              }
              return true;
            });

    restartWithDifferentReplay(List.of(host));
    assertThat(harness.incrementCounter(0)).isEqualTo(2);
    harness.cluster.runForMs(500);

    assertThat(laterHeaders)
        .filteredOn(header -> header.getHeight() > receipt.getHeader().getHeight())
        .isEmpty();
  }

  @Test
  void aDifferentReplayOnEveryMemberUndoesNoWriteWithAReceipt() {
    assertThat(harness.incrementCounter(0)).isOne();

    restartWithDifferentReplay(List.of(0, 1, 2, 3));
    harness.cluster.runForMs(2_000);
    long callId = harness.sendIncrement(0);
    harness.cluster.runForMs(2_000);

    if (harness.hasReply(callId) && harness.waitForReply(callId).hasReceipt()) {
      assertThat(harness.waitForCount(callId)).as("count after the replay").isEqualTo(2);
    }
    assertThat(harness.getStatus(0).getPhase()).isEqualTo("faulted");
  }

  /** The scripted log orders as before protocol version 4. */
  @Test
  void aLegacyHeightIsExecutedAgainIfItsFirstReplayContradictsTheSignature() {
    ReplicaHarness legacy =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getServiceBuilder()
                            .setJarDigest(ByteString.copyFrom(new byte[32]))),
            _ -> InitialStateSource.NONE,
            1);
    assertThat(legacy.incrementCounter(0)).isOne();
    legacy.cluster.runForMs(20);
    List<Integer> members = List.of(0, 1, 2, 3);
    legacy.coldHosts.addAll(members);
    members.forEach(host -> legacy.getHost(host).crash());
    members.forEach(host -> legacy.getHost(host).restart());
    legacy.cluster.runForMs(2_000);

    assertThat(legacy.coldHosts).isEmpty();
    assertThat(legacy.getStatus(0).getPhase()).isNotEqualTo("faulted");
    assertThat(legacy.incrementCounter(0)).isEqualTo(2);
  }

  private void restartWithDifferentReplay(List<Integer> hosts) {
    harness.cluster.runForMs(20);
    harness.lyingHosts.addAll(hosts);
    hosts.forEach(host -> harness.getHost(host).crash());
    hosts.forEach(host -> harness.getHost(host).restart());
    harness.cluster.runForMs(300);
    harness.lyingHosts.clear();
  }
}
