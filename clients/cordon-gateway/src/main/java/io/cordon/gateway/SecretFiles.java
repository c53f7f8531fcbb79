package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Files with a token or a password, to which other users must have no access. */
public final class SecretFiles {
  static final int MIN_TOKEN_LENGTH = 32;

  private static final Pattern TOKEN =
      Pattern.compile("[A-Za-z0-9._~+/=-]{" + MIN_TOKEN_LENGTH + ",512}");
  private static final int TOKEN_BYTES = 32;
  private static final int MAX_FILE_BYTES = 4096;

  private SecretFiles() {}

  /**
   * Returns the tokens in {@code file}, one a line. An absent file is created with a random one.
   */
  public static List<String> readOrCreateTokens(Path file) throws IOException {
    if (Files.notExists(file)) {
      byte[] token = new byte[TOKEN_BYTES];
      new SecureRandom().nextBytes(token);
      try {
        DurableFiles.writePrivateFile(
            file, (HexFormat.of().formatHex(token) + "\n").getBytes(UTF_8));
      } catch (IOException e) {
        throw new InvalidFileException(file, "cannot be created (" + e + ")");
      }
    }
    List<String> tokens =
        readSecret(file)
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .distinct()
            .toList();
    if (tokens.isEmpty() || !tokens.stream().allMatch(TOKEN.asMatchPredicate())) {
      throw new InvalidFileException(
          file, "is not a token of 32 to 512 base64 or hex characters; use 'openssl rand -hex 32'");
    }
    return tokens;
  }

  static String readSecret(Path file) throws IOException {
    String text = TextFiles.readText(file, MAX_FILE_BYTES);
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    if (permissions.contains(PosixFilePermission.OTHERS_READ)
        || permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
      throw new InvalidFileException(file, "is accessible to all users; run chmod 600 on it");
    }
    return text;
  }
}
