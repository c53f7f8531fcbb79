package io.cordon.operations.request;

import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.cordon.gateway.Gateway;
import io.cordon.gateway.Problem;
import io.cordon.operations.request.RequestSender.Response;
import io.cordon.protocol.Limits;
import java.io.IOException;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each request of a batch an idempotency key, and retries it under that key when the cluster
 * asks for a backoff. It is thread-safe.
 */
public final class BatchSender implements RequestBatch.Sender {
  /** Nobody can repeat a generated key, so it only has to outlast the retries. */
  private static final int GENERATED_KEY_RETENTION_MS = 60_000;

  private static final int ALLOWANCE_PER_REQUEST_MS = 100;

  /** Sends the request with this index once, and blocks until its outcome. */
  public interface Attempt {
    Response sendRequest(int index, RequestOptions options)
        throws IOException, InterruptedException;
  }

  private final Attempt attempt;
  private final LongSupplier clockMs;
  private final String keyPrefix;
  private final long timeoutMs;
  private final int keyRetentionMs;
  private final long maxDurationMs;
  private final long startMs;
  private int retryingCount;

  /**
   * A repeat of the batch needs its first key, which expires first. So given keys are kept for the
   * batch's duration and the retention, and the batch ends when only the retention is left.
   */
  public BatchSender(
      Attempt attempt,
      Gateway.Settings settings,
      @Nullable String idempotencyKey,
      int requestCount,
      LongSupplier clockMs) {
    this.attempt = attempt;
    this.clockMs = clockMs;
    timeoutMs = settings.timeoutMs();
    startMs = clockMs.getAsLong();
    if (idempotencyKey == null) {
      keyPrefix = UUID.randomUUID().toString();
      keyRetentionMs = GENERATED_KEY_RETENTION_MS;
      maxDurationMs = Long.MAX_VALUE;
    } else {
      long allowanceMs =
          settings.retentionMs() + timeoutMs + (long) requestCount * ALLOWANCE_PER_REQUEST_MS;
      keyPrefix = idempotencyKey;
      keyRetentionMs =
          (int) Math.min(Limits.MAX_RETENTION_MS, settings.retentionMs() + allowanceMs);
      maxDurationMs = Math.max(keyRetentionMs - settings.retentionMs(), keyRetentionMs / 2);
    }
  }

  @Override
  public Response sendRequest(int index) throws IOException, InterruptedException {
    awaitRetries();
    long firstAttemptMs = clockMs.getAsLong();
    if (firstAttemptMs - startMs > maxDurationMs) {
      return Response.createProblem(
          Problem.UNAVAILABLE,
          "the batch has run for over %d s, so its first idempotency keys expire soon; send the rest as a new batch"
              .formatted(maxDurationMs / 1000));
    }
    RequestOptions options =
        RequestOptions.createIdempotent(timeoutMs, keyPrefix + "/" + (index + 1), keyRetentionMs);
    Response response = attempt.sendRequest(index, options);
    if (response.backoff() == null) {
      return response;
    }
    addRetryingCount(1);
    try {
      long endMs = Math.min(firstAttemptMs - startMs + keyRetentionMs, maxDurationMs) + startMs;
      return retryRequest(index, options, response, endMs);
    } finally {
      addRetryingCount(-1);
    }
  }

  /** The first attempt may have executed, so no other starts after its key can have expired. */
  private Response retryRequest(int index, RequestOptions options, Response first, long endMs)
      throws IOException, InterruptedException {
    Response response = first;
    while (response.backoff() instanceof Outcome.Backoff backoff) {
      Thread.sleep(backoff.retryAfterMs());
      if (clockMs.getAsLong() >= endMs) {
        break;
      }
      Response next = attempt.sendRequest(index, options);
      if (next.certified() == null && !next.json().path("may_have_executed").asBoolean()) {
        // A refusal says nothing about the earlier attempts.
        break;
      }
      response = next;
    }
    return response;
  }

  /** New requests would take the allowance of the older ones, whose keys expire sooner. */
  private synchronized void awaitRetries() throws InterruptedException {
    while (retryingCount > 0) {
      wait();
    }
  }

  private synchronized void addRetryingCount(int delta) {
    retryingCount += delta;
    if (retryingCount == 0) {
      notifyAll();
    }
  }
}
