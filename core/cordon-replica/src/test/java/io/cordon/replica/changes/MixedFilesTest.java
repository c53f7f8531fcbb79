package io.cordon.replica.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedChangeDisk;
import io.cordon.fixtures.TestChain;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.runtime.ChangeDisk;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The classes of release 0.4.0 wrote the 70 KB of {@code mixed-changes-0.4.0.zip}. Write n, of 50,
 * has the executed block 501 + n of both chains, and the ten copied blocks up to 500 - 10n.
 */
class MixedFilesTest {
  private static final int BLOCK_COUNT = 550;
  private static final long LOG_TIME_MS = 10L * BLOCK_COUNT;
  private static final long CAPACITY_BYTES = 66_000;
  private static final List<TestChain> CHAINS =
      List.of(
          new TestChain(1).appendBlocks(BLOCK_COUNT, "block"),
          new TestChain(2).appendBlocks(BLOCK_COUNT, "block"));
  private static final Set<String> WRITE_METHODS =
      Set.of("writeBytes", "syncFile", "syncFiles", "syncDirectory", "renameFile", "deleteFile");

  private enum Fault {
    KILL,
    POWER_LOSS,
    IO_ERROR
  }

  private static final class CrashError extends Error {}

  @Test
  void aShrinkingCapacityDeletesTheOldestBlocksFirst() throws IOException {
    SimulatedChangeDisk disk = createDisk();
    for (; disk.capacityBytes > 20_000; disk.capacityBytes -= 11_000) {
      ChangeFiles files = new ChangeFiles(disk);
      long evictionTimeMs = files.maintainFiles(LOG_TIME_MS, 0).evictionTimeMs();

      // Each pair of blocks takes about 130 bytes with its index.
      assertThat(BLOCK_COUNT - evictionTimeMs / 10).isGreaterThan(disk.capacityBytes / 170);
      assertThat(disk.files.countBytes()).isLessThan(disk.capacityBytes * 17 / 16);
      assertHasBlocksAfter(files, evictionTimeMs);
    }
  }

  @Test
  void nothingIsRewrittenWithinTheCapacity() throws IOException {
    SimulatedChangeDisk disk = createDisk();
    disk.capacityBytes = 100_000;
    Map<String, Long> sizesByName = disk.openFiles().listFiles();
    ChangeFiles files = new ChangeFiles(disk);

    files.maintainFiles(LOG_TIME_MS, 0);

    assertThat(disk.openFiles().listFiles()).containsAllEntriesOf(sizesByName);
    assertHasBlocksAfter(files, 0);
  }

  @Test
  void theFilesOfThisReleaseAreNotSplit() throws IOException {
    SimulatedChangeDisk disk = new SimulatedChangeDisk();
    disk.capacityBytes = 1 << 20;
    ChangeFiles files = new ChangeFiles(disk);
    for (int index = 0; index < 50; index++) {
      RunBuffer buffer = new RunBuffer();
      for (TestChain chain : CHAINS) {
        buffer.addBlock(new EncodedBlock(chain.getBlocks().get(500 + index)), /* executed= */ true);
        for (ChangeBlock block : chain.getBlocks().subList(490 - 10 * index, 500 - 10 * index)) {
          buffer.addBlock(new EncodedBlock(block), /* executed= */ false);
        }
      }
      files.appendRuns(buffer.listRuns(true), buffer.listRuns(false), LOG_TIME_MS);
    }
    List<String> names = listBlockFiles(disk);
    disk.capacityBytes = 30_000;

    assertThat(files.maintainFiles(LOG_TIME_MS, 0).evictionTimeMs()).isPositive();
    assertThat(listBlockFiles(disk)).isNotEmpty().isSubsetOf(names);
  }

  @Test
  void aLargeExcessIsSplitOverSeveralMaintenances() throws IOException {
    TestChain chain = new TestChain(1).appendBlocks(1_010, "x".repeat(150_000));
    SimulatedChangeDisk disk = new SimulatedChangeDisk();
    for (int number = 0; number < 10; number++) {
      RunBuffer buffer = new RunBuffer();
      buffer.addBlock(
          new EncodedBlock(chain.getBlocks().get(1_000 + number)), /* executed= */ true);
      for (ChangeBlock block :
          chain.getBlocks().subList(900 - 100 * number, 1_000 - 100 * number)) {
        buffer.addBlock(new EncodedBlock(block), /* executed= */ true);
      }
      new ChangeFile(number, Map.of()).appendRuns(disk.openFiles(), buffer.listRuns(true));
    }
    disk.capacityBytes = 50_000_000;
    ChangeFiles files = new ChangeFiles(disk);

    assertThat(files.maintainFiles(LOG_TIME_MS, 0).exceedsCapacity()).isTrue();
    ChangeFiles.Usage usage = files.maintainFiles(LOG_TIME_MS, 0);

    assertThat(usage.exceedsCapacity()).isFalse();
    assertThat(usage.evictionTimeMs()).isBetween(6_700L, 7_000L);
  }

  /** A new disk of 0.4.0 knew no capacity yet, and wrote the whole history to its first file. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileWithMostOfTheHistoryLosesOnlyItsOldestBlocks(boolean hasAdjacentRuns)
      throws IOException {
    SimulatedChangeDisk disk = new SimulatedChangeDisk();
    ChangeFile file = new ChangeFile(0, Map.of());
    for (int index = 0; index < BLOCK_COUNT / 10; index++) {
      int end = BLOCK_COUNT - 10 * (hasAdjacentRuns ? index : 2 * index % (BLOCK_COUNT / 10));
      RunBuffer buffer = new RunBuffer();
      for (TestChain chain : CHAINS) {
        for (ChangeBlock block : chain.getBlocks().subList(end - 10, end)) {
          buffer.addBlock(new EncodedBlock(block), /* executed= */ true);
        }
      }
      file.appendRuns(disk.openFiles(), buffer.listRuns(true));
    }
    disk.capacityBytes = file.getByteCount() - 1;
    disk.files.setCapacityBytes(4 * disk.capacityBytes);
    ChangeFiles files = new ChangeFiles(disk);

    long evictionTimeMs = files.maintainFiles(LOG_TIME_MS, 0).evictionTimeMs();

    assertThat(evictionTimeMs).isBetween(1L, LOG_TIME_MS / 8);
    assertHasBlocksAfter(files, evictionTimeMs);
  }

  @Test
  void aNearlyFullDiskDeletesWholeFiles() throws IOException {
    SimulatedChangeDisk disk = createDisk();
    disk.files.setCapacityBytes(disk.files.countBytes() + 10_000);
    List<String> names = listBlockFiles(disk);

    assertThat(new ChangeFiles(disk).maintainFiles(LOG_TIME_MS, 0).exceedsCapacity()).isFalse();
    assertThat(listBlockFiles(disk)).isNotEmpty().isSubsetOf(names);
  }

  @ParameterizedTest
  @EnumSource
  void aFaultAtAnyWriteOfASplitLosesNoRetainedBlock(Fault fault) throws IOException {
    int faultIndex = 0;
    for (; ; faultIndex++) {
      SimulatedChangeDisk disk = createDisk();
      long maxBytes = disk.files.countBytes() + 8_000;
      FaultyDisk faulty = new FaultyDisk(disk, fault, faultIndex, maxBytes);
      ChangeFiles files = new ChangeFiles(faulty);
      try {
        files.maintainFiles(LOG_TIME_MS, 0);
      } catch (CrashError | IOException _) {
        // The next maintenance follows.
      }
      if (faulty.writeCount <= faultIndex) {
        break;
      }
      if (fault == Fault.POWER_LOSS) {
        disk = copyDurableFiles(disk);
      }
      files = fault == Fault.IO_ERROR ? files : new ChangeFiles(disk);
      long evictionTimeMs = files.maintainFiles(LOG_TIME_MS, 0).evictionTimeMs();

      // After an I/O error a whole file can be deleted, which the eviction time reports.
      assertHasBlocksAfter(files, fault == Fault.IO_ERROR ? evictionTimeMs : 1_500);
      assertThat(disk.openFiles().listFiles().keySet()).noneMatch(name -> name.endsWith(".part"));
    }
    assertThat(faultIndex).isGreaterThan(30);
  }

  /** Fails the write with {@code faultIndex}, and checks the size of the files before each. */
  private static final class FaultyDisk implements ChangeDisk {
    private final SimulatedChangeDisk disk;
    private final Fault fault;
    private final int faultIndex;
    private final long maxBytes;
    int writeCount;

    FaultyDisk(SimulatedChangeDisk disk, Fault fault, int faultIndex, long maxBytes) {
      this.disk = disk;
      this.fault = fault;
      this.faultIndex = faultIndex;
      this.maxBytes = maxBytes;
    }

    @Override
    public StoreFiles openFiles() {
      return (StoreFiles)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {StoreFiles.class},
              (_, method, arguments) -> {
                if (WRITE_METHODS.contains(method.getName())) {
                  checkWrite();
                }
                try {
                  return method.invoke(disk.openFiles(), arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });
    }

    private void checkWrite() throws IOException {
      if (writeCount <= faultIndex) {
        assertThat(disk.files.countBytes()).isLessThanOrEqualTo(maxBytes);
      }
      if (writeCount++ == faultIndex) {
        if (fault == Fault.IO_ERROR) {
          throw new IOException("Input/output error");
        }
        throw new CrashError();
      }
    }

    @Override
    public long getRetentionMs() {
      return disk.getRetentionMs();
    }

    @Override
    public long getCapacityBytes() {
      return disk.getCapacityBytes();
    }

    @Override
    public long getUsableBytes() {
      return disk.getUsableBytes();
    }
  }

  private static SimulatedChangeDisk createDisk() throws IOException {
    SimulatedChangeDisk disk = new SimulatedChangeDisk();
    disk.capacityBytes = CAPACITY_BYTES;
    try (ZipInputStream input =
        new ZipInputStream(MixedFilesTest.class.getResourceAsStream("/mixed-changes-0.4.0.zip"))) {
      while (input.getNextEntry() instanceof ZipEntry entry) {
        writeFile(disk, entry.getName(), input.readAllBytes());
      }
    }
    return disk;
  }

  private static SimulatedChangeDisk copyDurableFiles(SimulatedChangeDisk source)
      throws IOException {
    SimulatedChangeDisk disk = new SimulatedChangeDisk();
    disk.capacityBytes = CAPACITY_BYTES;
    StoreFiles durable = source.files.copyDurableFiles(0);
    for (Map.Entry<String, Long> file : durable.listFiles().entrySet()) {
      writeFile(
          disk, file.getKey(), durable.readBytes(file.getKey(), 0, file.getValue().intValue()));
    }
    return disk;
  }

  private static void writeFile(SimulatedChangeDisk disk, String name, byte[] bytes)
      throws IOException {
    disk.openFiles().writeBytes(name, 0, ByteBuffer.wrap(bytes));
    disk.openFiles().syncFiles(List.of(name), /* syncsDirectory= */ true);
  }

  private static List<String> listBlockFiles(SimulatedChangeDisk disk) throws IOException {
    return disk.openFiles().listFiles().keySet().stream()
        .filter(name -> name.endsWith(ChangeFile.BLOCKS_SUFFIX))
        .toList();
  }

  private static void assertHasBlocksAfter(ChangeFiles files, long timeMs) throws IOException {
    List<Long> oldestTimesMs = new ArrayList<>();
    for (TestChain chain : CHAINS) {
      oldestTimesMs.add(
          files
              .checkChain(chain.createPath(BLOCK_COUNT, 0), List.of(), /* skipsSpan= */ false)
              .map(ChangeBlock::getLogTimeMs)
              .orElse(LOG_TIME_MS + 10));
    }
    assertThat(oldestTimesMs)
        .allSatisfy(oldestMs -> assertThat(oldestMs).isLessThanOrEqualTo(timeMs + 10));
  }
}
