package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.RequestOptions;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpConformanceTest extends GatewayFixture {
  private static final String UNREAD_INPUT = "x".repeat(8_000_000);
  private static final String OVERSIZED_REQUEST = formatClosingPost(UNREAD_INPUT);

  @Test
  void everyResponseThatEndsTheConnectionSurvivesUnreadInput() throws IOException {
    assertThat(sendText(OVERSIZED_REQUEST)).startsWith("HTTP/1.1 413");
    assertThat(sendText("GET /" + UNREAD_INPUT)).startsWith("HTTP/1.1 414");
    assertThat(sendText("GET /livez HTTP/1.1\r\nA: " + UNREAD_INPUT))
        .startsWith("HTTP/1.1 400")
        .contains("the headers exceed 8 KiB");
    assertThat(
            sendText(
                "POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1;"
                    + UNREAD_INPUT))
        .startsWith("HTTP/1.1 400")
        .contains("not valid HTTP");
    assertThat(sendText(formatClosingPost(BODY).repeat(2) + UNREAD_INPUT))
        .startsWith("HTTP/1.1 200")
        .containsOnlyOnce("HTTP/1.1");
    assertThat(submissions).hasSize(1);
  }

  @Test
  void anOversizedBodyGetsItsResponseOverTls() throws Exception {
    Path password = outputDirectory.resolve("password");
    char[] secret = SecretFiles.readOrCreateTokens(password).getFirst().toCharArray();
    Path keyStore = createKeyStore(outputDirectory.resolve("gateway.p12"), password, "+0d");
    gateway.close();
    startGateway(
        new Access(callers, new ServerCertificate(keyStore, password, callers), List.of()));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(KeyStore.getInstance(keyStore.toFile(), secret));
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);

    try (Socket socket =
        tls.getSocketFactory().createSocket("127.0.0.1", gateway.getAddress().getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(OVERSIZED_REQUEST.getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 413");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/livez HTTP/1.1, 0, 400",
    "/livez HTTP/1.1, 1, 200",
    "/livez HTTP/1.1, 2, 400",
    "/livez HTTP/1.0, 0, 200",
    "/livez HTTP/1.0, 2, 400",
    "http://localhost:80/livez HTTP/1.1, 1, 200",
    "http://other.test/livez HTTP/1.1, 1, 403"
  })
  void aRequestNamesExactlyOneHost(String target, int hostCount, int expectedStatus)
      throws IOException {
    assertThat(
            sendText(
                "GET "
                    + target
                    + "\r\nConnection: close\r\n"
                    + "Host: localhost\r\n".repeat(hostCount)
                    + "\r\n"))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void responsesHaveTheCurrentDate() throws Exception {
    Instant start = Instant.now().minusSeconds(1);
    for (String path : List.of("/livez", "/absent")) {
      String date = sendGet(path).headers().firstValue("Date").orElseThrow();
      assertThat(Instant.from(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date)))
          .isBetween(start, Instant.now());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"k1\";a=1 | k1",
        "\"k1\"; a=\"x\" | k1",
        "\"k1;a=1\" | k1;a=1",
        "k1;a=1 | k1;a=1",
        "\"k\\\";a\" | k\\\";a"
      })
  void parametersAreNotPartOfAQuotedIdempotencyKey(String header, String expectedKey)
      throws Exception {
    sendPost(BODY, "Idempotency-Key", header);
    assertThat(submissions.getFirst().requestId())
        .isEqualTo(RequestOptions.createIdempotent(1, expectedKey, 1).requestId());
  }

  @Test
  void anOversizedBodyGetsItsResponseOnAPersistentConnection() throws IOException {
    String request = formatClosingPost(UNREAD_INPUT.repeat(4)).replace("Connection: close\r\n", "");

    assertThat(sendText(request)).startsWith("HTTP/1.1 413");
  }

  private static String formatClosingPost(String body) {
    return "POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(TOKEN, body.length(), body);
  }

  private String sendText(String request) throws IOException {
    return sendRaw(gateway.getAddress(), request);
  }
}
