package io.cordon.gateway;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.TracerProvider;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurationException;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.opentelemetry.sdk.trace.samplers.SamplingResult;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Exports requests as OpenTelemetry spans. It creates them once the response is known, so it can
 * export every slow or failed request. It is thread-safe, and drops spans instead of blocking.
 */
public final class TraceExporter implements AutoCloseable {
  /** Exports nothing, and still reads a caller's trace id. */
  static final TraceExporter DISABLED = new TraceExporter(TracerProvider.noop(), () -> {});

  private static final long SLOW_REQUEST_NS = TimeUnit.SECONDS.toNanos(1);
  private static final AttributeKey<Boolean> SLOW_OR_FAILED =
      AttributeKey.booleanKey("cordon.slow_or_failed");

  /** Keeps the SDK's logger, and with it the handler, from being collected. */
  private static final Logger SDK_LOGGER = Logger.getLogger("io.opentelemetry");

  static {
    SDK_LOGGER.setUseParentHandlers(false);
    SDK_LOGGER.addHandler(new SLF4JBridgeHandler());
  }

  /** Omits tracestate, which is free text. */
  private static final TextMapGetter<RequestTrace> HEADER_GETTER =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(RequestTrace trace) {
          return List.of("traceparent");
        }

        @Override
        public @Nullable String get(@Nullable RequestTrace trace, String name) {
          return trace != null && name.equals("traceparent") ? trace.traceParent : null;
        }
      };

  private record SlowOrFailedSampler(Sampler fallback) implements Sampler {
    @Override
    public SamplingResult shouldSample(
        Context parent,
        String traceId,
        String name,
        SpanKind kind,
        Attributes attributes,
        List<LinkData> links) {
      SpanContext parentSpan = Span.fromContext(parent).getSpanContext();
      return attributes.get(SLOW_OR_FAILED) != null
              || (parentSpan.isSampled() && !parentSpan.isRemote())
          ? SamplingResult.recordAndSample()
          : fallback.shouldSample(parent, traceId, name, kind, attributes, links);
    }

    @Override
    public String getDescription() {
      return "SlowOrFailed{" + fallback.getDescription() + "}";
    }
  }

  private final Tracer tracer;
  private final Runnable shutdown;

  private TraceExporter(TracerProvider provider, Runnable shutdown) {
    tracer = provider.get("io.cordon.gateway");
    this.shutdown = shutdown;
  }

  /**
   * Configures OTLP over HTTP from the OTEL_* environment variables. It exports nothing unless they
   * or {@code endpoint} name a collector. Name one to see the stages of slow requests; exporting 1%
   * had no cost beyond the noise. See journal/request-tracing.md.
   */
  public static TraceExporter createExporter(@Nullable String endpoint) {
    return createExporter(endpoint, System::getenv);
  }

  static TraceExporter createExporter(
      @Nullable String endpoint, Function<String, @Nullable String> environment) {
    Map<String, String> overrides =
        new HashMap<>(Map.of("otel.metrics.exporter", "none", "otel.logs.exporter", "none"));
    if (endpoint != null) {
      overrides.put("otel.exporter.otlp.endpoint", endpoint);
    } else if (Stream.of("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
        .map(environment)
        .allMatch(value -> value == null || value.isBlank())) {
      return DISABLED;
    }
    // The gateway reads W3C headers itself, so another propagator's library need not be present.
    overrides.put("otel.propagators", "tracecontext");
    Map<String, String> defaults =
        Map.of(
            "otel.service.name", "cordon-gateway",
            "otel.exporter.otlp.protocol", "http/protobuf",
            "otel.traces.sampler", "parentbased_traceidratio",
            "otel.traces.sampler.arg", "0.01");
    try {
      OpenTelemetrySdk sdk =
          AutoConfiguredOpenTelemetrySdk.builder()
              .addPropertiesSupplier(() -> defaults)
              .addPropertiesCustomizer(_ -> overrides)
              .addSamplerCustomizer((sampler, _) -> new SlowOrFailedSampler(sampler))
              .disableShutdownHook()
              .build()
              .getOpenTelemetrySdk();
      return new TraceExporter(sdk.getTracerProvider(), sdk::close);
    } catch (ConfigurationException e) {
      throw new IllegalArgumentException("cannot export traces: " + e.getMessage(), e);
    }
  }

  /** Returns the id of the caller's or the exported trace, or null if there is neither. */
  @Nullable String exportRequest(RequestTrace trace, int status, Instant endTime, long durationNs) {
    Instant startTime = endTime.minusNanos(durationNs);
    Context parent =
        W3CTraceContextPropagator.getInstance().extract(Context.root(), trace, HEADER_GETTER);
    Span span =
        tracer
            .spanBuilder(trace.method + " " + trace.path)
            .setParent(parent)
            .setSpanKind(SpanKind.SERVER)
            .setStartTimestamp(startTime)
            .setAllAttributes(
                status >= 500 || durationNs >= SLOW_REQUEST_NS
                    ? Attributes.of(SLOW_OR_FAILED, true)
                    : Attributes.empty())
            .startSpan();
    if (!span.isRecording()) {
      SpanContext parentSpan = Span.fromContext(parent).getSpanContext();
      return parentSpan.isValid() ? parentSpan.getTraceId() : null;
    }
    describeRequest(span, trace, status);
    for (RequestTrace.Attempt attempt : trace.attempts) {
      Attributes host = Attributes.of(AttributeKey.stringKey("cordon.host"), attempt.hostName);
      span.addEvent("sent", host, startTime.plusNanos(attempt.firstSendNs));
      if (attempt.lastReplyNs > 0) {
        span.addEvent("reply", host, startTime.plusNanos(attempt.lastReplyNs));
      }
    }
    for (RequestTrace.Interval interval : trace.listIntervals(durationNs)) {
      tracer
          .spanBuilder(interval.stage().label)
          .setParent(parent.with(span))
          .setStartTimestamp(startTime.plusNanos(interval.startNs()))
          .startSpan()
          .end(startTime.plusNanos(interval.endNs()));
    }
    span.end(endTime);
    return span.getSpanContext().getTraceId();
  }

  /** Sends the queued spans. */
  @Override
  public void close() {
    shutdown.run();
  }

  private static void describeRequest(Span span, RequestTrace trace, int status) {
    span.setAttribute("http.request.method", trace.method)
        .setAttribute("http.route", trace.path)
        .setAttribute("http.response.status_code", status)
        .setAttribute("cordon.request_id", trace.requestId)
        .setStatus(status >= 500 ? StatusCode.ERROR : StatusCode.UNSET);
    if (trace.key != null) {
      span.setAttribute("cordon.client", trace.key.clientId());
    }
    if (trace.operation != null) {
      span.setAttribute("cordon.operation", trace.operation);
    }
    if (trace.object != null) {
      span.setAttribute("cordon.object", trace.object.longValue());
    }
    if (trace.hostName != null) {
      span.setAttribute("cordon.host", trace.hostName);
    }
  }
}
