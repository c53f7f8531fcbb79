package io.cordon.replica.host;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.View;
import io.cordon.replica.store.ReplicaRole;

/** Makes the host's downloads yield to its requests, and to more urgent or older downloads. */
public final class TransferPacer {
  /** The saturation for a delay of about 1 ms, which is the clock's resolution. */
  private static final double MIN_SATURATION = 0.03;

  /** Each chunk extends a download's precedence by this much, so a trickle delays no other. */
  private static final int PRECEDENCE_TICKS_PER_CHUNK = 4;

  /** Saturated hosts exchange chunks in bursts, with gaps of up to this length. */
  private static final int MAX_PRECEDENCE_TICKS = 20;

  /** Why a state is downloaded, the most urgent reason first. */
  public enum Priority {
    QUORUM(2, 6, Integer.MAX_VALUE),
    VACANCY(2, 6, Integer.MAX_VALUE),
    /** A spare, or a move to a better-ranked domain. */
    BACKGROUND(1 / 16.0, 0.5, 2);

    // In chunks a tick. With 512 KiB chunks, one a tick is 10 MB/s.
    private final double minRate;
    private final double halfSaturatedRate;
    private final double maxRate;

    Priority(double minRate, double halfSaturatedRate, double maxRate) {
      this.minRate = minRate;
      this.halfSaturatedRate = halfSaturatedRate;
      this.maxRate = maxRate;
    }

    /** The rate reaches its minimum before the host is saturated and limits its requests. */
    private double computeRate(double saturation) {
      double rate = halfSaturatedRate * (1 - saturation) / Math.max(MIN_SATURATION, saturation);
      return Math.clamp(rate, minRate, maxRate);
    }

    public static Priority getPriority(ReplicaRole role) {
      if (role.getGroup().getQuorumAtRisk()) {
        return QUORUM;
      }
      return role.isCandidate() && !role.getGroup().getUrgent() ? BACKGROUND : VACANCY;
    }
  }

  private final LoadMonitor load;

  private final double[] chunkCredits = new double[Priority.values().length];
  private final long[] refillTicks = new long[Priority.values().length];
  private long tickCount = 1;
  private long downloadCount;
  private long chunkCount;

  /** The best rank that has recently received a chunk, and the last tick of its precedence. */
  private long leadingRank;

  private long lastLeadingTick;

  TransferPacer(LoadMonitor load) {
    this.load = load;
  }

  public void handleTick() {
    tickCount++;
  }

  /**
   * Returns the {@code download} argument of the other methods, whose lower values have precedence
   * within a priority. An {@code advanced} download comes first, then each group's first candidate
   * for each missing member, and then the older download.
   */
  public static long computePrecedence(ReplicaRole role, long downloadNumber, boolean advanced) {
    if (advanced) {
      return downloadNumber;
    }
    View view = role.getGroup().getView();
    long earlierCount =
        role.getGroup().getCandidatesList().stream()
            .takeWhile(candidate -> candidate.getReplicaId() != role.getReplicaId())
            .count();
    int neededCount =
        role.getGroup().getQuorumAtRisk() ? Views.getQuorum(view) : view.getReplicaCount();
    long index = 1 + earlierCount / Math.max(1, neededCount - view.getMembersCount());
    return (index << Integer.SIZE) + downloadNumber;
  }

  /** Returns a new download's number. */
  public long registerDownload() {
    return downloadCount++;
  }

  /** Returns whether a download may request another chunk in this tick. */
  public boolean hasCapacity(Priority priority, long download) {
    if (isOutranked(priority, download)) {
      return false;
    }
    refillCredit(priority);
    return chunkCredits[priority.ordinal()] >= 1;
  }

  public void recordRequest(Priority priority) {
    chunkCredits[priority.ordinal()] = Math.max(0, chunkCredits[priority.ordinal()] - 1);
  }

  /** Returns the number of chunks that the host's downloads have received. */
  public long getChunkCount() {
    return chunkCount;
  }

  public void recordChunk(Priority priority, long download) {
    chunkCount++;
    if (!isOutranked(priority, download)) {
      leadingRank = computeRank(priority, download);
      lastLeadingTick =
          Math.min(
              Math.max(tickCount, lastLeadingTick) + PRECEDENCE_TICKS_PER_CHUNK,
              tickCount + MAX_PRECEDENCE_TICKS);
    }
  }

  public void recordCompletion() {
    lastLeadingTick = 0;
  }

  /** Downloads that shared the host equally would all finish as late as the last one does. */
  public boolean isOutranked(Priority priority, long download) {
    return tickCount <= lastLeadingTick && computeRank(priority, download) > leadingRank;
  }

  private static long computeRank(Priority priority, long download) {
    return ((long) priority.ordinal() << (Integer.SIZE + Short.SIZE)) + download;
  }

  private void refillCredit(Priority priority) {
    int index = priority.ordinal();
    if (refillTicks[index] < tickCount) {
      // The average reacts too late to a download's first chunks.
      double latestSaturation = (double) load.getDelayMs() / LoadMonitor.SATURATED_DELAY_MS;
      double rate = priority.computeRate(Math.max(load.getSaturation(), latestSaturation));
      double credit = chunkCredits[index] + rate * (tickCount - refillTicks[index]);
      chunkCredits[index] = Math.min(credit, Math.ceil(rate) + 0.5);
      refillTicks[index] = tickCount;
    }
  }
}
