package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.client.core.ClientSession;
import io.cordon.client.core.LogTimeEstimator;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.RequestIds;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.transport.DescriptorLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An asynchronous, thread-safe client for any number of client keys over shared connections.
 *
 * <p>Worker threads sign requests and verify receipts. Shards, and queried hosts, are divided among
 * event loops, one for every four workers. Futures complete on an event loop, so dependent actions
 * must not block.
 */
public final class CordonClient implements AutoCloseable {
  public static final int WORKERS_PER_LOOP = 4;

  static final Outcome CLOSED =
      new Outcome.Refused(Outcome.RefusalCause.CLIENT_UNAVAILABLE, "the client is closed");

  private static final Logger LOGGER = LoggerFactory.getLogger(CordonClient.class);
  private static final long KEY_LOOKUP_TIMEOUT_MS = 10_000;

  private final ClusterIdentity cluster;
  private final ShardMap initialShards;
  private final List<ExecutorService> workers = new ArrayList<>();
  private final List<ClientLoop> loops = new ArrayList<>();
  private final ClientSession session;
  private final LogTimeEstimator logTime =
      new LogTimeEstimator(
          System::currentTimeMillis, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  private final ClusterQueries queries;
  private final Revocations revocations;
  private final RevokedKeyFilter keyFilter;
  private final EpochChainCache epochChains;
  private final Semaphore pendingPermits;
  private final byte[] requestIdPrefix = new byte[RequestIds.RANDOM_BYTES];
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile @Nullable EpochSaver epochSaver;
  private volatile Consumer<RevokedReceipt> revocationListener = CordonClient::logRevocation;

  private CordonClient(ClusterIdentity cluster, ClientOptions options) {
    this.cluster = cluster;
    initialShards = ShardMap.ofInitialShards(cluster.getInitialShards());
    pendingPermits = new Semaphore(options.maxPendingRequests());
    new SecureRandom().nextBytes(requestIdPrefix);
    ThreadFactory threads = Thread.ofPlatform().daemon().name("cordon-client-", 0).factory();
    for (int i = 0; i < options.threadCount(); i++) {
      workers.add(Executors.newSingleThreadExecutor(threads));
    }
    session = new ClientSession(cluster, new SecureRandom());
    workers.getFirst().execute(session::getId);
    queries =
        new ClusterQueries(
            cluster,
            logTime,
            (host, endpoint, message, timeoutMs) ->
                selectLoop(host).callHost(host, endpoint, message, timeoutMs),
            host -> selectLoop(host).getReceivedBytes(host));
    ReceiptVerifier verifier = new ReceiptVerifier(cluster);
    for (int i = 0; i < Math.max(1, options.threadCount() / WORKERS_PER_LOOP); i++) {
      loops.add(
          new ClientLoop(
              cluster,
              options,
              verifier,
              session,
              logTime,
              queries,
              workers,
              revoked -> revocationListener.accept(revoked)));
    }
    DescriptorLimits.findClientShortage(loops.size() * cluster.getGenesisRoster().getHostCount())
        .ifPresent(LOGGER::warn);
    revocations = new Revocations(cluster, queries);
    keyFilter =
        new RevokedKeyFilter(
            revocations,
            submission ->
                selectObjectLoop(submission.request().getObject()).submitRequest(submission));
    epochChains = new EpochChainCache(cluster, queries);
  }

  /** Returns at once; connections are opened when they are needed. */
  public static CordonClient connect(Genesis genesis) {
    return connect(genesis, ClientOptions.DEFAULTS);
  }

  public static CordonClient connect(Genesis genesis, ClientOptions options) {
    return new CordonClient(new ClusterIdentity(genesis, Ed25519.INSTANCE), options);
  }

  /**
   * Starts from the membership in the {@link EpochFile} next to {@code genesisFile}, if it exists,
   * and adds later epochs to that file.
   */
  public static CordonClient connect(Path genesisFile, ClientOptions options)
      throws InvalidFileException {
    return connect(
        EpochFile.loadEpochs(
            new ClusterIdentity(GenesisFile.readGenesis(genesisFile), Ed25519.INSTANCE),
            genesisFile),
        genesisFile,
        options);
  }

  /** As {@link #connect(Path, ClientOptions)}, where {@code cluster} has both files' content. */
  public static CordonClient connect(
      ClusterIdentity cluster, Path genesisFile, ClientOptions options) {
    CordonClient client = new CordonClient(cluster, options);
    EpochSaver saver = new EpochSaver(genesisFile, cluster.getKnownChain());
    client.epochSaver = saver;
    client.queries.setChainListener(saver::offerChain);
    return client;
  }

  public static CordonClient connect(ClusterIdentity cluster, ClientOptions options) {
    return new CordonClient(cluster, options);
  }

  /** Sets what is told of each revoked receipt, in place of the log. It runs on an event loop. */
  public void setRevocationListener(Consumer<RevokedReceipt> listener) {
    revocationListener = listener;
  }

  /** The default revocation listener. */
  public static void logRevocation(RevokedReceipt revoked) {
    LOGGER.error(
        "The receipt for request id {} of client {} (object {}, height {}) may be wrong: its signers are excluded or removed, or their exclusion is pending",
        Digests.formatHex(revoked.requestId()),
        revoked.client(),
        revoked.object(),
        revoked.height());
  }

  public ClusterIdentity getCluster() {
    return cluster;
  }

  /** Returns an estimate of the current log time. It is the wall time until a standby answers. */
  public long getLogTimeMs() {
    return logTime.getLogTimeMs();
  }

  /**
   * Returns a log time that is after every commit so far. Call it after {@link
   * #fetchStatusFromQuorum}.
   */
  public long getMaxLogTimeMs() {
    return logTime.getLogTimeMs() + LogTimeEstimator.TOLERANCE_MS;
  }

  public ClientKey createKey(int clientId, ByteString privateKey) {
    return new ClientKey(clientId, cluster.createSigner(privateKey));
  }

  /** Reads a key file, whose public key must be in the genesis file or the history. */
  public ClientKey loadKey(Path file) throws IOException {
    return loadKeys(List.of(file)).values().iterator().next();
  }

  /** As {@link #loadKey} for each file, in order, with at most one download of the history. */
  public Map<Path, ClientKey> loadKeys(List<Path> files) throws IOException {
    Map<Path, ClientKey> keys = new LinkedHashMap<>();
    boolean refreshed = false;
    IOException refreshFailure = null;
    for (Path file : files) {
      KeyFile key = KeyFile.readKey(file);
      ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(key.privateKey());
      // The file's client id may be from another cluster, so it can only save a query.
      boolean confirmed =
          findClientId(publicKey)
              .filter(id -> key.clientId().equals(OptionalInt.of(id)))
              .isPresent();
      if (!confirmed && !refreshed) {
        refreshed = true;
        try {
          revocations.refreshChanges(new Deadline(KEY_LOOKUP_TIMEOUT_MS));
        } catch (IOException e) {
          refreshFailure = e;
        }
      }
      Optional<Integer> clientId = findClientId(publicKey);
      if (clientId.isEmpty()) {
        throw refreshFailure != null
            ? refreshFailure
            : new InvalidFileException(file, "is not the key of an enrolled client");
      }
      keys.put(file, createKey(clientId.get(), key.privateKey()));
    }
    return keys;
  }

  /**
   * Returns the client that has {@code publicKey}, or else the last one that had it, without any
   * call to the cluster. {@link #refreshClients} and {@link #refreshRevocations} update the answer.
   */
  public Optional<Integer> findClientId(ByteString publicKey) {
    return revocations.findClientId(publicKey);
  }

  /** As {@link #findClientId}, for the entry of a client, even if that is revoked. */
  public Optional<Client> findClient(int clientId) {
    return Optional.ofNullable(revocations.findClient(clientId));
  }

  /**
   * Learns the clients of a state that is fetched after this call, and returns whether that state
   * is recent. Concurrent calls share a query.
   */
  public boolean refreshClients() {
    return revocations.tryRefresh(System.nanoTime());
  }

  /** Sends a request under a new random id. */
  public CompletableFuture<Outcome> submitRequest(
      ClientKey key, int object, byte[] payload, long timeoutMs) {
    return submitRequest(key, object, payload, new RequestOptions(timeoutMs));
  }

  /**
   * Signs and sends a request, and keeps trying until it has a verified receipt or times out. The
   * future never completes exceptionally. The timeout is limited to 80% of the cluster's {@code
   * max_request_lifetime_ms}.
   */
  public CompletableFuture<Outcome> submitRequest(
      ClientKey key, int object, byte[] payload, RequestOptions options) {
    return submitRequest(key, object, payload, options, RequestObserver.NONE);
  }

  /** Also tells {@code observer} of the request's progress. */
  public CompletableFuture<Outcome> submitRequest(
      ClientKey key, int object, byte[] payload, RequestOptions options, RequestObserver observer) {
    return sendRequest(
        key,
        Request.newBuilder().setObject(object).setPayload(ByteString.copyFrom(payload)),
        options,
        observer);
  }

  /** Requests the end of an object's changes, for the change feed. */
  public CompletableFuture<Outcome> readChangeHead(ClientKey key, int object, long timeoutMs) {
    return sendRequest(
        key,
        Request.newBuilder().setObject(object).setReadsChangeHead(true),
        new RequestOptions(timeoutMs),
        RequestObserver.NONE);
  }

  private CompletableFuture<Outcome> sendRequest(
      ClientKey key, Request.Builder request, RequestOptions options, RequestObserver observer) {
    if (!pendingPermits.tryAcquire()) {
      return CompletableFuture.completedFuture(
          new Outcome.Refused(
              Outcome.RefusalCause.CLIENT_UNAVAILABLE, "the client has too many pending requests"));
    }
    CompletableFuture<Outcome> future = new CompletableFuture<>();
    Consumer<Outcome> callback =
        outcome -> {
          pendingPermits.release();
          future.complete(outcome);
        };
    long maxTimeoutMs = LogTimeEstimator.getMaxTimeoutMs(cluster.getParameters());
    long timeoutMs = Math.min(options.timeoutMs(), maxTimeoutMs);
    long expiryNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    long sequence = requestCount.getAndIncrement();
    request
        .setRequestId(options.requestId() != null ? options.requestId() : createId(sequence))
        .setSessionId(session.getId().concat(options.annotation()))
        .setRetentionMs(options.retentionMs());
    keyFilter.submitRequest(
        new SigningQueue.Submission(key, request, expiryNs, observer, callback));
    return future;
  }

  /** Returns the newest certified state, with details. It is old if the log is stalled. */
  public VerifiedState fetchStatus(long timeoutMs) throws IOException {
    return queries.fetchState(new Deadline(timeoutMs));
  }

  /**
   * As {@link #fetchStatus}, but waits for 2f + 1 domains unless too many fail, so that a wrong
   * local clock and one old state cannot decide the estimate of log time.
   */
  public VerifiedState fetchStatusFromQuorum(long timeoutMs) throws IOException {
    return queries.fetchState(new Deadline(timeoutMs), /* needsQuorum= */ true);
  }

  /** Downloads the management history of the newest certified state. */
  public History fetchHistory(long timeoutMs) throws IOException {
    return queries.fetchHistory(new Deadline(timeoutMs));
  }

  /**
   * Returns only the records after {@code known}, or all of them if the history does not continue
   * that state's.
   */
  public History fetchLaterHistory(VerifiedState known, long timeoutMs) throws IOException {
    return queries.fetchLaterHistory(known, new Deadline(timeoutMs));
  }

  /** Returns each reachable active host's uncertified account of itself, by host index. */
  public Map<Integer, HostStatus> queryHosts(long timeoutMs) throws IOException {
    return queries.queryHosts(new Deadline(timeoutMs));
  }

  /**
   * Returns the record of a domain's exclusion. The evidence has the digest that a corroborator put
   * in the log; whether it proves anything is for an evidence verifier to check.
   *
   * @param auditKey a client with the audit role
   * @param maxEpoch selects the latest exclusion up to this epoch
   * @param isValid skips evidence from a corroborator that lied
   */
  public VerifiableRecord exportExclusion(
      ClientKey auditKey,
      String domainName,
      int maxEpoch,
      long timeoutMs,
      Predicate<VerifiableRecord> isValid)
      throws IOException {
    return new ExclusionExporter(queries, auditKey, isValid)
        .exportExclusion(domainName, maxEpoch, new Deadline(timeoutMs));
  }

  /** Submits a change and returns its certified outcome, whose error is empty if it was applied. */
  public OperatorChangeOutcome submitOperatorChange(SignedOperatorChange change, long timeoutMs)
      throws IOException {
    return new OperatorChangeSubmitter(queries).submitChange(change, new Deadline(timeoutMs));
  }

  /** Returns the calls for draining and backups, which go to one chosen host. */
  public MaintenanceCalls getMaintenanceCalls() {
    return new MaintenanceCalls(queries);
  }

  public ClientWarmup getWarmup() {
    return new ClientWarmup(queries, this::selectLoop, this::selectObjectLoop);
  }

  /** Starts following the certified state, which otherwise begins with the first request. */
  public void startTracking() {
    loops.forEach(ClientLoop::startCore);
  }

  /**
   * Returns a state that is at least as new as that of every receipt so far, without any call to
   * the cluster. It is empty before the first certified state.
   */
  public Optional<VerifiedState> findTrackedState() {
    return loops.stream()
        .flatMap(loop -> loop.findState().stream())
        .reduce((first, second) -> first.isOlderThan(second.getStatement()) ? second : first);
  }

  /** Returns the newest known state with details, without any call to the cluster. */
  public Optional<VerifiedState> findDetailedState() {
    return Optional.ofNullable(queries.findNewestDetailedState());
  }

  /**
   * Returns the epochs and client names up to at least {@code state}, for {@link
   * EpochFile#writeEpochs}. It calls the cluster only if a client was enrolled. Until one of them
   * changes, it returns the same instance.
   */
  public EpochChain fetchEpochChain(VerifiedState state, long timeoutMs) throws IOException {
    return epochChains.fetchChain(state, new Deadline(timeoutMs));
  }

  /** Returns why the client would not send requests now, without any call to the cluster. */
  public Optional<String> findNotReadyReason() {
    return Optional.ofNullable(loops.getFirst().findNotReadyReason());
  }

  /**
   * Returns whether the certified history revokes or replaces {@code key}. It asks the cluster at
   * most every 2 s.
   */
  public boolean isRevoked(ClientKey key) {
    return revocations.isRevoked(key);
  }

  /**
   * Downloads the operator changes of the tracked state, unless it has none that are new. Requests
   * with a revoked key are then refused before they are sent. Otherwise the first such request is
   * sent, and its outcome is unknown.
   */
  public void refreshRevocations() throws IOException {
    revocations.downloadChanges();
  }

  /**
   * If {@code outcome} is unknown because {@code key} is revoked, blocks until after the request's
   * deadline, and returns a refusal if the key was invalid throughout. Otherwise returns {@code
   * outcome}.
   */
  public Outcome resolveRevocation(ClientKey key, Outcome outcome) {
    return outcome instanceof Outcome.Unknown unknown
            && unknown.rejection() instanceof Outcome.Rejection rejection
            && rejection.keyRevoked()
            && revocations.awaitProofOfRefusal(key, rejection)
        ? new Outcome.Refused(Outcome.RefusalCause.KEY_REVOKED, unknown.reason())
        : outcome;
  }

  /** Returns when the log runs and every shard has a quorum of members that say they serve. */
  public void waitUntilServing(long timeoutMs) throws IOException {
    startTracking();
    new ServingProbe(queries).waitUntilServing(new Deadline(timeoutMs));
  }

  /** Ends all pending requests, as refused if they were never sent and otherwise as unknown. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      loops.forEach(ClientLoop::startClosing);
      loops.forEach(ClientLoop::waitUntilClosed);
      workers.forEach(ExecutorService::close);
      if (epochSaver instanceof EpochSaver saver) {
        saver.close();
      }
    }
  }

  /**
   * Blocks until every receipt is confirmed or revoked, or its audit has expired after 30 s. Call
   * it after the last outcome and before {@link #close}.
   */
  public void awaitAudits() {
    loops.forEach(ClientLoop::awaitAudits);
  }

  private ClientLoop selectLoop(int index) {
    return loops.get(Math.floorMod(index, loops.size()));
  }

  /** A shard's requests share a loop, and so its replies and audits, unless loops would be idle. */
  private ClientLoop selectObjectLoop(int object) {
    return selectLoop(
        cluster.isKnownObject(object) && initialShards.getShardCount() >= loops.size()
            ? initialShards.getShardOf(object)
            : object);
  }

  private ByteString createId(long sequence) {
    return RequestIds.createId(System.currentTimeMillis(), requestIdPrefix, sequence);
  }
}
