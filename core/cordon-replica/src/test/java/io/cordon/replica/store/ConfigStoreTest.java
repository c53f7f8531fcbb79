package io.cordon.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.Table;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConfigStoreTest {
  private final Storage storage =
      new SimulatedCluster(TestCluster.newBuilder().build(), 1)
          .getHost(0)
          .startProcess()
          .environment()
          .getLogStorage();
  private ConfigStore store = new ConfigStore(storage);

  @Test
  void configurationsThatArriveInAnyOrderAreReadBackAfterRestarts() {
    List<ExecutionConfig> configs =
        List.of(createConfig(5, 9), createConfig(6, 9), createConfig(2, 3), createConfig(7, 12));
    configs.subList(0, 3).forEach(this::addConfig);
    store = new ConfigStore(storage);
    configs.forEach(this::addConfig);
    store = new ConfigStore(storage);
    for (ExecutionConfig config : configs) {
      assertThat(store.readConfig(MessageDigests.hashConfig(config)).get()).isEqualTo(config);
    }
    assertThat(storage.listKeys(Table.REPLICA_STATE))
        .hasSameSizeAs(configs)
        .noneMatch(key -> key.sequence() == 0);
  }

  @Test
  void tenThousandChangesKeepOnlyTheSegmentsInUseAndTheLastTwo() {
    ExecutionConfig used = createConfig(300, 1_000);
    ByteString usedDigest = MessageDigests.hashConfig(used);
    for (int version = 1; version <= 10_000; version++) {
      addConfig(createConfig(version, 1_000));
      store.deleteUnusedSegments(() -> Stream.of(usedDigest));
    }
    assertThat(new ConfigStore(storage).readConfig(usedDigest).get()).isEqualTo(used);
    int byteCount =
        storage.listKeys(Table.REPLICA_STATE).stream()
            .mapToInt(key -> storage.getExisting(key).size())
            .sum();
    assertThat(byteCount)
        .isLessThan(3 * (used.getSerializedSize() + 100 * ConfigStore.SEGMENT_RECORDS));
  }

  private void addConfig(ExecutionConfig config) {
    store.addConfig(MessageDigests.hashConfig(config), config);
  }

  private static ExecutionConfig createConfig(int version, int clientCount) {
    ExecutionConfig.Builder config = ExecutionConfig.newBuilder().setVersion(version);
    IntStream.range(0, clientCount).forEach(id -> config.addClientOverridesBuilder().setId(id));
    config.getClientOverridesBuilder(version % clientCount).setRateLimit(version);
    return config.build();
  }
}
