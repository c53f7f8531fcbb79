package io.cordon.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Data that was durable is missing or fails its checksum. */
final class DamagedStoreException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedStoreException(Path path, String reason) {
    super(path + " is damaged: " + reason);
  }
}
