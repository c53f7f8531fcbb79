package io.cordon.setup;

import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Writes many key files concurrently, so that the file system combines their syncs. */
final class KeyFileWriter {
  private static final int CONCURRENCY = 32;

  private KeyFileWriter() {}

  static void writeKeys(Map<Path, KeyFile> keysByFile) throws IOException {
    List<Future<Path>> writes = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENCY)) {
      keysByFile.forEach(
          (file, key) ->
              writes.add(
                  executor.submit(
                      () -> {
                        key.writeKey(file);
                        return file;
                      })));
    }
    for (Future<Path> write : writes) {
      if (write.state() == Future.State.FAILED
          && write.exceptionNow() instanceof IOException cause) {
        throw cause;
      }
      Path _ = write.resultNow();
    }
  }
}
