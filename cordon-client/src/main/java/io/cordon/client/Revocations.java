package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ManagementRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Finds revoked and replaced client keys in the certified management history. It is thread-safe,
 * and its methods block.
 */
final class Revocations {
  private static final long QUERY_TIMEOUT_MS = 5_000;
  private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(2);

  /** A client's current entry, and the sequence of the record that wrote it. */
  private record KeyChange(Client client, long sequence) {}

  private final ClusterIdentity cluster;
  private final ClusterQueries queries;
  private Map<Integer, KeyChange> changesByClient = Map.of();
  private long operatorSequence;
  private long lastRefreshStartNs = System.nanoTime() - MAX_AGE_NS;

  Revocations(ClusterIdentity cluster, ClusterQueries queries) {
    this.cluster = cluster;
    this.queries = queries;
  }

  boolean isRevoked(ClientKey key) {
    return findRevocation(key, System.nanoTime() - MAX_AGE_NS).isPresent();
  }

  /** Returns {@code outcome} unchanged unless the key is revoked. */
  Outcome explainRejection(ClientKey key, Outcome.Unknown outcome, long historyLength) {
    OptionalLong sequence = findRevocation(key, System.nanoTime());
    if (sequence.isEmpty()) {
      return outcome;
    }
    String reason =
        "the key of client "
            + key.clientId()
            + " is revoked, replaced or of another cluster; do not retry with it";
    return sequence.getAsLong() < historyLength
        ? new Outcome.Refused(Outcome.RefusalCause.KEY_REVOKED, reason)
        : new Outcome.Unknown(reason, new Outcome.Rejection(historyLength, true));
  }

  /** Concurrent callers share any refresh that started after their {@code minRefreshStartNs}. */
  private synchronized OptionalLong findRevocation(ClientKey key, long minRefreshStartNs) {
    if (lastRefreshStartNs - minRefreshStartNs <= 0) {
      lastRefreshStartNs = System.nanoTime();
      try {
        refreshChanges();
      } catch (IOException _) {
        // The changes that are already known remain certified.
      }
    }
    KeyChange change = changesByClient.get(key.clientId());
    if (change == null
        && Integer.compareUnsigned(key.clientId(), cluster.getGenesis().getClientsCount()) < 0) {
      // The genesis file of a restored cluster has the revocations of its predecessor.
      change = new KeyChange(cluster.getGenesis().getClients(key.clientId()), -1);
    }
    return change == null || acceptsKey(change.client(), key)
        ? OptionalLong.empty()
        : OptionalLong.of(change.sequence());
  }

  private boolean acceptsKey(Client client, ClientKey key) {
    ByteString digest = cluster.getClusterId();
    return !client.getRevoked()
        && cluster.isValidSignature(
            client.getPublicKey(),
            Purpose.REQUEST,
            digest,
            key.signer().signDigest(Purpose.REQUEST, digest));
  }

  private void refreshChanges() throws IOException {
    if (queries.fetchState(new Deadline(QUERY_TIMEOUT_MS)).getStanding().getOperatorSequence()
        == operatorSequence) {
      return;
    }
    History history = queries.fetchOperatorChanges(new Deadline(QUERY_TIMEOUT_MS));
    Map<Integer, KeyChange> changes = new HashMap<>();
    for (ManagementRecord record : history.records()) {
      History.listChangedClients(record)
          .forEach(
              client -> changes.put(client.getId(), new KeyChange(client, record.getSequence())));
    }
    changesByClient = changes;
    operatorSequence = history.state().getStanding().getOperatorSequence();
  }
}
