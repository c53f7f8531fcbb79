package io.cordon.operations.change;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Waits until the hosts can supply a certified change to a stale backup. A host reports its commit
 * index, but its stored cluster state only to a backup key, so the last step is a fixed wait.
 */
record ChangePropagation(CordonClient client, Consumer<String> progress) {
  /** Bounds the delay that a hostile host, or one without a running standby, can cause. */
  private static final long COMMIT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long HOST_TIMEOUT_MS = 2_000;
  private static final long POLL_INTERVAL_MS = 200;

  /** The change has its outcome already, so a host that lags is only reported. */
  void waitForHosts(VerifiedState state) throws IOException {
    long startNs = System.nanoTime();
    List<String> laggingNames = listLaggingHosts(state);
    while (!laggingNames.isEmpty() && System.nanoTime() - startNs < COMMIT_TIMEOUT_NS) {
      sleepFor(POLL_INTERVAL_MS);
      laggingNames = listLaggingHosts(state);
    }
    if (!laggingNames.isEmpty()) {
      progress.accept(
          "warning: hosts %s have not received the change, so a stale backup from them alone would lack it"
              .formatted(laggingNames));
    }
    Roster roster = state.getRoster();
    boolean hasOnlyStandbys =
        IntStream.range(0, roster.getHostCount())
            .filter(roster::isActiveHost)
            .allMatch(roster::isStandby);
    sleepFor(
        Limits.STATE_PROOF_TRANSFER_MS
            + (hasOnlyStandbys ? 0 : Limits.STATE_PROOF_CHECK_INTERVAL_MS));
  }

  private List<String> listLaggingHosts(VerifiedState state) throws IOException {
    Roster roster = state.getRoster();
    return client.queryHosts(HOST_TIMEOUT_MS).entrySet().stream()
        .filter(entry -> roster.isKnownHost(entry.getKey()))
        .filter(entry -> entry.getValue().getCommitIndex() < state.getStatement().getCommitIndex())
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
