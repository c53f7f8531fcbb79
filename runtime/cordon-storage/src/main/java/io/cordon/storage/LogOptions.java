package io.cordon.storage;

/**
 * The tuning of one store.
 *
 * @param name the store's directory, and its part of metric and thread names
 * @param prewrite whether new segments are filled with zeros, so that a sync changes no metadata
 * @param evictPages whether durable groups leave the page cache, for data that is rarely read
 * @param compactionStepBytes how much compaction can queue ahead of a caller's write
 * @param maxReserveBytes the largest usual size of the {@link SpaceReserve}, or 0 for none
 */
record LogOptions(
    String name,
    int minSegmentBytes,
    int maxSegmentBytes,
    boolean prewrite,
    boolean evictPages,
    int compactionStepBytes,
    long maxUnsyncedBytes,
    int maxReserveBytes) {
  static final LogOptions LOG = new LogOptions("log", 4 << 20, true, 512 << 10, 32 << 20, 8 << 20);

  /** Prewriting would double the bytes written by a store that grows in bursts. */
  static final LogOptions SNAPSHOTS =
      new LogOptions("snapshots", 1 << 20, 16 << 20, false, true, 16 << 20, 64 << 20, 32 << 20);

  private static final int LIVE_BYTES_PER_SEGMENT_BYTE = 16;

  /** Creates options with a fixed segment size. */
  LogOptions(
      String name,
      int segmentBytes,
      boolean prewrite,
      int compactionStepBytes,
      long maxUnsyncedBytes,
      int maxReserveBytes) {
    this(
        name,
        segmentBytes,
        segmentBytes,
        prewrite,
        /* evictPages= */ false,
        compactionStepBytes,
        maxUnsyncedBytes,
        maxReserveBytes);
  }

  /** A store keeps about five segments of slack, so small segments keep a small store small. */
  int getSegmentBytes(long liveBytes) {
    return Math.clamp(liveBytes / LIVE_BYTES_PER_SEGMENT_BYTE, minSegmentBytes, maxSegmentBytes);
  }

  /** Leaves room for a copy of the largest segment, and for as many queued writes. */
  int getReserveBytes(long largestSegmentBytes) {
    return Math.clamp(2 * largestSegmentBytes, maxReserveBytes / 4, maxReserveBytes);
  }

  /** Exceeds {@link #getReserveBytes} only if that would not hold the largest segment. */
  int getOversizedReserveBytes(long largestSegmentBytes) {
    return maxReserveBytes == 0
        ? 0
        : Math.clamp(largestSegmentBytes + maxReserveBytes / 4, 0, 1 << 30);
  }
}
