package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.ReceiptRecords;
import io.cordon.client.RequestObserver;
import io.cordon.client.RequestOptions;
import io.cordon.client.RevokedReceipt;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs a gateway on loopback with a scripted backend. */
abstract class GatewayFixture implements GatewayBackend, CodecSource {
  static final String BODY = "{\"op\":\"get\",\"prescription_id\":\"RX-1\"}";

  static final ByteString REQUEST_ID = ByteString.fromHex("0123456789abcdef".repeat(4));
  static final String TOKEN = "a".repeat(32);
  static final String OTHER_TOKEN = "b".repeat(32);

  final TestCluster cluster = TestCluster.newBuilder().build();
  final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  final ServiceCodec codec = ServiceCodec.loadCodec("prescriptions");
  volatile List<VersionedCodec> codecs = List.of(new VersionedCodec(codec, ByteString.EMPTY));
  final HttpClient http = HttpClient.newHttpClient();
  final List<RequestOptions> submissions = new CopyOnWriteArrayList<>();
  volatile @Nullable Outcome scriptedOutcome;
  volatile Optional<String> notReadyReason = Optional.empty();
  final Callers callers = new Callers();
  TraceExporter traces = TraceExporter.DISABLED;
  final Map<ByteString, Integer> knownClientIds = new ConcurrentHashMap<>();
  final Map<ByteString, Integer> certifiedClientIds = new ConcurrentHashMap<>();
  volatile boolean clusterReachable = true;
  final List<Integer> submittingClientIds = new CopyOnWriteArrayList<>();
  Consumer<RevokedReceipt> revocationListener;
  List<RevokedReceipt> pendingRevocations = List.of();
  volatile CompletableFuture<Boolean> completionGate = CompletableFuture.completedFuture(true);
  Gateway gateway;

  @TempDir Path outputDirectory;

  @BeforeEach
  void startGateway() throws IOException {
    for (int clientId = 0; clientId < 3; clientId++) {
      knownClientIds.put(createCaller(clientId).publicKey(), clientId);
    }
    callers.replaceCallers(
        Map.of(TOKEN, createCaller(0), OTHER_TOKEN, createCaller(1)), Map.of(), List.of());
    startGateway(new Access(callers, null, List.of("proxy.test")));
  }

  void startGateway(Access access) throws IOException {
    gateway =
        new Gateway(
            new InetSocketAddress("127.0.0.1", 0),
            this,
            this,
            new Gateway.Settings(1_000, 60_000),
            access,
            new Gateway.OutputFiles(
                outputDirectory.resolve("revoked"), outputDirectory.resolve("access.log")),
            traces);
  }

  @AfterEach
  void stopGateway() {
    http.close();
    gateway.close();
  }

  @Override
  public CompletableFuture<Outcome> submitRequest(
      ClientKey key, EncodedRequest encoded, RequestOptions options, RequestObserver observer) {
    Outcome outcome = createOutcome(key, encoded, options);
    return completionGate.thenApply(_ -> outcome);
  }

  @Override
  public List<VersionedCodec> getCodecs() {
    return codecs;
  }

  @Override
  public String describeMissingCodec() {
    return "scripted reason";
  }

  @Override
  public int getObjectCount() {
    return cluster.getIdentity().getObjectCount();
  }

  @Override
  public Optional<Integer> findClientId(ByteString publicKey) {
    return Optional.ofNullable(knownClientIds.get(publicKey));
  }

  @Override
  public boolean refreshClients() {
    knownClientIds.putAll(certifiedClientIds);
    return clusterReachable;
  }

  ByteString computeResult(ClientKey key, EncodedRequest encoded) {
    return ByteString.copyFrom(new byte[] {1, (byte) Status.NOT_FOUND.ordinal()});
  }

  Outcome createOutcome(ClientKey key, EncodedRequest encoded, RequestOptions options) {
    submittingClientIds.add(key.clientId());
    submissions.add(options);
    if (scriptedOutcome != null) {
      return scriptedOutcome;
    }
    Request request =
        Request.newBuilder()
            .setRequestId(REQUEST_ID)
            .setSessionId(ByteString.copyFrom(new byte[32]).concat(options.annotation()))
            .setPayload(ByteString.copyFrom(encoded.payload()))
            .build();
    ByteString result = computeResult(key, encoded);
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

  @Override
  public EpochChain fetchEpochChain(long timeoutMs) {
    try {
      return new EpochChain(cluster.getIdentity())
          .extendChain(authority.certifyState(1).getEpochsList());
    } catch (InvalidMessageException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void awaitAudits() {
    pendingRevocations.forEach(revocationListener);
  }

  @Override
  public void setRevocationListener(Consumer<RevokedReceipt> listener) {
    revocationListener = listener;
  }

  /** The certificate is valid for 90 days from {@code startDate}, an offset such as "-1d". */
  static Path createKeyStore(Path file, Path passwordFile, String startDate) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(
        List.of("-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1".split(" ")));
    command.addAll(List.of("-startdate", startDate, "-keystore", file.toString()));
    command.addAll(List.of("-storepass:file", passwordFile.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    return file;
  }

  void verifyResponse(ObjectNode response) throws InvalidMessageException {
    VerifiableRecord record =
        Messages.parseMessage(VerifiableRecord.parser(), ReceiptJson.extractRecord(response));
    ReceiptJson.checkResponse(
        codec, response, record, ReceiptRecords.verifyRecord(cluster.getIdentity(), record));
  }

  HttpResponse<String> sendPost(String body, String... header) throws Exception {
    HttpRequest.Builder request =
        createRequest("/v1/requests")
            .header("Authorization", "Bearer " + TOKEN)
            .POST(HttpRequest.BodyPublishers.ofString(body));
    return http.send(
        (header.length == 0 ? request : request.headers(header)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  HttpResponse<String> sendGet(String path) throws Exception {
    return http.send(createRequest(path).build(), HttpResponse.BodyHandlers.ofString());
  }

  HttpResponse<String> sendGet(String path, String token) throws Exception {
    return http.send(
        createRequest(path).header("Authorization", "Bearer " + token).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + gateway.getAddress().getPort() + path));
  }

  static ObjectNode parseBody(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    return Json.parseObject(response.body().getBytes(StandardCharsets.UTF_8));
  }

  static void assertProblem(HttpResponse<String> response, int status, boolean mayHaveExecuted) {
    assertThat(parseBody(response, status).get("may_have_executed").booleanValue())
        .isEqualTo(mayHaveExecuted);
    assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
  }

  Caller createCaller(int keyIndex) {
    ByteString privateKey = TestCluster.getClientKey(keyIndex);
    return new Caller(
        Ed25519.INSTANCE.derivePublicKey(privateKey),
        cluster.getIdentity().createSigner(privateKey));
  }

  String sendRawPost(String host, String token, String body) throws IOException {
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
  static String sendRaw(InetSocketAddress address, String request) throws IOException {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
