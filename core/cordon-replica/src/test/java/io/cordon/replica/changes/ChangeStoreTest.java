package io.cordon.replica.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedChangeDisk;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestChain;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeStoreTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(TestCluster.newBuilder().build(), 1);
  private final SimulatedHost host = cluster.getHost(0);
  private final SimulatedChangeDisk disk = host.getChangeDisk();
  private final TestChain chain =
      new TestChain(1)
          .appendBlocks(100, "first")
          .appendBlocks(100, "second")
          .appendBlocks(9_800, "later");
  private long logTimeMs;
  private ChangeStore store;

  @BeforeEach
  void restartStore() {
    host.crash();
    store = new ChangeStore(host.startProcess().environment(), () -> logTimeMs, () -> {});
    store.startMaintenance();
  }

  @Test
  void servesUnwrittenBlocksAndHoldsBackSnapshotsUntilTheyAreDurable() {
    writeBlocks(chain, 0, 100);
    addBlocks(chain, 100, 200);

    assertServes(chain, 200, 70);
    assertThat(store.getDurableHeight(1)).isEqualTo(100);
    restartStore();
    assertThat(readPath(chain.createPath(200, 70)).getBlocksList()).isEmpty();
    assertServes(chain, 100, 0);
  }

  @Test
  void aSyncWaitsForBlocksThatArriveDuringAWriteButNotForTheWriteDelay() {
    List<Long> syncedHeights = new ArrayList<>();
    addBlocks(chain, 0, 100);
    store.syncBlocks(1, 100, () -> syncedHeights.add(store.getDurableHeight(1)));
    addBlocks(chain, 100, 200);
    store.syncBlocks(1, 200, () -> syncedHeights.add(store.getDurableHeight(1)));
    assertThat(syncedHeights).isEmpty();

    cluster.runForMs(200);

    assertThat(syncedHeights).containsExactly(100L, Long.MAX_VALUE - 1);
    restartStore();
    assertServes(chain, 200, 0);
  }

  @Test
  void findsEachObjectAndEachForkInSealedFiles() {
    TestChain fork = new TestChain(1).appendBlocks(100, "first").appendBlocks(100, "restored");
    List<TestChain> others =
        Stream.of(0, 2, 7).map(object -> new TestChain(object).appendBlocks(200, "other")).toList();
    for (int start = 0; start < 200; start += 20) {
      for (TestChain other : others) {
        addBlocks(other, 180 - start, 200 - start);
      }
      writeBlocks(chain, start, start + 20);
    }
    writeBlocks(fork, 100, 200);

    // The first restart scans the file and writes its index, which the second reads.
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      Stream.concat(others.stream(), Stream.of(chain, fork))
          .forEach(source -> assertServes(source, 190, 3));
      restartStore();
      cluster.runForMs(11_000);
    }
  }

  @Test
  void aDamagedRunIsMissingAndTheOthersRemain() {
    writeBlocks(chain, 0, 100);
    writeBlocks(chain, 100, 200);
    writeBlocks(chain, 200, 300);
    restartStore();
    cluster.runForMs(11_000);

    assertThat(disk.files.flipBits("second".getBytes(StandardCharsets.UTF_8))).isEqualTo(100);

    assertThat(readPath(chain.createPath(210, 195)).getBlocksList()).hasSize(10);
    assertServes(chain, 100, 0);
    writeBlocks(chain, 100, 200);
    assertServes(chain, 300, 0);
  }

  @Test
  void aFailedWriteIsRepeatedAndNotDurableBefore() {
    List<Long> syncedHeights = new ArrayList<>();
    writeBlocks(chain, 0, 50);
    host.setDiskFull(true);
    writeBlocks(chain, 50, 100);
    store.syncBlocks(1, 100, () -> syncedHeights.add(100L));
    writeBlocks(chain, 100, 200);
    assertThat(store.getDurableHeight(1)).isEqualTo(50);
    assertThat(syncedHeights).isEmpty();
    assertServes(chain, 200, 0);

    host.setDiskFull(false);
    cluster.runForMs(3_000);
    restartStore();

    assertThat(syncedHeights).containsExactly(100L);
    assertServes(chain, 200, 0);
  }

  @Test
  void noBlockIsDroppedWhileTheDiskIsFarBehind() {
    TestChain large = new TestChain(1).appendBlocks(5, "x".repeat(8 << 20)).appendBlocks(1, "last");
    addBlocks(large, 0, 6);
    assertThat(store.isFull()).isTrue();

    cluster.runForMs(2_000);

    assertThat(store.isFull()).isFalse();
    assertServes(large, 6, 5);
  }

  @Test
  void aFileWhoseReadFailsAtTheStartIsKeptAndReadAgain() {
    disk.retentionMs = 50_000;
    logTimeMs = 100_000;
    writeBlocks(chain, 9_000, 10_000);
    disk.files.setFailsReads(true);
    restartStore();
    cluster.runForMs(21_000);
    List<Optional<ChangeBlocks>> replies = new ArrayList<>();
    store.readPath(0, chain.createPath(10_000, 9_000), replies::add);
    cluster.runForMs(50);
    assertThat(replies).containsExactly(Optional.empty());

    disk.files.setFailsReads(false);
    cluster.runForMs(11_000);

    assertServes(chain, 10_000, 9_000);
  }

  @Test
  void aRetentionOfZeroDeletesAllFilesWithoutLogTime() {
    writeBlocks(chain, 0, 100);
    assertThat(disk.files.countBytes()).isPositive();
    disk.retentionMs = 0;
    logTimeMs = 0;
    restartStore();

    cluster.runForMs(11_000);

    assertThat(disk.files.countBytes()).isZero();
  }

  @Test
  void aFileThatStaysUnreadableExpiresOneRetentionAfterTheStart() {
    disk.retentionMs = 25_000;
    writeBlocks(chain, 0, 100);
    disk.files.setFailsReads(true);
    restartStore();

    cluster.runForMs(31_000);

    assertThat(disk.files.countBytes()).isZero();
  }

  @Test
  void aDamagedRunOfAnUnsealedFileCostsNoLaterRun() {
    writeBlocks(chain, 0, 100);
    writeBlocks(chain, 100, 200);
    disk.files.flipBits("first".getBytes(StandardCharsets.UTF_8));

    restartStore();

    assertServes(chain, 200, 100);
  }

  @Test
  void aDamagedIndexIsRebuiltFromTheRuns() throws IOException {
    writeBlocks(chain, 0, 100);
    restartStore();
    cluster.runForMs(11_000);
    String name = "0000000000000000.index";
    StoreFiles files = disk.openFiles();
    byte[] lastRecordEnd = files.readBytes(name, files.listFiles().get(name) - 8, 8);
    assertThat(disk.files.flipBits(lastRecordEnd)).isOne();

    store.readPath(0, chain.createPath(100, 0), _ -> {});
    cluster.runForMs(11_000);

    assertServes(chain, 100, 0);
  }

  @Test
  void deletesOnlyWhatIsOlderThanTheRetention() {
    disk.retentionMs = 20_000;
    for (int start = 0; start < 10_000; start += 100) {
      writeBlocks(chain, start, start + 100);
    }
    cluster.runForMs(11_000);

    assertServes(chain, 10_000, 8_000);
    assertThat(readPath(chain.createPath(7_700, 0)).getBlocksList()).isEmpty();
    logTimeMs += 21_000;
    cluster.runForMs(11_000);
    assertThat(disk.files.countBytes()).isZero();
  }

  @Test
  void deletesTheOldestFilesBeyondTheCapacity() {
    disk.capacityBytes = 200_000;
    for (int start = 0; start < 10_000; start += 100) {
      writeBlocks(chain, start, start + 100);
    }
    cluster.runForMs(11_000);

    assertThat(disk.files.countBytes()).isBetween(150_000L, 200_000L);
    // Otherwise the host would copy the deleted blocks again, and be waited for.
    assertServes(chain, 10_000, (int) store.getExpiryTimeMs() / 10);
    assertServes(chain, 10_000, 8_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 11_000})
  void deletesTheOldestCopiedBlocksFirst(int copyDelayMs) {
    disk.capacityBytes = 200_000;
    cluster.runForMs(copyDelayMs);
    // The backfill copies the newest blocks first, while the copy executes later ones.
    for (int index = 0; index < 8; index++) {
      chain
          .getBlocks()
          .subList(1_400 - 200 * index, 1_600 - 200 * index)
          .forEach(block -> store.addCopiedBlock(new EncodedBlock(block)));
      writeBlocks(chain, 1_600 + index, 1_601 + index);
    }
    int sequence = 1_608;
    for (; disk.files.countBytes() <= disk.capacityBytes; sequence += 50) {
      writeBlocks(chain, sequence, sequence + 50);
    }
    cluster.runForMs(11_000);

    assertThat(readPath(chain.createPath(1, 0)).getBlocksList()).isEmpty();
    assertServes(chain, 1_600, 1_400);
    assertServes(chain, sequence, 800);
    assertThat(store.getExpiryTimeMs()).isLessThanOrEqualTo(10_000);
  }

  @Test
  void aCopiedHistoryExpiresOnlyAfterItHasExceededTheCapacity() {
    disk.capacityBytes = 200_000;
    logTimeMs = 100_000;
    int sequence = 10_000;
    for (; disk.files.countBytes() < 190_000; sequence -= 20) {
      copyBlocks(sequence - 20, sequence);
    }
    cluster.runForMs(11_000);

    assertThat(disk.files.countBytes()).isLessThanOrEqualTo(disk.capacityBytes);
    assertThat(store.getExpiryTimeMs()).isNotPositive();
    assertThat(store.acceptsCopies()).isTrue();

    copyBlocks(sequence - 400, sequence);
    cluster.runForMs(11_000);

    assertThat(store.getExpiryTimeMs()).isBetween(10L * (sequence - 400), 10L * (sequence + 200));
    assertServes(chain, 10_000, (int) store.getExpiryTimeMs() / 10);
    assertThat(store.acceptsCopies()).isTrue();
  }

  @Test
  void unreadableFilesAtTheCapacityDisplaceNoNewerBlock() {
    disk.capacityBytes = 200_000;
    for (int start = 0; start < 9_000; start += 100) {
      writeBlocks(chain, start, start + 100);
    }
    cluster.runForMs(11_000);
    disk.files.setFailsReads(true);
    restartStore();
    writeBlocks(chain, 9_000, 10_000);
    cluster.runForMs(11_000);

    disk.files.setFailsReads(false);
    cluster.runForMs(11_000);

    assertThat(readPath(chain.createPath(10_000, 0)).getBlocksList()).isNotEmpty();
    assertServes(chain, 10_000, 8_900);
    assertThat(disk.files.countBytes()).isLessThanOrEqualTo(disk.capacityBytes);
  }

  @Test
  void objectsThatAreCopiedInTurnLoseTheOldestBlocksFirst() {
    TestChain later = new TestChain(2).appendBlocks(10_000, "later");
    disk.capacityBytes = 200_000;
    logTimeMs = 100_000;
    int copiedCount = 0;
    // Block n has the time 10n, so every copied block of the first object is older.
    for (; disk.files.countBytes() <= disk.capacityBytes; copiedCount += 20) {
      later
          .getBlocks()
          .subList(9_980 - copiedCount, 10_000 - copiedCount)
          .forEach(block -> store.addCopiedBlock(new EncodedBlock(block)));
      copyBlocks(4_980 - copiedCount, 5_000 - copiedCount);
      if (store.getExpiryTimeMs() > 0) {
        break;
      }
    }
    cluster.runForMs(11_000);

    assertThat(store.getExpiryTimeMs()).isBetween(1L, 50_000L);
    assertServes(later, 10_000, 10_000 - copiedCount);
  }

  @Test
  void objectsThatArriveOneAfterAnotherLoseTheOldestBlocksFirst() {
    disk.capacityBytes = 400_000;
    logTimeMs = 100_000;
    while (disk.files.countBytes() <= disk.capacityBytes && store.getExpiryTimeMs() <= 0) {
      restartStore();
      TestChain arrived = new TestChain((int) logTimeMs++).appendBlocks(200, "arrived");
      for (int end = 200; end > 0; end -= 20) {
        arrived
            .getBlocks()
            .subList(end - 20, end)
            .forEach(block -> store.addCopiedBlock(new EncodedBlock(block)));
        cluster.runForMs(1_100);
      }
      cluster.runForMs(11_000);
    }

    // The newest block of each object has the time 2,000.
    assertThat(store.getExpiryTimeMs()).isBetween(1L, 1_000L);
  }

  /** Release 0.4.0 appended copied blocks to the file of the executed ones. */
  @Test
  void filesWithCopiedAndExecutedBlocksLoseTheOldestBlocksFirst() {
    disk.capacityBytes = 200_000;
    for (int step = 0; step < 100 && store.getExpiryTimeMs() <= 0; step++) {
      addBlocks(chain, 9_000 + step, 9_001 + step);
      writeBlocks(chain, 8_950 - 50 * step, 9_000 - 50 * step);
    }

    assertThat(store.getExpiryTimeMs()).isPositive().as("expiry time").isLessThan(90_000);
  }

  @Test
  void copyingPausesAboveTheCapacity() {
    disk.capacityBytes = 20_000;

    copyBlocks(9_000, 10_000);

    assertThat(store.acceptsCopies()).isFalse();
  }

  @Test
  void aLargerCapacityMakesDeletedBlocksRetainedAgain() {
    disk.capacityBytes = 20_000;
    writeBlocks(chain, 0, 1_000);
    cluster.runForMs(11_000);
    assertThat(store.getExpiryTimeMs()).isPositive();

    disk.capacityBytes = 200_000;
    cluster.runForMs(11_000);

    assertThat(store.getExpiryTimeMs()).isNotPositive();
  }

  @Test
  void theLargestReplyFitsInAFrameBetweenHosts() {
    int largestBlockBytes =
        Limits.MAX_BATCH_REQUESTS * (Limits.MAX_RESULT_PAYLOAD_BYTES + 64)
            + Limits.MAX_BATCH_BYTES
            + Limits.MAX_OPERATOR_CHANGE_BYTES;
    TestChain large =
        new TestChain(1)
            .appendBlocks(1, "x".repeat(largestBlockBytes))
            .appendBlocks(1, "x".repeat(ChangeChains.FULL_REPLY_BYTES - 1_000));
    writeBlocks(large, 0, 2);
    restartStore();

    ChangeBlocks reply = readPath(large.createPath(2, 0));

    assertThat(reply.getBlocksCount()).isEqualTo(2);
    // The frame can already have 512 KiB of other items.
    assertThat(reply.getSerializedSize())
        .isLessThan(Channel.TRANSFER.getMaxMessageBytes() - (513 << 10));
  }

  private void addBlocks(TestChain source, int afterSequence, int lastSequence) {
    source
        .getBlocks()
        .subList(afterSequence, lastSequence)
        .forEach(block -> store.addExecutedBlock(block.getObject(), new EncodedBlock(block)));
    logTimeMs = Math.max(logTimeMs, 10L * lastSequence);
  }

  private void copyBlocks(int afterSequence, int lastSequence) {
    chain
        .getBlocks()
        .subList(afterSequence, lastSequence)
        .forEach(block -> store.addCopiedBlock(new EncodedBlock(block)));
    cluster.runForMs(1_100);
  }

  private void writeBlocks(TestChain source, int afterSequence, int lastSequence) {
    addBlocks(source, afterSequence, lastSequence);
    cluster.runForMs(1_100);
  }

  private ChangeBlocks readPath(ChangePath path) {
    List<ChangeBlocks> replies = new ArrayList<>();
    store.readPath(0, path, reply -> reply.ifPresent(replies::add));
    cluster.runForMs(50);
    return replies.getFirst();
  }

  private void assertServes(TestChain source, int sequence, int afterSequence) {
    ChangePath path = source.createPath(sequence, afterSequence);
    assertThat(readPath(path)).isEqualTo(source.readPath(path, Integer.MAX_VALUE));
  }
}
