package io.cordon.gateway;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Maps each bearer token or client certificate to the key that signs its requests. It is
 * thread-safe.
 */
public final class Callers {
  private static final String SCHEME = "Bearer ";

  /** Tokens are indexed by their hash, so the duration of a lookup reveals nothing about them. */
  private record Snapshot(
      Map<ByteString, Caller> byTokenHash,
      Map<X509Certificate, Caller> byCertificate,
      List<Caller> callers,
      List<String> errors) {}

  private volatile Snapshot snapshot = new Snapshot(Map.of(), Map.of(), List.of(), List.of());

  Callers() {}

  void replaceCallers(
      Map<String, Caller> byToken,
      Map<X509Certificate, Caller> byCertificate,
      List<String> errors) {
    Map<ByteString, Caller> byTokenHash = new HashMap<>();
    byToken.forEach((token, caller) -> byTokenHash.put(hashToken(token), caller));
    snapshot =
        new Snapshot(
            byTokenHash,
            Map.copyOf(byCertificate),
            Stream.concat(byToken.values().stream(), byCertificate.values().stream())
                .distinct()
                .toList(),
            List.copyOf(errors));
  }

  /** A caller that presents both credentials must present those of one key. */
  Optional<Caller> findCaller(
      @Nullable String authorization, @Nullable X509Certificate certificate) {
    Snapshot current = snapshot;
    Optional<Caller> certified =
        certificate == null ? Optional.empty() : findByCertificate(current, certificate);
    if (authorization == null) {
      return certified;
    }
    Optional<Caller> caller =
        authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
            ? Optional.ofNullable(
                current
                    .byTokenHash()
                    .get(hashToken(authorization.substring(SCHEME.length()).strip())))
            : Optional.empty();
    return certificate == null || caller.equals(certified) ? caller : Optional.empty();
  }

  List<Caller> listCallers() {
    return snapshot.callers();
  }

  public int countKeys() {
    return snapshot.callers().size();
  }

  /** Returns why files are unusable. */
  public List<String> listErrors() {
    return snapshot.errors();
  }

  boolean hasCertificates() {
    return !snapshot.byCertificate().isEmpty();
  }

  /** Trusts exactly the listed certificates, so no issuer can create a caller. */
  X509TrustManager createTrustManager() {
    return new X509TrustManager() {
      @Override
      public void checkClientTrusted(X509Certificate[] chain, String authType)
          throws CertificateException {
        if (findByCertificate(snapshot, chain[0]).isEmpty()) {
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

  private static Optional<Caller> findByCertificate(
      Snapshot snapshot, X509Certificate certificate) {
    try {
      certificate.checkValidity();
      return Optional.ofNullable(snapshot.byCertificate().get(certificate));
    } catch (CertificateException e) {
      return Optional.empty();
    }
  }

  private static ByteString hashToken(String token) {
    return ByteString.copyFrom(
        Digests.createSha256().digest(token.getBytes(StandardCharsets.UTF_8)));
  }
}
