package io.cordon.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API. A caller acts as the client key of its token. */
public final class Gateway implements AutoCloseable {
  static final int MAX_BODY_BYTES = HttpServer.MAX_BODY_BYTES;
  static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final int MAX_CONNECTIONS = 4096;

  private static final String JSON_TYPE = "application/json";

  /** One element of the comma-separated list in a Prefer header (RFC 7240). */
  private static final Pattern MINIMAL_PREFERENCE =
      Pattern.compile("(?i)(^|,)\\s*return\\s*=\\s*\"?minimal\"?\\s*($|[,;])");

  /**
   * Timing of forwarded requests.
   *
   * @param retentionMs how long the cluster remembers an {@code Idempotency-Key}
   */
  public record Settings(long timeoutMs, int retentionMs) {}

  private final GatewayBackend backend;
  private final ServiceCodec codec;
  private final Settings settings;
  private final Access access;
  private final HttpServer server;

  /** Starts serving on {@code address}. */
  public Gateway(
      InetSocketAddress address,
      GatewayBackend backend,
      ServiceCodec codec,
      Settings settings,
      Access access)
      throws IOException {
    this.access = access;
    this.backend = backend;
    this.codec = codec;
    this.settings = settings;
    Access.checkAddress(address, access.tls());
    server = new HttpServer(address, access.tls(), MAX_CONNECTIONS, this::handleRequest);
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  /** Stops accepting connections and lets the requests in progress finish. */
  @Override
  public void close() {
    server.close();
  }

  private FullHttpResponse handleRequest(HttpRequest request, byte[] body) {
    if (request.decoderResult().isFailure()) {
      return createProblem(Problem.INVALID_REQUEST, "the request is not valid HTTP");
    }
    if (!request.headers().getAll("Host").stream().allMatch(access::isAllowedHost)) {
      return createProblem(Problem.UNKNOWN_HOST, "see the gateway's --allowed-host");
    }
    try {
      return routeRequest(request, body);
    } catch (URISyntaxException e) {
      return createProblem(Problem.INVALID_REQUEST, "the request target is not a URI");
    } catch (RuntimeException | IOException e) {
      LOGGER.error("request failed", e);
      return createProblem(Problem.INTERNAL_ERROR, "see the gateway's log");
    }
  }

  private FullHttpResponse routeRequest(HttpRequest request, byte[] body)
      throws IOException, URISyntaxException {
    String path = String.valueOf(new URI(request.uri()).getPath());
    List<String> allowedMethods =
        path.equals("/v1/requests") ? List.of("POST") : List.of("GET", "HEAD");
    if (!List.of("/v1/requests", "/livez", "/readyz", "/openapi.yaml").contains(path)) {
      return createProblem(Problem.NOT_FOUND, "requests go to POST /v1/requests");
    } else if (!allowedMethods.contains(request.method().name())) {
      FullHttpResponse response =
          createProblem(Problem.METHOD_NOT_ALLOWED, "use " + allowedMethods.getFirst());
      response.headers().set("Allow", String.join(", ", allowedMethods));
      return response;
    } else if (path.equals("/v1/requests")) {
      return forwardRequest(request.headers(), body);
    } else if (path.equals("/openapi.yaml")) {
      try (InputStream description = Gateway.class.getResourceAsStream("openapi.yaml")) {
        return createResponse(200, "application/yaml", description.readAllBytes());
      }
    }
    Optional<String> reason =
        path.equals("/readyz")
            ? backend.findNotReadyReason(access.callers().listKeys())
            : Optional.empty();
    return reason.isPresent()
        ? createProblem(Problem.UNAVAILABLE, reason.get())
        : createResponse(200, JSON_TYPE, Json.encodeTree(Json.createObject().put("status", "ok")));
  }

  private FullHttpResponse forwardRequest(HttpHeaders headers, byte[] body) {
    ClientKey key = access.callers().findKey(headers.get("Authorization")).orElse(null);
    if (key == null) {
      return createProblem(Problem.UNAUTHORIZED, "the bearer token is missing or wrong");
    }
    // Browsers add this header to every POST.
    if (headers.contains("Origin")) {
      return createProblem(Problem.BROWSER_REQUEST, "the request has an Origin header");
    }
    if (body.length > MAX_BODY_BYTES) {
      return createProblem(Problem.REQUEST_TOO_LARGE, "the limit is " + MAX_BODY_BYTES + " bytes");
    }
    ObjectNode request;
    EncodedRequest encoded;
    RequestOptions options;
    try {
      options = readOptions(headers.getAll("Idempotency-Key"));
      request = Json.parseObject(body);
      encoded = codec.encodeRequest(Json.convertToMap(request));
    } catch (IllegalArgumentException e) {
      return createProblem(Problem.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    return switch (backend.submitRequest(key, encoded, options)) {
      case Outcome.Certified certified -> {
        boolean minimal =
            headers.getAll("Prefer").stream().anyMatch(MINIMAL_PREFERENCE.asPredicate());
        ObjectNode response = ReceiptJson.formatResponse(codec, request, certified, !minimal);
        yield createResponse(200, JSON_TYPE, Json.encodeTree(response));
      }
      case Outcome.Refused refused ->
          createProblem(Problem.classifyRefusal(refused), refused.reason());
      case Outcome.Unknown unknown ->
          createProblem(Problem.classifyUnknown(unknown), unknown.reason());
    };
  }

  private RequestOptions readOptions(List<String> idempotencyKeys) {
    if (idempotencyKeys.isEmpty()) {
      return new RequestOptions(settings.timeoutMs());
    }
    // The header is specified as a quoted string, and most callers omit the quotes.
    String key = idempotencyKeys.getFirst().strip().replaceFirst("^\"(.*)\"$", "$1");
    if (idempotencyKeys.size() > 1 || key.isEmpty() || key.length() > MAX_IDEMPOTENCY_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "Idempotency-Key must occur once and have 1 to %d characters"
              .formatted(MAX_IDEMPOTENCY_KEY_LENGTH));
    }
    return RequestOptions.createIdempotent(settings.timeoutMs(), key, settings.retentionMs());
  }

  private static FullHttpResponse createProblem(Problem problem, String detail) {
    byte[] body = Json.encodeTree(problem.formatProblem(detail));
    FullHttpResponse response =
        createResponse(problem.getStatus(), "application/problem+json", body);
    if (problem == Problem.UNAVAILABLE) {
      response.headers().set("Retry-After", "1");
    } else if (problem == Problem.UNAUTHORIZED) {
      response.headers().set("WWW-Authenticate", "Bearer");
    }
    return response;
  }

  private static FullHttpResponse createResponse(int status, String contentType, byte[] body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set("Content-Type", contentType)
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff");
    return response;
  }
}
