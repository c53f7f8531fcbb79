package io.cordon.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.transport.DescriptorLimits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API. A caller acts as the client key of its token or certificate. */
public final class Gateway implements AutoCloseable {
  static final int MAX_BODY_BYTES = HttpServer.MAX_BODY_BYTES;
  static final int MAX_CONNECTIONS =
      DescriptorLimits.computeServerConnections(DescriptorLimits.readProcessLimit(), 16_384);

  public static final long VERSION_POLL_INTERVAL_MS = 500;

  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final int MAX_LISTED_RECEIPTS = 1_000;
  private static final String REQUESTS_PATH = "/v1/requests";
  private static final String OTHER_PATH = "other";
  private static final Set<String> PATHS =
      Set.of(
          REQUESTS_PATH,
          "/v1/epochs",
          "/v1/revoked-receipts",
          "/livez",
          "/readyz",
          "/metrics",
          "/openapi.yaml");
  private static final Pattern OFFSET_QUERY = Pattern.compile("offset=(\\d{1,9})");

  private static final String JSON_TYPE = "application/json";

  /**
   * Timing of forwarded requests.
   *
   * @param retentionMs how long the cluster remembers an {@code Idempotency-Key}
   */
  public record Settings(long timeoutMs, int retentionMs) {}

  /** The files that the gateway appends to. */
  public record OutputFiles(Path revocationFile, @Nullable Path accessLogFile) {}

  private final GatewayBackend backend;
  private final CodecSource codecs;
  private final ApiDescription description = new ApiDescription();
  private final Settings settings;
  private final Access access;
  private final RevokedReceipts revokedReceipts;
  private final RequestMonitor monitor;
  private final RequestBudget budget = new RequestBudget();
  private final HttpServer server;
  private @Nullable EpochChain encodedChain;
  private ByteBuffer encodedEpochFile = ByteBuffer.allocate(0);

  /** Starts serving on {@code address}. */
  public Gateway(
      InetSocketAddress address,
      GatewayBackend backend,
      CodecSource codecs,
      Settings settings,
      Access access,
      OutputFiles files,
      TraceExporter traces)
      throws IOException {
    this.access = access;
    this.backend = backend;
    this.codecs = codecs;
    this.settings = settings;
    Access.checkAddress(address, access.tls());
    revokedReceipts = new RevokedReceipts(files.revocationFile());
    monitor = new RequestMonitor(files.accessLogFile(), traces, access.callers(), revokedReceipts);
    server =
        new HttpServer(
            address,
            access.tls() == null ? null : access.tls()::createEngine,
            MAX_CONNECTIONS,
            this::handleRequest);
    backend.setRevocationListener(revokedReceipts::addReceipt);
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  /** Stops accepting connections and lets the requests and audits in progress finish. */
  @Override
  public void close() {
    server.close();
    backend.awaitAudits();
    monitor.close();
    revokedReceipts.close();
  }

  private CompletableFuture<FullHttpResponse> handleRequest(HttpServer.Exchange exchange) {
    HttpRequest request = exchange.request();
    Caller caller =
        access
            .callers()
            .findCaller(request.headers().get("Authorization"), exchange.certificate())
            .orElse(null);
    URI target = parseTarget(request.uri());
    String path =
        target != null && PATHS.contains(String.valueOf(target.getPath()))
            ? target.getPath()
            : OTHER_PATH;
    RequestTrace trace = new RequestTrace(exchange, path);
    trace.key = caller == null ? null : caller.findKey(backend).orElse(null);
    return CompletableFuture.completedFuture(exchange)
        .thenCompose(_ -> routeRequest(exchange, target, caller, trace))
        .exceptionally(
            failure -> {
              LOGGER.error("request failed", failure);
              return createProblem(Problem.INTERNAL_ERROR, "see the gateway's log");
            })
        .whenComplete(
            (response, _) -> {
              response.headers().set("X-Request-Id", trace.requestId);
              monitor.recordRequest(
                  trace, exchange.remoteAddress().getAddress(), response.status().code());
            });
  }

  private static @Nullable URI parseTarget(String target) {
    try {
      return new URI(target);
    } catch (URISyntaxException e) {
      return null;
    }
  }

  private CompletableFuture<FullHttpResponse> routeRequest(
      HttpServer.Exchange exchange,
      @Nullable URI target,
      @Nullable Caller caller,
      RequestTrace trace) {
    String path = trace.path;
    if (findRefusal(exchange.request(), target, path, caller) instanceof FullHttpResponse refusal) {
      return CompletableFuture.completedFuture(refusal);
    }
    if (path.equals("/livez")) {
      return CompletableFuture.completedFuture(createHealthResponse());
    }
    Runnable release =
        budget.tryReserve(caller, exchange.request().uri().length() + exchange.body().length);
    if (release == null) {
      return completeWithProblem(
          Problem.UNAVAILABLE,
          "the caller's requests in progress exceed its share of the gateway's memory");
    }
    return CompletableFuture.completedFuture(exchange)
        .thenCompose(
            _ ->
                path.equals(REQUESTS_PATH)
                    ? forwardRequest(Objects.requireNonNull(caller), exchange, trace)
                    : startQuery(Objects.requireNonNull(target), caller, trace))
        .whenComplete((_, _) -> release.run());
  }

  private CompletableFuture<FullHttpResponse> startQuery(
      URI target, @Nullable Caller caller, RequestTrace trace) {
    Supplier<CompletableFuture<FullHttpResponse>> query =
        () ->
            CompletableFuture.supplyAsync(
                () -> answerQuery(target, trace.key), Thread::startVirtualThread);
    return trace.path.startsWith("/v1/")
        ? runIfEnrolled(Objects.requireNonNull(caller), trace, _ -> query.get())
        : query.get();
  }

  /**
   * Asks the cluster about an unknown key, so that it works as soon as its enrolment is certified.
   */
  private CompletableFuture<FullHttpResponse> runIfEnrolled(
      Caller caller,
      RequestTrace trace,
      Function<ClientKey, CompletableFuture<FullHttpResponse>> action) {
    if (trace.key != null) {
      return action.apply(trace.key);
    }
    return CompletableFuture.supplyAsync(backend::refreshClients, Thread::startVirtualThread)
        .completeOnTimeout(false, settings.timeoutMs(), TimeUnit.MILLISECONDS)
        .thenCompose(
            refreshed -> {
              trace.key = caller.findKey(backend).orElse(null);
              if (trace.key != null) {
                return action.apply(trace.key);
              }
              return refreshed
                  ? completeWithProblem(
                      Problem.KEY_NOT_ENROLLED,
                      "no client has the public key "
                          + Base64.getEncoder().encodeToString(caller.publicKey().toByteArray()))
                  : completeWithProblem(
                      Problem.UNAVAILABLE,
                      "the cluster did not answer the query for the key's client id");
            });
  }

  private @Nullable FullHttpResponse findRefusal(
      HttpRequest request, @Nullable URI target, String path, @Nullable Caller caller) {
    List<String> allowedMethods =
        path.equals(REQUESTS_PATH) ? List.of("POST") : List.of("GET", "HEAD");
    List<String> hosts = request.headers().getAll("Host");
    Throwable failure = request.decoderResult().cause();
    // The decoder substitutes a complete request for one whose request line it cannot read.
    if (failure instanceof TooLongHttpLineException && request instanceof FullHttpRequest) {
      return createProblem(Problem.TARGET_TOO_LONG, "the request line exceeds 4 KiB");
    } else if (failure instanceof TooLongHttpHeaderException) {
      return createProblem(Problem.INVALID_REQUEST, "the headers exceed 8 KiB");
    } else if (failure != null) {
      return createProblem(Problem.INVALID_REQUEST, "the request is not valid HTTP");
    } else if (target == null) {
      return createProblem(Problem.INVALID_REQUEST, "the request target is not a URI");
    } else if (hosts.size() > 1
        || (hosts.isEmpty() && !request.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
      return createProblem(
          Problem.INVALID_REQUEST, "the request has " + hosts.size() + " Host headers, expected 1");
    } else if (!(target.isAbsolute() ? List.of(String.valueOf(target.getRawAuthority())) : hosts)
        .stream().allMatch(access::isAllowedHost)) {
      return createProblem(Problem.UNKNOWN_HOST, "see the gateway's --allowed-host");
    } else if (path.equals(OTHER_PATH)) {
      return createProblem(Problem.NOT_FOUND, "requests go to POST /v1/requests");
    } else if (!allowedMethods.contains(request.method().name())) {
      FullHttpResponse response =
          createProblem(Problem.METHOD_NOT_ALLOWED, "use " + allowedMethods.getFirst());
      response.headers().set("Allow", String.join(", ", allowedMethods));
      return response;
    } else if (!path.startsWith("/v1/")) {
      return null;
    } else if (caller == null) {
      return createProblem(
          Problem.UNAUTHORIZED, "the bearer token or client certificate is missing or wrong");
    }
    // Browsers add this header to every POST, and to a GET whose response another site can read.
    return request.headers().contains("Origin")
        ? createProblem(Problem.BROWSER_REQUEST, "the request has an Origin header")
        : null;
  }

  /** It may block. */
  private FullHttpResponse answerQuery(URI target, @Nullable ClientKey key) {
    return switch (target.getPath()) {
      case "/v1/revoked-receipts" ->
          listRevokedReceipts(Objects.requireNonNull(key), target.getQuery());
      case "/v1/epochs" -> {
        try {
          yield createResponse(
              200, JSON_TYPE, encodeEpochFile(backend.fetchEpochChain(settings.timeoutMs())));
        } catch (IOException e) {
          yield createProblem(Problem.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
      }
      case "/metrics" ->
          createResponse(
              200,
              RequestMonitor.METRICS_TYPE,
              monitor.formatMetrics().getBytes(StandardCharsets.UTF_8));
      case "/openapi.yaml" -> describeApi();
      case "/readyz" ->
          backend
              .findNotReadyReason(
                  access.callers().listCallers().stream()
                      .flatMap(caller -> caller.findKey(backend).stream())
                      .toList())
              .or(
                  () ->
                      codecs.getCodecs().isEmpty()
                          ? Optional.of(codecs.describeMissingCodec())
                          : Optional.empty())
              .map(reason -> createProblem(Problem.UNAVAILABLE, reason))
              .orElseGet(Gateway::createHealthResponse);
      default -> createHealthResponse();
    };
  }

  private FullHttpResponse describeApi() {
    List<VersionedCodec> versions = codecs.getCodecs();
    if (versions.isEmpty()) {
      return createProblem(Problem.UNAVAILABLE, codecs.describeMissingCodec());
    }
    try {
      return createResponse(
          200, "application/yaml", description.getDocument(versions.getFirst().codec()));
    } catch (IllegalArgumentException e) {
      return createProblem(Problem.INTERNAL_ERROR, String.valueOf(e.getMessage()));
    }
  }

  private static FullHttpResponse createHealthResponse() {
    return createResponse(200, JSON_TYPE, Json.encodeTree(Json.createObject().put("status", "ok")));
  }

  /**
   * After a change every caller asks for the file, and all share one direct buffer. Netty would
   * copy a heap buffer for each.
   */
  private synchronized ByteBuf encodeEpochFile(EpochChain chain) {
    if (!chain.equals(encodedChain)) {
      byte[] content =
          JsonFiles.formatMessage(EpochFile.encodeEpochs(chain)).getBytes(StandardCharsets.UTF_8);
      encodedEpochFile = ByteBuffer.allocateDirect(content.length).put(content).flip();
      encodedChain = chain;
    }
    return Unpooled.wrappedBuffer(encodedEpochFile).asReadOnly();
  }

  private FullHttpResponse listRevokedReceipts(ClientKey key, @Nullable String query) {
    Matcher offset = OFFSET_QUERY.matcher(query == null ? "offset=0" : query);
    if (!offset.matches()) {
      return createProblem(
          Problem.INVALID_REQUEST, "the query must be offset=N, with 1 to 9 digits");
    }
    ObjectNode page =
        revokedReceipts.formatPage(
            key.clientId(), Integer.parseInt(offset.group(1)), MAX_LISTED_RECEIPTS);
    return createResponse(200, JSON_TYPE, Json.encodeTree(page));
  }

  private CompletableFuture<FullHttpResponse> forwardRequest(
      Caller caller, HttpServer.Exchange exchange, RequestTrace trace) {
    HttpHeaders headers = exchange.request().headers();
    byte[] body = exchange.body();
    if (body.length > MAX_BODY_BYTES) {
      return completeWithProblem(
          Problem.REQUEST_TOO_LARGE, "the limit is " + MAX_BODY_BYTES + " bytes");
    }
    RequestOptions options;
    try {
      options =
          RequestHeaders.findIdempotencyKey(headers) instanceof String idempotencyKey
              ? RequestOptions.createIdempotent(
                  settings.timeoutMs(), idempotencyKey, settings.retentionMs())
              : new RequestOptions(settings.timeoutMs());
    } catch (IllegalArgumentException e) {
      return completeWithProblem(Problem.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    boolean minimal = RequestHeaders.prefersMinimalResponse(headers);
    return trace.key != null
        ? submitBody(trace.key, exchange, trace, options, minimal)
        : runIfEnrolled(
            caller,
            trace,
            key -> {
              long elapsedMs = TimeUnit.NANOSECONDS.toMillis(trace.getElapsedNs());
              return submitBody(key, exchange, trace, options.subtractTimeout(elapsedMs), minimal);
            });
  }

  /** Waits within the request's timeout until the active version is known. */
  private CompletableFuture<FullHttpResponse> submitBody(
      ClientKey key,
      HttpServer.Exchange exchange,
      RequestTrace trace,
      RequestOptions options,
      boolean minimal) {
    List<VersionedCodec> versions = codecs.getCodecs();
    if (versions.isEmpty()) {
      RequestOptions remaining = options.subtractTimeout(VERSION_POLL_INTERVAL_MS);
      return remaining.timeoutMs() <= 0
          ? completeWithProblem(Problem.UNAVAILABLE, "not sent: " + codecs.describeMissingCodec())
          : CompletableFuture.completedFuture(exchange)
              .thenComposeAsync(
                  _ -> submitBody(key, exchange, trace, remaining, minimal),
                  CompletableFuture.delayedExecutor(
                      VERSION_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, exchange.loop()));
    }
    JsonRequest request;
    try {
      request = new JsonRequest(Json.parseObject(exchange.body()), versions, options);
    } catch (IllegalArgumentException e) {
      return completeWithProblem(Problem.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    trace.operation = request.getOperationName();
    trace.object = request.getObjectIndex(backend.getObjectCount());
    trace.startStage(RequestTrace.Stage.SIGN);
    return request
        .submitRequest(backend, key, trace)
        .whenComplete((_, _) -> trace.startStage(RequestTrace.Stage.RESPOND))
        .thenApplyAsync(reply -> formatOutcome(request.getEcho(), reply, minimal), exchange.loop());
  }

  private FullHttpResponse formatOutcome(
      JsonNode request, JsonRequest.Reply reply, boolean minimal) {
    return switch (reply.outcome()) {
      case Outcome.Certified certified -> {
        ObjectNode response =
            ReceiptJson.formatResponse(reply.codec(), request, certified, !minimal);
        ByteBuf body = ByteBufAllocator.DEFAULT.ioBuffer();
        Json.writeLine(response, new ByteBufOutputStream(body));
        yield createResponse(200, JSON_TYPE, body);
      }
      case Outcome.Refused refused ->
          createProblem(Problem.classifyRefusal(refused), refused.reason());
      case Outcome.Unknown unknown -> {
        FullHttpResponse response =
            createProblem(Problem.classifyUnknown(unknown), unknown.reason());
        if (unknown.backoff() instanceof Outcome.Backoff backoff) {
          response.headers().set("Retry-After", Math.ceilDiv(backoff.retryAfterMs(), 1_000));
        }
        yield response;
      }
    };
  }

  private static CompletableFuture<FullHttpResponse> completeWithProblem(
      Problem problem, String detail) {
    return CompletableFuture.completedFuture(createProblem(problem, detail));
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
    return createResponse(status, contentType, Unpooled.wrappedBuffer(body));
  }

  private static FullHttpResponse createResponse(int status, String contentType, ByteBuf body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), body);
    response
        .headers()
        .set("Content-Type", contentType)
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff");
    return response;
  }
}
