package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * How one request is sent.
 *
 * @param timeoutMs how long the client keeps trying; it also sets the request's deadline
 * @param requestId 1 to 32 bytes; null draws a random id
 * @param retentionMs how long after the deadline a request with the same id gets the stored result
 * @param annotation at most 64 bytes that are signed with the request, and so are in its receipt
 */
public record RequestOptions(
    long timeoutMs, @Nullable ByteString requestId, int retentionMs, ByteString annotation) {
  private static final int MAX_ANNOTATION_BYTES = 64;

  public RequestOptions {
    if (annotation.size() > MAX_ANNOTATION_BYTES) {
      throw new IllegalArgumentException(
          "annotation has %d bytes, limit %d".formatted(annotation.size(), MAX_ANNOTATION_BYTES));
    }
  }

  public RequestOptions(long timeoutMs, @Nullable ByteString requestId, int retentionMs) {
    this(timeoutMs, requestId, retentionMs, ByteString.EMPTY);
  }

  public RequestOptions(long timeoutMs) {
    this(timeoutMs, null, 0);
  }

  public RequestOptions subtractTimeout(long elapsedMs) {
    return new RequestOptions(timeoutMs - elapsedMs, requestId, retentionMs, annotation);
  }

  /** Returns options under which requests with equal {@code idempotencyKey} execute once. */
  public static RequestOptions createIdempotent(
      long timeoutMs, String idempotencyKey, int retentionMs) {
    if (idempotencyKey.isEmpty()) {
      throw new IllegalArgumentException(
          "the idempotency key is empty, expected at least 1 character");
    }
    byte[] id = Digests.createSha256().digest(idempotencyKey.getBytes(StandardCharsets.UTF_8));
    return new RequestOptions(timeoutMs, ByteString.copyFrom(id), retentionMs);
  }
}
