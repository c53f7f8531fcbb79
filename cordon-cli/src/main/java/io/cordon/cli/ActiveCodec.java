package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.gateway.VersionedCodec;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The codec of the cluster's active service version. No earlier codec replaces a missing one,
 * because it would drop the request fields that only the active version has.
 */
final class ActiveCodec {
  private static final long QUERY_TIMEOUT_MS = 5_000;

  private final CordonClient client;
  private final ServiceCatalog catalog;
  private volatile List<VersionedCodec> codecs = List.of();

  ActiveCodec(CordonClient client, ServiceCatalog catalog) {
    this.client = client;
    this.catalog = catalog;
    refreshCodec();
    if (listCodecs(catalog, getGenesisVersion()).isEmpty()) {
      throw new IllegalArgumentException(
          "no jar with a ServiceCodec of the active service version is available; give --service-jar");
    }
  }

  /** A built-in codec refuses unknown fields, so a process without a jar does not query. */
  void refreshCodec() {
    ServiceVersion version = getGenesisVersion();
    try {
      if (!catalog.listJars().isEmpty()) {
        version = client.fetchStatus(QUERY_TIMEOUT_MS).getStanding().getService();
      }
    } catch (IOException _) {
      // The last reported version stays in use.
      return;
    }
    codecs = findCodec(catalog, version).map(this::orderCodecs).orElse(List.of());
  }

  /**
   * Returns the codec to encode with, and then those of the other available versions. It is empty
   * until a standby has reported the active version, and while that version's jar is missing.
   */
  List<VersionedCodec> getCodecs() {
    return codecs;
  }

  /** Returns the codec of every available version. */
  static List<VersionedCodec> listCodecs(ServiceCatalog catalog, ServiceVersion genesisVersion) {
    List<VersionedCodec> available = new ArrayList<>();
    for (ServiceJar jar : catalog.listJars()) {
      jar.findCodec().ifPresent(codec -> available.add(new VersionedCodec(codec, jar.getDigest())));
    }
    if (genesisVersion.getJarDigest().isEmpty()) {
      findCodec(catalog, genesisVersion).ifPresent(available::add);
    }
    return available;
  }

  private List<VersionedCodec> orderCodecs(VersionedCodec active) {
    return Stream.concat(
            Stream.of(active),
            listCodecs(catalog, getGenesisVersion()).stream()
                .filter(other -> !other.jarDigest().equals(active.jarDigest())))
        .toList();
  }

  private static Optional<VersionedCodec> findCodec(
      ServiceCatalog catalog, ServiceVersion version) {
    return catalog
        .findCodec(version)
        .map(codec -> new VersionedCodec(codec, version.getJarDigest()));
  }

  private ServiceVersion getGenesisVersion() {
    return client.getCluster().getGenesis().getService();
  }
}
