package io.cordon.replica.host;

import io.cordon.evidence.WrongExecutionBuilder;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.Batches;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Quota;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.probe.ProbeContext;
import io.cordon.replica.store.BatchCache;

/** What all replicas of one host share. */
public final class ReplicaContext {
  /**
   * The period of retransmissions and timeouts. Timeouts that end a replica count ticks, not
   * milliseconds, so a pause of the process does not expire them.
   */
  public static final long TICK_MS = 50;

  public final ClusterIdentity cluster;
  public final Environment environment;
  public final int localHost;

  public final LocalClusterState clusterState;
  public final ReplicaOutputs outputs;
  public final ServiceResolver services;
  public final InitialStateSource initialStates;
  public final ConfigLoader configs;
  public final Outbox outbox;
  public final ProbeContext probes;
  public final FeedMonitor feed;
  public final LoadMonitor load;
  public final ReplayFilter replays;

  /** For proposals to this host's copies. A batch is useful once it is ordered. */
  public final BatchBudget voterBudget = new BatchBudget(this);

  /** For proposals to its endorser, which need not learn the order. Authentic ones are useful. */
  public final BatchBudget endorserBudget = new BatchBudget(this);

  public final RoundSchedule schedule = new RoundSchedule(this);
  public final HeaderSigner signer;
  public final FreezeStore freezes;
  public final ServiceFaults serviceFaults;
  public final TransferPacer transferPacer;
  public final ReplicaMetrics metrics;
  public final ActivityCounter activity = new ActivityCounter();
  public final Quota disputeLimiter = new Quota(/* tokensPerSecond= */ 8, /* burstTokens= */ 16);

  public final RequestAuthenticator authenticator;
  public final SessionAuthenticator sessions;
  public final BatchExecutor executor;

  /** Executes batches whose signatures this host has verified before. */
  public final BatchExecutor verifiedBatchExecutor;

  public final WrongExecutionBuilder wrongExecutionBuilder;

  /** Client signatures of new requests, by connection. */
  public final ComputeQueue requestQueue;

  /** Client signatures of other proposers' batches, by host. */
  public final ComputeQueue batchQueue;

  /** Signatures of headers for receipts, by host. */
  public final ComputeQueue headerQueue;

  /** Signatures of disputed headers, by source. */
  public final ComputeQueue disputeQueue;

  /** Construction of wrong-execution evidence, by accused host. */
  public final ComputeQueue evidenceQueue;

  /** Encoding of chunks, by requesting host. */
  public final ComputeQueue exportQueue;

  /** Reading of local chunks, by shard. Each copy has at most one job. */
  public final ComputeQueue importQueue;

  public final BatchCache batchCache = new BatchCache();
  public final SlowSigners slowSigners = new SlowSigners();
  public final AnswerClock answerClock = new AnswerClock(this);
  public final ProofShare proofShare;
  public final ProofWindows proofWindows = new ProofWindows(this);
  public final TaskBatcher endorsementTasks = new TaskBatcher(this);

  private final ResultHeaders resultHeaders;
  private final ResultHeaders disputedHeaders;

  public ReplicaContext(
      HostContext host,
      LocalClusterState clusterState,
      ServiceResolver services,
      InitialStateSource initialStates,
      ReplicaOutputs outputs) {
    this.cluster = host.cluster();
    this.environment = host.environment();
    this.localHost = host.host();
    this.clusterState = clusterState;
    this.outputs = outputs;
    this.services = services;
    this.initialStates = initialStates;
    configs = new ConfigLoader(this);
    outbox = new Outbox(environment, outputs, clusterState::isQuarantined);
    feed =
        new FeedMonitor(
            environment, clusterState, cluster.getParameters().getIdleRoundIntervalMs());
    load = new LoadMonitor(environment);
    replays = new ReplayFilter(localHost, clusterState, environment.getRandom().nextLong());
    environment
        .getMetrics()
        .registerGauge(
            "load_delay_milliseconds", "How long work waits for the processor", load::getDelayMs);
    probes = new ProbeContext(host, clusterState, outbox::sendProbe, load::getSaturation);
    environment
        .getMetrics()
        .registerGauge(
            "replica_cached_batch_bytes", "Unexecuted batches in memory", batchCache::getByteCount);
    serviceFaults = new ServiceFaults(host.environment());
    signer = new HeaderSigner(host, outputs, feed, load);
    freezes = new FreezeStore(environment, clusterState);
    transferPacer = new TransferPacer(load);
    proofShare = new ProofShare(environment);
    metrics = new ReplicaMetrics(environment.getMetrics());
    resultHeaders = new ResultHeaders(cluster);
    disputedHeaders = new ResultHeaders(cluster.createSanctionIdentity());
    authenticator = new RequestAuthenticator(cluster);
    sessions = new SessionAuthenticator(localHost, authenticator);
    executor = new BatchExecutor(cluster, authenticator);
    verifiedBatchExecutor =
        new BatchExecutor(cluster, RequestAuthenticator.createForVerifiedRequests(cluster));
    wrongExecutionBuilder = new WrongExecutionBuilder(executor, services);
    requestQueue = createQueue("request", 4096, 4, 32);
    batchQueue = createQueue("batch", 4096, 4, 32);
    // Each admitted request costs every member a verification, so admitted work goes first.
    requestQueue.setPriorityQueue(batchQueue);
    headerQueue = createQueue("header", 16_384, 2, 256);
    disputeQueue = createQueue("dispute", 1024, 1, 8);
    evidenceQueue = createQueue("evidence", 32, 1, 1);
    exportQueue = createQueue("export", 256, 2, 1);
    importQueue = createQueue("import", Integer.MAX_VALUE, 1, 1);
  }

  public void handleTick() {
    transferPacer.handleTick();
    answerClock.handleTick();
  }

  public long getNowMs() {
    return environment.getMonotonicTimeMs();
  }

  /** The feed's roster is that of the genesis file from a restart until the first update. */
  public Roster getNewestRoster() {
    Roster roster = outputs.getEpochRoster();
    return roster.getEpoch() > clusterState.getRoster().getEpoch()
        ? roster
        : clusterState.getRoster();
  }

  /** Returns whether the log may be about to abandon heights of {@code shard}. */
  public boolean isSigningSuspended(int shard) {
    return Endorsements.hasOpenQuery(clusterState, shard) || freezes.isFrozen(shard);
  }

  /** Returns whether this host may vote for a batch with the expiry of {@code batch}. */
  public boolean hasValidExpiry(Batch batch) {
    return Batches.isValidExpiry(
        batch.getExpiryMs(), clusterState.getLogTimeMs(), cluster.getParameters());
  }

  /** Verifies the signature of {@code header}. It may run off the event loop. */
  public boolean isValidHeader(Roster roster, SignedHeader header) {
    return resultHeaders.isValidHeader(roster, header);
  }

  /** As {@link #isValidHeader}, for an endorsement. */
  public boolean isValidEndorsement(Roster roster, SignedHeader header) {
    return resultHeaders.isValidEndorsement(roster, header.getHeader(), header.getSignature());
  }

  /** As {@link #isValidHeader}, but counts toward the cost of sanctions. */
  public boolean isValidDisputedHeader(Roster roster, SignedHeader header) {
    return disputedHeaders.isValidHeader(roster, header);
  }

  /** Returns whether evidence against {@code host} would add to what this host distributes. */
  public boolean canAccuse(int host) {
    Roster roster = clusterState.getRoster();
    return host != localHost
        && roster.isActiveHost(host)
        && !outputs.isAccusing(roster.getDomainOf(host));
  }

  public void submitAccusation(Evidence evidence) {
    metrics.accusations.accept(1);
    outputs.submitAccusation(evidence);
  }

  private ComputeQueue createQueue(String name, int capacity, int maxTasks, int taskCost) {
    ComputeQueue queue = new ComputeQueue(environment, capacity, maxTasks, taskCost);
    environment
        .getMetrics()
        .registerGauge(
            "replica_queued_" + name + "_jobs", "Jobs that wait for a thread", queue::getSize);
    return queue;
  }
}
