package io.cordon.replica.host;

import java.util.HashMap;
import java.util.Map;

/** The holders and endorsers that have missed a timeout of this host, and not answered since. */
public final class SlowSigners {
  /** A silent host thus delays the batches of one timeout in this period. */
  private static final long AVOIDANCE_MS = 30_000;

  private final Map<Integer, Long> expiryTimesMsByHost = new HashMap<>();

  public void recordSlow(int host, long nowMs) {
    expiryTimesMsByHost.put(host, nowMs + AVOIDANCE_MS);
  }

  public void recordTimely(int host) {
    expiryTimesMsByHost.remove(host);
  }

  public boolean isSlow(int host, long nowMs) {
    return nowMs < expiryTimesMsByHost.getOrDefault(host, Long.MIN_VALUE);
  }
}
