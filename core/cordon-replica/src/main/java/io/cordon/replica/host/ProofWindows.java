package io.cordon.replica.host;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts the proof bytes of all shards that each endorser has not acknowledged. A connection
 * delivers in order, so an answer to one proof acknowledges all earlier ones.
 */
public final class ProofWindows {
  /** An endorser lets this much wait for one domain. */
  private static final long MAX_WINDOW_BYTES = 3 << 20;

  /** The windows of one host in each domain take this part of the state memory. */
  private static final int MEMORY_DIVISOR = 4;

  private final ReplicaContext context;
  private final Map<Integer, Long> sentBytesByHost = new HashMap<>();
  private final Map<Integer, Long> acknowledgedBytesByHost = new HashMap<>();

  ProofWindows(ReplicaContext context) {
    this.context = context;
  }

  public boolean isOpen(int host) {
    long windowBytes =
        context.environment.getStateMemoryBytes()
            / MEMORY_DIVISOR
            / context.clusterState.getRoster().getDomainCount();
    return sentBytesByHost.getOrDefault(host, 0L) - acknowledgedBytesByHost.getOrDefault(host, 0L)
        < Math.min(MAX_WINDOW_BYTES, windowBytes);
  }

  /** Returns the offset at which the sent bytes end. */
  public long recordSent(int host, long byteCount) {
    return sentBytesByHost.merge(host, byteCount, Long::sum);
  }

  public void recordAcknowledged(int host, long endOffset) {
    acknowledgedBytesByHost.merge(host, endOffset, Math::max);
  }
}
