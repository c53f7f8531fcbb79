package io.cordon.storage;

import java.nio.file.Path;

/**
 * The next start would not find what an open store has written. Writes and syncs of an open file
 * still succeed then, so the host must stop before it reports anything else as durable.
 */
public final class DetachedStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DetachedStoreException(Path file, String reason) {
    super(file + ": " + reason);
  }
}
