package io.cordon.backup;

import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.util.function.Consumer;

/** Repeats calls to the cluster during an outage, each for up to {@code timeoutMs}. */
public record RetriedCalls(long timeoutMs, Consumer<String> progress) {
  /** It returns or throws within a timeout of its own. */
  public interface Call<T> {
    T callCluster() throws IOException, InterruptedException;
  }

  private static final long RETRY_INTERVAL_MS = 1_000;

  public <T> T callUntilSuccess(Call<T> call) throws IOException, InterruptedException {
    ProgressTimer timer = new ProgressTimer(progress);
    long startNs = System.nanoTime();
    while (true) {
      try {
        return call.callCluster();
      } catch (IOException e) {
        if (e instanceof InvalidFileException || BackupDownloader.hasElapsed(startNs, timeoutMs)) {
          throw e;
        }
        timer.reportIfDue(() -> "warning: waiting for the cluster: " + e.getMessage());
      }
      Thread.sleep(RETRY_INTERVAL_MS);
    }
  }
}
