package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.RequestObserver;
import io.cordon.client.RequestOptions;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RequestTracingTest extends GatewayFixture {
  private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String SPAN_ID = "00f067aa0ba902b7";
  private static final String SAMPLED_PARENT = "00-" + TRACE_ID + "-" + SPAN_ID + "-01";
  private static final String UNSAMPLED_PARENT =
      "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-00";

  @Override
  public CompletableFuture<Outcome> submitRequest(
      ClientKey key, EncodedRequest encoded, RequestOptions options, RequestObserver observer) {
    observer.onSigned();
    observer.onSent("d00-h00");
    if (scriptedOutcome == null) {
      observer.onSent("d01-h00");
      observer.onReply("d01-h00");
      observer.onReceiptVerified("d01-h00");
    }
    return super.submitRequest(key, encoded, options, observer);
  }

  @Test
  void everyResponseAndLogLineHasTheCallersRequestIdOrANewOne() throws Exception {
    List<String> ids =
        List.of(
            getRequestId(sendPost(BODY, "X-Request-Id", "till-7/\"\\")),
            getRequestId(sendPost("{", "X-Request-Id", "x".repeat(201))),
            getRequestId(sendGet("/absent")));

    assertThat(ids.getFirst()).isEqualTo("till-7/\"\\");
    assertThat(ids.subList(1, 3))
        .doesNotHaveDuplicates()
        .allMatch(id -> id.matches("[0-9a-f]{32}"));
    assertThat(readLog()).map(line -> line.path("request_id").asText()).isEqualTo(ids);
  }

  @Test
  void theLogNamesTheOperationTheHostsAndTheStageOfAFailure() throws Exception {
    sendPost(BODY, "traceparent", SAMPLED_PARENT);
    scriptedOutcome = new Outcome.Unknown("timeout");
    sendPost("{\"op\":\"patient-9\"}", "traceparent", "patient-9");

    List<ObjectNode> lines = readLog();
    ObjectNode certified = lines.getFirst();
    assertThat(certified.path("trace_id").asText()).isEqualTo(TRACE_ID);
    assertThat(certified.path("operation").asText()).isEqualTo("get");
    assertThat(certified.path("object").isInt()).isTrue();
    assertThat(certified.path("host").asText()).isEqualTo("d01-h00");
    assertThat(certified.path("attempts").findValuesAsText("host"))
        .containsExactly("d00-h00", "d01-h00");
    assertThat(certified.path("attempts"))
        .map(attempt -> attempt.has("reply_ms"))
        .containsExactly(false, true);
    assertThat(certified.path("stages_ms").fieldNames())
        .toIterable()
        .containsExactly("encode", "sign", "route", "cluster", "verify", "respond");
    assertThat(certified.path("stages_ms").valueStream().mapToDouble(JsonNode::asDouble).sum())
        .isCloseTo(certified.path("duration_ms").asDouble(), within(1.5));
    assertThat(lines.getLast().path("stages_ms").fieldNames())
        .toIterable()
        .containsExactly("encode", "sign", "route", "cluster", "respond");
    assertThat(lines.toString()).doesNotContain("patient-9", "RX-1");
  }

  @Test
  void sampledAndFailedRequestsAreExportedWithoutTheirData() throws Exception {
    List<String> exports = new CopyOnWriteArrayList<>();
    try (HttpServer collector =
        new HttpServer(
            new InetSocketAddress("127.0.0.1", 0),
            null,
            8,
            exchange -> {
              exports.add(exchange.request().uri() + new String(exchange.body(), ISO_8859_1));
              return CompletableFuture.completedFuture(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
            })) {
      gateway.close();
      traces = TraceExporter.createExporter("http://127.0.0.1:" + collector.getAddress().getPort());
      startGateway();
      sendPost(
          BODY,
          "X-Request-Id",
          "id-sampled",
          "traceparent",
          SAMPLED_PARENT,
          "tracestate",
          "a=patient-9",
          "Idempotency-Key",
          "patient-9");
      sendPost(BODY, "X-Request-Id", "id-unsampled", "traceparent", UNSAMPLED_PARENT);
      scriptedOutcome = new Outcome.Unknown("patient-9");
      sendPost(BODY, "X-Request-Id", "id-failed", "traceparent", UNSAMPLED_PARENT);
      assertThat(readLog()).hasSize(3);
    }

    assertThat(String.join("", exports))
        .startsWith("/v1/traces")
        .contains(
            ByteString.fromHex(TRACE_ID).toString(ISO_8859_1),
            ByteString.fromHex(SPAN_ID).toString(ISO_8859_1))
        .contains(
            "cordon-gateway", "POST /v1/requests", "verify", "d01-h00", "id-sampled", "id-failed")
        .doesNotContain("id-unsampled", "patient-9", "RX-1", "NOT_FOUND", TOKEN);
  }

  @Test
  void anEmptyEndpointVariableIsUnset() {
    assertThat(TraceExporter.createExporter(null, _ -> "")).isSameAs(TraceExporter.DISABLED);
  }

  @Test
  void anEndpointWithoutASchemeIsRefused() {
    assertThatThrownBy(() -> TraceExporter.createExporter("collector"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("endpoint");
  }

  private static String getRequestId(HttpResponse<String> response) {
    return response.headers().firstValue("X-Request-Id").orElseThrow();
  }

  /** Restarts the gateway, which flushes the log and the spans. */
  private List<ObjectNode> readLog() throws IOException {
    gateway.close();
    traces = TraceExporter.DISABLED;
    startGateway();
    return Files.readAllLines(outputDirectory.resolve("access.log")).stream()
        .map(line -> Json.parseObject(line.getBytes(UTF_8)))
        .toList();
  }
}
