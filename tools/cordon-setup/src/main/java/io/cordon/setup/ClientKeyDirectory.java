package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the keys of clients that are enrolled without a public key, as NAME.key in one
 * directory.
 */
public final class ClientKeyDirectory {
  private final Path directory;
  private final Map<Path, KeyFile> newKeys = new LinkedHashMap<>();
  private @Nullable Map<String, Path> filesByName;

  public ClientKeyDirectory(Path directory) {
    this.directory = directory;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Writes the generated keys durably, and returns their number. */
  public int writeNewKeys() throws IOException {
    KeyFileWriter.writeKeys(newKeys);
    return newKeys.size();
  }

  /** Returns the public key. A generated key stays in memory until {@link #writeNewKeys}. */
  ByteString readOrGenerateKey(String clientName) throws IOException {
    Path file = directory.resolve(clientName + ".key");
    if (!FileChecks.isPresent(file) && listFiles().get(clientName + ".key") instanceof Path other) {
      throw new InvalidFileException(
          other, "has upper-case letters; rename it to " + file.getFileName());
    }
    KeyFile key =
        FileChecks.isPresent(file)
            ? KeyFile.readKey(file)
            : newKeys.computeIfAbsent(file, _ -> new KeyFile(Ed25519.generatePrivateKey()));
    return Ed25519.INSTANCE.derivePublicKey(key.privateKey());
  }

  /** Returns the directory's files by name, ignoring case. It lists them once. */
  private Map<String, Path> listFiles() throws IOException {
    if (filesByName == null) {
      Map<String, Path> files = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      if (Files.isDirectory(directory)) {
        try (Stream<Path> listing = Files.list(directory)) {
          listing.forEach(file -> files.put(file.getFileName().toString(), file));
        }
      }
      filesByName = files;
    }
    return filesByName;
  }
}
