package io.cordon.node;

import io.cordon.node.proto.FeedMessage;
import io.cordon.node.proto.FeedPage;
import io.cordon.node.proto.Heartbeat;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Streams cluster updates from a validator to the hosts of its domain. Every standby keeps the
 * recent updates and the hosts' positions, so a successor continues the stream without a gap.
 */
final class FeedPublisher {

  /** A host without new entries still learns the log time this often. */
  private static final long TIME_UPDATE_INTERVAL_MS = 100;

  /** Pages to a host that sends no heartbeat would only fill its connection's queue. */
  private static final long HEARTBEAT_TIMEOUT_MS = 3_000;

  private final Environment environment;
  private final Supplier<ClusterUpdate> fullUpdateSupplier;

  private final Supplier<FeedPage.Builder> pageFactory;
  private final FeedBacklog backlog = new FeedBacklog();

  /** The updates of the backlog that the next flush sends, or that the current one has decoded. */
  private final Map<Long, ClusterUpdate> decodedUpdates = new HashMap<>();

  private final Map<Integer, FeedCursor> cursors = new TreeMap<>();

  private List<Integer> missingDomains = List.of();
  private long commitIndex;
  private boolean validator;
  private long term;
  private boolean flushScheduled;

  FeedPublisher(
      Environment environment,
      Supplier<ClusterUpdate> fullUpdateSupplier,
      Supplier<FeedPage.Builder> pageFactory) {
    this.pageFactory = pageFactory;
    this.environment = environment;
    this.fullUpdateSupplier = fullUpdateSupplier;
  }

  /** Sets the role and starts a new term, which makes every host repeat its submissions. */
  void startTerm(boolean isValidator) {
    validator = isValidator;
    term = environment.getRandom().nextLong();
    scheduleFlush();
  }

  void setMissingDomains(List<Integer> domains) {
    missingDomains = domains;
  }

  void publishUpdate(ClusterUpdate update) {
    commitIndex = update.getCommitIndex();
    backlog.addUpdate(update);
    if (validator) {
      decodedUpdates.put(commitIndex, update);
      decodedUpdates.keySet().removeIf(index -> !backlog.hasUpdate(index));
    }
    scheduleFlush();
  }

  /**
   * Reports that the state jumped to {@code restoredIndex}, so earlier hosts need a full update.
   */
  void restartAt(long restoredIndex) {
    commitIndex = restoredIndex;
    backlog.clear();

    scheduleFlush();
  }

  void onHeartbeat(int host, Heartbeat heartbeat) {
    boolean known = cursors.containsKey(host);
    FeedCursor cursor = cursors.computeIfAbsent(host, FeedCursor::new);
    cursor.applyHeartbeat(heartbeat, environment.getMonotonicTimeMs());
    if (!known || !validator || heartbeat.getResend()) {
      cursor.rewindTo(heartbeat.getCommitIndex());
    }
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (validator && !flushScheduled) {
      flushScheduled = true;
      environment.defer(this::flushPages);
    }
  }

  private void flushPages() {
    flushScheduled = false;
    long nowMs = environment.getMonotonicTimeMs();
    for (FeedCursor cursor : cursors.values()) {
      if (validator && nowMs - cursor.lastHeartbeatMs < HEARTBEAT_TIMEOUT_MS) {
        sendPage(cursor, nowMs);
      }
    }
    decodedUpdates.clear();
  }

  private void sendPage(FeedCursor cursor, long nowMs) {
    FeedPage.Builder page =
        pageFactory.get().setTerm(term).setPreviousCommitIndex(cursor.sentIndex);
    long idleMs = nowMs - cursor.lastPageMs;
    addUpdates(page, cursor, nowMs);
    // An empty page names the validator and reveals a lost page while the log is stalled.
    if (page.getUpdatesCount() > 0 || idleMs >= FeedSubscriber.HEARTBEAT_INTERVAL_MS) {
      cursor.lastPageMs = nowMs;
      page.addAllMissingDomains(missingDomains);
      if (page.getHistoryProof().getCommitIndex() > cursor.proofIndex) {
        cursor.proofIndex = page.getHistoryProof().getCommitIndex();
      } else {
        page.clearHistoryProof();
      }
      environment
          .getNetwork()
          .send(
              cursor.host,
              Channel.FEED,
              FeedMessage.newBuilder().setPage(page).build().toByteString());
    }
  }

  private void addUpdates(FeedPage.Builder page, FeedCursor cursor, long nowMs) {
    if (cursor.scannedIndex >= commitIndex) {
      return;
    }
    boolean timeUpdateDue = nowMs - cursor.lastUpdateMs >= TIME_UPDATE_INTERVAL_MS;
    Iterable<ClusterUpdate> updates =
        backlog.hasUpdate(cursor.scannedIndex + 1)
            ? decodeUpdatesAfter(cursor.scannedIndex)
            : List.of(fullUpdateSupplier.get());
    for (ClusterUpdate update : updates) {
      ClusterUpdate filtered = cursor.filterUpdate(update);
      boolean last = update.getCommitIndex() == commitIndex;
      if (hasContent(filtered) || (last && timeUpdateDue)) {
        page.addUpdates(filtered);
        cursor.sentIndex = update.getCommitIndex();
        cursor.lastUpdateMs = nowMs;
      }
    }
    cursor.scannedIndex = commitIndex;
  }

  private List<ClusterUpdate> decodeUpdatesAfter(long index) {
    List<ClusterUpdate> updates = new ArrayList<>();
    for (long next = index + 1; backlog.hasUpdate(next); next++) {
      updates.add(decodedUpdates.computeIfAbsent(next, backlog::decodeUpdate));
    }
    return updates;
  }

  private static boolean hasContent(ClusterUpdate update) {
    return update.getGroupsCount() > 0
        || update.hasMembership()
        || update.hasGlobalState()
        || update.getConfigsCount() > 0;
  }
}
