package io.cordon.cli;

import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.CordonClient;
import io.cordon.manager.ServiceCatalog;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * The codec of the cluster's active service version. While that version's jar is not available, the
 * last codec stays in use, as a new version must accept its predecessor's payloads.
 */
final class ActiveCodec implements ServiceCodec {
  private static final long QUERY_TIMEOUT_MS = 5_000;

  private final CordonClient client;
  private final ServiceCatalog catalog;
  private volatile ServiceCodec codec;

  ActiveCodec(CordonClient client, ServiceCatalog catalog) {
    this.client = client;
    this.catalog = catalog;
    codec =
        fetchActiveCodec()
            .or(() -> catalog.findCodec(client.getCluster().getGenesis().getService()))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no jar with a ServiceCodec of the active service version is available; give --service-jar"));
  }

  void refreshCodec() {
    fetchActiveCodec().ifPresent(active -> codec = active);
  }

  @Override
  public String getServiceName() {
    return codec.getServiceName();
  }

  @Override
  public EncodedRequest encodeRequest(Map<String, ?> request) {
    return codec.encodeRequest(request);
  }

  @Override
  public Optional<Map<String, Object>> decodeRequest(byte[] payload) {
    return codec.decodeRequest(payload);
  }

  @Override
  public Map<String, Object> decodeResult(byte[] result) {
    return codec.decodeResult(result);
  }

  /** Without a jar there is nothing to choose from, so the cluster is not queried. */
  private Optional<ServiceCodec> fetchActiveCodec() {
    try {
      return catalog.listJars().isEmpty()
          ? Optional.empty()
          : catalog.findCodec(client.fetchStatus(QUERY_TIMEOUT_MS).getStanding().getService());
    } catch (IOException e) {
      // Requests report an unreachable cluster themselves.
      return Optional.empty();
    }
  }
}
