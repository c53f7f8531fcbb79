package io.cordon.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;

/** Makes the JDBC driver verify the servers, and present the client keys, that libpq would. */
final class PostgresTls {
  /** OpenSSL's default bundle on Debian, Red Hat, SUSE and Alpine. */
  private static final List<String> SYSTEM_BUNDLES =
      List.of(
          "/etc/ssl/certs/ca-certificates.crt",
          "/etc/pki/tls/certs/ca-bundle.crt",
          "/etc/ssl/ca-bundle.pem",
          "/etc/ssl/cert.pem");

  private static final Pattern UNSUPPORTED_KEY =
      Pattern.compile("-----BEGIN (RSA|EC|DSA|ENCRYPTED) PRIVATE KEY-----");

  private PostgresTls() {}

  static void applyRules(Properties properties, Map<String, String> environment)
      throws IOException {
    Path directory =
        Path.of(environment.getOrDefault("HOME", System.getProperty("user.home")), ".postgresql");
    if (getMode(properties).equals("disable")
        && !"system".equals(properties.getProperty("sslrootcert"))) {
      return;
    }
    applyDefaultFile(properties, "sslrootcert", directory.resolve("root.crt"));
    applyDefaultFile(properties, "sslcert", directory.resolve("postgresql.crt"));
    if (!Files.exists(directory.resolve("postgresql.pk8"))) {
      applyDefaultFile(properties, "sslkey", directory.resolve("postgresql.key"));
    }
    selectVerification(properties, environment);
    Path revocationList = directory.resolve("root.crl");
    if (getMode(properties).startsWith("verify-") && Files.exists(revocationList)) {
      throw new InvalidFileException(
          revocationList, "is the default of sslcrl, which the PostgreSQL driver cannot obey");
    }
    selectKeyAlgorithm(properties);
  }

  private static String getMode(Properties properties) {
    return properties.getProperty("sslmode", "").toLowerCase(Locale.ROOT);
  }

  private static void applyDefaultFile(Properties properties, String option, Path file) {
    if (properties.getProperty(option, "").isEmpty() && Files.exists(file)) {
      properties.setProperty(option, file.toString());
    }
  }

  private static void selectVerification(Properties properties, Map<String, String> environment) {
    String mode = getMode(properties);
    String rootCertificate = properties.getProperty("sslrootcert", "");
    if (rootCertificate.equals("system")) {
      if (!mode.isEmpty() && !mode.equals("verify-full")) {
        throw new IllegalArgumentException(
            "sslmode is '%s', but sslrootcert=system needs verify-full".formatted(mode));
      }
      properties.setProperty("sslmode", "verify-full");
      properties.setProperty("sslrootcert", findSystemBundle(environment));
    } else if (mode.equals("require") && !rootCertificate.isEmpty()) {
      properties.setProperty("sslmode", "verify-ca");
    }
  }

  private static String findSystemBundle(Map<String, String> environment) {
    if (environment.get("SSL_CERT_FILE") instanceof String file) {
      return file;
    }
    return SYSTEM_BUNDLES.stream()
        .filter(file -> !environment.containsKey("SSL_CERT_DIR") && Files.exists(Path.of(file)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "sslrootcert=system needs SSL_CERT_FILE if SSL_CERT_DIR is set, or if none of %s exists"
                        .formatted(SYSTEM_BUNDLES)));
  }

  /** The driver reads a PEM key only as unencrypted PKCS #8, and by default only as RSA. */
  private static void selectKeyAlgorithm(Properties properties) throws IOException {
    Path keyFile = Path.of(properties.getProperty("sslkey", ""));
    Path certificateFile = Path.of(properties.getProperty("sslcert", ""));
    if (!Files.isRegularFile(keyFile) || !Files.isRegularFile(certificateFile)) {
      return;
    }
    if (UNSUPPORTED_KEY.matcher(Files.readString(keyFile, ISO_8859_1)).find()) {
      throw new InvalidFileException(
          keyFile,
          "is no unencrypted PKCS #8 key, which sslkey needs; convert it with 'openssl pkcs8 -topk8 -nocrypt'");
    }
    try (InputStream input = Files.newInputStream(certificateFile)) {
      properties.putIfAbsent(
          "pemKeyAlgorithm",
          CertificateFactory.getInstance("X.509")
              .generateCertificate(input)
              .getPublicKey()
              .getAlgorithm());
    } catch (CertificateException e) {
      throw new InvalidFileException(
          certificateFile, "is no certificate, which sslcert needs: " + e.getMessage());
    }
  }
}
