package io.cordon.gateway;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.TextFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Maps each bearer token or client certificate to the key that signs its requests. It is immutable.
 */
public final class Callers {
  private static final String SCHEME = "Bearer ";
  private static final int MAX_CERTIFICATE_BYTES = 64 << 10;

  /** By the token's hash, so the duration of a lookup reveals nothing about a token. */
  private final Map<ByteString, ClientKey> keysByTokenHash = new HashMap<>();

  private final Map<X509Certificate, ClientKey> keysByCertificate;
  private final List<ClientKey> keys;

  public Callers(
      Map<String, ClientKey> keysByToken, Map<X509Certificate, ClientKey> keysByCertificate) {
    keysByToken.forEach((token, key) -> keysByTokenHash.put(hashToken(token), key));
    this.keysByCertificate = Map.copyOf(keysByCertificate);
    keys =
        Stream.concat(keysByToken.values().stream(), keysByCertificate.values().stream())
            .distinct()
            .toList();
  }

  /**
   * Reads each NAME.key with its NAME.crt, its NAME.token or both. A key with neither gets a new
   * token.
   */
  public static Callers readDirectory(Path directory, CordonClient client) throws IOException {
    Map<String, ClientKey> keysByToken = new HashMap<>();
    Map<X509Certificate, ClientKey> keysByCertificate = new HashMap<>();
    for (Map.Entry<Path, ClientKey> entry : client.loadKeys(listKeyFiles(directory)).entrySet()) {
      Path certificateFile = replaceKeySuffix(entry.getKey(), ".crt");
      Path tokenFile = replaceKeySuffix(entry.getKey(), ".token");
      boolean hasCertificate = Files.exists(certificateFile);
      if (hasCertificate) {
        checkUnique(
            certificateFile,
            keysByCertificate.put(readCertificate(certificateFile), entry.getValue()));
      }
      if (!hasCertificate || Files.exists(tokenFile)) {
        checkUnique(
            tokenFile, keysByToken.put(SecretFiles.readOrCreateToken(tokenFile), entry.getValue()));
      }
    }
    return new Callers(keysByToken, keysByCertificate);
  }

  public static Path replaceKeySuffix(Path keyFile, String suffix) {
    return Path.of(keyFile.toString().replaceFirst("\\.key$", "") + suffix);
  }

  /** A caller that presents both credentials must present those of one key. */
  Optional<ClientKey> findKey(
      @Nullable String authorization, @Nullable X509Certificate certificate) {
    if (authorization == null) {
      return Optional.ofNullable(certificate).flatMap(this::findByCertificate);
    }
    Optional<ClientKey> key =
        authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
            ? Optional.ofNullable(
                keysByTokenHash.get(hashToken(authorization.substring(SCHEME.length()).strip())))
            : Optional.empty();
    return certificate == null || key.equals(findByCertificate(certificate))
        ? key
        : Optional.empty();
  }

  public List<ClientKey> listKeys() {
    return keys;
  }

  boolean hasCertificates() {
    return !keysByCertificate.isEmpty();
  }

  /** Trusts exactly the listed certificates, so no issuer can create a caller. */
  X509TrustManager createTrustManager() {
    return new X509TrustManager() {
      @Override
      public void checkClientTrusted(X509Certificate[] chain, String authType)
          throws CertificateException {
        if (findByCertificate(chain[0]).isEmpty()) {
          throw new CertificateException("the client certificate is not listed or has expired");
        }
      }

      @Override
      public void checkServerTrusted(X509Certificate[] chain, String authType)
          throws CertificateException {
        throw new CertificateException("the gateway is not a TLS client");
      }

      @Override
      public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
      }
    };
  }

  private Optional<ClientKey> findByCertificate(X509Certificate certificate) {
    try {
      certificate.checkValidity();
      return Optional.ofNullable(keysByCertificate.get(certificate));
    } catch (CertificateException e) {
      return Optional.empty();
    }
  }

  public static List<Path> listKeyFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new InvalidFileException(directory, "is not a directory");
    }
    try (Stream<Path> files = Files.list(directory)) {
      List<Path> keyFiles =
          files.filter(file -> file.toString().endsWith(".key")).sorted().toList();
      if (keyFiles.isEmpty()) {
        throw new InvalidFileException(directory, "has no .key file");
      }
      return keyFiles;
    }
  }

  private static X509Certificate readCertificate(Path file) throws IOException {
    String text = TextFiles.readText(file, MAX_CERTIFICATE_BYTES);
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(ByteString.copyFromUtf8(text).newInput());
    } catch (CertificateException e) {
      throw new InvalidFileException(file, "is not an X.509 certificate in PEM format");
    }
  }

  private static void checkUnique(Path file, @Nullable ClientKey otherKey)
      throws InvalidFileException {
    if (otherKey != null) {
      throw new InvalidFileException(
          file, "is also the credential of client " + otherKey.clientId());
    }
  }

  private static ByteString hashToken(String token) {
    return ByteString.copyFrom(
        Digests.createSha256().digest(token.getBytes(StandardCharsets.UTF_8)));
  }
}
