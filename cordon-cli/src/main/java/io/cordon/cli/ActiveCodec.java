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
 * The codec of the cluster's active service version. While that version's jar is not available, the
 * newest activated one is used, as a new version must accept its predecessor's payloads.
 */
final class ActiveCodec {
  private static final long QUERY_TIMEOUT_MS = 5_000;
  private static final long HISTORY_TIMEOUT_MS = 30_000;

  private final CordonClient client;
  private final ServiceCatalog catalog;
  private volatile List<VersionedCodec> codecs = List.of();

  /** Newest first. It is downloaded only if the active version's codec is missing. */
  private List<ServiceVersion> activatedVersions = List.of();

  ActiveCodec(CordonClient client, ServiceCatalog catalog) {
    this.client = client;
    this.catalog = catalog;
    refreshCodec();
    if (listCodecs(catalog, getGenesisVersion()).isEmpty()) {
      throw createMissingJarError();
    }
  }

  /** Without a jar there is nothing to choose from, so the cluster is not queried. */
  void refreshCodec() {
    ServiceVersion version = getGenesisVersion();
    try {
      if (!catalog.listJars().isEmpty()) {
        version = client.fetchStatus(QUERY_TIMEOUT_MS).getStanding().getService();
        if (findCodec(catalog, version).isEmpty() && activatedVersions.indexOf(version) != 0) {
          activatedVersions = client.fetchServiceVersions(HISTORY_TIMEOUT_MS);
        }
      }
    } catch (IOException e) {
      // The genesis version may be so old that the active one misreads its payloads.
      List<VersionedCodec> available = listCodecs(catalog, getGenesisVersion());
      if (codecs.isEmpty() && available.size() == 1) {
        codecs = available;
      }
      return;
    }
    codecs =
        orderCodecs(
            Stream.of(List.of(version), activatedVersions, List.of(getGenesisVersion()))
                .flatMap(List::stream)
                .flatMap(candidate -> findCodec(catalog, candidate).stream())
                .findFirst()
                .orElseThrow(ActiveCodec::createMissingJarError));
  }

  /**
   * Returns the codec to encode with, and then those of the other available versions. It is empty
   * while there are several and no standby has answered.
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

  private static IllegalArgumentException createMissingJarError() {
    return new IllegalArgumentException(
        "no jar with a ServiceCodec of the active service version is available; give --service-jar");
  }
}
