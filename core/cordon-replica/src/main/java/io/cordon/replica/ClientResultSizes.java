package io.cordon.replica;

import io.cordon.execution.ExecutedBatch;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates the bytes of results with a retention that each client has in one copy. The state keeps
 * results by hash, so only the heights that the copy has executed since it was opened count.
 */
final class ClientResultSizes {
  /** Results that count together until the last of them expires. */
  private record Generation(long byteCount, long expiresAtMs) {
    static final Generation EMPTY = new Generation(0, Long.MIN_VALUE);

    long getByteCount(long logTimeMs) {
      return logTimeMs < expiresAtMs ? byteCount : 0;
    }
  }

  /** Only {@code newer} grows, so {@code older} also expires for a client that never pauses. */
  private record Usage(Generation older, Generation newer) {
    static final Usage NONE = new Usage(Generation.EMPTY, Generation.EMPTY);
  }

  /** Only enrolled clients store results, which bounds this. */
  private final Map<Integer, Usage> usageByClient = new HashMap<>();

  void recordExecuted(ExecutedBatch executed, long logTimeMs) {
    for (ExecutedBatch.RetainedResult result : executed.retainedResults()) {
      Usage usage = usageByClient.getOrDefault(result.client(), Usage.NONE);
      if (usage.older().getByteCount(logTimeMs) == 0) {
        usage = new Usage(usage.newer(), Generation.EMPTY);
      }
      Generation newer =
          new Generation(
              usage.newer().getByteCount(logTimeMs) + result.byteCount(),
              Math.max(usage.newer().expiresAtMs(), result.expiresAtMs()));
      usageByClient.put(result.client(), new Usage(usage.older(), newer));
    }
  }

  long getByteCount(int client, long logTimeMs) {
    Usage usage = usageByClient.getOrDefault(client, Usage.NONE);
    return usage.older().getByteCount(logTimeMs) + usage.newer().getByteCount(logTimeMs);
  }
}
