package io.cordon.pages;

import io.cordon.protocol.runtime.StateDisk;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Divides the free space of a host's disk among the writers of pages. Each must leave the space
 * that the ones with a higher priority need, so that the work that frees space can always run. The
 * write-ahead logs and the changes that the host computes can use all of it. It is thread-safe.
 */
public final class DiskBudget {
  /** The writers, in ascending priority. */
  public enum Purpose {
    /** Leaves twice the log reserve and the compaction reserve, so it makes no host refuse. */
    IMPORT,
    /** Leaves the log reserve and half of the compaction reserve. */
    VERSION,
    /** Leaves a quarter of the log reserve. */
    COMPACTION
  }

  /** Two segments of the write-ahead log. */
  private static final long LOG_RESERVE_BYTES = 8 << 20;

  /** Four segments of the largest state. A pass over fewer mostly rewrites groups. */
  private static final int STATE_BYTES_PER_RESERVE_BYTE = 4;

  private static final long MAX_COMPACTION_RESERVE_BYTES = 1 << 30;
  private static final long MAX_UNSAMPLED_BYTES = 1 << 20;

  private final @Nullable StateDisk disk;
  private volatile long freeBytes = Long.MAX_VALUE;
  private volatile long compactionReserveBytes;
  private long unsampledBytes;

  /** Without a {@code disk} the space is unlimited. */
  DiskBudget(@Nullable StateDisk disk) {
    this.disk = disk;
  }

  /** Returns the last sample, less the writes since. It does not block. */
  public long getFreeBytes() {
    return freeBytes;
  }

  /** Returns the free space below which the host must not accept new requests. */
  public long getReserveBytes() {
    return LOG_RESERVE_BYTES + compactionReserveBytes;
  }

  /** Returns whether the host should free all that it can, before it reaches the reserve. */
  public boolean isLow() {
    return freeBytes < 3 * LOG_RESERVE_BYTES + 3 * compactionReserveBytes / 2;
  }

  /** Returns how much can still be written for {@code purpose}, which can be negative. */
  public long getAvailableBytes(Purpose purpose) {
    return freeBytes
        - switch (purpose) {
          case IMPORT -> 2 * LOG_RESERVE_BYTES + compactionReserveBytes;
          case VERSION -> LOG_RESERVE_BYTES + compactionReserveBytes / 2;
          case COMPACTION -> LOG_RESERVE_BYTES / 4;
        };
  }

  void setLargestStateBytes(long stateBytes) {
    compactionReserveBytes =
        Math.min(stateBytes / STATE_BYTES_PER_RESERVE_BYTE, MAX_COMPACTION_RESERVE_BYTES);
  }

  /** Accounts for a write that follows, or refuses it. */
  synchronized void chargeBytes(Purpose purpose, long byteCount) throws DiskSpaceException {
    if (unsampledBytes >= MAX_UNSAMPLED_BYTES) {
      takeSample();
    }
    requireBytes(purpose, byteCount);
    freeBytes = freeBytes - byteCount;
    unsampledBytes += byteCount;
  }

  synchronized void requireBytes(Purpose purpose, long byteCount) throws DiskSpaceException {
    if (byteCount > getAvailableBytes(purpose)) {
      takeSample();
      if (byteCount > getAvailableBytes(purpose)) {
        throw new DiskSpaceException(purpose, freeBytes);
      }
    }
  }

  /** Reads the free space. It blocks. */
  public synchronized void takeSample() {
    unsampledBytes = 0;
    try {
      freeBytes = disk == null ? Long.MAX_VALUE : disk.getUsableBytes();
    } catch (IOException _) {
      // The estimate stays until a sample succeeds.
    }
  }
}
