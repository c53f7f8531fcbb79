package io.cordon.replica;

import io.cordon.protocol.Views;
import io.cordon.protocol.runtime.Environment;
import java.util.Arrays;

/**
 * Makes the host's downloads yield to its requests, and to more urgent downloads. The load is
 * measured as the time that an empty task needs to pass through the worker threads and the event
 * loop, which no peer can inflate by withholding data.
 */
final class TransferPacer {
  static final long BUSY_DELAY_MS = 40;
  static final long OVERLOAD_DELAY_MS = 200;

  // With 512 KiB chunks, one chunk a tick is 10 MB/s.
  private static final int BUSY_URGENT_CHUNKS_PER_TICK = 8;
  private static final int OVERLOAD_URGENT_CHUNKS_PER_TICK = 2;
  private static final int IDLE_BACKGROUND_CHUNKS_PER_TICK = 2;
  private static final int TICKS_PER_YIELDED_CHUNK = 4;

  /** A download that has received nothing for longer, as under a stall, holds up no other. */
  private static final int PRECEDENCE_TICKS = 2;

  /** Why a state is downloaded, the most urgent reason first. */
  enum Priority {
    QUORUM,
    VACANCY,
    /** A spare, or a move to a better-ranked domain. */
    BACKGROUND;

    static Priority getPriority(ReplicaRole role) {
      if (role.hasGroup() && !Views.hasQuorum(role.getGroup().getView())) {
        return QUORUM;
      }
      return role.isCandidate() && !role.getGroup().getUrgent() ? BACKGROUND : VACANCY;
    }
  }

  private final Environment environment;

  /** For each priority, the last tick in which it yields to a more urgent download. */
  private final long[] lastYieldTicks = new long[Priority.values().length];

  private final int[] chunkCounts = new int[Priority.values().length];
  private long delayMs;
  private long probeStartMs;
  private boolean probing;
  private long tickCount = 1;

  TransferPacer(Environment environment) {
    this.environment = environment;
  }

  void handleTick() {
    tickCount++;
    if (probing) {
      delayMs = Math.max(delayMs, environment.getMonotonicTimeMs() - probeStartMs);
    } else if (Arrays.stream(chunkCounts).sum() > 0 || delayMs >= BUSY_DELAY_MS) {
      probing = true;
      probeStartMs = environment.getMonotonicTimeMs();
      environment.compute(() -> true, _ -> finishProbe());
    }
    Arrays.fill(chunkCounts, 0);
  }

  /** Returns whether a download may request another chunk in this tick. */
  boolean hasCapacity(Priority priority) {
    return chunkCounts[priority.ordinal()] < getChunkLimit(priority);
  }

  void recordRequest(Priority priority) {
    chunkCounts[priority.ordinal()]++;
  }

  void recordChunk(Priority priority) {
    Arrays.fill(
        lastYieldTicks,
        priority.ordinal() + 1,
        lastYieldTicks.length,
        tickCount + PRECEDENCE_TICKS);
  }

  /** A download that yields still advances, so that its sources keep the checkpoint. */
  private int getChunkLimit(Priority priority) {
    boolean background = priority == Priority.BACKGROUND;
    if (tickCount <= lastYieldTicks[priority.ordinal()]
        || (background && delayMs >= OVERLOAD_DELAY_MS)) {
      return tickCount % TICKS_PER_YIELDED_CHUNK == 0 ? 1 : 0;
    } else if (delayMs >= OVERLOAD_DELAY_MS) {
      return OVERLOAD_URGENT_CHUNKS_PER_TICK;
    } else if (delayMs >= BUSY_DELAY_MS) {
      return background ? 1 : BUSY_URGENT_CHUNKS_PER_TICK;
    }
    return background ? IDLE_BACKGROUND_CHUNKS_PER_TICK : Integer.MAX_VALUE;
  }

  private void finishProbe() {
    probing = false;
    delayMs = environment.getMonotonicTimeMs() - probeStartMs;
  }
}
