package io.cordon.testkit.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.Outcome;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a trace: preload, timed requests, and a read-back of what was written. */
public final class LoadRunner {
  /** A request with no receipt this long after its scheduled time has failed. */
  public static final long TIMEOUT_MS = 5_000;

  private static final long PRELOAD_STALL_TIMEOUT_MS = 60_000;
  private static final long READ_BACK_STALL_TIMEOUT_MS = 12_000;

  private final RequestSender sender;
  private final HistoryWriter history;
  private final int objectCount;
  private final List<PreparedRequest> preload;
  private final List<PreparedRequest> timed;

  /**
   * The outcome of the read-back.
   *
   * @param unreadObjects objects with a selected prescription that could not be read
   */
  public record ReadBack(
      int written, int selected, int certified, SortedSet<Integer> unreadObjects) {}

  public LoadRunner(
      RequestSender sender,
      HistoryWriter history,
      List<TraceRequest> trace,
      int objectCount,
      Shard shard) {
    this.sender = sender;
    this.history = history;
    this.objectCount = objectCount;
    List<PreparedRequest> owned =
        PreparedRequest.prepareAll(trace, objectCount).stream().filter(shard::ownsRequest).toList();
    this.preload = owned.stream().filter(request -> request.line().isPreload()).toList();
    this.timed = owned.stream().filter(request -> !request.line().isPreload()).toList();
  }

  public int getPreloadCount() {
    return preload.size();
  }

  public int getTimedCount() {
    return timed.size();
  }

  /** Sends the lines of each negative {@code at_ms}, and waits for them before the next value. */
  public void runPreload() throws IOException, InterruptedException {
    Map<Double, List<PreparedRequest>> stages =
        preload.stream()
            .collect(
                Collectors.groupingBy(
                    request -> request.line().atMs(), TreeMap::new, Collectors.toList()));
    ClosedLoop loop =
        new ClosedLoop(sender, history, HistoryWriter.Phase.PRELOAD, PRELOAD_STALL_TIMEOUT_MS);
    for (List<PreparedRequest> stage : stages.values()) {
      int failedCount = loop.sendAll(stage).size();
      if (failedCount > 0) {
        throw new IOException(
            "the preload stalled with %d requests left; last failure: %s"
                .formatted(failedCount, loop.getLastFailure()));
      }
    }
  }

  /**
   * Sends each request at its scheduled time, whatever is outstanding, and waits for all outcomes.
   * Signing and verification run on the client's threads, so one thread keeps the schedule. A
   * request that is due while {@code maxOutstanding} have no outcome is skipped. Above the
   * cluster's capacity, that is a closed loop with so many clients.
   *
   * @return the longest delay of a send behind its schedule, in milliseconds
   */
  public double runTimed(long startNs, int maxOutstanding) throws InterruptedException {
    Semaphore permits = new Semaphore(maxOutstanding);
    long maxLagNs = 0;
    for (PreparedRequest request : timed) {
      long scheduledNs = HistoryClock.addMillis(startNs, request.line().atMs());
      HistoryClock.sleepUntil(scheduledNs);
      if (!permits.tryAcquire()) {
        continue;
      }
      long lagNs = HistoryClock.getTimeNs() - scheduledNs;
      maxLagNs = Math.max(maxLagNs, lagNs);
      long timeoutMs = TIMEOUT_MS - lagNs / HistoryClock.NANOS_PER_MILLI;
      CompletableFuture<Outcome> future =
          timeoutMs > 0
              ? sender.sendRequest(
                  request.line().pharmacy(), request.object(), request.payload(), timeoutMs)
              : CompletableFuture.completedFuture(
                  new Outcome.Refused(
                      Outcome.RefusalCause.CLIENT_UNAVAILABLE,
                      "the load generator fell behind by more than the timeout"));
      var _ =
          future.thenAccept(
              outcome -> {
                history.recordRequest(
                    request.line(), HistoryWriter.Phase.TIMED, scheduledNs, outcome);
                permits.release();
              });
    }
    permits.acquire(maxOutstanding);
    return (double) maxLagNs / HistoryClock.NANOS_PER_MILLI;
  }

  /**
   * Reads up to {@code limit} written prescriptions, those written last first.
   *
   * @param rate reads a second, of which the cluster must serve about half or the read-back fails;
   *     null for as many as a fixed concurrency gives
   */
  public ReadBack runReadBack(int limit, @Nullable Double rate) throws InterruptedException {
    Map<String, Integer> writers = new LinkedHashMap<>();
    for (List<PreparedRequest> requests : List.of(timed.reversed(), preload.reversed())) {
      for (PreparedRequest request : requests) {
        Map<String, Object> fields = Json.parseObject(request.line().json());
        if (fields.get("prescription_id") instanceof String id
            && !"get".equalsIgnoreCase(String.valueOf(fields.get("op")))) {
          writers.putIfAbsent(id, request.line().pharmacy());
        }
      }
    }
    List<TraceRequest> reads =
        writers.entrySet().stream()
            .limit(limit)
            .map(entry -> createRead(entry.getKey(), entry.getValue()))
            .toList();
    List<PreparedRequest> prepared = PreparedRequest.prepareAll(reads, objectCount);
    ClosedLoop loop =
        new ClosedLoop(sender, history, HistoryWriter.Phase.READ_BACK, READ_BACK_STALL_TIMEOUT_MS);
    if (rate != null) {
      loop.setRate(rate);
      loop.setTimeoutMs(2 * 1000.0 * prepared.size() / rate + READ_BACK_STALL_TIMEOUT_MS);
    }
    List<PreparedRequest> unread = loop.sendAll(prepared);
    return new ReadBack(
        writers.size(),
        reads.size(),
        reads.size() - unread.size(),
        unread.stream()
            .map(PreparedRequest::object)
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  private static TraceRequest createRead(String prescriptionId, int pharmacy) {
    ObjectNode line =
        Json.MAPPER
            .createObjectNode()
            .put("at_ms", -1)
            .put("pharmacy", pharmacy)
            .put("op", "get")
            .put("prescription_id", prescriptionId);
    return new TraceRequest(-1, pharmacy, Json.formatLine(line));
  }
}
