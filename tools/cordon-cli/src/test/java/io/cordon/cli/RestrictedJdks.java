package io.cordon.cli;

import io.cordon.manager.ChildJvms;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Copies this JDK, or the one that {@code CORDON_OTHER_JDK} names, with other configuration files.
 */
final class RestrictedJdks {
  /** The copy's {@code cacerts} has this authority, which issued the other certificates. */
  static final String AUTHORITY =
      "MIIBOTCB4KADAgECAgEBMAoGCCqGSM49BAMCMA0xCzAJBgNVBAMMAmNhMCAXDTI3MDExMDEzMDYzMFoYDzIxMjYxMjE3MTMwNjMwWjANMQswCQYDVQQDDAJjYTBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABEojVn1O76oAJ0Y/qGEZjRL9ElzKbtx4xgKaXCx9wixpG9HCtOZeLtL1K8E1DbDIbZXiJJQStMF6Dlpjy6CFqt2jLzAtMAwGA1UdEwQFMAMBAf8wHQYDVR0OBBYEFF7aB5aqoeMpwDNSnSsIevI6AfHmMAoGCCqGSM49BAMCA0gAMEUCIBGJzxsqHqen7wTVD6i2vkdrsJZH1KrqxojUGOp7BBJzAiEApxnCoyP6S54fz+9bj9jIZQKk+0onx4Dc4AtYfMtBCgU=";

  /** The copy's {@code blocked.certs} lists this certificate. */
  static final String BLOCKED =
      "MIIBBzCBrwIBAzAKBggqhkjOPQQDAjANMQswCQYDVQQDDAJjYTAgFw0yNzAxMTAxMzA3MTFaGA8yMTI2MTIxNzEzMDcxMVowEjEQMA4GA1UEAwwHYmxvY2tlZDBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABCggxF283NQXKRxwTqFxfacxu0cNq2cGBw+o54P9eLL4IktfJ0vrb1x2BfjTJa90GoDNym8838p10A9oqsmpSCgwCgYIKoZIzj0EAwIDRwAwRAIgSQldwtCCEPBu+yl7nfU5raW4ra+r4VG6B18j6Rlh36oCIAWxSWzuzYww89Bi56S48MrjHWDdEb2ze6y3HTQj+dxQ";

  /** The constraint {@code SHA1 jdkCA & usage TLSServer} rejects this certificate. */
  static final String SHA1_SERVER =
      "MIIBAzCBqwIBAjAJBgcqhkjOPQQBMA0xCzAJBgNVBAMMAmNhMCAXDTI3MDExMDEzMDYzMFoYDzIxMjYxMjE3MTMwNjMwWjAPMQ0wCwYDVQQDDARsZWFmMFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAEKCDEXbzc1BcpHHBOoXF9pzG7Rw2rZwYHD6jng/14svgiS18nS+tvXHYF+NMlr3QagM3KbzzfynXQD2iqyalIKDAJBgcqhkjOPQQBA0gAMEUCIB7rV/rBDfM1gkwMH5B3JSCLi0Ao5x3ClwkwDJffI1sVAiEA13WKXFzNiutKxKjp6PUM412kz9Xf4rSaUzwF3TtTda8=";

  private RestrictedJdks() {}

  /** Returns {@code target}, the new home. A JVM finds its home by its own files. */
  static Path createJdk(Path target) throws Exception {
    Path source =
        Path.of(
            System.getenv().getOrDefault("CORDON_OTHER_JDK", ChildJvms.getJavaHome().toString()));
    for (String name : List.of("bin", "conf", "lib")) {
      try (Stream<Path> files = Files.walk(source.resolve(name), FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Path copy = target.resolve(source.relativize(file));
          Files.createDirectories(copy.getParent());
          if (file.getFileName().toString().matches("java|java.security|lib(jli|jvm).so")) {
            Files.copy(file, copy);
          } else {
            Files.createSymbolicLink(copy, file);
          }
        }
      }
    }
    Files.writeString(
        target.resolve("conf/security/java.security"),
        "\nsecurity.provider.12=\nkeystore.type=jks\ncrypto.policy=limited\n",
        StandardOpenOption.APPEND);
    Files.writeString(target.resolve("lib/currency.properties"), "JP=JPZ,999,0\n");
    Files.writeString(
        removeLink(target, "conf/security/policy/unlimited/default_local.policy"),
        "grant { permission javax.crypto.CryptoPermission *, 128; };\n");
    Files.writeString(removeLink(target, "conf/net.properties"), "http.proxyHost=proxy.invalid\n");
    replaceCertificateLists(target);
    return target;
  }

  private static void replaceCertificateLists(Path javaHome) throws Exception {
    byte[] fingerprint =
        MessageDigest.getInstance("SHA-256").digest(Base64.getDecoder().decode(BLOCKED));
    Files.writeString(
        removeLink(javaHome, "lib/security/blocked.certs"),
        "Algorithm=SHA-256\n" + HexFormat.of().withUpperCase().formatHex(fingerprint));
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry(
        "authority [jdk]",
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(Base64.getDecoder().decode(AUTHORITY))));
    try (OutputStream output =
        Files.newOutputStream(removeLink(javaHome, "lib/security/cacerts"))) {
      store.store(output, new char[0]);
    }
  }

  /** Returns the file's path. A write through the link would change the original JDK. */
  private static Path removeLink(Path javaHome, String name) throws IOException {
    Files.deleteIfExists(javaHome.resolve(name));
    return javaHome.resolve(name);
  }
}
