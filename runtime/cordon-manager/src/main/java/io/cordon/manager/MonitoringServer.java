package io.cordon.manager;

import com.google.protobuf.ByteString;
import io.cordon.manager.status.StatusPage;
import io.cordon.node.ClusterOverview;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the status page, {@code /activity}, {@code /livez}, {@code /readyz} and {@code /metrics}
 * from its own threads.
 */
final class MonitoringServer implements AutoCloseable {
  private record Response(int status, String contentType, ByteString body) {
    Response(int status, String contentType, String text) {
      this(status, contentType, ByteString.copyFromUtf8(text));
    }

    static Response createText(int status, String line) {
      return new Response(status, "text/plain; charset=utf-8", line + "\n");
    }
  }

  private static final long PAGE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);
  private static final String HTML_TYPE = "text/html; charset=utf-8";
  private static final Response OK = Response.createText(200, "ok");
  private static final Response STARTING =
      Response.createText(503, "the manager is recovering its storage");
  private static final Response UNRESPONSIVE =
      Response.createText(503, "the event loop does not respond");
  private static final MetricRegistry.Sample NOT_READY =
      new MetricRegistry.Sample("ready", "1 if /readyz answers 200.", /* counter= */ false, 0);

  private final HttpListener listener;
  private final LoopQuery<String> notReadyReason;
  private final LoopQuery<MetricRegistry.Snapshot> samples;
  private final StatusPage statusPage;
  private final LoopQuery<Optional<ClusterOverview>> overview;
  private final LoopQuery<ByteString> activity;
  private final Object pageLock = new Object();
  private final Map<String, Response> pagesByPath = new HashMap<>();
  private Optional<Optional<ClusterOverview>> pageState = Optional.empty();
  private long pageTimeNs = System.nanoTime() - PAGE_LIFETIME_NS;
  private volatile boolean started;
  private @Nullable PrometheusExporter exporter;

  /**
   * @param notReadyReason is called on {@code loop}, and returns an empty string if the host serves
   * @param overview is called on {@code loop}, and is empty if the handler has no cluster state
   * @param activity is called on {@code loop}, and returns an encoded {@code HostActivity}
   */
  MonitoringServer(
      InetSocketAddress address,
      Executor loop,
      Supplier<String> notReadyReason,
      MetricRegistry metrics,
      StatusPage statusPage,
      Supplier<Optional<ClusterOverview>> overview,
      Supplier<ByteString> activity)
      throws IOException {
    this.notReadyReason = new LoopQuery<>(loop, notReadyReason);
    this.statusPage = statusPage;
    this.overview = new LoopQuery<>(loop, overview);
    this.activity = new LoopQuery<>(loop, activity);
    this.samples = new LoopQuery<>(loop, metrics::createSnapshot);
    listener = new HttpListener(address, this::handleRequest);
  }

  /** Until this is called the host is alive and not ready, however long its recovery takes. */
  void markStarted() {
    started = true;
  }

  @Override
  public void close() {
    listener.close();
  }

  private FullHttpResponse handleRequest(HttpRequest request) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    Response response = createResponse(request, path);
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body().toByteArray()));
    message
        .headers()
        .set("Allow", "GET, HEAD")
        .set("Content-Type", response.contentType())
        .set("Content-Security-Policy", StatusPage.SECURITY_POLICY)
        .set("X-Content-Type-Options", "nosniff")
        .set("Cache-Control", "no-store");

    return message;
  }

  private Response createResponse(HttpRequest request, String path) {
    if (request.decoderResult().isFailure()) {
      return Response.createText(400, "malformed HTTP request");
    } else if (!List.of(HttpMethod.GET, HttpMethod.HEAD).contains(request.method())) {
      return Response.createText(405, "expected GET or HEAD");
    }
    return switch (path) {
      case "/" -> getPageResponse(path);
      case "/status.js" -> new Response(200, "text/javascript; charset=utf-8", StatusPage.SCRIPT);
      case "/livez" -> !started || notReadyReason.fetchValue().isPresent() ? OK : UNRESPONSIVE;
      case "/readyz" -> started ? createReadinessResponse() : STARTING;
      case "/activity" -> started ? createActivityResponse() : STARTING;
      case "/metrics" -> createMetricsResponse();
      default ->
          StatusPage.isDetailPath(path)
              ? getPageResponse(path)
              : Response.createText(
                  404, "expected /, /hosts/N, /objects/N, /activity, /livez, /readyz or /metrics");
    };
  }

  /** However many clients ask, the loop is queried and a page rendered once a second at most. */
  private Response getPageResponse(String path) {
    if (!started) {
      return createUnavailablePage(STARTING);
    }
    synchronized (pageLock) {
      if (System.nanoTime() - pageTimeNs >= PAGE_LIFETIME_NS) {
        pageState = overview.fetchValue();
        pagesByPath.clear();
        pageTimeNs = System.nanoTime();
      }
      return pageState
          .map(state -> pagesByPath.computeIfAbsent(path, _ -> createPageResponse(state, path)))
          .orElseGet(() -> createUnavailablePage(UNRESPONSIVE));
    }
  }

  private Response createUnavailablePage(Response cause) {
    return new Response(
        cause.status(),
        HTML_TYPE,
        statusPage.renderUnavailablePage(cause.body().toStringUtf8().strip()));
  }

  private Response createPageResponse(Optional<ClusterOverview> state, String path) {
    return state
        .flatMap(value -> statusPage.renderPage(value, path))
        .map(html -> new Response(200, HTML_TYPE, html))
        .orElse(Response.createText(404, "the cluster state has no such host or object"));
  }

  private Response createActivityResponse() {
    return activity
        .fetchValue()
        .map(report -> new Response(200, "application/x-protobuf", report))
        .orElse(UNRESPONSIVE);
  }

  private Response createReadinessResponse() {
    return notReadyReason
        .fetchValue()
        .map(reason -> reason.isEmpty() ? OK : Response.createText(503, reason))
        .orElse(UNRESPONSIVE);
  }

  /**
   * If the loop does not respond, {@code cordon_ready} is 0, and the host's other metrics keep
   * their previous values.
   */
  private Response createMetricsResponse() {
    String text =
        getExporter()
            .formatSnapshot(
                samples
                    .fetchValue()
                    .orElse(new MetricRegistry.Snapshot(List.of(NOT_READY), List.of(), List.of())));
    return new Response(200, PrometheusExporter.CONTENT_TYPE, text);
  }

  /** Micrometer is loaded by the first scrape, to keep it out of the start-up time. */
  private synchronized PrometheusExporter getExporter() {
    if (exporter == null) {
      exporter = new PrometheusExporter();
    }
    return exporter;
  }
}
