package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.RevokedReceipt;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedGatewayTest extends GatewayFixture {
  private static final int STALE_CLIENT_ID = 2;

  @TempDir Path keyDirectory;
  private final CallerLoader loader = new CallerLoader(cluster.getIdentity());
  private final List<String> messages = new ArrayList<>();

  @Test
  void eachKeyOfADirectoryGetsItsOwnTokenAndASharedTokenIsRefused() throws Exception {
    assertThat(readCallers().countKeys()).isZero();
    writeKeys(3);
    Callers loaded = readCallers();
    for (int id = 0; id < 3; id++) {
      assertThat(findAuthenticatedId(readAuthorization(id))).contains(id);
    }
    Files.writeString(
        keyDirectory.resolve("2.token"), Files.readString(keyDirectory.resolve("1.token")));
    readCallers();
    assertThat(loaded.listErrors())
        .singleElement()
        .asString()
        .contains("1.key", "2.key", "share a token");
    assertThat(findAuthenticatedId(readAuthorization(1))).isEmpty();
    assertThat(findAuthenticatedId(readAuthorization(0))).contains(0);
  }

  @Test
  void tokensOverlapUntilOneIsRemovedAndADeletedKeyEndsAccess() throws Exception {
    writeKeys(2);
    readCallers();
    String oldAuthorization = readAuthorization(1);
    Path tokenFile = keyDirectory.resolve("1.token");
    Files.writeString(tokenFile, "\r\n" + TOKEN + "\r\n", StandardOpenOption.APPEND);
    readCallers();
    assertThat(findAuthenticatedId(oldAuthorization)).contains(1);
    assertThat(findAuthenticatedId("Bearer " + TOKEN)).contains(1);

    Files.writeString(tokenFile, TOKEN);
    readCallers();
    assertThat(findAuthenticatedId(oldAuthorization)).isEmpty();
    assertThat(findAuthenticatedId("Bearer " + TOKEN)).contains(1);

    Files.delete(keyDirectory.resolve("1.key"));
    readCallers();
    assertThat(findAuthenticatedId("Bearer " + TOKEN)).isEmpty();
  }

  @Test
  void anUnusableFileDisablesOnlyItsCallerAtTheSecondReadAndIsReportedOnce() throws Exception {
    writeKeys(2);
    readCallers();
    CredentialReloader reloader = createReloader(keyDirectory, null);
    Path keyFile = keyDirectory.resolve("1.key");
    String content = Files.readString(keyFile);
    Files.writeString(keyFile, content.substring(0, 10));

    reloader.reloadCredentials(false);
    assertThat(findAuthenticatedId(readAuthorization(1))).contains(1);
    reloader.reloadCredentials(false);
    assertThat(findAuthenticatedId(readAuthorization(1))).isEmpty();
    assertThat(findAuthenticatedId(readAuthorization(0))).contains(0);
    assertThat(messages).filteredOn(message -> message.contains("1.key")).hasSize(1);

    Files.writeString(keyFile, content);
    reloader.reloadCredentials(false);
    createReloader(keyDirectory.resolve("absent"), null).reloadCredentials(false);
    assertThat(messages.getLast()).contains("cannot be listed");
    assertThat(findAuthenticatedId(readAuthorization(1))).contains(1);
  }

  @Test
  void aKeyIsRefusedUntilItsEnrolmentAndWorksWithTheNextRequest() throws Exception {
    ByteString publicKey = createCaller(0).publicKey();
    knownClientIds.remove(publicKey);
    assertThat(parseBody(sendPost(BODY), 403).path("type").asText()).endsWith("key-not-enrolled");
    assertProblem(sendGet("/v1/revoked-receipts", TOKEN), 403, false);
    clusterReachable = false;
    assertProblem(sendPost(BODY), 503, false);

    clusterReachable = true;
    certifiedClientIds.put(publicKey, 7);
    parseBody(sendPost(BODY), 200);
    assertThat(submittingClientIds).containsExactly(7);
  }

  @Test
  void clientAndServerCertificatesAreReplacedWhileTheGatewayServes() throws Exception {
    writeKeys(2);
    KeyStore oldServer = createCertificate("server", "+0d");
    Path serverFile = keyDirectory.resolve("server.p12");
    ServerCertificate tls =
        new ServerCertificate(serverFile, keyDirectory.resolve("password"), readCallers());
    CredentialReloader reloader = createReloader(keyDirectory, tls);
    gateway.close();
    startGateway(new Access(loader.getCallers(), tls, List.of()));

    KeyStore oldCaller = createCertificate("1", "+0d");
    KeyStore newCaller = createCertificate("renewed", "+0d");
    String renewed = Files.readString(keyDirectory.resolve("renewed.crt")).substring(1);
    Files.writeString(keyDirectory.resolve("1.crt"), renewed, StandardOpenOption.APPEND);
    Files.delete(serverFile);
    reloader.reloadCredentials(false);
    assertThat(messages).singleElement().asString().contains("server.p12", "stays in use");
    parseBody(sendWithTls(oldServer, oldCaller, null), 200);
    parseBody(sendWithTls(oldServer, newCaller, null), 200);

    KeyStore newServer = createCertificate("server", "+0d");
    Files.writeString(keyDirectory.resolve("1.crt"), renewed);
    reloader.reloadCredentials(false);
    parseBody(sendWithTls(newServer, newCaller, null), 200);
    assertThatThrownBy(() -> sendWithTls(newServer, oldCaller, null))
        .isInstanceOf(IOException.class);
    assertThat(submittingClientIds).containsExactly(1, 1, 1);
  }

  @Test
  void aCertificateWithoutTlsIsReportedAndDisablesNoOtherCaller() throws Exception {
    writeKeys(2);
    createCertificate("1", "+0d");
    gateway.close();
    startGateway(new Access(readCallers(), null, List.of()));
    createReloader(keyDirectory, null).reloadCredentials(false);

    assertThat(messages).singleElement().asString().contains("--tls-keystore");
    assertThat(findAuthenticatedId(readAuthorization(0))).contains(0);
  }

  @Test
  void aNamedPipeInTheKeyDirectoryDisablesOnlyItsCaller() throws Exception {
    writeKeys(2);
    Path pipe = keyDirectory.resolve("1.token");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    Callers loaded = assertTimeoutPreemptively(Duration.ofSeconds(30), this::readCallers);
    assertThat(loaded.countKeys()).isOne();
    assertThat(loaded.listErrors()).containsExactly(pipe + ": is not a regular file");
  }

  @Test
  void aKeyWhoseNameIsNoTextGetsItsToken() throws Exception {
    writeKeys(1);
    Files.move(
        keyDirectory.resolve("0.key"), Path.of(URI.create(keyDirectory.toUri() + "m%FC.key")));

    assertThat(readCallers().countKeys()).isOne();
    assertThat(Files.exists(Path.of(URI.create(keyDirectory.toUri() + "m%FC.token")))).isTrue();
  }

  @Test
  void aReloadRejectsNoCallerThatPresentsBothCredentials() throws Exception {
    writeKeys(1);
    readCallers();
    X509Certificate certificate =
        (X509Certificate) createCertificate("0", "+0d").getCertificate("mykey");
    Callers loaded = readCallers();
    String authorization = readAuthorization(0);
    List<CallerFiles> files = CallerFiles.listDirectory(keyDirectory);
    CompletableFuture<Void> reloads =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 1_000).forEach(_ -> loader.loadCallers(files, true)));

    while (!reloads.isDone()) {
      assertThat(loaded.findCaller(authorization, certificate).isPresent()).isTrue();
    }
    reloads.join();
  }

  @Test
  void aSessionFromBeforeTheFirstClientCertificateIsNotResumed() throws Exception {
    writeKeys(1);
    KeyStore server = createCertificate("server", "+0d");
    SSLContext callerContext = createClientContext(server, createCertificate("pending", "+0d"));
    ServerCertificate tls =
        new ServerCertificate(
            keyDirectory.resolve("server.p12"), keyDirectory.resolve("password"), readCallers());
    gateway.close();
    startGateway(new Access(loader.getCallers(), tls, List.of()));
    assertProblem(sendWithContext(callerContext, null), 401, false);

    Files.move(keyDirectory.resolve("pending.crt"), keyDirectory.resolve("0.crt"));
    createReloader(keyDirectory, tls).reloadCredentials(false);
    parseBody(sendWithContext(callerContext, null), 200);
  }

  @Test
  void onlyAListedAndUnexpiredCertificateSelectsAKey() throws Exception {
    writeKeys(3);
    KeyStore listed = createCertificate("1", "+0d");
    KeyStore expired = createCertificate("2", "-100d");
    KeyStore server = createCertificate("server", "+0d");
    Callers loaded = readCallers();
    assertThat(keyDirectory.resolve("1.token")).doesNotExist();
    gateway.close();
    ServerCertificate tls =
        new ServerCertificate(
            keyDirectory.resolve("server.p12"), keyDirectory.resolve("password"), loaded);
    startGateway(new Access(loaded, tls, List.of()));

    parseBody(sendWithTls(server, listed, null), 200);
    parseBody(sendWithTls(server, null, readAuthorization(0)), 200);
    assertProblem(sendWithTls(server, null, null), 401, false);
    assertProblem(sendWithTls(server, listed, readAuthorization(0)), 401, false);
    for (KeyStore refused : List.of(expired, server)) {
      assertThatThrownBy(() -> sendWithTls(server, refused, null)).isInstanceOf(IOException.class);
    }
    assertThat(submittingClientIds).containsExactly(1, 0);
  }

  @Test
  void theIssuerInACertificateChainIsNoCredential() throws Exception {
    writeKeys(1);
    KeyStore issuer = createCertificate("issuer", "+0d");
    Path chainFile = keyDirectory.resolve("0.crt");
    for (String arguments :
        List.of("-genkeypair -keyalg EC -dname CN=shop -signer mykey", "-list -rfc")) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  (arguments + " -alias shop -keystore issuer.p12 -storepass:file password")
                      .split(" ")));
      command.addFirst(System.getProperty("java.home") + "/bin/keytool");
      assertThat(
              new ProcessBuilder(command)
                  .directory(keyDirectory.toFile())
                  .redirectOutput(chainFile.toFile())
                  .start()
                  .waitFor())
          .isZero();
    }

    assertThat(Files.readString(chainFile)).containsSubsequence("BEGIN CERT", "BEGIN CERT");
    assertThat(
            CallerFiles.listDirectory(keyDirectory)
                .getFirst()
                .readContent(cluster.getIdentity())
                .certificates())
        .singleElement()
        .isNotEqualTo(issuer.getCertificate("mykey"));
  }

  @Test
  void aCallerListsOnlyItsOwnRevokedReceiptsAlsoAfterACrashDuringAWrite() throws Exception {
    String path = "/v1/revoked-receipts";
    String requestId = parseBody(sendPost(BODY), 200).at("/receipt/request_id").asText();
    revocationListener.accept(new RevokedReceipt(0, REQUEST_ID, 0, 1));
    assertThat(parseBody(sendGet(path, TOKEN), 200).findValuesAsText("request_id"))
        .containsExactly(requestId);
    gateway.close();
    Files.writeString(
        outputDirectory.resolve("revoked"), "{\"client\":", StandardOpenOption.APPEND);
    startGateway();
    for (int height = 0; height <= 1_000; height++) {
      revocationListener.accept(new RevokedReceipt(1, ByteString.fromHex("ff"), 0, height));
    }
    gateway.close();
    startGateway();
    assertThat(parseBody(sendGet(path, TOKEN), 200).findValuesAsText("request_id"))
        .containsExactly(requestId);
    ObjectNode firstPage = parseBody(sendGet(path, OTHER_TOKEN), 200);
    assertThat(firstPage.path("total_count").asInt()).isEqualTo(1_001);
    assertThat(firstPage.path("revoked_receipts")).hasSize(1_000);
    assertThat(
            parseBody(sendGet(path + "?offset=1000", OTHER_TOKEN), 200).findValuesAsText("height"))
        .containsExactly("1000");
    assertProblem(sendGet(path + "?offset=-1", TOKEN), 400, false);
    assertProblem(sendGet(path), 401, false);
    assertThat(sendGet("/metrics").body()).contains("cordon_gateway_revoked_receipts_total 1002");
  }

  @Test
  void aReceiptThatIsRevokedWhileTheGatewayStopsIsListedAfterItsRestart() throws Exception {
    pendingRevocations = List.of(new RevokedReceipt(0, REQUEST_ID, 0, 1));
    gateway.close();
    startGateway();
    assertThat(parseBody(sendGet("/v1/revoked-receipts", TOKEN), 200).path("revoked_receipts"))
        .hasSize(1);
  }

  @Test
  void metricsAndTheAccessLogCountRequestsWithoutTheirData() throws Exception {
    sendPost(BODY, "Idempotency-Key", "RX-1");
    sendPost("{RX-1");
    sendGet("/livez?RX-1");
    sendRaw(gateway.getAddress(), "RX-1 /RX-1 HTTP/1.0\r\n\r\n");
    String metrics = sendGet("/metrics").body();
    assertThat(metrics)
        .contains("request_duration_seconds_count{path=\"/v1/requests\",status=\"400\"} 1\n");
    gateway.close();
    String log = Files.readString(outputDirectory.resolve("access.log"));
    startGateway();
    assertThat(log)
        .hasLineCount(5)
        .contains(
            "\"client\":0,\"method\":\"POST\",\"path\":\"/v1/requests\",\"status\":200",
            "\"client\":null,\"method\":\"other\",\"path\":\"other\",\"status\":404");
    assertThat(log + metrics).doesNotContain("RX-1", TOKEN, "NOT_FOUND");
  }

  private void writeKeys(int keyCount) throws IOException {
    for (int id = 0; id < keyCount; id++) {
      new KeyFile(TestCluster.getClientKey(id), OptionalInt.of(STALE_CLIENT_ID))
          .writeKey(keyDirectory.resolve(id + ".key"));
    }
  }

  private Callers readCallers() throws IOException {
    loader.loadCallers(CallerFiles.listDirectory(keyDirectory), /* readsUnchangedFiles= */ false);
    return loader.getCallers();
  }

  private CredentialReloader createReloader(Path directory, @Nullable ServerCertificate tls) {
    return new CredentialReloader(
        () -> CallerFiles.listDirectory(directory), loader, tls, messages::add);
  }

  private Optional<Integer> findAuthenticatedId(String authorization) {
    return loader
        .getCallers()
        .findCaller(authorization, null)
        .flatMap(caller -> caller.findKey(this))
        .map(ClientKey::clientId);
  }

  private String readAuthorization(int clientId) throws IOException {
    return "Bearer " + Files.readString(keyDirectory.resolve(clientId + ".token")).strip();
  }

  private char[] readPassword() throws IOException {
    return SecretFiles.readOrCreateTokens(keyDirectory.resolve("password"))
        .getFirst()
        .toCharArray();
  }

  /** Writes NAME.p12, and NAME.crt with a byte-order mark and CRLF. */
  private KeyStore createCertificate(String name, String startDate) throws Exception {
    char[] password = readPassword();
    Path file =
        createKeyStore(
            keyDirectory.resolve(name + ".p12"), keyDirectory.resolve("password"), startDate);
    KeyStore store = KeyStore.getInstance(file.toFile(), password);
    String encoded =
        Base64.getMimeEncoder().encodeToString(store.getCertificate("mykey").getEncoded());
    Files.writeString(
        keyDirectory.resolve(name + ".crt"),
        "\uFEFF-----BEGIN CERTIFICATE-----\r\n" + encoded + "\r\n-----END CERTIFICATE-----\r\n");
    return store;
  }

  private HttpResponse<String> sendWithTls(
      KeyStore server, @Nullable KeyStore caller, @Nullable String authorization) throws Exception {
    return sendWithContext(createClientContext(server, caller), authorization);
  }

  private SSLContext createClientContext(KeyStore server, @Nullable KeyStore caller)
      throws Exception {
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(server);
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(caller, readPassword());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return tls;
  }

  private HttpResponse<String> sendWithContext(SSLContext tls, @Nullable String authorization)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create("https://127.0.0.1:" + gateway.getAddress().getPort() + "/v1/requests"))
            .POST(HttpRequest.BodyPublishers.ofString(BODY));
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    try (HttpClient https = HttpClient.newBuilder().sslContext(tls).build()) {
      return https.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
