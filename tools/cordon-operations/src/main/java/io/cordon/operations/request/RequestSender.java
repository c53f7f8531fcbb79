package io.cordon.operations.request;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.cordon.gateway.Gateway;
import io.cordon.gateway.GatewayBackend;
import io.cordon.gateway.JsonRequest;
import io.cordon.gateway.Problem;
import io.cordon.gateway.ReceiptJson;
import io.cordon.gateway.VersionedCodec;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends JSON requests with one key and the active service version's codec. It is thread-safe. */
public final class RequestSender {
  /** A certified outcome with the gateway's response, or null with the gateway's problem. */
  public record Response(
      ObjectNode json, Outcome.@Nullable Certified certified, Outcome.@Nullable Backoff backoff) {
    public Response(ObjectNode json, Outcome.@Nullable Certified certified) {
      this(json, certified, null);
    }

    public static Response createProblem(Problem problem, String reason) {
      return new Response(problem.formatProblem(reason), null);
    }
  }

  private final CordonClient client;
  private final ActiveCodec codec;
  private final ClientKey key;
  private final Set<Integer> connectedObjects = ConcurrentHashMap.newKeySet();

  public RequestSender(CordonClient client, ActiveCodec codec, ClientKey key) {
    this.client = client;
    this.codec = codec;
    this.key = key;
  }

  /** Blocks until the request has an outcome. */
  public Response sendRequest(ObjectNode request, RequestOptions options)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    List<VersionedCodec> codecs = waitForCodecs(startNs, options.timeoutMs());
    if (codecs.isEmpty()) {
      return Response.createProblem(Problem.UNAVAILABLE, "not sent: " + describeMissingCodec());
    }
    JsonRequest encoded =
        new JsonRequest(request, codecs, options.subtractTimeout(getElapsedMs(startNs)));
    int object = encoded.getObjectIndex(client.getCluster().getObjectCount());
    if (connectedObjects.add(object)) {
      client.getWarmup().connectToMembers(object);
    }
    JsonRequest.Reply reply =
        encoded.submitRequest(GatewayBackend.createForClient(client), key).join();
    return switch (client.resolveRevocation(key, reply.outcome())) {
      case Outcome.Certified certified -> {
        try {
          yield new Response(
              ReceiptJson.formatResponse(reply.codec(), request, certified, true), certified);
        } catch (RuntimeException e) {
          throw new IOException(
              "the request was executed, but its result was not decoded: " + e, e);
        }
      }
      case Outcome.Refused refused ->
          Response.createProblem(Problem.classifyRefusal(refused), refused.reason());
      case Outcome.Unknown unknown ->
          new Response(
              Problem.classifyUnknown(unknown).formatProblem(unknown.reason()),
              null,
              unknown.backoff());
    };
  }

  /**
   * Returns no codec if the active version is still unknown {@code timeoutMs} after {@code
   * startNs}.
   */
  public synchronized List<VersionedCodec> waitForCodecs(long startNs, long timeoutMs)
      throws InterruptedException {
    List<VersionedCodec> codecs = codec.getCodecs();
    while (codecs.isEmpty()
        && timeoutMs - getElapsedMs(startNs) > Gateway.VERSION_POLL_INTERVAL_MS) {
      Thread.sleep(Gateway.VERSION_POLL_INTERVAL_MS);
      codec.refreshCodec();
      codecs = codec.getCodecs();
    }
    return codecs;
  }

  /** Returns why {@link #waitForCodecs} has just returned no codec. */
  public String describeMissingCodec() {
    return codec.describeMissingCodec();
  }

  private static long getElapsedMs(long startNs) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
  }
}
