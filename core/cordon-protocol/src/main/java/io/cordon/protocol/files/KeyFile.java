package io.cordon.protocol.files;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.JsonFormat;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.StoredKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.OptionalInt;
import java.util.Set;

/**
 * A private key in a file that only its owner can read.
 *
 * @param clientId present for a client whose id was known when the key was generated
 */
public record KeyFile(ByteString privateKey, OptionalInt clientId) {
  private static final int FORMAT_VERSION = 1;
  private static final long MAX_FILE_BYTES = 4096;

  public KeyFile(ByteString privateKey) {
    this(privateKey, OptionalInt.empty());
  }

  /** Rejects a file that other users can access. No error message quotes the file's content. */
  public static KeyFile readKey(Path file) throws IOException {
    StoredKey key = parseKey(file);
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    if (!PosixFilePermissions.fromString("rwx------").containsAll(permissions)) {
      throw new InvalidFileException(
          file,
          "permissions %s give other users access to the private key; run chmod 600 on it"
              .formatted(PosixFilePermissions.toString(permissions)));
    }
    if (key.getFormatVersion() != FORMAT_VERSION) {
      throw new InvalidFileException(
          file,
          "format_version is %d, expected %d".formatted(key.getFormatVersion(), FORMAT_VERSION));
    }
    if (key.getPrivateKey().size() != SignatureScheme.KEY_BYTES) {
      throw new InvalidFileException(
          file,
          "private_key has %d bytes, expected %d"
              .formatted(key.getPrivateKey().size(), SignatureScheme.KEY_BYTES));
    }
    return new KeyFile(
        key.getPrivateKey(),
        key.hasClientId() ? OptionalInt.of(key.getClientId()) : OptionalInt.empty());
  }

  /**
   * Creates {@code file} and its parent directories durably. It never replaces an existing file.
   */
  public void writeKey(Path file) throws IOException {
    StoredKey.Builder key =
        StoredKey.newBuilder().setFormatVersion(FORMAT_VERSION).setPrivateKey(privateKey);
    clientId.ifPresent(key::setClientId);
    if (Files.exists(file)) {
      throw new InvalidFileException(file, "already exists; a key file is never overwritten");
    }
    DurableFiles.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    DurableFiles.writePrivateFile(
        file, JsonFiles.formatMessage(key.build()).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public String toString() {
    return "KeyFile[clientId=" + clientId + "]";
  }

  private static StoredKey parseKey(Path file) throws InvalidFileException {
    String text = TextFiles.readText(file, MAX_FILE_BYTES);
    StoredKey.Builder key = StoredKey.newBuilder();
    try {
      JsonFormat.parser().merge(text, key);
      return key.build();
    } catch (IOException e) {
      throw new InvalidFileException(file, "is not a Cordon key file");
    }
  }
}
