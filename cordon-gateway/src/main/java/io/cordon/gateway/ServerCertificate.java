package io.cordon.gateway;

import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's own TLS key and certificate, from a PKCS #12 file. It is thread-safe. */
public final class ServerCertificate {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerCertificate.class);

  private final Path keyStoreFile;
  private final Path passwordFile;
  private final Callers callers;
  private List<FileVersion> loadedVersions;
  private volatile SSLContext context;

  /**
   * A resumed session requests no certificate, so the first one needs a context without sessions.
   */
  private boolean hadClientCertificates;

  public ServerCertificate(Path keyStoreFile, Path passwordFile, Callers callers)
      throws IOException {
    this.keyStoreFile = keyStoreFile;
    this.passwordFile = passwordFile;
    this.callers = callers;
    loadedVersions = readVersions();
    hadClientCertificates = callers.hasCertificates();
    context = readContext();
  }

  /** Affects only new connections. After a failure, the previous certificate stays in use. */
  public synchronized void reloadCertificate(boolean readsUnchangedFiles) throws IOException {
    List<FileVersion> versions = readVersions();
    boolean hasClientCertificates = callers.hasCertificates();
    if (readsUnchangedFiles
        || !versions.equals(loadedVersions)
        || hasClientCertificates != hadClientCertificates) {
      context = readContext();
      hadClientCertificates = hasClientCertificates;
      loadedVersions = versions;
    }
  }

  static {
    // CiphertextCounter charges only a connection's first handshake for its session.
    System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
  }

  SSLEngine createEngine() {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setWantClientAuth(callers.hasCertificates());
    return engine;
  }

  private List<FileVersion> readVersions() {
    return List.of(FileVersion.readVersion(keyStoreFile), FileVersion.readVersion(passwordFile));
  }

  private SSLContext readContext() throws IOException {
    char[] password =
        SecretFiles.readSecret(passwordFile).lines().findFirst().orElse("").toCharArray();
    try {
      KeyStore store = KeyStore.getInstance(keyStoreFile.toFile(), password);
      selectCurrentEntries(store);
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, password);
      SSLContext newContext = SSLContext.getInstance("TLS");
      newContext.init(
          keys.getKeyManagers(), new TrustManager[] {callers.createTrustManager()}, null);
      return newContext;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      // KeyStore throws the last of these for an absent file.
      throw new InvalidFileException(
          keyStoreFile, "is not a usable PKCS #12 file: " + e.getMessage());
    }
  }

  /** The default key manager ignores validity, so invalid entries must not reach it. */
  private void selectCurrentEntries(KeyStore store) throws KeyStoreException {
    List<String> invalidAliases = new ArrayList<>();
    boolean hasValidEntry = false;
    for (String alias : Collections.list(store.aliases())) {
      if (store.getCertificateChain(alias) != null) {
        try {
          ((X509Certificate) store.getCertificate(alias)).checkValidity();
          hasValidEntry = true;
        } catch (CertificateExpiredException | CertificateNotYetValidException _) {
          invalidAliases.add(alias);
        }
      }
    }
    if (hasValidEntry) {
      for (String alias : invalidAliases) {
        store.deleteEntry(alias);
      }
    } else if (invalidAliases.isEmpty()) {
      throw new KeyStoreException("it has no private key with a certificate");
    } else {
      LOGGER.warn("Every certificate in {} is expired or not yet valid", keyStoreFile);
    }
  }
}
