package io.cordon.replica.host;

import io.cordon.replica.store.ReplicaRole;
import java.util.Arrays;

/** Makes the host's downloads yield to its requests, and to more urgent or older downloads. */
public final class TransferPacer {
  static final long OVERLOAD_DELAY_MS = 200;

  // With 512 KiB chunks, one chunk a tick is 10 MB/s.
  private static final int BUSY_URGENT_CHUNKS_PER_TICK = 8;
  private static final int OVERLOAD_URGENT_CHUNKS_PER_TICK = 2;
  private static final int IDLE_BACKGROUND_CHUNKS_PER_TICK = 2;
  private static final int TICKS_PER_YIELDED_CHUNK = 4;
  private static final int SATURATED_TICKS_PER_YIELDED_CHUNK = 16;

  /** A download that has received nothing for longer, as under a stall, delays no other. */
  private static final int PRECEDENCE_TICKS = 4;

  /** Why a state is downloaded, the most urgent reason first. */
  public enum Priority {
    QUORUM,
    VACANCY,
    /** A spare, or a move to a better-ranked domain. */
    BACKGROUND;

    public static Priority getPriority(ReplicaRole role) {
      if (role.getGroup().getQuorumAtRisk()) {
        return QUORUM;
      }
      return role.isCandidate() && !role.getGroup().getUrgent() ? BACKGROUND : VACANCY;
    }
  }

  private final LoadMonitor load;

  private final int[] chunkCounts = new int[Priority.values().length];
  private long tickCount = 1;
  private long downloadCount;

  /** The best rank that has recently received a chunk, and the last tick of its precedence. */
  private long leadingRank;

  private long lastLeadingTick;
  private long nextYieldedChunkTick;

  TransferPacer(LoadMonitor load) {
    this.load = load;
  }

  public void handleTick() {
    tickCount++;
    Arrays.fill(chunkCounts, 0);
  }

  /**
   * Returns the {@code download} argument of the other methods, whose lower values have precedence
   * within a priority. Each group's best-ranked candidate comes first, and then the older download.
   */
  public static long computePrecedence(ReplicaRole role, long downloadNumber) {
    long index =
        role.getGroup().getCandidatesList().stream()
            .takeWhile(candidate -> candidate.getReplicaId() != role.getReplicaId())
            .count();
    return (index << Integer.SIZE) + downloadNumber;
  }

  /** Returns a new download's number. */
  public long registerDownload() {
    return downloadCount++;
  }

  /** Returns whether a download may request another chunk in this tick. */
  public boolean hasCapacity(Priority priority, long download) {
    // A download that yields still advances, so that its sources keep the checkpoint.
    return isYielding(priority, download)
        ? tickCount >= nextYieldedChunkTick
        : chunkCounts[priority.ordinal()] < getChunkLimit(priority);
  }

  public void recordRequest(Priority priority, long download) {
    chunkCounts[priority.ordinal()]++;
    if (isYielding(priority, download)) {
      nextYieldedChunkTick =
          tickCount
              + (load.isSaturated() ? SATURATED_TICKS_PER_YIELDED_CHUNK : TICKS_PER_YIELDED_CHUNK);
    }
  }

  public void recordChunk(Priority priority, long download) {
    if (!isOutranked(priority, download)) {
      leadingRank = computeRank(priority, download);
      lastLeadingTick = tickCount + PRECEDENCE_TICKS;
    }
  }

  public void recordCompletion() {
    lastLeadingTick = 0;
  }

  private boolean isYielding(Priority priority, long download) {
    return isOutranked(priority, download)
        || (priority == Priority.BACKGROUND
            && (load.isSaturated() || load.getDelayMs() >= OVERLOAD_DELAY_MS));
  }

  /** Downloads that shared the host equally would all finish as late as the last one does. */
  private boolean isOutranked(Priority priority, long download) {
    return tickCount <= lastLeadingTick && computeRank(priority, download) > leadingRank;
  }

  private static long computeRank(Priority priority, long download) {
    return ((long) priority.ordinal() << (Integer.SIZE + Short.SIZE)) + download;
  }

  private int getChunkLimit(Priority priority) {
    boolean background = priority == Priority.BACKGROUND;
    if (load.getDelayMs() >= OVERLOAD_DELAY_MS) {
      return OVERLOAD_URGENT_CHUNKS_PER_TICK;
    } else if (load.getDelayMs() >= LoadMonitor.SATURATED_DELAY_MS) {
      return background ? 1 : BUSY_URGENT_CHUNKS_PER_TICK;
    }
    return background ? IDLE_BACKGROUND_CHUNKS_PER_TICK : Integer.MAX_VALUE;
  }
}
