package io.cordon.gateway;

import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import java.util.Optional;

/** What the HTTP layer needs from a cluster. */
public interface GatewayBackend {
  /** Blocks until the request has an outcome. */
  Outcome submitRequest(EncodedRequest request, RequestOptions options);

  /** Returns why requests cannot be served now, or nothing if they can. */
  Optional<String> findNotReadyReason();

  /** Returns the backend that signs every request with {@code key}. */
  static GatewayBackend createForClient(CordonClient client, ClientKey key) {
    return new GatewayBackend() {
      @Override
      public Outcome submitRequest(EncodedRequest request, RequestOptions options) {
        int object = request.getObjectIndex(client.getCluster().getObjectCount());
        return client.submitRequest(key, object, request.payload(), options).join();
      }

      @Override
      public Optional<String> findNotReadyReason() {
        return client.findNotReadyReason();
      }
    };
  }
}
