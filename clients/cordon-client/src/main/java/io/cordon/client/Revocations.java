package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClientActions;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EnrolledClients;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ManagementRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds revoked and replaced client keys in the certified management history. It is thread-safe,
 * and its methods block unless they say otherwise.
 *
 * <p>Operators can make any key valid at any time, so a revocation never proves that a request that
 * was sent will not execute.
 */
final class Revocations {
  private static final long QUERY_TIMEOUT_MS = 5_000;

  /** Each source gets a quarter, in which a page arrives at 1 Mbit/s. */
  private static final long HISTORY_TIMEOUT_MS = 10_000;

  private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(2);

  /** A client's current entry, and the sequence of the record that wrote it. */
  private record KeyChange(Client client, long sequence) {}

  /** The entries that operator changes wrote, by client id. */
  private record Changes(Map<Integer, KeyChange> clients, long configChangeCount) {}

  /** A cached result of {@link ClientKey#findMaxDeadlineMs}. */
  private record KeyCheck(Client client, ClientKey key, long maxDeadlineMs) {}

  private final ClusterIdentity cluster;
  private final ClusterQueries queries;
  private final Map<Integer, KeyCheck> checksByClient = new ConcurrentHashMap<>();
  private volatile @Nullable Changes changes;
  private volatile Map<ByteString, Integer> idsByPublicKey;
  private boolean lastRefreshSucceeded;
  private long lastRefreshStartNs = System.nanoTime() - MAX_AGE_NS;

  Revocations(ClusterIdentity cluster, ClusterQueries queries) {
    this.cluster = cluster;
    this.queries = queries;
    idsByPublicKey = indexKeys(cluster.getGenesis().getClientsList());
  }

  /** It does not block. */
  Optional<Integer> findClientId(ByteString publicKey) {
    return Optional.ofNullable(idsByPublicKey.get(publicKey));
  }

  boolean isRevoked(ClientKey key) {
    tryRefresh(System.nanoTime() - MAX_AGE_NS);
    return isKnownAsRevoked(key, queries.getLogTimeMs());
  }

  /** Returns whether a state that is fetched after this call revokes or replaces {@code key}. */
  boolean confirmRevocation(ClientKey key, long deadlineMs) {
    return tryRefresh(System.nanoTime()) && isKnownAsRevoked(key, deadlineMs);
  }

  /**
   * Converts {@code expiryNs}, on the scale of {@link System#nanoTime}, to log time. It does not
   * block.
   */
  long estimateDeadlineMs(long expiryNs) {
    return queries.getLogTimeMs() + TimeUnit.NANOSECONDS.toMillis(expiryNs - System.nanoTime());
  }

  /**
   * Waits for a certified state after the rejected request's deadline. Returns whether {@code key}
   * was invalid from before the request was sent until that state.
   */
  boolean awaitProofOfRefusal(ClientKey key, Outcome.Rejection rejection) {
    long remainingMs = Math.max(0, rejection.deadlineMs() - queries.getLogTimeMs());
    Deadline deadline = new Deadline(remainingMs + cluster.getParameters().getViewWindowMs());
    try {
      deadline.sleepUpTo(remainingMs);
      while (queries.fetchState(deadline).getLogTimeMs() <= rejection.deadlineMs()) {
        deadline.sleepUpTo(cluster.getParameters().getCheckpointIntervalMs());
      }
      downloadChanges();
    } catch (IOException _) {
      return false;
    }
    // Checked first, so that an entry that is written meanwhile fails the second check.
    boolean revoked = isKnownAsRevoked(key, rejection.deadlineMs());
    KeyChange change = Objects.requireNonNull(changes).clients().get(key.clientId());
    return revoked && (change == null || change.sequence() < rejection.historyLength());
  }

  /**
   * Returns whether the last downloaded history revokes {@code key} for a request with {@code
   * deadlineMs}. It does not block.
   */
  boolean isKnownAsRevoked(ClientKey key, long deadlineMs) {
    Client client = changes == null ? null : findClient(key.clientId());
    if (client == null) {
      return false;
    }
    KeyCheck check = checksByClient.get(key.clientId());
    if (check == null || !check.client().equals(client) || !check.key().equals(key)) {
      check = new KeyCheck(client, key, key.findMaxDeadlineMs(cluster, client));
      checksByClient.put(key.clientId(), check);
    }
    return deadlineMs > check.maxDeadlineMs();
  }

  /** It does not block. */
  @Nullable Client findClient(int clientId) {
    if (changes instanceof Changes known
        && known.clients().get(clientId) instanceof KeyChange change) {
      return change.client();
    }
    // The genesis file of a restored cluster has the revocations of its predecessor.
    return EnrolledClients.isInGenesis(cluster.getGenesis(), clientId)
        ? cluster.getGenesis().getClients(clientId)
        : null;
  }

  static String describeRevocation(ClientKey key) {
    return "the key of client "
        + key.clientId()
        + " is revoked, replaced or of another cluster; do not retry with it";
  }

  /** Learns the changes of the newest state, and fails if later ones may exist. */
  void refreshChanges(Deadline deadline) throws IOException {
    VerifiedState state = queries.fetchState(deadline);
    boolean isRecent = state.isRecent(cluster.getParameters(), queries.getLogTimeMs());
    downloadChanges();
    if (!isRecent) {
      throw new IOException(
          "no standby returned a recent certified state, so the enrolled clients are unknown");
    }
  }

  /** Downloads the history if a known state has further operator changes. */
  synchronized void downloadChanges() throws IOException {
    long configChangeCount = ChangeLedgers.countConfigChanges(queries.getKnownGlobalState());
    Changes known = changes;
    if (configChangeCount > (known == null ? 0 : known.configChangeCount())) {
      adoptHistory(queries.fetchOperatorChanges(new Deadline(HISTORY_TIMEOUT_MS)));
    } else if (known == null && queries.findNewestState() != null) {
      changes = new Changes(Map.of(), 0);
    }
  }

  private void adoptHistory(History history) {
    Map<Integer, KeyChange> clients = new HashMap<>();
    for (ManagementRecord record : history.records()) {
      ClientActions.listWrittenClients(record)
          .forEach(
              client -> clients.put(client.getId(), new KeyChange(client, record.getSequence())));
    }
    changes =
        new Changes(clients, ChangeLedgers.countConfigChanges(history.state().getGlobalState()));
    idsByPublicKey = indexKeys(history.listKeyHolders(cluster.getGenesis()));
  }

  private static Map<ByteString, Integer> indexKeys(List<Client> holders) {
    Map<ByteString, Integer> ids = new HashMap<>();
    holders.forEach(client -> ids.putIfAbsent(client.getPublicKey(), client.getId()));
    return ids;
  }

  /** Concurrent callers share any refresh that started after their {@code minRefreshStartNs}. */
  synchronized boolean tryRefresh(long minRefreshStartNs) {
    if (lastRefreshStartNs - minRefreshStartNs <= 0) {
      lastRefreshStartNs = System.nanoTime();
      lastRefreshSucceeded = false;
      try {
        refreshChanges(new Deadline(QUERY_TIMEOUT_MS));
        lastRefreshSucceeded = true;
      } catch (IOException _) {
        // The changes that are already known remain certified.
      }
    }
    return lastRefreshSucceeded;
  }
}
