package io.cordon.replica.transfer;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.TransferPacer.Priority;
import io.cordon.replica.probe.ProbedCopy;
import io.cordon.replica.proto.HistoryRequest;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Fetches the entries and ordered batches that one copy lacks. Each request goes to the peer that
 * last helped and to the next in rotation. For each tick without progress, two more are asked for
 * its first batch. A batch that no peer supplies is named in the log, which abandons it if its
 * voters are excluded.
 */
public final class HistoryFetcher {
  public static final int MAX_DIGESTS_PER_REQUEST = 256;

  /** The sequence of a query for missing entries, which no witness or endorser uses. */
  public static final long QUERY_SEQUENCE = -2;

  private static final long RETRY_MS = 100;
  private static final long MAX_RETRY_MS = 1_000;
  private static final long CLAIM_DELAY_MS = 700;
  private static final int SMALL_WINDOW_KIB = 256;
  private static final int FULL_REQUEST_COUNT = 2;

  private static final long STALLED_REQUEST_INTERVAL_MS = 250;
  private static final long BUSY_DELAY_MS = 150;

  /** The outstanding request for one batch. */
  private static final class Attempt {
    int count;
    long retryAtMs;
    long claimAtMs;
  }

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final BatchStore batches;
  private final LongConsumer claimMissing;
  private final Map<ByteString, Attempt> attempts = new HashMap<>();
  private int preferredHost = -1;
  private int rotation;
  private int gapAttemptCount;
  private long gapRetryAtMs = Long.MIN_VALUE;
  private int stalledTicks;
  private int missingTicks;
  private long lastSelectedHeight;
  private long requestTimeMs;
  private long firstMissingHeight = Long.MAX_VALUE;

  public HistoryFetcher(
      ReplicaContext context,
      ReplicaRole role,
      OrderLog order,
      BatchStore batches,
      LongConsumer claimMissing) {
    this.claimMissing = claimMissing;
    this.context = context;
    this.role = role;
    this.order = order;
    this.batches = batches;
    rotation = context.localHost;
  }

  public void recordEntriesFrom(int host) {
    preferredHost = host;
    gapAttemptCount = 0;
    gapRetryAtMs = Long.MIN_VALUE;
    resetStall();
  }

  /** Call it when the copy gets an id, because sources then serve what they have refused. */
  public void restartRequests() {
    attempts.clear();
    recordEntriesFrom(preferredHost);
  }

  public void resetStall() {
    stalledTicks = 0;
  }

  public void recordBatchFrom(int host) {
    preferredHost = host;
    context.metrics.fetchedBatches.accept(1);
  }

  public void handleTick() {
    long height = findFirstMissingHeight();
    stalledTicks = height != Long.MAX_VALUE && height == firstMissingHeight ? stalledTicks + 1 : 0;
    missingTicks = height == Long.MAX_VALUE ? 0 : missingTicks + 1;
    firstMissingHeight = height;
    if (height == Long.MAX_VALUE) {
      attempts.clear();
    }
    requestMissing();
  }

  /** Returns the lowest height that lacked its entry or batch at the last tick. */
  public long getFirstMissingHeight() {
    return firstMissingHeight;
  }

  /** Returns for how long the first missing item has been the same. */
  public long getStalledMs() {
    return stalledTicks * ReplicaContext.TICK_MS;
  }

  /** Returns for how long some item has been missing at every tick. */
  public long getMissingMs() {
    return missingTicks * ReplicaContext.TICK_MS;
  }

  /** See {@link ProbedCopy#selectMissingHeights}. */
  public List<Long> selectMissingHeights() {
    List<Long> heights = new ArrayList<>();
    int totalKib = 0;
    for (long height : batches.getMissingHeights().values()) {
      if (heights.isEmpty() || height > lastSelectedHeight) {
        totalKib += order.getPosition(height).entry.getBatchKib();
        if (totalKib > ProbedCopy.MAX_GAP_KIB || heights.size() == ProbedCopy.MAX_GAP_HEIGHTS) {
          lastSelectedHeight = heights.getLast();
          return heights;
        }
        heights.add(height);
      }
    }
    lastSelectedHeight = 0;
    return heights;
  }

  public void requestMissing() {

    OrderLog.Gap gap = order.findGap();
    if ((gap == null && batches.getMissingHeights().isEmpty())
        || !isRequestDue()
        || !context.environment.getLogStorage().isWritable()) {
      return;
    }
    HistoryRequest.Builder request = HistoryRequest.newBuilder().setShard(role.getShard());
    if (gap != null && context.getNowMs() >= gapRetryAtMs) {
      gapRetryAtMs = getRetryTimeMs(gapAttemptCount++);
      request.setFirstHeight(gap.firstHeight()).setLastHeight(gap.lastHeight());
      queryValidator(gap);
    }
    addDueBatches(request);
    if (request.getLastHeight() > 0 || request.getBatchDigestsCount() > 0) {
      requestTimeMs = context.getNowMs();
      sendRequest(request);
    }
  }

  /**
   * A busy host reads its feed before its groups' links, so most batches that it lacks are in its
   * sockets. Fetching them as well would saturate it.
   */
  private boolean isRequestDue() {
    long elapsedMs = context.getNowMs() - requestTimeMs;
    // A retired copy gets no proposals, and would otherwise send requests for every height.
    if (!role.isMember()
        && !role.isCandidate()
        && role.hasGroup()
        && Views.hasQuorum(role.getGroup().getView())) {
      return elapsedMs >= MAX_RETRY_MS;
    }
    if (getStalledMs() > STALLED_REQUEST_INTERVAL_MS) {
      return elapsedMs >= STALLED_REQUEST_INTERVAL_MS;
    }
    return !context.load.isBusy()
        || (!context.load.isSaturated()
            && getMissingMs() >= BUSY_DELAY_MS
            && elapsedMs >= BUSY_DELAY_MS);
  }

  /** The last holder can lack any unsettled entry, if it was down or has lost its feed. */
  private void queryValidator(OrderLog.Gap gap) {
    if (getStalledMs() > STALLED_REQUEST_INTERVAL_MS
        && !Views.hasQuorum(role.getGroup().getView())
        && gap.lastHeight() > role.getGroup().getSettledHeight()) {
      OrderQuery.Builder query = OrderQuery.newBuilder().setSequence(QUERY_SEQUENCE);
      query.addShardsBuilder().setShard(role.getShard()).setKnownHeight(gap.firstHeight() - 1);
      context.outputs.sendOrderQuery(query.build());
    }
  }

  private long findFirstMissingHeight() {
    if (!batches.getMissingHeights().isEmpty()) {
      return batches.getMissingHeights().values().iterator().next();
    }
    return order.findGap() instanceof OrderLog.Gap gap ? gap.firstHeight() : Long.MAX_VALUE;
  }

  private void addDueBatches(HistoryRequest.Builder request) {
    long nowMs = context.getNowMs();
    attempts.keySet().removeIf(digest -> !batches.isMissing(digest));
    int totalKib = 0;
    int index = 0;
    for (Map.Entry<ByteString, Long> missing : batches.getMissingHeights().entrySet()) {
      if (index++ == MAX_DIGESTS_PER_REQUEST
          || (totalKib >= SMALL_WINDOW_KIB
              && (context.load.isSaturated() || isBackgroundReplay()))) {
        return;
      }
      totalKib += order.getPosition(missing.getValue()).entry.getBatchKib();
      Attempt attempt = attempts.computeIfAbsent(missing.getKey(), digest -> new Attempt());
      if (attempt.count == 0) {
        attempt.claimAtMs = nowMs + context.feed.getRepeatIntervalMs(CLAIM_DELAY_MS);
      } else if (nowMs < attempt.retryAtMs) {
        continue;
      }
      attempt.retryAtMs = getRetryTimeMs(attempt.count++);
      request.addBatchDigests(missing.getKey());
      if (nowMs >= attempt.claimAtMs && index == 1 && (role.isMember() || role.isCandidate())) {
        attempt.claimAtMs = nowMs + context.feed.getRepeatIntervalMs(CLAIM_DELAY_MS);
        claimMissing.accept(missing.getValue());
      }
    }
  }

  /** A source reads each reply from its disk between its own requests. */
  private boolean isBackgroundReplay() {
    return role.isCandidate() && !role.isHolder() && !Priority.getPriority(role).fillsVacancy();
  }

  private long getRetryTimeMs(int attemptCount) {
    long delayMs = context.load.isSaturated() ? MAX_RETRY_MS : RETRY_MS * (1 + attemptCount / 2);
    return context.getNowMs() + Math.min(MAX_RETRY_MS, delayMs);
  }

  private void sendRequest(HistoryRequest.Builder request) {
    List<Integer> sources = role.listSourceHosts(context.localHost);
    Set<Integer> targets = new LinkedHashSet<>();
    if (sources.contains(preferredHost)) {
      targets.add(preferredHost);
    }
    if (stalledTicks > 0) {
      // A retired copy of this host can be the only holder.
      targets.add(context.localHost);
    }
    for (int i = 0; i < sources.size() && targets.size() < 2L * (1 + stalledTicks); i++) {
      targets.add(sources.get(Math.floorMod(rotation++, sources.size())));
    }
    int requestCount = 0;
    for (int host : targets) {
      if (host != context.localHost
          && ++requestCount > FULL_REQUEST_COUNT
          && request.getBatchDigestsCount() > 1) {
        // One batch suffices to find a peer that helps.
        ByteString firstDigest = request.getBatchDigests(0);
        request.clearBatchDigests().addBatchDigests(firstDigest);
      }
      context.outbox.sendTransfer(host, TransferMessage.newBuilder().addHistoryRequests(request));
    }
  }
}
