package io.cordon.node.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SignedRecords;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.node.proto.RecordReply;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecordExchangeTest {
  private final TestCluster keys = TestCluster.newBuilder().setDomains(4, 1).build();
  private final SimulatedCluster cluster = new SimulatedCluster(keys, 1);

  @Test
  void anotherDomainsRecordsCountOnlyIfRequestedAndAuthentic() {
    List<HostContext> contexts = new ArrayList<>();
    cluster.startAll(
        context -> {
          contexts.add(context);
          return new Node(context, _ -> Optional.empty(), InitialStateSource.NONE);
        });
    cluster.runForMs(10);
    TreeMap<Long, Integer> foreignHostsByRequest = new TreeMap<>();
    cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, channel, message) -> {
              if (channel == Channel.HISTORY && sender != receiver) {
                foreignHostsByRequest.put(
                    Messages.parseTrusted(HistoryMessage.parser(), message)
                        .getRecordRequest()
                        .getRequestId(),
                    receiver);
              }
              return false;
            });
    RecordExchange exchange =
        new RecordExchange(
            contexts.getFirst(),
            keys.getIdentity()::getKnownChain,
            new RecordArchive(0),
            _ -> Optional.empty());
    List<BlockRecord> received = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      exchange.fetchRecords(
          RecordQuery.newBuilder().setReplicaId(7).setHeight(9).build(),
          /* askOtherDomain= */ true,
          received::add);
    }
    cluster.runForMs(10);
    CheckpointReport report = CheckpointReport.newBuilder().setReplicaId(7).setHeight(8).build();
    BlockRecord authentic = SignedRecords.signReport(keys, 2, report);

    for (BlockRecord record :
        List.of(
            authentic.toBuilder().setReport(report.toBuilder().setHeight(5)).build(),
            authentic.toBuilder()
                .setBlock(authentic.getBlock().toBuilder().clearSignature())
                .build(),
            SignedRecords.signReport(keys, 2, report.toBuilder().setReplicaId(6).build()),
            authentic)) {
      Map.Entry<Long, Integer> request = foreignHostsByRequest.pollFirstEntry();
      RecordReply reply =
          RecordReply.newBuilder().setRequestId(request.getKey()).addRecords(record).build();
      exchange.onReply(request.getValue(), reply);
      exchange.onReply(request.getValue(), reply);
    }
    cluster.runForMs(100);

    assertThat(received).containsExactly(authentic);
  }
}
