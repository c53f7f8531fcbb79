package io.cordon.gateway;

import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Who may use a gateway, and how.
 *
 * @param tls null for plain HTTP, which is for loopback only
 * @param hostNames names besides loopback's that a Host header may have in plain HTTP
 */
public record Access(Callers callers, @Nullable SSLContext tls, List<String> hostNames) {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)localhost|127(\\.\\d{1,3}){3}|\\[::1]");
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d*$");

  public Access {
    if (tls == null && callers.hasCertificates()) {
      throw new IllegalArgumentException("a client certificate (.crt) needs --tls-keystore");
    }
  }

  /** Reads the key and certificate of a PKCS #12 file. */
  public static SSLContext readTlsContext(Path keyStoreFile, Path passwordFile, Callers callers)
      throws IOException {
    char[] password =
        SecretFiles.readSecret(passwordFile).lines().findFirst().orElse("").toCharArray();
    try {
      KeyStore store = KeyStore.getInstance(keyStoreFile.toFile(), password);
      checkPrivateKey(store);
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), new TrustManager[] {callers.createTrustManager()}, null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new InvalidFileException(
          keyStoreFile, "is not a usable PKCS #12 file: " + e.getMessage());
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if tokens and requests would cross a network
   * unencrypted.
   */
  public static void checkAddress(InetSocketAddress address, @Nullable SSLContext tls) {
    if (!address.getAddress().isLoopbackAddress() && tls == null) {
      throw new IllegalArgumentException(
          address.getHostString() + " is not a loopback address, so it needs --tls-keystore");
    }
  }

  public String getScheme() {
    return tls == null ? "http" : "https";
  }

  SSLEngine createEngine() {
    SSLEngine engine = Objects.requireNonNull(tls).createSSLEngine();
    engine.setUseClientMode(false);
    engine.setWantClientAuth(callers.hasCertificates());
    return engine;
  }

  /** Refuses DNS rebinding. With TLS, the caller has checked the name against the certificate. */
  boolean isAllowedHost(String header) {
    String name = PORT_SUFFIX.matcher(header).replaceFirst("");
    return tls != null
        || LOOPBACK_HOST.matcher(name).matches()
        || hostNames.stream().anyMatch(name::equalsIgnoreCase);
  }

  private static void checkPrivateKey(KeyStore store) throws KeyStoreException {
    for (String alias : Collections.list(store.aliases())) {
      if (store.getCertificateChain(alias) != null) {
        return;
      }
    }
    throw new KeyStoreException("it has no private key with a certificate");
  }
}
