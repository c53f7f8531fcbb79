package io.cordon.storage;

import static io.cordon.storage.TestLoop.createKey;
import static io.cordon.storage.TestLoop.createValue;
import static io.cordon.storage.TestLoop.flipBit;
import static io.cordon.storage.TestLoop.listFiles;
import static io.cordon.storage.TestLoop.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private static final int SEGMENT_BYTES = 8 << 10;
  private static final int MAX_UNSYNCED_BYTES = 64 << 10;
  private static final LogOptions OPTIONS =
      new LogOptions("test", SEGMENT_BYTES, true, 2 << 10, MAX_UNSYNCED_BYTES, 0);

  /** A put of this value makes a group of exactly 128 bytes. */
  private static final ByteString VALUE =
      createValue(1, 128 - GroupHeader.BYTES - LogRecord.PUT_HEADER_BYTES);

  @TempDir private Path directory;
  private FaultyDisk disk = new FaultyDisk(0);
  private TestLoop loop;
  private WriteAheadLog log;

  @BeforeEach
  void createLog() throws IOException {
    WriteAheadLog.createStore(directory, disk);
    openLog();
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void writesAreVisibleAtOnceAndAfterReopening() throws Exception {
    StorageKey otherPartition = new StorageKey(Table.REPLICA_BATCHES, -1, 0);
    StorageKey otherTable = new StorageKey(Table.REPLICA_ORDER, 7, 0);
    for (long sequence = -2; sequence <= 2; sequence++) {
      log.put(createKey(sequence), VALUE);
    }
    log.put(otherPartition, ByteString.EMPTY);
    log.put(otherTable, createValue(2, 1 << 20));
    log.deleteRange(Table.REPLICA_BATCHES, 7, -1, 1);
    log.deleteRange(Table.REPLICA_BATCHES, 7, 2, -2);

    for (int run = 0; run < 2; run++) {
      assertThat(log.listKeys(Table.REPLICA_BATCHES))
          .containsExactly(otherPartition, createKey(-2), createKey(2));
      assertThat(log.get(createKey(0))).isNull();
      assertThat(log.get(otherPartition)).isEqualTo(ByteString.EMPTY);
      assertThat(createValue(2, 1 << 20).equals(log.get(otherTable))).isTrue();
      reopenLog();
    }
  }

  @Test
  void syncCallsOfOneEventShareAnFsyncAndCompleteLaterInOrder() throws Exception {
    int syncCount = disk.getSyncCount();
    List<Integer> completed = new ArrayList<>();
    for (int call = 0; call < 10; call++) {
      int index = call;
      log.sync(() -> completed.add(index));
      log.put(createKey(call), VALUE);
    }
    assertThat(completed).isEmpty();
    loop.runUntil(() -> completed.size() == 10);
    assertThat(completed).isSorted();
    assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void powerLossKeepsAPrefixThatIncludesEverySyncedWrite(long seed) throws Exception {
    Random random = new Random(seed);
    for (int round = 0; round < 40; round++) {
      List<Map<StorageKey, ByteString>> states = new ArrayList<>(List.of(readAll(log)));
      AtomicInteger syncedIndex = new AtomicInteger();
      disk.losePowerAfter(1 + random.nextInt(120));
      while (!disk.hasLostPower()) {
        for (int i = random.nextInt(6); i >= 0; i--) {
          states.add(applyRandomWrite(random, states.getLast()));
        }
        int stateIndex = states.size() - 1;
        log.sync(() -> syncedIndex.set(stateIndex));
        // Writes race with the sync of up to four earlier ones.
        int requiredIndex = stateIndex - random.nextInt(5);
        loop.runUntil(() -> syncedIndex.get() >= requiredIndex || disk.hasLostPower());
      }
      disk = new FaultyDisk(random.nextLong());
      reopenLog();
      assertThat(states.lastIndexOf(readAll(log)))
          .as("recovered prefix in round %d", round)
          .isGreaterThanOrEqualTo(syncedIndex.get());
    }
    assertThat(listFiles(directory).getFirst().toString())
        .as("compaction ran")
        .doesNotEndWith("0001.log");
  }

  @Test
  void compactionBoundsDiskUseAndKeepsOldValuesAndDeletions() throws Exception {
    Random random = new Random(5);
    log.put(createKey(1000), VALUE);
    Map<StorageKey, ByteString> expected = readAll(log);
    for (int write = 0; write < 3_000; write++) {
      expected = applyRandomWrite(random, expected);
      if (write % 3 == 0) {
        loop.syncStorage(log);
      }
    }
    // About 1 MB was written, and at most 16 KB of it is current.
    loop.runUntil(
        () ->
            listFiles(directory).stream().mapToLong(path -> path.toFile().length()).sum()
                < 24 * SEGMENT_BYTES);
    assertThat(readAll(log)).isEqualTo(expected);
    reopenLog();
    assertThat(readAll(log)).isEqualTo(expected).containsKey(createKey(1000));
  }

  @Test
  void fullDiskDelaysSyncsAndLosesNothingOnceSpaceIsFreed() throws Exception {
    writeGroups(2);
    disk.setFull(true);
    AtomicBoolean synced = new AtomicBoolean();
    log.put(createKey(2), VALUE);
    log.sync(() -> synced.set(true));
    loop.runUntil(() -> !log.isWritable());
    log.put(createKey(3), VALUE);
    assertThat(readAll(log)).hasSize(4);
    assertThat(synced).isFalse();

    disk.setFull(false);
    loop.runUntil(synced::get);
    assertThat(log.isWritable()).isTrue();
    reopenLog();
    assertThat(readAll(log)).hasSize(4);
  }

  @Test
  void stoppingOnAFullDiskKeepsTheSyncedWrites() throws Exception {
    writeGroups(2);
    disk.setFull(true);
    log.put(createKey(2), VALUE);
    log.close();
    disk.setFull(false);
    openLog();
    assertThat(readAll(log)).containsOnlyKeys(createKey(0), createKey(1));
  }

  @Test
  void failedSyncIsRetriedWithItsData() throws Exception {
    disk.failNextSyncs(2);
    writeGroups(2);
    reopenLog();
    assertThat(readAll(log)).containsOnlyKeys(createKey(0), createKey(1));
  }

  @Test
  void storeIsWritableUpToTheUnsyncedLimit() throws Exception {
    // Holding the disk's lock blocks the writer.
    synchronized (disk) {
      log.put(createKey(0), createValue(0, MAX_UNSYNCED_BYTES - LogRecord.PUT_HEADER_BYTES));
      assertThat(log.isWritable()).isTrue();
      log.put(createKey(1), ByteString.EMPTY);
      assertThat(log.isWritable()).isFalse();
    }
    loop.syncStorage(log);
    assertThat(log.isWritable()).isTrue();
  }

  @Test
  void tornLastGroupIsDiscardedAtEveryLength() throws Exception {
    writeGroups(3);
    log.close();
    Path segment = listFiles(directory).getFirst();
    byte[] original = Files.readAllBytes(segment);
    for (int keptBytes = 0; keptBytes < 128; keptBytes++) {
      log.close();
      Files.write(segment, Arrays.copyOf(original, Segment.HEADER_BYTES + 2 * 128 + keptBytes));
      openLog();
      assertThat(readAll(log)).containsOnlyKeys(createKey(0), createKey(1));
      log.put(createKey(9), VALUE);
      reopenLog();
      assertThat(readAll(log)).containsOnlyKeys(createKey(0), createKey(1), createKey(9));
    }
  }

  @Test
  void flippedBitInAnySyncedByteIsDamageAndNotATornWrite() throws Exception {
    writeGroups(3);
    log.close();
    Path segment = listFiles(directory).getFirst();
    for (int offset = 0; offset < Segment.HEADER_BYTES + 3 * 128; offset++) {
      flipBit(segment, offset);
      assertThatThrownBy(this::openLog, "offset %d", offset)
          .isInstanceOf(DamagedStoreException.class);
      flipBit(segment, offset);
    }
    openLog();
    assertThat(readAll(log)).hasSize(3);
  }

  @Test
  void missingOrTruncatedSegmentIsDamage() throws Exception {
    List<Path> segments = writeSeveralSegments();
    for (Path segment : segments) {
      byte[] original = Files.readAllBytes(segment);
      Files.write(segment, Arrays.copyOf(original, Segment.HEADER_BYTES + 128));
      assertThatThrownBy(this::openLog, "truncated %s", segment)
          .isInstanceOf(DamagedStoreException.class);
      Files.delete(segment);
      assertThatThrownBy(this::openLog, "missing %s", segment)
          .isInstanceOf(DamagedStoreException.class);
      Files.write(segment, original);
    }
    openLog();
    assertThat(log.get(createKey(0))).isEqualTo(VALUE);
  }

  @Test
  void readOfAValueThatWasDamagedAfterStartThrows() throws Exception {
    writeGroups(2);
    flipBit(listFiles(directory).getFirst(), Segment.HEADER_BYTES + 100);
    assertThatThrownBy(() -> log.get(createKey(0))).hasCauseInstanceOf(DamagedStoreException.class);
    assertThat(log.get(createKey(1))).isEqualTo(VALUE);
  }

  /** Writes until the fourth segment has just become active, and closes the log. */
  private List<Path> writeSeveralSegments() throws Exception {
    Path fourthSegment = directory.resolve("0000000000000004.log");
    for (int key = 0;
        !Files.exists(fourthSegment)
            || Files.readAllBytes(fourthSegment)[Segment.HEADER_BYTES + 15] == 0;
        key++) {
      log.put(createKey(key), VALUE);
      loop.syncStorage(log);
    }
    log.close();
    assertThat(listFiles(directory)).hasSize(4);
    return listFiles(directory);
  }

  private Map<StorageKey, ByteString> applyRandomWrite(
      Random random, Map<StorageKey, ByteString> state) {
    NavigableMap<StorageKey, ByteString> next = new TreeMap<>(state);
    // Low keys are much busier, so that compaction finds old values to move.
    long sequence = random.nextInt(1 + random.nextInt(20));
    if (random.nextInt(8) == 0) {
      log.deleteRange(Table.REPLICA_BATCHES, 7, sequence, sequence + 1);
      next.subMap(createKey(sequence), true, createKey(sequence + 1), true).clear();
    } else {
      ByteString value = createValue(random.nextLong(), random.nextInt(750));
      log.put(createKey(sequence), value);
      next.put(createKey(sequence), value);
    }
    return next;
  }

  private void writeGroups(int groupCount) throws InterruptedException {
    for (int key = 0; key < groupCount; key++) {
      log.put(createKey(key), VALUE);
      loop.syncStorage(log);
    }
  }

  private void reopenLog() throws IOException {
    log.close();
    openLog();
  }

  private void openLog() throws IOException {
    loop = new TestLoop();
    log =
        new WriteAheadLog(
            directory,
            OPTIONS,
            Storage.Origin.EXISTING,
            new WriteAheadLog.Context(disk, loop, loop));
    log.startThreads();
  }
}
