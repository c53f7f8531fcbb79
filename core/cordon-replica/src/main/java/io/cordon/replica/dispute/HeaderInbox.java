package io.cordon.replica.dispute;

import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.endorsement.EndorsementRequester;
import io.cordon.replica.endorsement.LearnerComplainant;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.AnswerClock;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.Proposer;
import io.cordon.replica.ordering.SignatureCollector;
import io.cordon.replica.store.OrderLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares other replicas' headers with one copy's own. A header for a height that the copy has not
 * reached waits, within a quota for its source.
 */
public final class HeaderInbox {

  private static final int MAX_WAITING_PER_SOURCE = 256;

  private static final long MAX_WAIT_MS = 10_000;

  private record WaitingHeader(int source, SignedHeader header, long receivedAtMs) {}

  private final ReplicaContext context;
  private final OrderLog order;
  private final ExecutionPipeline execution;
  private final Proposer proposer;
  private final HeaderDisputes disputes;
  private final LearnerComplainant complainant;
  private final TreeMap<Long, List<WaitingHeader>> waitingHeaders = new TreeMap<>();
  private final Map<Integer, Integer> waitingCounts = new HashMap<>();

  public HeaderInbox(
      ReplicaContext context,
      OrderLog order,
      ExecutionPipeline execution,
      Proposer proposer,
      HeaderDisputes disputes,
      EndorsementRequester endorsements) {
    this.context = context;
    this.order = order;
    this.execution = execution;
    this.proposer = proposer;
    this.disputes = disputes;
    complainant = endorsements.complainant;
  }

  public void acceptHeader(int source, SignedHeader header) {

    long height = header.getHeader().getHeight();
    if (height <= getComparableHeight()) {
      compareHeader(source, header);
      return;
    }

    if (waitingCounts.getOrDefault(source, 0) < MAX_WAITING_PER_SOURCE) {
      waitingCounts.merge(source, 1, Integer::sum);
      waitingHeaders
          .computeIfAbsent(height, _ -> new ArrayList<>())
          .add(new WaitingHeader(source, header, context.getNowMs()));
    }
  }

  public void compareWaitingHeaders() {
    while (!waitingHeaders.isEmpty() && waitingHeaders.firstKey() <= getComparableHeight()) {
      for (WaitingHeader waiting : waitingHeaders.pollFirstEntry().getValue()) {
        releaseQuota(waiting);
        compareHeader(waiting.source(), waiting.header());
      }
    }
  }

  /** Drops the headers for heights that were not ordered in time. */
  public void expireHeaders() {
    var unordered = waitingHeaders.tailMap(order.getOrderedHeight(), false).values().iterator();
    while (unordered.hasNext()) {
      List<WaitingHeader> headers = unordered.next();
      if (context.getNowMs() - headers.getFirst().receivedAtMs() > MAX_WAIT_MS) {
        headers.forEach(this::releaseQuota);
        unordered.remove();
      }
    }
  }

  public int getWaitingCount() {
    return waitingCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  private long getComparableHeight() {
    return Math.min(execution.getExecutedHeight(), order.getConfirmedHeight());
  }

  private void releaseQuota(WaitingHeader waiting) {
    waitingCounts.computeIfPresent(
        waiting.source(), (source, count) -> count == 1 ? null : count - 1);
  }

  private void compareHeader(int source, SignedHeader header) {
    long height = header.getHeader().getHeight();
    if (!(order.findHeader(height) instanceof ResultHeader own)) {
      return;
    }

    if (!own.equals(header.getHeader())) {
      disputes.reportHeader(source, header);
      return;
    }
    if (order.findPosition(execution.getExecutedHeight()) instanceof OrderLog.Position latest
        && latest.entry.getLogTimeMs() - order.getPosition(height).entry.getLogTimeMs()
            <= AnswerClock.MAX_HOLDER_DELAY_MS
        && source == header.getSignature().getHost()) {
      context.slowSigners.recordTimely(source);
    }
    complainant.acceptHeader(source, header);
    if (proposer.findCollector(order.getPosition(height).entry)
        instanceof SignatureCollector collector) {
      collector.addUnverified(header, source);
    }
  }
}
