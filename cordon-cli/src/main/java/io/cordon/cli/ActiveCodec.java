package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.VersionedCodec;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The codec of the cluster's active service version. No earlier codec replaces a missing one,
 * because it would drop the request fields that only the active version has. For the same reason, a
 * codec expires with the certified state that named its version.
 */
final class ActiveCodec {
  static final long REFRESH_INTERVAL_MS = 2_000;
  private static final long QUERY_TIMEOUT_MS = 5_000;

  /** Returns the newest certified state, with details. */
  interface StateSource {
    VerifiedState fetchState(long timeoutMs) throws IOException;
  }

  /** {@code state} is null if the codecs were selected without a query. */
  private record Selection(List<VersionedCodec> codecs, @Nullable VerifiedState state) {}

  private final ClusterIdentity cluster;
  private final StateSource states;
  private final LongSupplier logTimeMs;
  private final ServiceCatalog catalog;
  private volatile Selection selection = new Selection(List.of(), null);

  ActiveCodec(CordonClient client, ServiceCatalog catalog) {
    this(client.getCluster(), client::fetchStatus, client::getLogTimeMs, catalog);
  }

  ActiveCodec(
      ClusterIdentity cluster, StateSource states, LongSupplier logTimeMs, ServiceCatalog catalog) {
    this.cluster = cluster;
    this.states = states;
    this.logTimeMs = logTimeMs;
    this.catalog = catalog;
    refreshCodec();
    if (listCodecs(catalog, getGenesisVersion()).isEmpty()) {
      throw new IllegalArgumentException(
          "no jar with a ServiceCodec of the active service version is available; give --service-jar");
    }
  }

  /** A built-in codec refuses unknown fields, so a process without a jar does not query. */
  void refreshCodec() {
    VerifiedState state = null;
    try {
      if (!catalog.listJars().isEmpty()) {
        state = states.fetchState(QUERY_TIMEOUT_MS);
      }
    } catch (IOException _) {
      // The last reported version stays in use until it expires.
      return;
    }
    ServiceVersion version = state == null ? getGenesisVersion() : state.getStanding().getService();
    selection =
        new Selection(findCodec(catalog, version).map(this::orderCodecs).orElse(List.of()), state);
  }

  /**
   * Returns the codec to encode with, and then those of the other available versions. It is empty
   * unless a state that was recent two refresh intervals ago names the active version, and while
   * that version's jar is missing.
   */
  List<VersionedCodec> getCodecs() {
    Selection current = selection;
    return current.state() instanceof VerifiedState state
            && !state.isRecent(
                cluster.getParameters(), logTimeMs.getAsLong() - 2 * REFRESH_INTERVAL_MS)
        ? List.of()
        : current.codecs();
  }

  /** Returns the codec of every available version. */
  static List<VersionedCodec> listCodecs(ServiceCatalog catalog, ServiceVersion genesisVersion) {
    List<VersionedCodec> available = new ArrayList<>();
    for (ServiceJar jar : catalog.listJars()) {
      jar.findCodec(genesisVersion.getName())
          .ifPresent(codec -> available.add(new VersionedCodec(codec, jar.getDigest())));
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
    return cluster.getGenesis().getService();
  }
}
