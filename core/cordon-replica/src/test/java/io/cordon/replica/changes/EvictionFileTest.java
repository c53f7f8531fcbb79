package io.cordon.replica.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedChangeDisk;
import io.cordon.fixtures.TestChain;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EvictionFileTest {
  private static final long LOG_TIME_MS = 1_000;

  private final SimulatedChangeDisk disk = new SimulatedChangeDisk();
  private final StoreFiles store = disk.openFiles();
  private final ChangeFiles files = new ChangeFiles(disk);
  private long evictionTimeMs;

  @BeforeEach
  void exceedCapacity() throws IOException {
    disk.capacityBytes = 60_000;
    appendBlocks(files);
    evictionTimeMs = maintainFiles(files);
    assertThat(evictionTimeMs).isPositive();
  }

  @Test
  void theTimeIsDurableAndSurvivesRestarts() throws IOException {
    assertThat(disk.files.copyDurableFiles(0).listFiles()).containsKey(EvictionFile.NAME);
    assertThat(getTimeAfterRestart()).isEqualTo(evictionTimeMs);
    assertThat(getTimeAfterRestart()).isEqualTo(evictionTimeMs);
  }

  @Test
  void aDiskEnlargedBetweenProcessesInvalidatesTheRecord() throws IOException {
    disk.capacityBytes *= 2;

    assertThat(getTimeAfterRestart()).isZero();
  }

  @Test
  void aDiskEnlargedWithinAProcessDeletesTheRecord() throws IOException {
    disk.capacityBytes *= 2;

    assertThat(maintainFiles(files)).isZero();
    assertThat(store.listFiles()).doesNotContainKey(EvictionFile.NAME);
  }

  @Test
  void lostChangeFilesInvalidateTheRecordAlthoughTheirNamesAreReused() throws IOException {
    for (String name : List.copyOf(store.listFiles().keySet())) {
      if (!name.equals(EvictionFile.NAME)) {
        store.deleteFile(name);
      }
    }
    appendBlocks(new ChangeFiles(disk));
    ChangeFiles restarted = new ChangeFiles(disk);

    assertThat(restarted.appendRuns(List.of(), List.of(), LOG_TIME_MS).evictionTimeMs()).isZero();
  }

  @Test
  void aHistoryWithRoomForTheDeletedBlocksInvalidatesTheRecord() throws IOException {
    List<String> names =
        store.listFiles().keySet().stream()
            .filter(name -> name.endsWith(ChangeFile.BLOCKS_SUFFIX))
            .sorted()
            .toList();
    for (String name : names.subList(0, names.size() / 2)) {
      store.deleteFile(name);
    }

    assertThat(getTimeAfterRestart()).isZero();
  }

  @Test
  void aTruncatedOrDamagedRecordMeansUnknown() throws IOException {
    int byteCount = store.listFiles().getOrDefault(EvictionFile.NAME, 0L).intValue();
    assertThat(byteCount).isPositive();
    byte[] bytes = store.readBytes(EvictionFile.NAME, 0, byteCount);
    for (int index = 0; index < byteCount; index++) {
      byte[] damaged = bytes.clone();
      damaged[index] ^= 1;
      for (ByteBuffer content :
          List.of(ByteBuffer.wrap(bytes, 0, index), ByteBuffer.wrap(damaged))) {
        store.deleteFile(EvictionFile.NAME);
        store.writeBytes(EvictionFile.NAME, 0, content);

        assertThat(getTimeAfterRestart()).isZero();
      }
    }
  }

  @Test
  void aFullDiskDelaysTheRecordButNotTheDeletion() throws IOException {
    disk.capacityBytes /= 2;
    disk.files.setCapacityBytes(1);
    try {
      maintainFiles(files);
    } catch (IOException _) {
      // An index file cannot be written either.
    }
    assertThat(disk.files.countBytes()).isLessThan(disk.capacityBytes + 100);

    disk.files.setCapacityBytes(Long.MAX_VALUE);
    long newTimeMs = maintainFiles(files);

    assertThat(getTimeAfterRestart()).isEqualTo(newTimeMs).isGreaterThan(evictionTimeMs);
  }

  private long getTimeAfterRestart() throws IOException {
    return maintainFiles(new ChangeFiles(disk));
  }

  private static long maintainFiles(ChangeFiles changeFiles) throws IOException {
    changeFiles.maintainFiles(LOG_TIME_MS, 0);
    // The index files of the first maintenance can exceed the capacity again.
    return changeFiles.maintainFiles(LOG_TIME_MS, 0).evictionTimeMs();
  }

  private static void appendBlocks(ChangeFiles changeFiles) throws IOException {
    for (ChangeBlock block : new TestChain(1).appendBlocks(100, "x".repeat(1_000)).getBlocks()) {
      RunBuffer buffer = new RunBuffer();
      buffer.addBlock(new EncodedBlock(block), /* executed= */ true);
      changeFiles.appendRuns(buffer.listRuns(/* executed= */ true), List.of(), LOG_TIME_MS);
    }
  }
}
