package io.cordon.gateway;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import io.cordon.protocol.files.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The files of one caller. An absent {@code tokenFile} is created when it is read.
 *
 * @param isShared other callers wait for the read, so the files must not be pipes, which can block
 */
public record CallerFiles(
    Path keyFile, @Nullable Path tokenFile, @Nullable Path certificateFile, boolean isShared) {
  private static final int MAX_CERTIFICATE_BYTES = 64 << 10;
  private static final String KEY_SUFFIX = ".key";
  private static final Pattern PEM_BLOCK = Pattern.compile("(?s)-----BEGIN .*?(?=-----BEGIN |\\z)");
  private static final Pattern KEY_BLOCK = Pattern.compile("-----BEGIN [A-Z ]*(KEY|PARAMETERS)-");

  /** A caller, and the credentials of which any one authenticates it. */
  record Content(Caller caller, List<String> tokens, List<X509Certificate> certificates) {}

  /**
   * Lists each NAME.key with its NAME.crt, its NAME.token or both. A key with neither gets a token.
   */
  public static List<CallerFiles> listDirectory(Path directory) throws IOException {
    try (Stream<Path> listing = Files.list(directory)) {
      Set<Path> files = listing.collect(Collectors.toSet());
      return files.stream()
          .filter(file -> file.toString().endsWith(KEY_SUFFIX))
          .sorted()
          .map(keyFile -> selectFiles(keyFile, files))
          .toList();
    } catch (IOException | UncheckedIOException e) {
      throw new InvalidFileException(directory, "cannot be listed (" + e + ")");
    }
  }

  /** A URI keeps the bytes of a name that is not text in the locale's encoding. */
  public static Path replaceKeySuffix(Path keyFile, String suffix) {
    String uri = keyFile.toUri().toString().replaceFirst("(\\.key)?/?$", "");
    return keyFile.resolveSibling(Path.of(URI.create(uri + suffix)).getFileName());
  }

  List<FileVersion> readVersions() {
    return listPaths().stream().map(FileVersion::readVersion).toList();
  }

  private List<Path> listPaths() {
    return Stream.of(keyFile, tokenFile, certificateFile).filter(Objects::nonNull).toList();
  }

  Content readContent(ClusterIdentity cluster) throws IOException {
    for (Path file : listPaths()) {
      if (isShared && FileChecks.isPresent(file) && !FileChecks.isRegularFile(file)) {
        throw new InvalidFileException(file, "is not a regular file");
      }
    }
    ByteString privateKey = KeyFile.readKey(keyFile).privateKey();
    return new Content(
        new Caller(Ed25519.INSTANCE.derivePublicKey(privateKey), cluster.createSigner(privateKey)),
        tokenFile == null ? List.of() : SecretFiles.readOrCreateTokens(tokenFile),
        certificateFile == null ? List.of() : readCertificates(certificateFile));
  }

  /** Appending to a file without a final newline joins two tokens into one that looks valid. */
  void checkSeparateTokens(List<String> previousTokens, List<String> tokens)
      throws InvalidFileException {
    for (String previous : previousTokens) {
      for (int index = 0; index < tokens.size(); index++) {
        String token = tokens.get(index);
        if (tokenFile != null
            && !tokens.contains(previous)
            && !previousTokens.contains(token)
            && token.startsWith(previous)
            && token.length() >= previous.length() + SecretFiles.MIN_TOKEN_LENGTH) {
          throw new InvalidFileException(
              tokenFile,
              "token %d continues an earlier one; insert the missing newline after its first %d characters"
                  .formatted(index + 1, previous.length()));
        }
      }
    }
  }

  private static CallerFiles selectFiles(Path keyFile, Set<Path> existingFiles) {
    Path tokenFile = replaceKeySuffix(keyFile, ".token");
    Path certificateFile = replaceKeySuffix(keyFile, ".crt");
    return existingFiles.contains(certificateFile)
        ? new CallerFiles(
            keyFile,
            existingFiles.contains(tokenFile) ? tokenFile : null,
            certificateFile,
            /* isShared= */ true)
        : new CallerFiles(keyFile, tokenFile, null, /* isShared= */ true);
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    String text = TextFiles.readText(file, MAX_CERTIFICATE_BYTES);
    if (text.indexOf('\0') >= 0) {
      throw new InvalidFileException(file, "has text in UTF-16, expected UTF-8");
    }
    // Given the whole file, the JDK silently stops at the first incomplete block.
    List<String> blocks = PEM_BLOCK.matcher(text).results().map(MatchResult::group).toList();
    Set<X509Certificate> certificates = new LinkedHashSet<>();
    for (int index = 0; index < blocks.size(); index++) {
      if (!KEY_BLOCK.matcher(blocks.get(index)).lookingAt()) {
        certificates.addAll(parseBlock(file, index, blocks.get(index)));
      }
    }
    if (certificates.isEmpty()) {
      throw new InvalidFileException(file, "has no certificate in PEM format");
    }
    return certificates.stream()
        .filter(certificate -> !isIssuer(certificate, certificates))
        .toList();
  }

  private static List<X509Certificate> parseBlock(Path file, int index, String block)
      throws InvalidFileException {
    List<X509Certificate> certificates;
    try {
      certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(ByteString.copyFromUtf8(block + "\n").newInput())
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
    } catch (CertificateException e) {
      certificates = List.of();
    }
    if (certificates.isEmpty()) {
      throw new InvalidFileException(
          file, "block %d is not an X.509 certificate in PEM format".formatted(index + 1));
    }
    return certificates;
  }

  /** A file may hold a whole chain, whose issuers must not authenticate as the caller. */
  private static boolean isIssuer(X509Certificate certificate, Set<X509Certificate> certificates) {
    X500Principal subject = certificate.getSubjectX500Principal();
    return certificates.stream()
        .anyMatch(
            other ->
                other.getIssuerX500Principal().equals(subject)
                    && !other.getSubjectX500Principal().equals(subject));
  }
}
