package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.RevokedReceipt;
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
import java.util.Base64;
import java.util.List;
import java.util.OptionalInt;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedGatewayTest extends GatewayFixture {
  @TempDir Path keyDirectory;

  @Test
  void eachKeyOfADirectoryGetsItsOwnTokenAndASharedTokenIsRefused() throws Exception {
    assertThatThrownBy(this::readCallers).hasMessageContaining("has no .key file");
    writeKeys(3);
    Callers loaded = readCallers();
    for (int id = 0; id < 3; id++) {
      assertThat(loaded.findKey(readAuthorization(id), null).map(ClientKey::clientId)).contains(id);
    }
    Files.writeString(
        keyDirectory.resolve("2.token"), Files.readString(keyDirectory.resolve("1.token")));
    assertThatThrownBy(this::readCallers)
        .hasMessageContainingAll("2.token", "credential of client 1");
  }

  @Test
  void onlyAListedAndUnexpiredCertificateSelectsAKey() throws Exception {
    writeKeys(3);
    KeyStore listed = createCertificate("1", "+0d");
    KeyStore expired = createCertificate("2", "-100d");
    KeyStore server = createCertificate("server", "+0d");
    Callers loaded = readCallers();
    assertThat(keyDirectory.resolve("1.token")).doesNotExist();
    assertThatThrownBy(() -> new Access(loaded, null, List.of()))
        .hasMessageContaining("--tls-keystore");
    gateway.close();
    SSLContext tls =
        Access.readTlsContext(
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
      new KeyFile(ByteString.copyFrom(new byte[32]), OptionalInt.of(id))
          .writeKey(keyDirectory.resolve(id + ".key"));
    }
  }

  private Callers readCallers() throws IOException {
    try (CordonClient client = CordonClient.connect(cluster.getGenesis())) {
      return Callers.readDirectory(keyDirectory, client);
    }
  }

  private String readAuthorization(int clientId) throws IOException {
    return "Bearer " + Files.readString(keyDirectory.resolve(clientId + ".token")).strip();
  }

  private char[] readPassword() throws IOException {
    return SecretFiles.readOrCreateToken(keyDirectory.resolve("password")).toCharArray();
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
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(server);
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(caller, readPassword());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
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
