package io.cordon.gateway;

import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.client.RequestObserver;
import io.cordon.client.RequestOptions;
import io.cordon.client.RevokedReceipt;
import io.cordon.protocol.EpochChain;
import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the HTTP layer needs from a cluster. */
public interface GatewayBackend {
  /** Does not block. */
  CompletableFuture<Outcome> submitRequest(
      ClientKey key, EncodedRequest request, RequestOptions options, RequestObserver observer);

  int getObjectCount();

  /**
   * Returns the client that is known to have, or to have had, {@code publicKey}. Does not block.
   */
  Optional<Integer> findClientId(ByteString publicKey);

  /**
   * Blocks until {@link #findClientId} is current, and returns false if the cluster did not answer.
   */
  boolean refreshClients();

  /** Returns why an object cannot serve or none of {@code keys} is accepted, or else nothing. */
  Optional<String> findNotReadyReason(Collection<ClientKey> keys);

  /** Returns the epochs and client names of every receipt so far. It may block. */
  EpochChain fetchEpochChain(long timeoutMs) throws IOException;

  /** {@code listener} must not block. */
  void setRevocationListener(Consumer<RevokedReceipt> listener);

  /** Blocks until no receipt can still be revoked. */
  void awaitAudits();

  static GatewayBackend createForClient(CordonClient client) {
    return new GatewayBackend() {
      @Override
      public int getObjectCount() {
        return client.getCluster().getObjectCount();
      }

      @Override
      public Optional<Integer> findClientId(ByteString publicKey) {
        return client.findClientId(publicKey);
      }

      @Override
      public boolean refreshClients() {
        return client.refreshClients();
      }

      @Override
      public void awaitAudits() {
        client.awaitAudits();
      }

      @Override
      public EpochChain fetchEpochChain(long timeoutMs) throws IOException {
        return client.fetchEpochChain(
            client
                .findTrackedState()
                .orElseThrow(() -> new IOException("there is no certified state yet")),
            timeoutMs);
      }

      @Override
      public void setRevocationListener(Consumer<RevokedReceipt> listener) {
        client.setRevocationListener(listener.andThen(CordonClient::logRevocation));
      }

      @Override
      public CompletableFuture<Outcome> submitRequest(
          ClientKey key, EncodedRequest request, RequestOptions options, RequestObserver observer) {
        int object = request.getObjectIndex(getObjectCount());
        return client.submitRequest(key, object, request.payload(), options, observer);
      }

      @Override
      public Optional<String> findNotReadyReason(Collection<ClientKey> keys) {
        return client
            .findNotReadyReason()
            .or(
                () ->
                    keys.stream().allMatch(client::isRevoked)
                        ? Optional.of(
                            keys.isEmpty()
                                ? "no client key of the gateway is enrolled"
                                : "every client key of the gateway is revoked")
                        : Optional.empty());
      }
    };
  }
}
