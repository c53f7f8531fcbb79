package io.cordon.backup;

import io.cordon.protocol.InvalidMessageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The certified cluster states that the holders of an object's copies store.
 *
 * @param failedHosts the hosts that did not answer within the timeout
 */
record HolderSnapshots(List<CertifiedSnapshot> snapshots, List<Integer> failedHosts) {
  static HolderSnapshots fetchAll(
      BackupHosts hosts, HedgedCalls calls, List<Integer> holders, long timeoutMs)
      throws InterruptedException {
    List<CertifiedSnapshot> snapshots = new ArrayList<>();
    List<Integer> remaining = new ArrayList<>(holders);
    long startNs = System.nanoTime();
    while (!remaining.isEmpty()) {
      try {
        Map<Integer, Optional<CertifiedSnapshot>> replies =
            calls.callAllHosts(remaining, host -> fetchSnapshot(hosts, host));
        replies.values().forEach(reply -> reply.ifPresent(snapshots::add));
        remaining.removeAll(replies.keySet());
      } catch (IOException _) {
        // No host has answered, so all of them remain.
      }
      if (remaining.isEmpty() || BackupDownloader.hasElapsed(startNs, timeoutMs)) {
        break;
      }
      Thread.sleep(BackupDownloader.RETRY_INTERVAL_MS);
    }
    return new HolderSnapshots(snapshots, remaining);
  }

  /** Returns nothing for a state that is invalid, or older than the backup's start. */
  private static Optional<CertifiedSnapshot> fetchSnapshot(BackupHosts hosts, int host)
      throws IOException {
    try {
      return Optional.of(hosts.fetchSnapshot(host));
    } catch (InvalidMessageException _) {
      return Optional.empty();
    }
  }
}
