package io.cordon.operations.request;

import com.google.protobuf.ByteString;
import io.cordon.gateway.Problem;
import io.cordon.operations.request.RequestSender.Response;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends many requests concurrently, but those with one routing key in their order. */
public final class RequestBatch {
  public static final int MAX_PENDING_COUNT = 256;

  /** Bounds the responses that wait for an earlier one to be printed. */
  private static final int WINDOW_SIZE = 4_096;

  /** Sends the request with this index, and blocks until its outcome. */
  public interface Sender {
    Response sendRequest(int index) throws IOException, InterruptedException;
  }

  /** Receives the responses in the order of the requests. An exception ends the batch. */
  public interface Listener {
    void handleResponse(Response response) throws IOException;
  }

  private final List<ByteString> routingKeys;
  private final Sender sender;
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT, /* fair= */ true);
  private final AtomicInteger consecutiveFailureCount = new AtomicInteger();

  public RequestBatch(List<ByteString> routingKeys, Sender sender) {
    this.routingKeys = routingKeys;
    this.sender = sender;
  }

  /** Returns the number of requests without a certified result. */
  public int sendRequests(Listener listener) throws IOException, InterruptedException {
    Deque<Future<Response>> window = new ArrayDeque<>();
    Map<ByteString, Future<Response>> latestByKey = new HashMap<>();
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    int failureCount = 0;
    int nextIndex = 0;
    try {
      for (ByteString routingKey : routingKeys) {
        while (nextIndex < routingKeys.size() && window.size() < WINDOW_SIZE) {
          int index = nextIndex++;
          Future<Response> previous = latestByKey.get(routingKeys.get(index));
          window.addLast(threads.submit(() -> sendAfter(previous, index)));
          latestByKey.put(routingKeys.get(index), window.getLast());
        }
        Response response = window.getFirst().get();
        Future<Response> completed = window.removeFirst();
        if (response.certified() == null) {
          failureCount++;
        } else {
          latestByKey.remove(routingKey, completed);
        }
        listener.handleResponse(response);
      }
    } catch (ExecutionException e) {
      throw new IOException(
          "request %d failed, and requests up to %d may have executed: %s"
              .formatted(nextIndex - window.size() + 1, nextIndex, e.getCause()),
          e);
    } finally {
      threads.shutdownNow();
    }
    return failureCount;
  }

  private Response sendAfter(@Nullable Future<Response> previous, int index)
      throws IOException, InterruptedException, ExecutionException {
    if (previous != null && previous.get().certified() == null) {
      return Response.createProblem(
          Problem.UNAVAILABLE, "an earlier request with this routing key has no result");
    }
    pendingPermits.acquire();
    try {
      // Without this, an outage would cost one timeout for every MAX_PENDING_COUNT requests.
      if (consecutiveFailureCount.get() > MAX_PENDING_COUNT) {
        return Response.createProblem(
            Problem.UNAVAILABLE,
            "over " + MAX_PENDING_COUNT + " consecutive requests have no result");
      }
      Response response = sender.sendRequest(index);
      consecutiveFailureCount.updateAndGet(count -> response.certified() == null ? count + 1 : 0);
      return response;
    } finally {
      pendingPermits.release();
    }
  }
}
