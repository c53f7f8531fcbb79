package io.cordon.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Real files that can run out of space, fail to sync, or lose any of their unsynced sectors. */
final class FaultyDisk implements DiskFile.Opener {
  private static final int SECTOR_BYTES = 512;

  private final List<FaultyFile> openFiles = new ArrayList<>();
  private final Random random;
  private int operationsUntilPowerLoss = Integer.MAX_VALUE;
  private boolean full;
  private int failingSyncCount;
  private int syncCount;

  FaultyDisk(long seed) {
    random = new Random(seed);
  }

  synchronized void setFull(boolean isFull) {
    full = isFull;
  }

  synchronized void failNextSyncs(int count) {
    failingSyncCount = count;
  }

  synchronized void losePowerAfter(int operationCount) {
    operationsUntilPowerLoss = operationCount;
  }

  synchronized boolean hasLostPower() {
    return operationsUntilPowerLoss <= 0;
  }

  synchronized int getSyncCount() {
    return syncCount;
  }

  @Override
  public synchronized DiskFile openFile(Path path) throws IOException {
    openFiles.add(new FaultyFile(new ChannelFile(path)));
    return openFiles.getLast();
  }

  private void countOperation() throws IOException {
    if (!hasLostPower() && --operationsUntilPowerLoss == 0) {
      int lossPercent = new int[] {10, 50, 100}[random.nextInt(3)];
      for (FaultyFile file : openFiles) {
        file.revertSectors(lossPercent);
      }
    }
    if (hasLostPower()) {
      throw new IOException("no power");
    }
  }

  private final class FaultyFile implements DiskFile {
    private final DiskFile file;
    private final Map<Long, ByteBuffer> syncedSectors = new TreeMap<>();

    FaultyFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public ByteBuffer readBytes(long offset, int length) throws IOException {
      return file.readBytes(offset, length);
    }

    @Override
    public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
      synchronized (FaultyDisk.this) {
        countOperation();
        for (long start = offset - offset % SECTOR_BYTES;
            start < offset + bytes.remaining();
            start += SECTOR_BYTES) {
          syncedSectors.putIfAbsent(
              start,
              ByteBuffer.allocate(SECTOR_BYTES).put(file.readBytes(start, SECTOR_BYTES)).clear());
        }
        file.writeBytes(offset, full ? bytes.slice(0, bytes.remaining() / 2) : bytes);
        if (full) {
          throw new IOException("No space left on device");
        }
      }
    }

    /** Like Linux, a failed sync forgets the dirty data, and the next sync succeeds without it. */
    @Override
    public void syncData() throws IOException {
      synchronized (FaultyDisk.this) {
        countOperation();
        if (failingSyncCount > 0) {
          failingSyncCount--;
          revertSectors(100);
          throw new IOException("Input/output error");
        }
        syncCount++;
        syncedSectors.clear();
      }
    }

    @Override
    public void close() throws IOException {
      synchronized (FaultyDisk.this) {
        openFiles.remove(this);
        file.close();
      }
    }

    void revertSectors(int percent) throws IOException {
      for (Map.Entry<Long, ByteBuffer> sector : syncedSectors.entrySet()) {
        if (random.nextInt(100) < percent) {
          file.writeBytes(sector.getKey(), sector.getValue());
        }
      }
      syncedSectors.clear();
    }
  }
}
