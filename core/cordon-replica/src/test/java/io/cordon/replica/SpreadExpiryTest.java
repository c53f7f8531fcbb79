package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedStateDisk;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.replica.host.InitialStateSource;
import org.junit.jupiter.api.Test;

/** A host is below its disk reserve because of 49 MB of entries. */
class SpreadExpiryTest {
  private static final int REQUEST_COUNT = 256;

  @Test
  void aHostFreesTheExpiredEntriesOfFewShards() {
    assertRecoversFromShortage(/* shardCount= */ 2);
  }

  @Test
  @ExpectedFailure(
      reason = "Only a shard with 1 MiB of expired entries admits a request that purges them",
      messagePattern = "shortage after the expiry")
  void aHostFreesTheExpiredEntriesOfManyShards() {
    assertRecoversFromShortage(/* shardCount= */ 64);
  }

  @Test
  @ExpectedFailure(
      reason = "Each shard with an old version admits a request every 5 s, whatever it writes",
      messagePattern = "growth of the states during the shortage")
  void requestsThatDeleteTheOldVersionsOfManyShardsFitTheFreeSpace() {
    int shardCount = 64;
    ReplicaHarness harness = createShortHost(shardCount, CounterService.FILL_PREFIX);
    long freeBytes = harness.getHost(0).getStateDisk().getUsableBytes();
    long stateBytes = sumStateBytes(harness);

    for (int step = 0; step < 300; step++) {
      String payload = CounterService.FILL_PREFIX + "new " + step;
      harness.sendRequest(0, harness.createRequest(0, step % shardCount, payload));
      harness.cluster.runForMs(50);
    }

    assertThat(sumStateBytes(harness) - stateBytes)
        .as("growth of the states during the shortage")
        .isLessThan(freeBytes);
  }

  private static long sumStateBytes(ReplicaHarness harness) {
    return harness.getReplicas(0).getStatuses().stream()
        .mapToLong(ReplicaStatus::getStateBytes)
        .sum();
  }

  private static void assertRecoversFromShortage(int shardCount) {
    ReplicaHarness harness = createShortHost(shardCount, CounterService.EXPIRING_FILL_PREFIX);

    sendIncrements(harness, shardCount, 120_000);

    assertThat(harness.getReplicas(0).findDiskShortage()).as("shortage after the expiry").isEmpty();
  }

  private static ReplicaHarness createShortHost(int shardCount, String payloadPrefix) {
    ReplicaHarness harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(1)
                .setObjects(shardCount, 1)
                .setCapacity(2 * shardCount)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getObjectsBuilderList()
                            .forEach(shard -> shard.addPinnedDomains(0))),
            _ -> InitialStateSource.NONE,
            1);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      String payload = payloadPrefix + index;
      harness.waitForCount(
          harness.sendRequest(0, harness.createRequest(0, index % shardCount, payload)));
    }
    sendIncrements(harness, shardCount, 10_000);
    harness.cluster.runForMs(CounterService.FILL_LIFETIME_MS);
    SimulatedStateDisk disk = harness.getHost(0).getStateDisk();
    // The host frees its garbage first.
    for (int round = 0; round < 4; round++) {
      disk.setCapacityBytes(disk.countBytes() + (18 << 20));
      harness.cluster.runForMs(10_000);
    }
    assertThat(harness.getReplicas(0).findDiskShortage()).isNotEmpty();
    return harness;
  }

  private static void sendIncrements(ReplicaHarness harness, int shardCount, long durationMs) {
    for (int step = 0; step < durationMs / 50; step++) {
      harness.sendRequest(0, harness.createRequest(0, step % shardCount, ""));
      harness.cluster.runForMs(50);
    }
  }
}
