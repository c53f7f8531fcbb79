package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Certificate files and keystores as a renewal leaves them. */
class CertificateFilesTest extends GatewayFixture {
  private Path passwordFile;
  private char[] password;
  private KeyStore expired;
  private KeyStore renewed;

  @BeforeEach
  void createKeyStores() throws Exception {
    passwordFile = outputDirectory.resolve("password");
    password = SecretFiles.readOrCreateTokens(passwordFile).getFirst().toCharArray();
    expired = loadNewKeyStore("expired.p12", "-400d");
    renewed = loadNewKeyStore("renewed.p12", "-1d");
  }

  @Test
  void anAppendedCertificateIsReadOrReported() throws Exception {
    String first = formatPem(expired);
    String second = formatPem(renewed);
    String privateKey = "-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n";

    assertThat(readCertificates(first.strip() + second)).hasSize(2);
    assertThat(readCertificates(first + privateKey + second)).hasSize(2);
    assertThatThrownBy(
            () -> readCertificates(first + second.replace("-----END CERTIFICATE-----", "")))
        .hasMessageContaining("block 2 is not an X.509 certificate");
    assertThatThrownBy(() -> readCertificates(first + new String(second.getBytes(UTF_16LE), UTF_8)))
        .hasMessageContaining("UTF-16");
  }

  @Test
  void aTokenThatIsAppendedWithoutANewlineIsReportedUntilItIsRepaired() throws IOException {
    Path keyFile = outputDirectory.resolve("shop.key");
    new KeyFile(Ed25519.generatePrivateKey()).writeKey(keyFile);
    Path tokenFile = outputDirectory.resolve("shop.token");
    List<CallerFiles> files = List.of(new CallerFiles(keyFile, tokenFile, null, false));
    CallerLoader loader = new CallerLoader(cluster.getIdentity());
    loader.loadCallers(files, true);
    String token = Files.readString(tokenFile).strip();

    Files.writeString(tokenFile, token + "b".repeat(64));
    for (int reload = 0; reload < 3; reload++) {
      loader.loadCallers(files, true);
      assertThat(loader.getCallers().listErrors())
          .singleElement()
          .asString()
          .contains("shop.token", "missing newline")
          .doesNotContain(token);
    }
    Files.writeString(tokenFile, token + "\n" + "b".repeat(64));
    loader.loadCallers(files, true);
    assertThat(loader.getCallers().listErrors()).isEmpty();
  }

  @Test
  @ExpectedFailure(
      reason = "Two joined tokens form a valid token, and a new gateway knows no previous one",
      messagePattern = "errors for joined tokens")
  void aTokenThatWasAppendedWithoutANewlineBeforeTheStartIsReported() throws IOException {
    Path keyFile = outputDirectory.resolve("shop.key");
    new KeyFile(Ed25519.generatePrivateKey()).writeKey(keyFile);
    Path tokenFile = outputDirectory.resolve("shop.token");
    String token = SecretFiles.readOrCreateTokens(tokenFile).getFirst();
    Files.writeString(tokenFile, token + "b".repeat(64));
    CallerLoader loader = new CallerLoader(cluster.getIdentity());

    loader.loadCallers(List.of(new CallerFiles(keyFile, tokenFile, null, false)), true);

    assertThat(loader.getCallers().listErrors()).as("errors for joined tokens").hasSize(1);
  }

  @Test
  void aTokenIsRotatedToOneThatStartsWithIt() throws IOException {
    Path keyFile = outputDirectory.resolve("shop.key");
    new KeyFile(Ed25519.generatePrivateKey()).writeKey(keyFile);
    Path tokenFile = outputDirectory.resolve("shop.token");
    List<CallerFiles> files = List.of(new CallerFiles(keyFile, tokenFile, null, false));
    CallerLoader loader = new CallerLoader(cluster.getIdentity());
    loader.loadCallers(files, true);
    String token = Files.readString(tokenFile).strip();
    String successor = token + "b".repeat(64);

    for (String content : List.of(token + "\n" + successor, successor, successor + "-v3")) {
      Files.writeString(tokenFile, content);
      loader.loadCallers(files, true);
      assertThat(loader.getCallers().listErrors()).isEmpty();
    }
  }

  @Test
  void theValidEntryOfAKeyStoreIsServedUnderAnyAlias() throws Exception {
    assertRenewedEntryIsServed(Instant.now());
  }

  @Test
  void anEntryThatExpiresAfterTheLoadIsReplaced() throws Exception {
    assertRenewedEntryIsServed(
        ((X509Certificate) expired.getCertificate("mykey")).getNotBefore().toInstant());
  }

  private void assertRenewedEntryIsServed(Instant loadTime) throws Exception {
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(renewed);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    KeyStore.PasswordProtection protection = new KeyStore.PasswordProtection(password);
    for (List<String> aliases : List.of(List.of("1", "gateway"), List.of("gateway", "1"))) {
      KeyStore both = KeyStore.getInstance("PKCS12");
      both.load(null, null);
      both.setEntry(aliases.getFirst(), expired.getEntry("mykey", protection), protection);
      both.setEntry(aliases.getLast(), renewed.getEntry("mykey", protection), protection);
      Path file = outputDirectory.resolve("both.p12");
      try (OutputStream output = Files.newOutputStream(file)) {
        both.store(output, password);
      }
      gateway.close();
      AtomicReference<Instant> time = new AtomicReference<>(loadTime);
      startGateway(
          new Access(
              callers, new ServerCertificate(file, passwordFile, callers, time::get), List.of()));
      time.set(Instant.now());

      try (SSLSocket socket =
          (SSLSocket)
              tls.getSocketFactory().createSocket("127.0.0.1", gateway.getAddress().getPort())) {
        assertThat(socket.getSession().getPeerCertificates())
            .containsExactly(renewed.getCertificate("mykey"));
      }
    }
  }

  private KeyStore loadNewKeyStore(String name, String startDate) throws Exception {
    Path file = createKeyStore(outputDirectory.resolve(name), passwordFile, startDate);
    return KeyStore.getInstance(file.toFile(), password);
  }

  private List<X509Certificate> readCertificates(String text) throws IOException {
    Path keyFile = outputDirectory.resolve("shop.key");
    if (Files.notExists(keyFile)) {
      new KeyFile(Ed25519.generatePrivateKey()).writeKey(keyFile);
    }
    Path file = Files.writeString(outputDirectory.resolve("shop.crt"), text);
    return new CallerFiles(keyFile, null, file, false)
        .readContent(cluster.getIdentity())
        .certificates();
  }

  private static String formatPem(KeyStore store) throws Exception {
    return "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
        .formatted(
            Base64.getMimeEncoder().encodeToString(store.getCertificate("mykey").getEncoded()));
  }
}
