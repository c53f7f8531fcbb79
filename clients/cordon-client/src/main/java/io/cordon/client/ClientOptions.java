package io.cordon.client;

/**
 * Resource limits of one client.
 *
 * @param threadCount threads that sign requests and verify receipts
 * @param maxPendingRequests further requests are refused without being sent
 */
public record ClientOptions(int threadCount, int maxPendingRequests) {
  public static final ClientOptions DEFAULTS =
      new ClientOptions(Math.min(16, Runtime.getRuntime().availableProcessors()), 200_000);

  public ClientOptions {
    if (threadCount < 1 || maxPendingRequests < 1) {
      throw new IllegalArgumentException(
          "threadCount %d and maxPendingRequests %d must be positive"
              .formatted(threadCount, maxPendingRequests));
    }
  }

  public ClientOptions withThreadCount(int count) {
    return new ClientOptions(count, maxPendingRequests);
  }
}
