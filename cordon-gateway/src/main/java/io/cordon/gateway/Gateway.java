package io.cordon.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server. Whoever its {@link Access} admits acts as its client key. */
public final class Gateway implements AutoCloseable {
  static final int MAX_BODY_BYTES = 64 << 10;
  static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final int MAX_CONNECTIONS = 4096;
  private static final int TRANSFER_TIMEOUT_SECONDS = 60;
  private static final String JSON_TYPE = "application/json";

  /** One element of the comma-separated list in a Prefer header (RFC 7240). */
  private static final Pattern MINIMAL_PREFERENCE =
      Pattern.compile("(?i)(^|,)\\s*return\\s*=\\s*\"?minimal\"?\\s*($|[,;])");

  static {
    // The JDK's server reads its limits from system properties, once.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxIdleConnections", String.valueOf(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", String.valueOf(MAX_BODY_BYTES));
    System.setProperty("sun.net.httpserver.maxReqTime", String.valueOf(TRANSFER_TIMEOUT_SECONDS));
    System.setProperty("sun.net.httpserver.maxRspTime", String.valueOf(TRANSFER_TIMEOUT_SECONDS));
  }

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
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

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
    server = access.createServer(address, MAX_CONNECTIONS);
    server.createContext("/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  /** Stops accepting connections and lets the requests in progress finish. */
  @Override
  public void close() {
    server.stop((int) TimeUnit.MILLISECONDS.toSeconds(settings.timeoutMs()) + 1);
    executor.close();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try {
      routeExchange(exchange);
    } catch (RuntimeException e) {
      LOGGER.error("request failed", e);
      sendProblem(exchange, Problem.INTERNAL_ERROR, "see the gateway's log");
    } finally {
      exchange.close();
    }
  }

  private void routeExchange(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    List<String> allowedMethods =
        path.equals("/v1/requests") ? List.of("POST") : List.of("GET", "HEAD");
    if (!List.of("/v1/requests", "/livez", "/readyz", "/openapi.yaml").contains(path)) {
      sendProblem(exchange, Problem.NOT_FOUND, "requests go to POST /v1/requests");
    } else if (!allowedMethods.contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", String.join(", ", allowedMethods));
      sendProblem(exchange, Problem.METHOD_NOT_ALLOWED, "use " + allowedMethods.getFirst());
    } else if (path.equals("/v1/requests")) {
      handleRequest(exchange);
    } else if (path.equals("/openapi.yaml")) {
      try (InputStream description = Gateway.class.getResourceAsStream("openapi.yaml")) {
        sendBody(exchange, 200, "application/yaml", description.readAllBytes());
      }
    } else {
      Optional<String> reason =
          path.equals("/readyz") ? backend.findNotReadyReason() : Optional.empty();
      if (reason.isPresent()) {
        sendProblem(exchange, Problem.UNAVAILABLE, reason.get());
      } else {
        sendBody(
            exchange, 200, JSON_TYPE, Json.encodeTree(Json.createObject().put("status", "ok")));
      }
    }
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    if (!access.isAuthorized(exchange.getRequestHeaders().getFirst("Authorization"))) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      sendProblem(exchange, Problem.UNAUTHORIZED, "the bearer token is missing or wrong");
      return;
    }
    // Browsers add this header to every POST, so a web page cannot use a gateway on localhost.
    if (exchange.getRequestHeaders().containsKey("Origin")) {
      sendProblem(exchange, Problem.BROWSER_REQUEST, "the request has an Origin header");
      return;
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      sendProblem(exchange, Problem.REQUEST_TOO_LARGE, "the limit is " + MAX_BODY_BYTES + " bytes");
      return;
    }
    ObjectNode request;
    EncodedRequest encoded;
    RequestOptions options;
    try {
      options = readOptions(exchange.getRequestHeaders().get("Idempotency-Key"));
      request = Json.parseObject(body);
      encoded = codec.encodeRequest(Json.convertToMap(request));
    } catch (IllegalArgumentException e) {
      sendProblem(exchange, Problem.INVALID_REQUEST, String.valueOf(e.getMessage()));
      return;
    }
    switch (backend.submitRequest(encoded, options)) {
      case Outcome.Certified certified -> {
        boolean minimal =
            exchange.getRequestHeaders().getOrDefault("Prefer", List.of()).stream()
                .anyMatch(MINIMAL_PREFERENCE.asPredicate());
        ObjectNode response = ReceiptJson.formatResponse(codec, request, certified, !minimal);
        sendBody(exchange, 200, JSON_TYPE, Json.encodeTree(response));
      }
      case Outcome.Refused refused ->
          sendProblem(exchange, Problem.classifyRefusal(refused), refused.reason());
      case Outcome.Unknown unknown ->
          sendProblem(exchange, Problem.OUTCOME_UNKNOWN, unknown.reason());
    }
  }

  private RequestOptions readOptions(@Nullable List<String> idempotencyKeys) {
    if (idempotencyKeys == null) {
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

  private static void sendProblem(HttpExchange exchange, Problem problem, String detail)
      throws IOException {
    if (problem == Problem.UNAVAILABLE) {
      exchange.getResponseHeaders().set("Retry-After", "1");
    }
    byte[] body = Json.encodeTree(problem.formatProblem(detail));
    sendBody(exchange, problem.getStatus(), "application/problem+json", body);
  }

  private static void sendBody(HttpExchange exchange, int status, String contentType, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
      return;
    }
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
