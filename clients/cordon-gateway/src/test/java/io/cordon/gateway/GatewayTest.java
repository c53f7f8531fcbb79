package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.Outcome;
import io.cordon.client.ReceiptRecords;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.proto.VerifiableRecord;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTest extends GatewayFixture {
  @Test
  void responseVerifiesOfflineAndAnEditedOneDoesNot() throws Exception {
    ObjectNode response = parseBody(sendPost("\uFEFF" + BODY + "\r\n"), 200);
    assertThat(response.at("/result/status").asText()).isEqualTo("NOT_FOUND");
    assertThat(response.at("/receipt/signers")).hasSize(3);
    verifyResponse(response);
    List<Consumer<ObjectNode>> edits =
        List.of(
            json -> json.withObjectProperty("result").put("status", "APPROVED"),
            json -> json.withObjectProperty("request").put("prescription_id", "RX-2"),
            json -> json.withObjectProperty("receipt").put("height", 2),
            json -> json.put("note", "approved"));
    for (Consumer<ObjectNode> edit : edits) {
      ObjectNode edited = response.deepCopy();
      edit.accept(edited);
      assertThatThrownBy(() -> verifyResponse(edited)).isInstanceOf(InvalidMessageException.class);
    }
  }

  @Test
  void anAddressOtherThanLoopbackNeedsBothATokenAndTls(@TempDir Path directory) throws Exception {
    Path secret =
        Files.writeString(Files.createTempFile(directory, "secret", ""), "a".repeat(32) + "\r\n");
    Path keyStore = createKeyStore(directory.resolve("gateway.p12"), secret, "+0d");
    Access access =
        new Access(callers, new ServerCertificate(keyStore, secret, callers), List.of());
    InetSocketAddress wildcard = new InetSocketAddress(0);
    Access.checkAddress(wildcard, access.tls());
    assertThatThrownBy(() -> Access.checkAddress(wildcard, null))
        .hasMessageContaining("not a loopback address");

    gateway.close();
    startGateway(access);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(KeyStore.getInstance(keyStore.toFile(), "a".repeat(32).toCharArray()));
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create("https://127.0.0.1:" + gateway.getAddress().getPort() + "/v1/requests"))
            .POST(HttpRequest.BodyPublishers.ofString(BODY));
    try (HttpClient https = HttpClient.newBuilder().sslContext(tls).build()) {
      assertProblem(https.send(request.build(), HttpResponse.BodyHandlers.ofString()), 401, false);
      request.setHeader("Authorization", "Bearer " + "a".repeat(31));
      assertProblem(https.send(request.build(), HttpResponse.BodyHandlers.ofString()), 401, false);
      assertThat(submissions).isEmpty();
      request.setHeader("Authorization", "bearer " + "a".repeat(32));
      parseBody(https.send(request.build(), HttpResponse.BodyHandlers.ofString()), 200);
    }
  }

  @Test
  void aKeyStoreWithoutAPrivateKeyIsRefused(@TempDir Path directory) throws Exception {
    Path password = directory.resolve("password");
    Path file = directory.resolve("empty.p12");
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (OutputStream output = Files.newOutputStream(file)) {
      store.store(output, SecretFiles.readOrCreateTokens(password).getFirst().toCharArray());
    }
    assertThatThrownBy(() -> new ServerCertificate(file, password, callers))
        .hasMessageContaining("no private key");
  }

  @Test
  void aGeneratedTokenIsOwnerOnlyAndSurvivesARestart(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("token");
    assertThat(SecretFiles.readOrCreateTokens(file))
        .isEqualTo(SecretFiles.readOrCreateTokens(file))
        .isNotEqualTo(SecretFiles.readOrCreateTokens(directory.resolve("other")));
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void onLoopbackATokenIsRequiredAndSelectsTheKey() throws IOException {
    assertThat(sendRaw(gateway.getAddress(), "POST /v1/requests HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 401");
    assertThat(sendRawPost("localhost", "", BODY)).startsWith("HTTP/1.1 401");
    assertThat(sendRawPost("LOCALHOST:8080", OTHER_TOKEN, BODY)).startsWith("HTTP/1.1 200");
    assertThat(sendRawPost("proxy.test", TOKEN, BODY)).startsWith("HTTP/1.1 200");
    assertThat(submittingClientIds).containsExactly(1, 0);
  }

  @Test
  void anotherHostMalformedHttpAndMalformedUtf8AreRefused() throws IOException {
    for (String host : List.of("other.test", "localhost.other.test", "127.0.0.1.other.test:80")) {
      assertThat(sendRawPost(host, TOKEN, BODY)).contains("HTTP/1.1 403", "unknown-host");
    }
    for (String bytes : List.of("\u00c0\u00b1", "\u00e0\u0080\u00b1", "\u00e9")) {
      assertThat(sendRawPost("[::1]:80", TOKEN, BODY.replace("1", bytes)))
          .contains("HTTP/1.1 400", "not UTF-8");
    }
    assertThat(sendRaw(gateway.getAddress(), "not http\r\n\r\n")).contains("HTTP/1.1 400");
    assertThat(submissions).isEmpty();
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    assertThat(
            sendRaw(
                gateway.getAddress(),
                "GET /a HTTP/1.1\r\nHost: localhost\r\n\r\nPUT /livez HTTP/1.1\r\nHost: localhost\r\n\r\nGET /livez HTTP/1.0\r\n\r\n"))
        .containsSubsequence("HTTP/1.1 404", "HTTP/1.1 405", "HTTP/1.1 200");
  }

  @Test
  void aHalfClosedConnectionGetsEveryResponseAndOneRequestRunsAtATime() throws Exception {
    String request =
        "POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(TOKEN, BODY.length(), BODY);
    for (int requestCount : List.of(0, 1, 40)) {
      submissions.clear();
      completionGate = new CompletableFuture<>();
      try (Socket socket =
          new Socket(gateway.getAddress().getAddress(), gateway.getAddress().getPort())) {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(request.repeat(requestCount).getBytes(UTF_8));
        socket.shutdownOutput();
        do {
          parseBody(sendGet("/livez"), 200);
        } while (requestCount > 0 && submissions.isEmpty());
        assertThat(submissions).hasSize(Math.min(1, requestCount));
        completionGate.complete(true);
        String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
        assertThat(responses.lines().filter(line -> line.contains("NOT_FOUND")))
            .hasSize(requestCount);
      }
    }
  }

  @Test
  void idleConnectionsAndIncompleteRequestsCannotBlockANewConnection() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (HttpServer server =
        new HttpServer(
            new InetSocketAddress("127.0.0.1", 0),
            null,
            8,
            _ ->
                CompletableFuture.completedFuture(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK)))) {
      for (String prefix :
          List.of("", "GET /rea", "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{")) {
        for (int index = 0; index < 20; index++) {
          sockets.add(new Socket(server.getAddress().getAddress(), server.getAddress().getPort()));
          sockets.getLast().getOutputStream().write(prefix.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(sendRaw(server.getAddress(), "GET /readyz HTTP/1.0\r\n\r\n"))
            .startsWith("HTTP/1.1 200");
      }
      sockets.getFirst().setSoTimeout(30_000);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void closingWaitsForTheRequestInProgress() throws Exception {
    completionGate = new CompletableFuture<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<HttpResponse<String>> response = executor.submit(() -> sendPost(BODY));
      while (submissions.isEmpty() && !response.isDone()) {
        Thread.sleep(10);
      }
      Thread closer = Thread.startVirtualThread(gateway::close);
      assertThat(closer.join(Duration.ofMillis(200))).isFalse();
      completionGate.complete(true);
      parseBody(response.get(), 200);
      closer.join();
    }
  }

  @Test
  void aBackendFailureIsAnInternalError() throws Exception {
    completionGate = CompletableFuture.failedFuture(new IllegalStateException("scripted failure"));
    assertProblem(sendPost(BODY), 500, true);
  }

  @Test
  void minimalResponseOmitsTheRecord() throws Exception {
    for (String value : List.of("return=minimal", "wait=5, Return = \"minimal\"; x")) {
      assertThat(parseBody(sendPost(BODY, "Prefer", value), 200).path("receipt").has("record"))
          .as(value)
          .isFalse();
    }
    assertThat(
            parseBody(sendPost(BODY, "Prefer", "return=representation"), 200)
                .path("receipt")
                .has("record"))
        .isTrue();
  }

  @Test
  void healthEndpointsAnswerHeadRequests() throws Exception {
    HttpRequest request = createRequest("/readyz").HEAD().build();
    assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
        .isEqualTo(200);
    notReadyReason = Optional.of("stalled");
    assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
        .isEqualTo(503);
  }

  @Test
  void parseErrorsDoNotNameParserFeatures() throws Exception {
    for (String body : List.of("{\"a\": NaN}", "// comment")) {
      assertThat(parseBody(sendPost(body), 400).path("detail").asText())
          .startsWith("malformed JSON at line 1")
          .doesNotContain("Feature");
    }
  }

  @Test
  void equalIdempotencyKeysGiveEqualRequestIds() throws Exception {
    for (String key : List.of("a", "\"a\"", "b")) {
      sendPost(BODY, "Idempotency-Key", key);
    }
    sendPost(BODY);
    assertThat(submissions.get(0)).isEqualTo(submissions.get(1)).isNotEqualTo(submissions.get(2));
    assertThat(submissions.get(0).retentionMs()).isEqualTo(60_000);
    assertThat(submissions.get(3).requestId()).isNull();
    assertProblem(sendPost(BODY, "Idempotency-Key", "k".repeat(256)), 400, false);
  }

  @Test
  void problemsSayWhetherTheRequestMayHaveExecuted() throws Exception {
    scriptedOutcome = new Outcome.Unknown("timeout");
    assertProblem(sendPost(BODY), 504, true);
    scriptedOutcome = new Outcome.Refused(Outcome.RefusalCause.CLUSTER_UNAVAILABLE, "no quorum");
    assertProblem(sendPost(BODY), 503, false);
    scriptedOutcome = new Outcome.Refused(Outcome.RefusalCause.REQUEST_ID_REUSED, "reused");
    assertProblem(sendPost(BODY), 422, false);
  }

  @Test
  void backoffsHaveRetryAfterAndMayHaveExecuted() throws Exception {
    for (Outcome.BackoffCause cause : Outcome.BackoffCause.values()) {
      scriptedOutcome = new Outcome.Unknown("refused", null, new Outcome.Backoff(cause, 1_001));
      var response = sendPost(BODY);
      assertProblem(response, cause == Outcome.BackoffCause.RATE_LIMITED ? 429 : 503, true);
      assertThat(response.headers().firstValue("Retry-After")).hasValue("2");
    }
  }

  @Test
  void badInputIsRefusedWithoutReachingTheCluster() throws Exception {
    for (String body :
        List.of("", "{", "[]", BODY + BODY, "{\"a\":1,\"a\":2}", "{\"a\":" + "[".repeat(5_000))) {
      assertProblem(sendPost(body), 400, false);
    }
    assertProblem(sendPost(BODY, "Origin", "https://example.org"), 403, false);
    assertProblem(
        sendPost(BODY + " ".repeat(Gateway.MAX_BODY_BYTES - BODY.length() + 1)), 413, false);
    assertProblem(sendGet("/v1/requests"), 405, false);
    assertProblem(sendGet("/v2"), 404, false);
    assertThat(submissions).isEmpty();
    parseBody(sendPost(BODY + " ".repeat(Gateway.MAX_BODY_BYTES - BODY.length())), 200);
  }

  @Test
  void readinessFollowsTheBackendAndLivenessDoesNot() throws Exception {
    parseBody(sendGet("/readyz"), 200);
    notReadyReason = Optional.of("stalled");
    assertThat(parseBody(sendGet("/readyz"), 503).path("detail").asText()).isEqualTo("stalled");
    parseBody(sendGet("/livez"), 200);
  }

  @Test
  void servedDescriptionListsEveryResultStatus() throws Exception {
    assertThat(sendGet("/openapi.yaml").body())
        .contains(Arrays.stream(Status.values()).map(Status::name).toList());
  }

  @Test
  void theOldestIncompleteRequestIsClosedAtTheByteLimit() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    byte[] incomplete =
        ("POST / HTTP/1.1\r\nContent-Length: 60001\r\n\r\n" + " ".repeat(60_000))
            .getBytes(StandardCharsets.UTF_8);
    try {
      for (int index = 0;
          index < 2 * ConnectionTable.MAX_INCOMPLETE_BYTES / incomplete.length;
          index++) {
        sockets.add(new Socket(gateway.getAddress().getAddress(), gateway.getAddress().getPort()));
        sockets
            .getLast()
            .getOutputStream()
            .write(incomplete, 0, index == 0 ? 1 : incomplete.length);
      }
      sockets.getFirst().setSoTimeout(30_000);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
      parseBody(sendPost(BODY), 200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aReceiptVerifiesWithTheServedEpochFileAndNotWithout() throws Exception {
    for (int epoch = 1; epoch <= 2; epoch++) {
      authority.replaceHost(cluster.getRoster().getHostCount() + epoch - 2, 1);
      ObjectNode response = parseBody(sendPost(BODY), 200);
      assertThat(response.at("/receipt/epoch").asInt()).isEqualTo(epoch);
      assertThatThrownBy(() -> verifyResponse(response)).hasMessageContaining("epochs.json");
      Path file =
          Files.writeString(
              outputDirectory.resolve("epochs.json"), sendGet("/v1/epochs", TOKEN).body());
      ClusterIdentity identity = EpochFile.readEpochs(cluster.getIdentity(), file);
      VerifiableRecord record = VerifiableRecord.parseFrom(ReceiptJson.extractRecord(response));
      ReceiptJson.checkResponse(
          codec, response, record, ReceiptRecords.verifyRecord(identity, record));
    }
  }
}
