package io.cordon.gateway;

import static java.util.Objects.requireNonNull;

import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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
  private final InstantSource clock;
  private List<FileVersion> loadedVersions;

  /** By the wall-clock time from which each has exactly the valid entries. */
  private volatile NavigableMap<Instant, SSLContext> contextsByStart;

  /**
   * A resumed session requests no certificate, so the first one needs a context without sessions.
   */
  private boolean hadClientCertificates;

  public ServerCertificate(Path keyStoreFile, Path passwordFile, Callers callers)
      throws IOException {
    this(keyStoreFile, passwordFile, callers, InstantSource.system());
  }

  ServerCertificate(Path keyStoreFile, Path passwordFile, Callers callers, InstantSource clock)
      throws IOException {
    this.clock = clock;
    this.keyStoreFile = keyStoreFile;
    this.passwordFile = passwordFile;
    this.callers = callers;
    loadedVersions = readVersions();
    hadClientCertificates = callers.hasCertificates();
    contextsByStart = readContexts();
  }

  /** Affects only new connections. After a failure, the previous certificate stays in use. */
  public synchronized void reloadCertificate(boolean readsUnchangedFiles) throws IOException {
    List<FileVersion> versions = readVersions();
    boolean hasClientCertificates = callers.hasCertificates();
    if (readsUnchangedFiles
        || !versions.equals(loadedVersions)
        || hasClientCertificates != hadClientCertificates) {
      contextsByStart = readContexts();
      hadClientCertificates = hasClientCertificates;
      loadedVersions = versions;
    }
  }

  static {
    // CiphertextCounter charges only a connection's first handshake for its session.
    System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
  }

  SSLEngine createEngine() {
    SSLEngine engine =
        requireNonNull(contextsByStart.floorEntry(clock.instant())).getValue().createSSLEngine();
    engine.setUseClientMode(false);
    engine.setWantClientAuth(callers.hasCertificates());
    return engine;
  }

  private List<FileVersion> readVersions() {
    return List.of(FileVersion.readVersion(keyStoreFile), FileVersion.readVersion(passwordFile));
  }

  private NavigableMap<Instant, SSLContext> readContexts() throws IOException {
    KeyStore.PasswordProtection password =
        new KeyStore.PasswordProtection(
            SecretFiles.readSecret(passwordFile).lines().findFirst().orElse("").toCharArray());
    try {
      KeyStore store = KeyStore.getInstance(keyStoreFile.toFile(), password.getPassword());
      List<KeyStore.PrivateKeyEntry> entries = new ArrayList<>();
      for (String alias : Collections.list(store.aliases())) {
        if (store.getCertificateChain(alias) != null) {
          entries.add((KeyStore.PrivateKeyEntry) store.getEntry(alias, password));
        }
      }
      if (entries.isEmpty()) {
        throw new KeyStoreException("it has no private key with a certificate");
      }
      if (listValidEntries(entries, clock.instant()).isEmpty()) {
        LOGGER.warn("Every certificate in {} is expired or not yet valid", keyStoreFile);
      }
      return createContexts(entries);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      // KeyStore throws the last of these for an absent file.
      throw new InvalidFileException(
          keyStoreFile, "is not a usable PKCS #12 file: " + e.getMessage());
    }
  }

  /** The default key manager ignores validity, so invalid entries must not reach it. */
  private NavigableMap<Instant, SSLContext> createContexts(List<KeyStore.PrivateKeyEntry> entries)
      throws GeneralSecurityException, IOException {
    Set<Instant> startTimes = new HashSet<>(Set.of(Instant.MIN));
    for (KeyStore.PrivateKeyEntry entry : entries) {
      startTimes.addAll(List.of(getStartTime(entry), getEndTime(entry)));
    }
    Map<List<KeyStore.PrivateKeyEntry>, SSLContext> contextsByEntries = new HashMap<>();
    NavigableMap<Instant, SSLContext> contexts = new TreeMap<>();
    for (Instant startTime : startTimes) {
      List<KeyStore.PrivateKeyEntry> valid = listValidEntries(entries, startTime);
      List<KeyStore.PrivateKeyEntry> served = valid.isEmpty() ? entries : valid;
      if (!contextsByEntries.containsKey(served)) {
        contextsByEntries.put(served, createContext(served));
      }
      contexts.put(startTime, requireNonNull(contextsByEntries.get(served)));
    }
    return contexts;
  }

  private SSLContext createContext(List<KeyStore.PrivateKeyEntry> entries)
      throws GeneralSecurityException, IOException {
    // The store exists only in memory.
    char[] password = new char[0];
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (KeyStore.PrivateKeyEntry entry : entries) {
      store.setKeyEntry(
          "entry" + store.size(), entry.getPrivateKey(), password, entry.getCertificateChain());
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), new TrustManager[] {callers.createTrustManager()}, null);
    return context;
  }

  private static List<KeyStore.PrivateKeyEntry> listValidEntries(
      List<KeyStore.PrivateKeyEntry> entries, Instant time) {
    return entries.stream()
        .filter(entry -> !time.isBefore(getStartTime(entry)) && time.isBefore(getEndTime(entry)))
        .toList();
  }

  private static Instant getStartTime(KeyStore.PrivateKeyEntry entry) {
    return ((X509Certificate) entry.getCertificate()).getNotBefore().toInstant();
  }

  private static Instant getEndTime(KeyStore.PrivateKeyEntry entry) {
    return ((X509Certificate) entry.getCertificate()).getNotAfter().toInstant();
  }
}
