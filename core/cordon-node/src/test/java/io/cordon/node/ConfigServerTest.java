package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The history has one change at each of the log times 10, 20, 20 and 30, in pages of two. */
class ConfigServerTest {
  private final TestCluster keys = TestCluster.newBuilder().setDomains(4, 2).build();
  private final SimulatedCluster cluster = new SimulatedCluster(keys, 1);
  private final List<ManagementRecord> history = new ArrayList<>();
  private final List<ExecutionConfig> configs = new ArrayList<>();
  private final List<Long> sentVersions = new ArrayList<>();
  private final Environment environment = cluster.getHost(0).startProcess().environment();
  private final ConfigServer server =
      new ConfigServer(
          keys.getIdentity(),
          environment,
          sequence -> history.stream().skip(sequence).limit(2).toList());

  ConfigServerTest() {
    cluster.getHost(1).startProcess();
    cluster
        .getNetwork()
        .addFilter(
            (_, _, _, frame) -> {
              sentVersions.add(
                  Messages.parseTrusted(FeedMessage.parser(), frame).getConfig().getVersion());
              return false;
            });
    configs.add(keys.getIdentity().getInitialConfig());
    for (long logTimeMs : new long[] {10, 20, 20, 30}) {
      Client client = Client.newBuilder().setId(100 + configs.size()).build();
      ManagementRecord.Builder record = ManagementRecord.newBuilder().setLogTimeMs(logTimeMs);
      record
          .getOperatorChangeBuilder()
          .getChangeBuilder()
          .getChangeBuilder()
          .addActionsBuilder()
          .setPutClient(client);
      history.add(record.build());
      configs.add(
          configs.getLast().toBuilder()
              .setVersion(configs.size())
              .addClientOverrides(client)
              .build());
    }
  }

  @Test
  void answersInAnyOrderAlsoForEntriesWithTheLogTimeOfAChange() {
    requestConfig(4, 35);
    requestConfig(3, 20);
    requestConfig(2, 20);
    requestConfig(1, 20);
    requestConfig(1, 15);
    cluster.runForMs(500);
    assertThat(sentVersions).containsExactlyInAnyOrder(4L, 3L, 2L, 1L, 1L);
  }

  @Test
  void answersOnlyOnceAGapInTheHistoryIsFilled() {
    ManagementRecord missing = history.removeLast();
    requestConfig(4, 35);
    cluster.runForMs(500);
    assertThat(sentVersions).isEmpty();
    history.add(missing);
    requestConfig(4, 35);
    cluster.runForMs(500);
    assertThat(sentVersions).containsExactly(4L);
  }

  private void requestConfig(int version, long logTimeMs) {
    server.onRequest(
        1,
        OrderEntry.newBuilder()
            .setLogTimeMs(logTimeMs)
            .setConfigDigest(MessageDigests.hashConfig(configs.get(version)))
            .build());
  }
}
