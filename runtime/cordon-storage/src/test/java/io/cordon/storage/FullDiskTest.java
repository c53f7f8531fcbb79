package io.cordon.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store on a disk of limited capacity, which deleting a file frees. */
class FullDiskTest {
  private static final int SEGMENT_BYTES = 8 << 10;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[500]);

  @TempDir private Path directory;
  private final TestLoop loop = new TestLoop();
  private volatile long capacityBytes = 40L * SEGMENT_BYTES;
  private volatile CountDownLatch compactorReadGate = new CountDownLatch(0);
  private volatile boolean isCompactorStalled;
  private WriteAheadLog log;

  @AfterEach
  void closeLog() throws IOException {
    compactorReadGate.countDown();
    log.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeThatFilledTheDiskCompactsItselfOnceValuesAreDeleted(boolean prewrite) throws Exception {
    int keyCount = fillDisk(prewrite);
    // A third is too little garbage for ordinary compaction, and every segment keeps live values.
    for (int key = 0; key < keyCount; key += 3) {
      log.delete(createKey(key));
    }
    loop.runUntil(log::isWritable);
    loop.syncStorage(log);

    log.close();
    openLog(prewrite);
    for (int key = 0; key < keyCount; key++) {
      assertThat(log.get(createKey(key))).isEqualTo(key % 3 == 0 ? null : VALUE);
    }
  }

  @Test
  void storeWithoutGarbageAcceptsNoWorkUntilSpaceIsAdded() throws Exception {
    fillDisk(true);
    loop.syncStorage(log);
    assertThat(log.isWritable()).isFalse();
    capacityBytes += 8 * SEGMENT_BYTES;
    loop.runUntil(log::isWritable);
  }

  @Test
  void storeCompactsItselfAfterTheDiskFilledWhileItsCompactorWasStalled() throws Exception {
    WriteAheadLog.createStore(directory, new LimitedDisk());
    openLog(true);
    compactorReadGate = new CountDownLatch(1);
    log.put(createKey(Integer.MAX_VALUE), VALUE);
    while (!isCompactorStalled) {
      log.put(createKey(0), VALUE);
      loop.syncStorage(log);
    }
    int keyCount = writeUntilUnwritable();
    compactorReadGate.countDown();

    for (int key = 0; key < keyCount; key += 3) {
      log.delete(createKey(key));
    }
    loop.runUntil(log::isWritable);
  }

  /** Writes distinct keys until the store is not writable, and returns their number. */
  private int fillDisk(boolean prewrite) throws Exception {
    WriteAheadLog.createStore(directory, new LimitedDisk());
    openLog(prewrite);
    return writeUntilUnwritable();
  }

  private int writeUntilUnwritable() throws Exception {
    int keyCount = 0;
    while (log.isWritable()) {
      AtomicBoolean synced = new AtomicBoolean();
      log.put(createKey(keyCount++), VALUE);
      log.sync(() -> synced.set(true));
      loop.runUntil(() -> synced.get() || !log.isWritable());
    }
    return keyCount;
  }

  private void openLog(boolean prewrite) throws IOException {
    LogOptions options =
        new LogOptions("test", SEGMENT_BYTES, prewrite, 2 << 10, 64 << 10, 2 * SEGMENT_BYTES);
    log =
        new WriteAheadLog(
            directory,
            options,
            Storage.Origin.EXISTING,
            new WriteAheadLog.Context(new LimitedDisk(), loop, loop));
    log.startThreads();
  }

  private static StorageKey createKey(int sequence) {
    return new StorageKey(Table.REPLICA_BATCHES, 0, sequence);
  }

  private final class LimitedDisk implements DiskFile.Opener {
    @Override
    public long getUsableBytes(Path path) {
      return capacityBytes - Arrays.stream(path.toFile().listFiles()).mapToLong(File::length).sum();
    }

    @Override
    public DiskFile openFile(Path path) throws IOException {
      DiskFile file = new ChannelFile(path);
      return new DiskFile() {
        @Override
        public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
          synchronized (LimitedDisk.this) {
            if (offset + bytes.remaining() - file.getSize() > getUsableBytes(directory)) {
              throw new IOException("No space left on device");
            }
            file.writeBytes(offset, bytes);
          }
        }

        @Override
        public long getSize() throws IOException {
          return file.getSize();
        }

        @Override
        public ByteBuffer readBytes(long offset, int length) throws IOException {
          if (length == VALUE.size() && Thread.currentThread().getName().endsWith("compactor")) {
            isCompactorStalled = true;
            try {
              compactorReadGate.await();
            } catch (InterruptedException e) {
              throw new IOException(e);
            }
          }
          return file.readBytes(offset, length);
        }

        @Override
        public void syncData() throws IOException {
          file.syncData();
        }

        @Override
        public void close() throws IOException {
          file.close();
        }
      };
    }
  }
}
