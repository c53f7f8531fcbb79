package io.cordon.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.RequestObserver;
import io.cordon.client.RequestOptions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One JSON request, whose result is decoded by the codec that encoded its payload.
 *
 * <p>An object recognizes a repeat by its payload, which another service version may have encoded
 * differently. So if the request id is in use, the other versions' payloads are tried. None of them
 * can execute: the refusal keeps the stored result until its own deadline and retention have
 * passed, and all attempts share one timeout.
 */
public final class JsonRequest {
  /** An outcome, and the codec of the attempt that got it. */
  public record Reply(Outcome outcome, ServiceCodec codec) {}

  private final List<VersionedCodec> codecs;
  private final RequestOptions options;
  private final JsonNode echo;
  private final @Nullable String operationName;
  private final ByteString jsonDigest;
  private final EncodedRequest firstEncoding;

  /**
   * Encodes {@code request} with the first of {@code codecs}.
   *
   * @throws IllegalArgumentException if that codec cannot represent it
   */
  public JsonRequest(ObjectNode request, List<VersionedCodec> codecs, RequestOptions options) {
    this.codecs = codecs;
    this.options = options;
    Map<String, Object> fields = Json.convertToMap(request);
    firstEncoding = codecs.getFirst().codec().encodeRequest(fields);
    operationName = codecs.getFirst().codec().findOperationName(fields).orElse(null);
    echo = Json.compactTree(request);
    jsonDigest = RequestAnnotation.hashJson(request);
  }

  public CompletableFuture<Reply> submitRequest(GatewayBackend backend, ClientKey key) {
    return submitRequest(backend, key, RequestObserver.NONE);
  }

  CompletableFuture<Reply> submitRequest(
      GatewayBackend backend, ClientKey key, RequestObserver observer) {
    return new Attempts(backend, key, observer)
        .submitEncoding(0, firstEncoding, options.timeoutMs());
  }

  @Nullable String getOperationName() {
    return operationName;
  }

  public int getObjectIndex(int objectCount) {
    return firstEncoding.getObjectIndex(objectCount);
  }

  /** Returns the request as a node that can only be written. */
  JsonNode getEcho() {
    return echo;
  }

  /**
   * Returns null unless the codec gives the request another payload for the same object. A payload
   * that omits a field could be that of a different request.
   */
  private @Nullable EncodedRequest findOtherEncoding(int codecIndex) {
    try {
      ServiceCodec codec = codecs.get(codecIndex).codec();
      ObjectNode request = Json.parseResponse(Json.encodeTree(echo));
      EncodedRequest encoded = codec.encodeRequest(Json.convertToMap(request));
      return Arrays.equals(encoded.routingKey(), firstEncoding.routingKey())
              && !Arrays.equals(encoded.payload(), firstEncoding.payload())
              && EncodedFields.coversFields(codec, codecs.getFirst().codec(), request)
          ? encoded
          : null;
    } catch (RuntimeException e) {
      // A version that fails on the request did not send it.
      return null;
    }
  }

  private final class Attempts {
    private final GatewayBackend backend;
    private final ClientKey key;
    private final RequestObserver observer;
    private final long startNs = System.nanoTime();

    Attempts(GatewayBackend backend, ClientKey key, RequestObserver observer) {
      this.observer = observer;
      this.backend = backend;
      this.key = key;
    }

    CompletableFuture<Reply> submitEncoding(
        int codecIndex, EncodedRequest encoded, long timeoutMs) {
      VersionedCodec version = codecs.get(codecIndex);
      ByteString annotation =
          new RequestAnnotation(jsonDigest, version.jarDigest()).encodeAnnotation();
      return backend
          .submitRequest(
              key,
              encoded,
              new RequestOptions(timeoutMs, options.requestId(), options.retentionMs(), annotation),
              observer)
          .thenCompose(
              outcome -> retryIfReused(codecIndex + 1, new Reply(outcome, version.codec())));
    }

    private CompletableFuture<Reply> retryIfReused(int nextCodecIndex, Reply reply) {
      if (reply.outcome() instanceof Outcome.Refused refused
          && refused.cause() == Outcome.RefusalCause.REQUEST_ID_REUSED) {
        for (int index = nextCodecIndex; index < codecs.size(); index++) {
          if (findOtherEncoding(index) instanceof EncodedRequest encoded) {
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            return submitEncoding(index, encoded, options.timeoutMs() - elapsedMs);
          }
        }
      }
      return CompletableFuture.completedFuture(reply);
    }
  }
}
