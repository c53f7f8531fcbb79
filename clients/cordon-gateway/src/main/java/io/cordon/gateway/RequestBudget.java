package io.cordon.gateway;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Limits the memory of requests in progress, which outlive their connections if those are closed. A
 * caller gets at most three quarters of what the others leave, so none can take it all. Callers
 * without credentials count as one. It is thread-safe.
 */
final class RequestBudget {
  static final int MAX_BYTES = 128 << 20;

  /**
   * A request also holds its connection, which cannot be evicted. With this cost, at least an
   * eighth of the connections have no request in progress.
   */
  private static final int MIN_COST_BYTES = MAX_BYTES / (Gateway.MAX_CONNECTIONS / 8 * 7);

  private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

  /** The body, its echo at up to two bytes a character, and two copies of the payload. */
  private static final int COPIES_PER_REQUEST = 5;

  private static final int MAX_USED_BYTES_PER_FREE_BYTE = 3;

  private final AtomicLong freeBytes = new AtomicLong(MAX_BYTES);
  private final Map<ByteString, AtomicLong> usedBytesByPublicKey = new ConcurrentHashMap<>();

  /** Returns the task that releases the reservation, or null if there is no room for it. */
  @Nullable Runnable tryReserve(@Nullable Caller caller, int requestBytes) {
    int cost = Math.max(MIN_COST_BYTES, REQUEST_OVERHEAD_BYTES + COPIES_PER_REQUEST * requestBytes);
    AtomicLong usedBytes =
        usedBytesByPublicKey.computeIfAbsent(
            caller == null ? ByteString.EMPTY : caller.publicKey(), _ -> new AtomicLong());
    Runnable release =
        () -> {
          usedBytes.addAndGet(-cost);
          freeBytes.addAndGet(cost);
        };
    if (usedBytes.addAndGet(cost) <= MAX_USED_BYTES_PER_FREE_BYTE * freeBytes.addAndGet(-cost)) {
      return release;
    }
    release.run();
    return null;
  }
}
