package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.MaintenanceCalls;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.StateOffers;
import java.io.IOException;
import java.util.List;

/** The hosts of a running cluster, as the holder of a backup key sees them. */
public final class ConnectedHosts implements BackupHosts {
  private static final long QUERY_TIMEOUT_MS = 10_000;

  private final CordonClient client;
  private final MaintenanceCalls calls;
  private final ClientKey key;
  private final VerifiedState start;

  /**
   * Fixes the writes that the backup must hold: all that were confirmed before this call.
   *
   * @param allowsStale whether to start from the last certified state, as in a stalled cluster
   */
  public ConnectedHosts(CordonClient client, ClientKey key, long timeoutMs, boolean allowsStale)
      throws IOException, InterruptedException {
    this.client = client;
    this.calls = client.getMaintenanceCalls();
    this.key = key;

    long startNs = System.nanoTime();
    VerifiedState state = client.fetchStatusFromQuorum(QUERY_TIMEOUT_MS);
    long startTimeMs = client.getMaxLogTimeMs();
    while (!allowsStale && state.getLogTimeMs() < startTimeMs) {
      if (BackupDownloader.hasElapsed(startNs, Math.max(timeoutMs, QUERY_TIMEOUT_MS))) {
        throw new IOException("the log certifies no new state; --allow-stale accepts the last one");
      }
      Thread.sleep(BackupDownloader.RETRY_INTERVAL_MS);
      state = client.fetchStatus(QUERY_TIMEOUT_MS);
    }
    start = state;
  }

  /** Accepts no cluster state before {@code start}. */
  ConnectedHosts(CordonClient client, ClientKey key, VerifiedState start) {
    this.client = client;
    this.calls = client.getMaintenanceCalls();
    this.key = key;
    this.start = start;
  }

  @Override
  public long getOrderedHeight(int object) {
    return start.getHead(object).getHeight();
  }

  @Override
  public List<Integer> shuffleStandbys() {
    return calls.shuffleStandbys();
  }

  @Override
  public CertifiedSnapshot fetchSnapshot(int host) throws IOException, InvalidMessageException {
    CertifiedSnapshot snapshot =
        CertifiedSnapshot.verifyProof(
            start.getChain(), calls.fetchStateProof(host, key, start.getRoster().getEpoch()));
    long epoch = snapshot.reader().getMembership().getEpoch();
    if (epoch < start.getRoster().getEpoch()
        || snapshot.getStatement().getCommitIndex() < start.getStatement().getCommitIndex()) {
      throw new InvalidMessageException("a standby returned an old state");
    }
    if (epoch > start.getRoster().getEpoch()) {
      // A new member's address is in the new membership.
      client.fetchStatus(QUERY_TIMEOUT_MS);
    }
    return snapshot;
  }

  @Override
  public ByteString fetchChunk(int host, BackupChunk chunk) throws IOException {
    return calls.fetchChunk(host, key, chunk);
  }

  @Override
  public long getReceivedBytes(int host) {
    return calls.getReceivedBytes(host);
  }

  @Override
  public StateOffers fetchStateOffers(int host, int object) throws IOException {
    return calls.fetchStateOffers(host, key, object);
  }
}
