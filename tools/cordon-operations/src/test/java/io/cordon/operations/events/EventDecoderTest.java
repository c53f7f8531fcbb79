package io.cordon.operations.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventDecoderTest {
  private final TestCluster cluster = TestCluster.newBuilder().setDomains(4, 1).build();
  private final EventDecoder decoder = new EventDecoder(cluster.getIdentity());

  @Test
  void aConvictionNamesItsHostCauseAndLostQuorum() {
    assertThat(decodeRecord(createView(0, 3))).isEmpty();
    ManagementRecord.Builder record = createView(0, 2);
    record
        .getViewChangeBuilder()
        .addRemovalsBuilder()
        .setCause(Cause.CAUSE_HOST_SILENT)
        .getMemberBuilder()
        .setHost(2);

    assertThat(decodeRecord(record))
        .containsExactly(
            "conviction domain=d02 host=d02-h00 shard=0 objects=2-3 cause=host_silent",
            "quorum_lost shard=0 objects=2-3");
  }

  /** Two responders can quarantine one domain, and then one end does not release it. */
  @Test
  void theEndOfAQuarantineNamesItsResponder() {
    ManagementRecord.Builder record = ManagementRecord.newBuilder();
    record
        .getQuarantineChangeBuilder()
        .setCause(Cause.CAUSE_EXPIRED)
        .getQuarantineBuilder()
        .setDomain(2)
        .setResponderKey(ByteString.copyFromUtf8("key"));

    assertThat(decodeRecord(record))
        .containsExactly("quarantine_ended domain=d02 cause=expired responder=a2V5");
  }

  @Test
  void aSplitIsOneEvent() {
    ManagementRecord.Builder split = ManagementRecord.newBuilder();
    split.getShardSplitBuilder().setParent(0).setChild(1).setHeight(9);

    assertThat(decodeRecord(split)).isEmpty();
    assertThat(decodeRecord(createView(1, 0)))
        .containsExactly("shard_split shard=1 objects=2-3 parent_shard=0 height=9");
    assertThat(decodeRecord(createView(1, 1))).isEmpty();
    assertThat(decodeRecord(createView(1, 4))).isEmpty();
  }

  @Test
  void anExclusionNamesItsCorroborators() {
    ManagementRecord.Builder record = ManagementRecord.newBuilder();
    Membership.Builder membership =
        record
            .getMembershipChangeBuilder()
            .setMembership(cluster.getRoster().getMembership())
            .getMembershipBuilder();
    membership
        .setEpoch(1)
        .getDomainsBuilder(3)
        .getExclusionBuilder()
        .addCorroboratorsBuilder()
        .setDomain(1);

    assertThat(decodeRecord(record))
        .containsExactly("exclusion domain=d03 epoch=1 signers=[\"d01\"]");
    membership.setEpoch(2).getDomainsBuilder(3).clearExclusion();
    assertThat(decodeRecord(record)).containsExactly("readmission domain=d03 epoch=2");
  }

  @Test
  void aChangeNamesOnlyValidSignersAndItsErrorStaysOnOneLine() {
    SignedOperatorChange signed = cluster.signOperatorChange(OperatorChange.getDefaultInstance());
    ManagementRecord.Builder record = ManagementRecord.newBuilder();
    record
        .getOperatorChangeBuilder()
        .setChange(signed)
        .setError("a\nb=c")
        .getChangeBuilder()
        .getSignaturesBuilder(0)
        .clearSignature();

    assertThat(decoder.decodeRecord(record.build()).getFirst().path("signers"))
        .hasSize(signed.getSignaturesCount() - 1);
    assertThat(decodeRecord(record).getFirst()).contains("applied=false error=\"a\\nb=c\"");
  }

  private List<String> decodeRecord(ManagementRecord.Builder record) {
    return decoder.decodeRecord(record.build()).stream()
        .map(event -> EventReader.formatEvent(event).replace("1970-01-01T00:00:00Z ", ""))
        .toList();
  }

  private static ManagementRecord.Builder createView(int shard, int memberCount) {
    ManagementRecord.Builder record = ManagementRecord.newBuilder();
    View.Builder view = record.getViewChangeBuilder().getViewBuilder();
    view.setShard(shard).setReplicaCount(4).addAllObjectRanges(List.of(2, 4));
    for (int host = 0; host < memberCount; host++) {
      view.addMembersBuilder().setHost(host);
    }
    return record;
  }
}
