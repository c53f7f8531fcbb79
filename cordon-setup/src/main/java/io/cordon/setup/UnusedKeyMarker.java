package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;

/**
 * A file beside a new key, which says that no host directory has been written for it. It is not
 * part of the key file, so that a saved copy of the key does not bring it back. It names the key
 * file's inode and change time, so it is void once that file has been moved, copied or restored.
 */
public record UnusedKeyMarker(Path keyFile, ByteString publicKey) {
  public Path getPath() {
    return keyFile.resolveSibling(keyFile.getFileName() + ".unused");
  }

  public void createMarker() throws IOException {
    DurableFiles.syncWithParent(Files.writeString(getPath(), formatContent()));
  }

  boolean isPresent() throws IOException {
    return FileChecks.isPresent(getPath())
        && Files.readString(getPath()).strip().equals(formatContent());
  }

  void deleteMarker() throws IOException {
    Files.delete(getPath());
    DurableFiles.syncPath(getPath().toAbsolutePath().resolveSibling("."));
  }

  private String formatContent() throws IOException {
    return "%s %s %s"
        .formatted(
            Base64.getEncoder().encodeToString(publicKey.toByteArray()),
            Files.getAttribute(keyFile, "unix:ino"),
            Files.getAttribute(keyFile, "unix:ctime"));
  }
}
