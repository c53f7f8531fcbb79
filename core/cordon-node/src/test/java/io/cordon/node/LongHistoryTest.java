package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.EpochDelta;
import io.cordon.protocol.proto.HistoryPage;
import io.cordon.protocol.proto.HistoryQuery;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.StateQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A standby's replies with 400 hosts, after 1,000 host replacements and 10,000 enrolments. */
class LongHistoryTest {
  private static final int EPOCH_COUNT = 1_000;
  private static final TestCluster CLUSTER = TestCluster.newBuilder().setDomains(4, 100).build();
  private static CertifiedState state;
  private static EpochChain chain;
  private static List<ManagementRecord> records;

  @BeforeAll
  static void createHistory() throws InvalidMessageException {
    ScriptedAuthority authority = new ScriptedAuthority(CLUSTER);
    for (int index = 0; index < EPOCH_COUNT; index++) {
      authority.replaceHost(399 + index, index);
    }
    IntStream.range(0, 10_000).forEach(index -> authority.enrolClient("shop-" + index));
    CertifiedState completeState = authority.certifyState(EPOCH_COUNT);
    chain = new EpochChain(CLUSTER.getIdentity()).extendChain(completeState.getEpochsList());
    state = completeState.toBuilder().clearEpochs().build();
    records = new ArrayList<>(authority.getHistory());
    for (EpochChange change : chain.getChanges()) {
      ManagementRecord.Builder record = ManagementRecord.newBuilder().setSequence(records.size());
      record.getMembershipChangeBuilder().setMembership(change.getMembership());
      records.add(record.build());
    }
  }

  @Test
  void newClientGetsEveryEpochInOneSmallReply() throws InvalidMessageException {
    ManagerMessage reply = answerQuery(StateQuery.newBuilder());
    assertThat(reply.getSerializedSize()).isLessThan(1 << 20);
    assertThat(
            chain
                .getPrefix(0)
                .applyDeltas(reply.getState().getEpochDeltasList())
                .getRoster()
                .getDigest())
        .isEqualTo(chain.getRoster().getDigest());
  }

  @Test
  void forgedDeltaIsRejected() {
    EpochDelta.Builder delta = chain.getDeltasAfter(0).getFirst().toBuilder();
    delta.getMembershipBuilder().getHostsBuilder(0).setPort(1);
    assertThatThrownBy(() -> chain.getPrefix(0).applyDeltas(List.of(delta.build())))
        .hasMessageContaining("does not match its certificate");
  }

  @Test
  void oversizedReplyBecomesANamedRefusal() throws InvalidMessageException {
    ByteString reply =
        QueryHandler.encodeReply(
            ClientMessage.getDefaultInstance(),
            ManagerMessage.newBuilder()
                .setState(state.toBuilder().addAllEpochs(chain.getChanges())));
    assertThat(Messages.parseMessage(ManagerMessage.parser(), reply).getRefusal().getDetail())
        .endsWith("expected at most 33554432");
  }

  @Test
  void historyPagesOmitOnlyTheMembershipsThatTheClientKnows() {
    HistoryStore store =
        new HistoryStore(
            new SimulatedCluster(TestCluster.newBuilder().setDomains(4, 1).build(), 1)
                .getHost(0)
                .startProcess()
                .environment()
                .getLogStorage(),
            CLUSTER.getIdentity().getClusterId());
    store.appendRecords(records);
    HistoryQuery.Builder query =
        HistoryQuery.newBuilder().setEndSequence(records.size()).setKnownEpoch(EPOCH_COUNT);
    long byteCount = 0;
    HistoryPage page;
    do {
      page = store.answerQuery(query.build(), chain);
      byteCount += page.getSerializedSize();
      query.setEndSequence(query.getEndSequence() - page.getRecordsCount());
      assertThat(page.getRecords(0).getSequence()).isEqualTo(query.getEndSequence());
    } while (query.getEndSequence() > 0);
    assertThat(page.getPreviousDigest()).isEqualTo(CLUSTER.getIdentity().getClusterId());
    assertThat(byteCount).isLessThan(1 << 20);

    query.setEndSequence(records.size()).setKnownEpoch(EPOCH_COUNT - 1);
    assertThat(store.answerQuery(query.build(), chain).getRecordsList().getLast())
        .isEqualTo(records.getLast());
  }

  private static ManagerMessage answerQuery(StateQuery.Builder query)
      throws InvalidMessageException {
    return Messages.parseMessage(
        ManagerMessage.parser(),
        QueryHandler.encodeReply(
            ClientMessage.getDefaultInstance(),
            ManagerMessage.newBuilder()
                .setState(CertifiedStateCache.selectRequestedParts(state, query.build(), chain))));
  }
}
