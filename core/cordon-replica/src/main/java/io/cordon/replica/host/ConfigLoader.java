package io.cordon.replica.host;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.replica.store.ConfigStore;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies the configurations that order entries name: from memory, from the {@link ConfigStore},
 * or from the domain's standbys. Each is stored before it is supplied, except that of the genesis.
 */
public final class ConfigLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigLoader.class);

  /** With 9,000 enrolled clients, each takes 2.6 MiB. */
  private static final int MAX_CACHED_CONFIGS = 4;

  private static final int MAX_TRACKED_FETCHES = 4096;
  private static final long FETCH_RETRY_MS = 500;

  private final ReplicaContext context;
  private final ConfigStore store;
  private final ClientDirectory initialClients;
  private final LruCache<ByteString, ClientDirectory> cache = new LruCache<>(MAX_CACHED_CONFIGS);
  private final LruCache<ByteString, Long> fetchTimesMs = new LruCache<>(MAX_TRACKED_FETCHES);

  /** The callbacks that wait for each stored configuration. The first one is being decoded. */
  private final LinkedHashMap<ByteString, Set<Runnable>> callbacksByDigest = new LinkedHashMap<>();

  ConfigLoader(ReplicaContext context) {
    this.context = context;
    store = new ConfigStore(context.environment.getLogStorage());
    initialClients = createDirectory(context.cluster.getInitialConfig());
  }

  /** Stores the configurations of an update that has been applied to the cluster state. */
  public void addConfigs(List<ExecutionConfig> configs) {
    if (configs.isEmpty()) {
      return;
    }
    ClientDirectory current = context.clusterState.getClients();
    boolean isStored = store.hasConfig(current.getConfigDigest());
    configs.forEach(config -> store.addConfig(MessageDigests.hashConfig(config), config));
    cache.put(current.getConfigDigest(), current);
    if (!isStored && !current.getConfigDigest().equals(initialClients.getConfigDigest())) {
      // No other sync makes a revocation durable while the host's shards are idle.
      context.environment.getLogStorage().sync(() -> {});
    }
  }

  /** Takes a standby's answer. A configuration that no entry has named is dropped. */
  public void acceptFetchedConfig(ExecutionConfig config) {
    ClientDirectory clients = createDirectory(config);
    if (fetchTimesMs.get(clients.getConfigDigest()) != null) {
      store.addConfig(clients.getConfigDigest(), config);
      cache.put(clients.getConfigDigest(), clients);
    }
  }

  /** Returns the configuration with {@code digest} if it is in memory, or else null. */
  public @Nullable ClientDirectory findClients(ByteString digest) {
    ClientDirectory current = context.clusterState.getClients();
    if (digest.equals(current.getConfigDigest())) {
      return current;
    }
    if (digest.equals(initialClients.getConfigDigest())) {
      return initialClients;
    }
    return store.hasConfig(digest) ? cache.get(digest) : null;
  }

  /** As {@link #findClients}, but decodes a stored configuration on the event loop. */
  public @Nullable ClientDirectory loadClients(ByteString digest) {
    if (findClients(digest) == null && store.hasConfig(digest)) {
      cache.put(digest, createDirectory(store.readConfig(digest).get()));
    }
    return findClients(digest);
  }

  /**
   * Returns the newest configuration on disk, or null if there is none, or if one of {@code
   * usedDigests} is missing and may be newer. Release 0.2.0 stored none, even after a revocation.
   */
  public @Nullable ClientDirectory loadNewestClients(Stream<ByteString> usedDigests) {
    ByteString initialDigest = initialClients.getConfigDigest();
    return usedDigests.allMatch(digest -> digest.equals(initialDigest) || store.hasConfig(digest))
        ? store.findNewestDigest().map(this::loadClients).orElse(null)
        : null;
  }

  /** Returns whether the stored configuration is on its way into memory. */
  public boolean isDecoding(ByteString digest) {
    return callbacksByDigest.containsKey(digest);
  }

  /** Returns the configuration's version, or 0 if this host lacks it. */
  public long getVersion(ByteString digest) {
    return store.getVersion(digest);
  }

  /**
   * Brings the configuration of {@code entry} into memory. If it is stored, {@code callback} runs
   * while it is there. Otherwise it is fetched, and the caller repeats the call at each tick.
   */
  public void requestClients(OrderEntry entry, Runnable callback) {
    ByteString digest = entry.getConfigDigest();
    if (!store.hasConfig(digest)) {
      fetchConfig(entry);
      return;
    }
    boolean idle = callbacksByDigest.isEmpty();
    callbacksByDigest.computeIfAbsent(digest, _ -> new LinkedHashSet<>()).add(callback);
    if (idle) {
      decodeNextConfig();
    }
  }

  /** Deletes old configurations other than {@code usedDigests}, if a deletion is due. */
  public void deleteUnusedConfigs(Supplier<Stream<ByteString>> usedDigests) {
    store.deleteUnusedSegments(
        () ->
            Stream.of(
                    usedDigests.get(),
                    callbacksByDigest.keySet().stream(),
                    Stream.of(context.clusterState.getClients().getConfigDigest()))
                .flatMap(digests -> digests));
  }

  private void fetchConfig(OrderEntry entry) {
    Long fetchTimeMs = fetchTimesMs.get(entry.getConfigDigest());
    if (fetchTimeMs == null) {
      LOG.info(
          "Fetching the configuration of shard {} at height {} from the domain's standbys",
          entry.getShard(),
          entry.getHeight());
    }
    if (fetchTimeMs == null || context.getNowMs() - fetchTimeMs >= FETCH_RETRY_MS) {
      fetchTimesMs.put(entry.getConfigDigest(), context.getNowMs());
      context.outputs.fetchConfig(entry);
    }
  }

  private void decodeNextConfig() {
    Supplier<ExecutionConfig> decoder = store.readConfig(callbacksByDigest.firstEntry().getKey());
    context.environment.compute(() -> createDirectory(decoder.get()), this::acceptDecodedConfig);
  }

  private void acceptDecodedConfig(ClientDirectory clients) {
    cache.put(clients.getConfigDigest(), clients);
    Set<Runnable> callbacks = callbacksByDigest.pollFirstEntry().getValue();
    if (!callbacksByDigest.isEmpty()) {
      decodeNextConfig();
    }
    callbacks.forEach(Runnable::run);
  }

  private ClientDirectory createDirectory(ExecutionConfig config) {
    return new ClientDirectory(context.cluster.getGenesis(), config);
  }
}
