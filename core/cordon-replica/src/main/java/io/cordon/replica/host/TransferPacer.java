package io.cordon.replica.host;

import io.cordon.execution.StateChunk;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.View;
import io.cordon.replica.store.ReplicaRole;

/**
 * Makes the host's downloads yield to its requests, and to more urgent or older downloads. Those
 * that fill no vacancy share a rate that follows the idle time.
 */
public final class TransferPacer {
  /** In chunks a second, at both ends: 2.6 MB/s, which moves 1.5 GB in ten minutes. */
  public static final double MIN_BACKGROUND_RATE = 5;

  /** 42 MB/s, a third of a gigabit link. */
  public static final double MAX_BACKGROUND_RATE = 80;

  /** A chunk costs a one-core receiver 13 ms, so the rate settles at a third of the idle time. */
  private static final double RATE_PER_IDLE_PROCESSOR = 40;

  // In chunks a tick. With 512 KiB chunks, one a tick is 10 MB/s.
  private static final double MIN_VACANCY_RATE = 2;
  private static final double HALF_SATURATED_VACANCY_RATE = 6;

  private static final double TICKS_PER_SECOND = 1000.0 / ReplicaContext.TICK_MS;

  /** The saturation for a delay of about 1 ms, which is the clock's resolution. */
  private static final double MIN_SATURATION = 0.03;

  /** Each chunk extends a download's precedence by this much, so a trickle delays no other. */
  private static final int PRECEDENCE_TICKS_PER_CHUNK = 5;

  /** Saturated hosts exchange chunks in bursts, with gaps of up to this length. */
  private static final int MAX_PRECEDENCE_TICKS = 20;

  /** Why a state is downloaded, the most urgent reason first. */
  public enum Priority {
    QUORUM,
    VACANCY,
    /** A learner of a shard that has few copies, or expects a vacancy. */
    URGENT_LEARNER,
    /** Another learner, or a move to a better-ranked domain. */
    BACKGROUND;

    /** Only such a transfer may delay requests. */
    public boolean fillsVacancy() {
      return this == QUORUM || this == VACANCY;
    }

    public static Priority getPriority(ReplicaRole role) {
      return role.isCandidate() || role.getGroup().getQuorumAtRisk()
          ? getCandidatePriority(role.getGroup(), role.getReplicaId())
          : VACANCY;
    }

    public static Priority getCandidatePriority(Group group, long replicaId) {
      if (group.getQuorumAtRisk()) {
        return QUORUM;
      }
      if (!group.getUrgent()) {
        return BACKGROUND;
      }
      return group.getSpareReplicaIdsList().contains(replicaId) ? URGENT_LEARNER : VACANCY;
    }
  }

  /** The chunks that downloads may request, as of a tick. */
  private static final class Credit {
    double chunkCount;
    long tick;
  }

  private final LoadMonitor load;

  private final Credit vacancyCredit = new Credit();
  private final Credit backgroundCredit = new Credit();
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
    return refillCredit(priority).chunkCount >= 1;
  }

  public void recordRequest(Priority priority) {
    Credit credit = getCredit(priority);
    credit.chunkCount = Math.max(0, credit.chunkCount - 1);
  }

  /** Returns the credit that a refusal or a small reply has not used. */
  public void recordReply(Priority priority, long byteCount) {
    getCredit(priority).chunkCount += Math.max(0, 1 - (double) byteCount / StateChunk.SPAN_BYTES);
  }

  /** Returns the part of the time for which a learner may replay its backlog. */
  public double getReplayShare() {
    return Math.min(1, load.getSpareProcessorCount() / 2);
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

  private Credit getCredit(Priority priority) {
    return priority.fillsVacancy() ? vacancyCredit : backgroundCredit;
  }

  private Credit refillCredit(Priority priority) {
    Credit credit = getCredit(priority);
    if (credit.tick < tickCount) {
      double rate = priority.fillsVacancy() ? computeVacancyRate() : computeBackgroundRate();
      credit.chunkCount =
          Math.min(credit.chunkCount + rate * (tickCount - credit.tick), Math.ceil(rate) + 0.5);
      credit.tick = tickCount;
    }
    return credit;
  }

  /** The rate reaches its minimum before the host is saturated and limits its requests. */
  private double computeVacancyRate() {
    // The average reacts too late to a download's first chunks.
    double latestSaturation = (double) load.getDelayMs() / LoadMonitor.SATURATED_DELAY_MS;
    double saturation = Math.max(load.getSaturation(), latestSaturation);
    return Math.max(
        MIN_VACANCY_RATE,
        HALF_SATURATED_VACANCY_RATE * (1 - saturation) / Math.max(MIN_SATURATION, saturation));
  }

  private double computeBackgroundRate() {
    double rate = RATE_PER_IDLE_PROCESSOR * load.getSpareProcessorCount();
    return Math.clamp(rate, MIN_BACKGROUND_RATE, MAX_BACKGROUND_RATE) / TICKS_PER_SECOND;
  }
}
