package io.cordon.operations.request;

import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.CodecSource;
import io.cordon.gateway.VersionedCodec;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The codec of the cluster's active service version. No earlier codec replaces a missing one,
 * because it would drop the request fields that only the active version has. For the same reason, a
 * codec expires with the certified state that named its version.
 */
public final class ActiveCodec implements CodecSource {
  public static final long REFRESH_INTERVAL_MS = 2_000;
  private static final long QUERY_TIMEOUT_MS = 5_000;

  /** Returns the newest certified state, with details. */
  public interface StateSource {
    VerifiedState fetchState(long timeoutMs) throws IOException;
  }

  private final ClusterIdentity cluster;
  private final StateSource states;
  private final Supplier<Optional<VerifiedState>> knownState;
  private final LongSupplier logTimeMs;
  private final ServiceCatalog catalog;

  /** The result of {@link #getCodecs} for each available version. */
  private volatile Map<ByteString, List<VersionedCodec>> codecsByJarDigest = Map.of();

  public ActiveCodec(CordonClient client, ServiceCatalog catalog) {
    this(
        client.getCluster(),
        client::fetchStatus,
        client::findDetailedState,
        client::getLogTimeMs,
        catalog);
  }

  /**
   * Without a service jar there is no codec to choose, so the command waits for one recent state,
   * and not for the newest of f + 1 domains.
   */
  public static ActiveCodec createForCommand(CordonClient client, ServiceCatalog catalog) {
    return new ActiveCodec(
        client.getCluster(),
        catalog.listJars().isEmpty() ? client.getWarmup()::waitForRecentState : client::fetchStatus,
        client::findDetailedState,
        client::getLogTimeMs,
        catalog);
  }

  /** {@code knownState} returns the newest state of any query or tracking, and does not block. */
  public ActiveCodec(
      ClusterIdentity cluster,
      StateSource states,
      Supplier<Optional<VerifiedState>> knownState,
      LongSupplier logTimeMs,
      ServiceCatalog catalog) {
    this.cluster = cluster;
    this.states = states;
    this.logTimeMs = logTimeMs;
    this.catalog = catalog;
    this.knownState = knownState;
    List<VersionedCodec> available = listCodecs(catalog, getGenesisVersion());
    refreshCodec();
    boolean lacksAllJars =
        !getGenesisVersion().getJarDigest().isEmpty()
            && available.stream().allMatch(codec -> codec.jarDigest().isEmpty());
    if (available.isEmpty()
        || (lacksAllJars
            && knownState.get().map(this::selectCodecs).filter(List::isEmpty).isPresent())) {
      throw new IllegalArgumentException(
          "no jar with a ServiceCodec of the active service version is available; give --service-jar");
    }
  }

  /**
   * As {@link #refreshCodec}, for a client that tracks the state. Up to the default view window,
   * that yields a state in each refresh interval, so no query is needed.
   */
  public void refreshTrackedCodec() {
    if (cluster.getParameters().getViewWindowMs() > Limits.DEFAULT_PARAMETERS.getViewWindowMs()) {
      refreshCodec();
    } else {
      loadCodecs();
    }
  }

  public void refreshCodec() {
    try {
      states.fetchState(QUERY_TIMEOUT_MS);
    } catch (IOException _) {
      // The known state stays in use until it expires.
    }
    loadCodecs();
  }

  private void loadCodecs() {
    ServiceVersion version =
        knownState
            .get()
            .map(known -> known.getGlobalState().getService())
            .orElse(getGenesisVersion());
    // The active version can be a built-in revision that this release lacks.
    List<VersionedCodec> available = listCodecs(catalog, getGenesisVersion());
    available.removeIf(codec -> codec.jarDigest().equals(version.getJarDigest()));
    findCodec(catalog, version).ifPresent(available::add);
    codecsByJarDigest =
        available.stream()
            .collect(
                Collectors.toMap(
                    VersionedCodec::jarDigest, active -> orderCodecs(active, available)));
  }

  /**
   * Returns the codec to encode with, and then those of the other available versions. It is empty
   * unless a state that was recent two refresh intervals ago names the active version, and while
   * that version's jar is missing.
   */
  @Override
  public List<VersionedCodec> getCodecs() {
    return findRecentState().map(this::selectCodecs).orElse(List.of());
  }

  @Override
  public String describeMissingCodec() {
    // A state that has a codec has arrived after the caller's getCodecs.
    Optional<VerifiedState> state =
        findRecentState().filter(recent -> selectCodecs(recent).isEmpty());
    if (state.isEmpty()) {
      return "no recent certified state names the active service version; the log is stalled, or the cluster is unreachable";
    }
    ServiceVersion version = state.get().getGlobalState().getService();
    return version.getJarDigest().isEmpty()
        ? "this release lacks revision %d of the built-in service %s"
            .formatted(version.getRevision(), version.getName())
        : "services/ lacks the active service version's jar %s, or that jar has no ServiceCodec"
            .formatted(Digests.formatHex(version.getJarDigest()));
  }

  private Optional<VerifiedState> findRecentState() {
    return knownState
        .get()
        .filter(
            state ->
                state.isRecent(
                    cluster.getParameters(), logTimeMs.getAsLong() - 2 * REFRESH_INTERVAL_MS));
  }

  /** Returns the codec of every available version. */
  public static List<VersionedCodec> listCodecs(
      ServiceCatalog catalog, ServiceVersion genesisVersion) {
    List<VersionedCodec> available = new ArrayList<>();
    for (ServiceJar jar : catalog.listJars()) {
      jar.findCodec(genesisVersion.getName())
          .ifPresent(codec -> available.add(new VersionedCodec(codec, jar.getDigest())));
    }
    findCodec(catalog, genesisVersion.toBuilder().clearJarDigest().build())
        .ifPresent(available::add);
    return available;
  }

  private List<VersionedCodec> selectCodecs(VerifiedState state) {
    return codecsByJarDigest.getOrDefault(
        state.getGlobalState().getService().getJarDigest(), List.of());
  }

  private static List<VersionedCodec> orderCodecs(
      VersionedCodec active, List<VersionedCodec> available) {
    return Stream.concat(
            Stream.of(active),
            available.stream().filter(other -> !other.jarDigest().equals(active.jarDigest())))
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
