package io.cordon.storage;

import static io.cordon.storage.TestLoop.createKey;
import static io.cordon.storage.TestLoop.createValue;
import static io.cordon.storage.TestLoop.listFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.runtime.Storage;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The disk use of the snapshot store, with its production options. */
class SnapshotDiskUseTest {
  private static final int MIB = 1 << 20;
  private static final int CHUNK_COUNT = 4;
  private static final int CHUNK_BYTES = MIB / CHUNK_COUNT;
  private static final int SNAPSHOT_COUNT = 48;

  @TempDir private Path directory;

  @Test
  void aSmallStateThatIsRewrittenOftenUsesLittleMoreThanTheReserve() throws Exception {
    TestLoop loop = new TestLoop();
    WriteAheadLog.createStore(directory, ChannelFile::new);
    try (WriteAheadLog log =
        new WriteAheadLog(
            directory,
            LogOptions.SNAPSHOTS,
            Storage.Origin.EXISTING,
            new WriteAheadLog.Context(ChannelFile::new, loop, loop))) {
      log.startThreads();
      for (int write = 0; write < SNAPSHOT_COUNT * CHUNK_COUNT; write++) {
        log.put(createKey(write % CHUNK_COUNT), createValue(write, CHUNK_BYTES));
        loop.syncStorage(log);
      }
      loop.runUntil(
          () ->
              directory.resolve("reserve").toFile().length() >= 8 * MIB
                  && listFiles(directory).stream().mapToLong(path -> path.toFile().length()).sum()
                      < 24 * MIB);
      assertThat(log.get(createKey(CHUNK_COUNT - 1)))
          .isEqualTo(createValue(SNAPSHOT_COUNT * CHUNK_COUNT - 1, CHUNK_BYTES));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 8", "16, 1, 8", "128, 8, 16", "256, 16, 32", "4096, 16, 32"})
  void segmentsAndReserveGrowWithTheLiveData(long liveMib, int segmentMib, int reserveMib) {
    int segmentBytes = LogOptions.SNAPSHOTS.getSegmentBytes(liveMib * MIB);
    assertThat(segmentBytes).isEqualTo(segmentMib * MIB);
    assertThat(LogOptions.SNAPSHOTS.getReserveBytes(segmentBytes)).isEqualTo(reserveMib * MIB);
  }
}
