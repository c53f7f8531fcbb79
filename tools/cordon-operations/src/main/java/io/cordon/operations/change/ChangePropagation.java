package io.cordon.operations.change;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.Roster;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Waits until the hosts have synced a certified state with a change, for a stale backup. */
public record ChangePropagation(CordonClient client, Consumer<String> progress) {
  /** Bounds the delay that a hostile host, or one without a running standby, can cause. */
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private static final long HOST_TIMEOUT_MS = 2_000;
  private static final long POLL_INTERVAL_MS = 200;

  /** The change has its outcome already, so a host that lags is only reported. */
  public void waitForHosts(VerifiedState state) throws IOException {
    long startNs = System.nanoTime();
    List<String> laggingNames = listLaggingHosts(state);
    while (!laggingNames.isEmpty() && System.nanoTime() - startNs < TIMEOUT_NS) {
      sleepFor(POLL_INTERVAL_MS);
      laggingNames = listLaggingHosts(state);
    }
    if (!laggingNames.isEmpty()) {
      progress.accept(
          "warning: hosts %s have not stored the change, so a stale backup from them alone would lack it"
              .formatted(laggingNames));
    }
  }

  private List<String> listLaggingHosts(VerifiedState state) throws IOException {
    Roster roster = state.getRoster();
    return client.queryHosts(HOST_TIMEOUT_MS).entrySet().stream()
        .filter(entry -> roster.isKnownHost(entry.getKey()))
        .filter(
            entry ->
                entry.getValue().getStateProofOutdated()
                    || entry.getValue().getCommitIndex() < state.getStatement().getCommitIndex())
        .map(entry -> roster.getHost(entry.getKey()).getName())
        .toList();
  }

  private static void sleepFor(long durationMs) throws InterruptedIOException {
    try {
      Thread.sleep(durationMs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted after the change was applied");
    }
  }
}
