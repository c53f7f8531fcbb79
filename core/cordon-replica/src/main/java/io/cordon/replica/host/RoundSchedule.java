package io.cordon.replica.host;

import io.cordon.replica.store.BatchStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Times a busy host's proposals and syncs by its submissions, which leave just before each block.
 * Work that is done earlier in the round reaches no earlier block, and is shared by fewer requests.
 */
public final class RoundSchedule {
  /** The time for a batch to reach the other members and be stored there. */
  private static final long MAX_PROPOSAL_LEAD_MS = 40;

  private static final int ROUNDS_PER_PROPOSAL_LEAD = 2;
  private static final int BUSY_ROUNDS_PER_BUNDLE = 2;
  private static final int SATURATED_ROUNDS_PER_BUNDLE = 3;

  /** A proposer whose turn has begun sends this many further bundles in successive rounds. */
  private static final int BURST_BUNDLES = 6;

  private static final int LOADED_BUSY_PERCENT = 70;
  private static final long LOADED_BATCH_AGE_MS = 40;

  private static final long MIN_SYNC_LEAD_MS = 3;
  private static final double SYNC_SAMPLE_WEIGHT = 0.125;

  private final ReplicaContext context;
  private final TreeMap<Long, List<Runnable>> proposalsByTime = new TreeMap<>();
  private List<Runnable> waitingSyncs = new ArrayList<>();
  private long lastBundleMs = Long.MIN_VALUE / 2;

  /** When the bundles so far would have ended at the host's long-term rate. */
  private long pacedUntilMs = Long.MIN_VALUE / 2;

  private long lastSyncMs = Long.MIN_VALUE / 2;
  private double syncLatencyMs;

  RoundSchedule(ReplicaContext context) {
    this.context = context;
  }

  /** Returns how long the host holds its proposals back, so that they share a bundle. */
  public long getBackoffMs() {
    int roundCount = countRoundsPerBundle();
    if (roundCount == 1) {
      return 0;
    }
    long roundMs = getRoundMs();
    long remainingMs = pacedUntilMs - BURST_BUNDLES * roundCount * roundMs - context.getNowMs();
    if (remainingMs <= 0) {
      return 0;
    }
    long delayMs = getProposalDelayMs(lastBundleMs);
    return delayMs
        + Math.max(0, Math.floorDiv(remainingMs - delayMs + roundMs / 2, roundMs)) * roundMs;
  }

  /**
   * A bundle costs every copy two packets, and every standby a vote of each copy. A request waits
   * for half the interval between bundles but for five rounds, so it gains from fewer bundles as
   * soon as the validators' processors lengthen the rounds. See journal/rounds-with-learners.md.
   */
  private int countRoundsPerBundle() {
    long configuredMs = context.cluster.getParameters().getRoundIntervalMs();
    // A standby's own load includes the log.
    long excessMs =
        context.clusterState.getRoster().isStandby(context.localHost)
            ? 0
            : context.outputs.getMinBlockIntervalMs() - configuredMs;
    if (context.load.isSaturated() || excessMs >= configuredMs / 4 + 1) {
      return SATURATED_ROUNDS_PER_BUNDLE;
    }
    return context.load.isBusy() || excessMs > 0 ? BUSY_ROUNDS_PER_BUNDLE : 1;
  }

  public void recordProposal() {
    long nowMs = context.getNowMs();
    if (nowMs - lastBundleMs > getRoundMs() / 4) {
      long intervalMs = countRoundsPerBundle() * getRoundMs();
      // Full batches leave at any rate, and cause no debt.
      pacedUntilMs =
          Math.clamp(pacedUntilMs, nowMs, nowMs + BURST_BUNDLES * intervalMs) + intervalMs;
      lastBundleMs = nowMs;
    }
  }

  /** Returns the delay until the next proposal time that is half a round after the previous one. */
  public long getProposalDelayMs(long lastProposalMs) {
    long roundMs = getRoundMs();
    long leadMs = Math.min(MAX_PROPOSAL_LEAD_MS, roundMs / ROUNDS_PER_PROPOSAL_LEAD);
    long delayMs = Math.floorMod(context.outputs.getSubmissionDelayMs() - leadMs, roundMs);
    return context.getNowMs() + delayMs < lastProposalMs + roundMs / 2
        ? delayMs + roundMs
        : delayMs;
  }

  /**
   * Returns {@code delayMs}, plus whole rounds if the host has little idle time. The batch, whose
   * oldest call has waited {@code waitMs}, then takes most of a rotating proposer's slot.
   */
  public long extendForLoad(long delayMs, long waitMs) {
    long missingMs = LOADED_BATCH_AGE_MS - waitMs - delayMs;
    return missingMs <= 0 || context.load.getBusyPercent() < LOADED_BUSY_PERCENT
        ? delayMs
        : delayMs + Math.ceilDiv(missingMs, getRoundMs()) * getRoundMs();
  }

  /**
   * Proposals that are due within a quarter of a round run in one event, and so form one bundle.
   */
  public void scheduleProposal(long delayMs, Runnable proposal) {
    long dueMs = context.getNowMs() + delayMs;
    long toleranceMs = getRoundMs() / 4;
    Map.Entry<Long, List<Runnable>> scheduled = proposalsByTime.ceilingEntry(dueMs - toleranceMs);
    if (scheduled != null && scheduled.getKey() <= dueMs + toleranceMs) {
      scheduled.getValue().add(proposal);
      return;
    }
    List<Runnable> proposals = new ArrayList<>(List.of(proposal));
    proposalsByTime.put(dueMs, proposals);
    context.environment.schedule(
        delayMs,
        () -> {
          proposalsByTime.remove(dueMs);
          proposals.forEach(Runnable::run);
        });
  }

  /**
   * Runs {@code callback} once the writes of {@code batches} are durable. A sync after a pause, or
   * close to the submission, starts at once.
   */
  public void syncBeforeSubmission(BatchStore batches, Runnable callback) {
    waitingSyncs.add(() -> batches.syncWrites(callback));
    if (waitingSyncs.size() > 1) {
      return;
    }
    long leadMs = MIN_SYNC_LEAD_MS + (long) (2 * syncLatencyMs);
    long delayMs = context.outputs.getSubmissionDelayMs() - leadMs;
    if (delayMs <= 0 || context.getNowMs() - lastSyncMs > 2 * getRoundMs()) {
      startSyncs();
    } else {
      context.environment.schedule(Math.min(delayMs, getRoundMs()), this::startSyncs);
    }
  }

  private void startSyncs() {
    long startMs = context.getNowMs();
    lastSyncMs = startMs;
    List<Runnable> syncs = waitingSyncs;
    waitingSyncs = new ArrayList<>();
    syncs.forEach(Runnable::run);
    context.environment.getLogStorage().sync(() -> recordSync(context.getNowMs() - startMs));
  }

  private void recordSync(long latencyMs) {
    syncLatencyMs += SYNC_SAMPLE_WEIGHT * (Math.min(latencyMs, getRoundMs()) - syncLatencyMs);
  }

  private long getRoundMs() {
    return Math.max(1, context.feed.getRoundIntervalMs());
  }
}
