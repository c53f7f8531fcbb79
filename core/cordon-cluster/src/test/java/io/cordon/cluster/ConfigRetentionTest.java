package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.operator.ConfigReplay;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConfigRetentionTest {
  private static final int SHARD_COUNT = 12;

  @Test
  void earlierConfigurationsOfIdleShardsAreLimitedFromProtocolVersion3() {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(2)
                .setDomains(4, 1)
                .setObjects(SHARD_COUNT, 4));
    ChangeDriver changes = new ChangeDriver(driver);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int firstId = 1_000 * (shard + 1);
      assertThat(changes.applyChange(createChange(IntStream.range(firstId, firstId + 750))))
          .isEmpty();
      driver.orderBatch(shard);
    }
    assertThat(driver.machine.createSnapshot().state().size()).isGreaterThan(3 << 20);

    OperatorChange.Builder activation = OperatorChange.newBuilder();
    activation.addActionsBuilder().setSetProtocolVersion(3);
    assertThat(changes.applyChange(activation)).isEmpty();

    assertThat(driver.machine.createSnapshot().state().size()).isLessThan(2 << 20);
    ClusterUpdate update = driver.machine.createFullUpdate();
    assertThat(update.getSerializedSize()).isLessThan(2 << 20);
    assertThat(update.getConfigsList().getLast().getClientOverridesCount()).isEqualTo(9_000);
  }

  @Test
  void uncertifiedEntryKeepsItsDigestAfterItsConfigurationIsDiscarded() {
    LogDriver driver = LogDriver.startGroup(4, 1, 4);
    ChangeDriver changes = new ChangeDriver(driver);
    driver.lyingDomains.addAll(List.of(0, 1));
    driver.orderBatch(0);
    for (int firstId = 1_000; firstId < 10_000; firstId += 1_000) {
      assertThat(changes.applyChange(createChange(IntStream.range(firstId, firstId + 750))))
          .isEmpty();
    }
    ClusterUpdate update =
        ClusterStateMachine.restoreSnapshot(
                driver.cluster.getIdentity(), driver.machine.createSnapshot().state())
            .createFullUpdate();
    assertThat(update.getConfigs(0).getVersion()).isPositive();
    assertThat(update.getGroups(0).getEntries(0).getConfigDigest())
        .isEqualTo(driver.entries.getFirst().getConfigDigest());
  }

  @Test
  void fullUpdateFitsInAFrameIfProtocolVersion2HasRetainedMore() {
    TestCluster cluster = TestCluster.newBuilder().setProtocolVersion(2).build();
    StateRecord.Builder state =
        Messages.parseTrusted(
            StateRecord.parser(),
            new ClusterStateMachine(cluster.getIdentity()).createSnapshot().state())
            .toBuilder();
    ExecutionConfig.Builder config = state.getConfigs(0).toBuilder();
    IntStream.range(1_000, 10_000).forEach(id -> config.addClientOverrides(createClient(id)));
    IntStream.rangeClosed(1, 76).forEach(version -> state.addConfigs(config.setVersion(version)));
    assertThat(state.build().getSerializedSize()).isGreaterThan(Channel.FEED.getMaxMessageBytes());

    ClusterUpdate update =
        ClusterStateMachine.restoreSnapshot(cluster.getIdentity(), state.build().toByteString())
            .createFullUpdate();

    assertThat(update.getSerializedSize()).isLessThan(Channel.FEED.getMaxMessageBytes());
    assertThat(update.getConfigsList().getLast().getVersion()).isEqualTo(76);
  }

  @Test
  void replayOfTheHistoryGivesEveryConfiguration() {
    LogDriver driver = LogDriver.startGroup(4, 1, 4);
    OperatorAction.Builder setService =
        OperatorAction.newBuilder()
            .setSetService(driver.cluster.getGenesis().getService().toBuilder().setName("other"));
    OperatorAction.Builder temporaryClient =
        OperatorAction.newBuilder().setPutClient(createClient(100).setRateLimit(5));
    ConfigReplay replay = new ConfigReplay(driver.cluster.getIdentity());
    int recordCount = 0;
    for (OperatorChange.Builder change :
        List.of(
            createChange(IntStream.of(101, 100)),
            createChange(IntStream.of(100)),
            createChange(IntStream.of(100)).addActions(0, temporaryClient),
            createChange(IntStream.of(102)).addActions(OperatorAction.getDefaultInstance()),
            createChange(IntStream.of()).addActions(setService),
            createChange(IntStream.of(103)))) {
      new ChangeDriver(driver).applyChange(change);
      for (ManagementRecord record : driver.records.subList(recordCount, driver.records.size())) {
        replay.applyRecord(record);
      }
      recordCount = driver.records.size();
      assertThat(replay.buildConfig()).isEqualTo(driver.clusterState.getClients().getConfig());
    }
    assertThat(replay.buildConfig().getVersion()).isEqualTo(3);
  }

  private static OperatorChange.Builder createChange(IntStream clientIds) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    clientIds.forEach(id -> change.addActionsBuilder().setPutClient(createClient(id)));
    return change;
  }

  /** Returns a client whose encoding is as long as that of a pharmacy with a key. */
  private static Client.Builder createClient(int id) {
    return Client.newBuilder().setId(id).setName("pharmacy-%040d".formatted(id)).setRevoked(true);
  }
}
