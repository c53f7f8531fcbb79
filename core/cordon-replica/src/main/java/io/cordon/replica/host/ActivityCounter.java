package io.cordon.replica.host;

import io.cordon.protocol.proto.OrderEntry;
import io.cordon.replica.proto.HostActivity;
import io.cordon.replica.proto.ObjectActivity;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts recently executed requests by object and client. The request path only appends a batch's
 * client ids, and a report does the counting. The window is in log time, so the copies of an object
 * agree, and a replay of old batches adds nothing.
 */
public final class ActivityCounter {
  public static final long WINDOW_MS = 10_000;
  public static final int MAX_REPORTED_CLIENTS = 64;

  /**
   * The window moves in these steps, and ends one step early so that all copies have executed it.
   */
  private static final long STEP_MS = 1_000;

  private static final int MAX_BYTES = 16 << 20;
  private static final int BATCH_OVERHEAD_BYTES = 64;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Batch(long logTimeMs, int[] objects, int[] clients) {
    int getByteCount() {
      return BATCH_OVERHEAD_BYTES + 2 * Integer.BYTES * clients.length;
    }
  }

  private final Deque<Batch> batches = new ArrayDeque<>();
  private int byteCount;

  /** The arrays have the object and the client of each request. An object of -1 is not counted. */
  public void recordBatch(OrderEntry entry, int[] objects, int[] clients, long currentLogTimeMs) {
    long startMs = getWindowEndMs(currentLogTimeMs) - WINDOW_MS;
    if (entry.getLogTimeMs() < startMs) {
      return;
    }
    batches.addLast(new Batch(entry.getLogTimeMs(), objects, clients));
    byteCount += batches.getLast().getByteCount();
    while (byteCount > MAX_BYTES || batches.getFirst().logTimeMs() < startMs) {
      byteCount -= batches.removeFirst().getByteCount();
    }
  }

  /** Adds {@code clients} and {@code objects} to {@code report}. */
  public void addCounts(HostActivity.Builder report, long currentLogTimeMs) {
    long endMs = getWindowEndMs(currentLogTimeMs);
    List<Batch> window =
        batches.stream()
            .filter(batch -> batch.logTimeMs() >= endMs - WINDOW_MS && batch.logTimeMs() < endMs)
            .toList();
    Map<Integer, Integer> indexesByClient = new HashMap<>();
    for (int client : listBusiestClients(window)) {
      indexesByClient.put(client, report.getClientsCount());
      report.addClients(client);
    }
    List<Integer> zeroCounts = Collections.nCopies(report.getClientsCount(), 0);
    Map<Integer, ObjectActivity.Builder> objects = new TreeMap<>();
    for (Batch batch : window) {
      for (int request = 0; request < batch.clients().length; request++) {
        if (batch.objects()[request] < 0) {
          continue;
        }
        ObjectActivity.Builder counts =
            objects.computeIfAbsent(
                batch.objects()[request],
                object ->
                    ObjectActivity.newBuilder()
                        .setObject(object)
                        .addAllClientRequestCounts(zeroCounts));
        counts.setRequestCount(counts.getRequestCount() + 1);
        if (indexesByClient.get(batch.clients()[request]) instanceof Integer index) {
          counts.setClientRequestCounts(index, counts.getClientRequestCounts(index) + 1);
        }
      }
    }
    objects.values().forEach(report::addObjects);
  }

  private static List<Integer> listBusiestClients(List<Batch> window) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (Batch batch : window) {
      for (int client : batch.clients()) {
        counts.merge(client, 1, Integer::sum);
      }
    }
    return counts.entrySet().stream()
        .sorted(
            Map.Entry.<Integer, Integer>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(MAX_REPORTED_CLIENTS)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static long getWindowEndMs(long logTimeMs) {
    return (logTimeMs / STEP_MS - 1) * STEP_MS;
  }
}
