package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.ReceiptRecords;
import io.cordon.client.RequestOptions;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Request;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTest implements GatewayBackend {
  private static final String BODY = "{\"op\":\"get\",\"prescription_id\":\"RX-1\"}";

  private static final String TOKEN = "a".repeat(32);
  private static final String OTHER_TOKEN = "b".repeat(32);

  private final TestCluster cluster = TestCluster.newBuilder().build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private final ServiceCodec codec = ServiceCodec.loadCodec("prescriptions");
  private final HttpClient http = HttpClient.newHttpClient();
  private final List<RequestOptions> submissions = new CopyOnWriteArrayList<>();
  private volatile @Nullable Outcome scriptedOutcome;
  private volatile Optional<String> notReadyReason = Optional.empty();
  private final Callers callers =
      new Callers(Map.of(TOKEN, createKey(0), OTHER_TOKEN, createKey(1)));
  private final List<Integer> submittingClientIds = new CopyOnWriteArrayList<>();
  private Gateway gateway;

  @BeforeEach
  void startGateway() throws IOException {
    gateway =
        new Gateway(
            new InetSocketAddress("127.0.0.1", 0),
            this,
            codec,
            new Gateway.Settings(1_000, 60_000),
            new Access(callers, null, List.of("proxy.test")));
  }

  @AfterEach
  void stopGateway() {
    http.close();
    gateway.close();
  }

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
    Path keyStore = directory.resolve("gateway.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=gateway",
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                keyStore.toString(),
                "-storepass:file",
                secret.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    Access access = new Access(callers, Access.readTlsContext(keyStore, secret), List.of());
    InetSocketAddress wildcard = new InetSocketAddress(0);
    Access.checkAddress(wildcard, access.tls());
    assertThatThrownBy(() -> Access.checkAddress(wildcard, null))
        .hasMessageContaining("not a loopback address");

    gateway.close();
    gateway =
        new Gateway(
            new InetSocketAddress("127.0.0.1", 0),
            this,
            codec,
            new Gateway.Settings(1_000, 60_000),
            access);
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
      store.store(output, SecretFiles.readOrCreateToken(password).toCharArray());
    }
    assertThatThrownBy(() -> Access.readTlsContext(file, password))
        .hasMessageContaining("no private key");
  }

  @Test
  void aGeneratedTokenIsOwnerOnlyAndSurvivesARestart(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("token");
    assertThat(SecretFiles.readOrCreateToken(file))
        .isEqualTo(SecretFiles.readOrCreateToken(file))
        .isNotEqualTo(SecretFiles.readOrCreateToken(directory.resolve("other")));
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void onLoopbackATokenIsRequiredAndSelectsTheKey() throws IOException {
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
                "GET /a HTTP/1.1\r\n\r\nPUT /livez HTTP/1.1\r\n\r\nGET /livez HTTP/1.0\r\n\r\n"))
        .containsSubsequence("HTTP/1.1 404", "HTTP/1.1 405", "HTTP/1.1 200");
  }

  @Test
  void idleConnectionsAndIncompleteRequestsCannotBlockANewConnection() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (HttpServer server =
        new HttpServer(
            new InetSocketAddress("127.0.0.1", 0),
            null,
            8,
            (_, _) -> new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK))) {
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

  @Override
  public Outcome submitRequest(ClientKey key, EncodedRequest encoded, RequestOptions options) {
    submittingClientIds.add(key.clientId());
    submissions.add(options);
    if (scriptedOutcome != null) {
      return scriptedOutcome;
    }
    Request request =
        Request.newBuilder().setPayload(ByteString.copyFrom(encoded.payload())).build();
    ByteString result = ByteString.copyFrom(new byte[] {1, (byte) Status.NOT_FOUND.ordinal()});
    try {
      VerifiedState state =
          VerifiedState.verifyState(cluster.getIdentity(), null, false, authority.certifyState(1));
      return new Outcome.Certified(
          cluster.signRequest(request), authority.createReceipt(request, result), state);
    } catch (InvalidMessageException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public Optional<String> findNotReadyReason(Collection<ClientKey> keys) {
    return notReadyReason;
  }

  private void verifyResponse(ObjectNode response) throws InvalidMessageException {
    VerifiableRecord record =
        Messages.parseMessage(VerifiableRecord.parser(), ReceiptJson.extractRecord(response));
    ReceiptJson.checkResponse(
        codec, response, record, ReceiptRecords.verifyRecord(cluster.getIdentity(), record));
  }

  private HttpResponse<String> sendPost(String body, String... header) throws Exception {
    HttpRequest.Builder request =
        createRequest("/v1/requests")
            .header("Authorization", "Bearer " + TOKEN)
            .POST(HttpRequest.BodyPublishers.ofString(body));
    return http.send(
        (header.length == 0 ? request : request.headers(header)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> sendGet(String path) throws Exception {
    return http.send(createRequest(path).build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + gateway.getAddress().getPort() + path));
  }

  private static ObjectNode parseBody(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    return Json.parseObject(response.body().getBytes(StandardCharsets.UTF_8));
  }

  private static void assertProblem(
      HttpResponse<String> response, int status, boolean mayHaveExecuted) {
    assertThat(parseBody(response, status).get("may_have_executed").booleanValue())
        .isEqualTo(mayHaveExecuted);
    assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
  }

  private ClientKey createKey(int clientId) {
    return new ClientKey(
        clientId, cluster.getIdentity().createSigner(ByteString.copyFrom(new byte[32])));
  }

  private String sendRawPost(String host, String token, String body) throws IOException {
    return sendRaw(
        gateway.getAddress(),
        String.join(
            "\r\n",
            "POST /v1/requests HTTP/1.0",
            "Host: " + host,
            "Authorization: Bearer " + token,
            "Content-Length: " + body.length(),
            "",
            body));
  }

  /** Sends each character as one byte, and reads until the server closes the connection. */
  private static String sendRaw(InetSocketAddress address, String request) throws IOException {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
