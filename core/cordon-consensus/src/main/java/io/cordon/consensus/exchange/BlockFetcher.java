package io.cordon.consensus.exchange;

import io.cordon.consensus.dag.BlockKey;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.intake.BlockIntake;
import io.cordon.consensus.intake.CompactBlocks;
import io.cordon.consensus.intake.SuspendedBlocks;
import io.cordon.consensus.log.EpochLog;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.BlockReference;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.FetchRequest;
import io.cordon.consensus.proto.HoldingQuery;
import io.cordon.consensus.proto.Progress;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quota;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.TrafficClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Requests missing ancestors near the top of the DAG from the hosts that referenced them. */
public final class BlockFetcher {
  public static final int MAX_REFERENCES = 2 * Limits.MAX_DOMAINS;

  /** Most missing parents are already in transit and arrive within this time. */
  private static final int FIRST_REQUEST_DELAY_MS = 3;

  /**
   * A reply includes missing ancestors, so for a host that is this far behind, parallel replies are
   * nearly the same. It asks one holder at a time, or the duplicates would keep it behind.
   */
  private static final int LAG_ROUNDS = 4;

  private static final int LAGGING_REQUEST_DELAY_MS = 100;

  private static final int MIN_RETRY_MS = 30;
  private static final int MAX_RETRY_DOUBLINGS = 3;
  private static final int MAX_PARALLEL_HOLDERS = 4;

  private static final int QUERY_INTERVAL_MS = 50;

  /** After a stall of this length, a block that another validator asks about is fetched. */
  private static final int QUERIED_BLOCK_STALL_MS = 2_000;

  /** An invented parent has one holder, which never answers. A second holder is asked at once. */
  private static final int MAX_QUICK_RETRIES_OF_ONE_HOLDER = 4;

  private static final int SLOW_RETRY_MS = 1_000;

  /** To one domain. */
  private static final int REQUESTS_PER_SECOND = 20;

  private final Environment environment;
  private final LocalLog log;
  private final Peers peers;
  private final LinkTimeout linkTimeout;
  private final LongConsumer requestCounter;
  private final Map<Integer, Long> failureTimesMs = new HashMap<>();

  private final Quota requestLimiter = new Quota(REQUESTS_PER_SECOND, REQUESTS_PER_SECOND);
  private boolean scheduled;
  private long scannedVersion;
  private long roundRequestQuorumRound;
  private long roundRequestTimeoutMs = Long.MIN_VALUE;
  private long nextQueryMs = Long.MIN_VALUE;

  public BlockFetcher(Environment environment, LocalLog log, Peers peers, LinkTimeout linkTimeout) {
    this.linkTimeout = linkTimeout;
    this.environment = environment;
    this.log = log;
    this.peers = peers;
    this.requestCounter =
        environment
            .getMetrics()
            .registerCounter("consensus_fetch_requests", "Requests for missing blocks");
  }

  /**
   * Follows a message. Invented parents stay missing for seconds, so the missing blocks are scanned
   * only after a change, and retries wait for the next tick.
   */
  public void scheduleNewRequests() {
    if (getVersion() != scannedVersion || log.getCurrent().compactBlocks.hasUnrequestedBlocks()) {
      scheduleRequests();
    }
  }

  private long getVersion() {
    EpochLog current = log.getCurrent();
    return current.intake.getSuspended().getChangeCount() + current.dag.getHighestRound();
  }

  /** Arranges for the missing blocks that are due to be requested shortly. */
  public void scheduleRequests() {
    EpochLog current = log.getCurrent();
    if (!scheduled
        && (current.compactBlocks.hasUnrequestedBlocks()
            || !current.intake.getSuspended().getMissingBlocks().isEmpty())) {
      scheduled = true;
      long deadlineMs = environment.getMonotonicTimeMs() + LAGGING_REQUEST_DELAY_MS;
      environment.schedule(
          peers.isBehindLastClaims(LAG_ROUNDS) ? getLaggingDelayMs() : FIRST_REQUEST_DELAY_MS,
          () -> sendRequestsAfterQueuedBlocks(deadlineMs));
    }
  }

  /** A reply can have a whole round, so on a slow link they would displace the pages. */
  private long getLaggingDelayMs() {
    return LAGGING_REQUEST_DELAY_MS * linkTimeout.getTimeoutMs() / LinkTimeout.MIN_MS;
  }

  /**
   * Requests the block that {@code host} announced, if it is missing. It keeps no state. All
   * domains announce to a new validator at once, so each is asked for no ancestor of another
   * author.
   */
  public void onAnnouncement(int host, Progress progress, BlockKey key) {
    EpochLog current = log.getCurrent();
    if (progress.getEpoch() == current.getEpoch()
        && key.round() > current.dag.getGarbageRound()
        && isRequestable(current, key)
        && current.dag.findVertex(key) == null
        && !peers.isBehindLastClaims(LAG_ROUNDS)
        && tryAcquireRequest(host)) {
      FetchRequest.Builder request = createRequest(List.of(key.toReference()));
      for (int domain = 0; domain < request.getLatestRoundsCount(); domain++) {
        if (domain != key.domain()) {
          request.setLatestRounds(domain, key.round());
        }
      }
      sendAcquiredRequest(host, request);
    }
  }

  /**
   * A domain can skip a round in a cold start. The Q blocks of that round then include one of a
   * faulty domain, which gets its confirmations only if the correct domains pass it on.
   */
  public void onHoldingQuery(int host, Progress progress, HoldingQuery query) {
    if (log.getProgressAgeMs() >= QUERIED_BLOCK_STALL_MS) {
      Dag dag = log.getCurrent().dag;
      query.getReferencesList().stream()
          .limit(MAX_REFERENCES)
          .map(BlockKey::fromReference)
          .filter(key -> key.round() == dag.getQuorumRound() && dag.findVertex(key) == null)
          .findFirst()
          .ifPresent(key -> onAnnouncement(host, progress, key));
    }
  }

  /** A missing parent can be among the received blocks that wait in the host's scheduler. */
  private void sendRequestsAfterQueuedBlocks(long deadlineMs) {
    boolean backlogged = environment.getQueueDelayMs(TrafficClass.BLOCKS) > 0;
    if (backlogged && environment.getMonotonicTimeMs() < deadlineMs) {
      environment.schedule(FIRST_REQUEST_DELAY_MS, () -> sendRequestsAfterQueuedBlocks(deadlineMs));
    } else {
      // Queued messages carry old progress, so a backlog can hide any lag.
      sendRequests(backlogged || peers.isBehindLastClaims(LAG_ROUNDS));
    }
  }

  private void sendRequests(boolean lagging) {
    scheduled = false;
    scannedVersion = getVersion();
    long nowMs = environment.getMonotonicTimeMs();
    EpochLog current = log.getCurrent();
    Map<Integer, List<BlockReference>> referencesByHost = new TreeMap<>();

    List<SuspendedBlocks.MissingBlock> requestable =
        current.intake.getSuspended().getMissingBlocks().stream()
            .filter(missing -> !isWaitingForOnlyHolder(missing, nowMs))
            .filter(missing -> !missing.holders.isEmpty() && isRequestable(current, missing.key))
            .toList();

    for (SuspendedBlocks.MissingBlock missing : requestable) {
      for (int holder : selectHolders(missing, nowMs)) {
        List<BlockReference> references =
            referencesByHost.computeIfAbsent(holder, _ -> new ArrayList<>());
        if (references.size() < MAX_REFERENCES) {
          references.add(missing.key.toReference());
        }
      }
    }
    if (referencesByHost.size() > 1 && lagging) {
      List<Integer> hosts = List.copyOf(referencesByHost.keySet());
      int host = hosts.get(environment.getRandom().nextInt(hosts.size()));
      referencesByHost.keySet().retainAll(List.of(host));
    }
    referencesByHost.forEach(this::sendRequest);
    queryHolders(requestable, nowMs);
    int compactCount = lagging ? 1 : MAX_REFERENCES;
    for (CompactBlocks.Entry entry :
        current.compactBlocks.pollRequests(compactCount, nowMs, this::tryAcquireCompactRequest)) {
      sendAcquiredRequest(
          entry.source.host(), createRequest(List.of(entry.block.getKey().toReference())));
    }
  }

  /**
   * The reply for a block whose parents' round lacks a quorum is about a whole round, and the same
   * from every source. So one such request is outstanding at a time.
   */
  private boolean tryAcquireCompactRequest(CompactBlocks.Entry entry) {
    long quorumRound = log.getCurrent().dag.getQuorumRound();
    if (entry.block.getRound() <= quorumRound + 1) {
      return tryAcquireRequest(entry.source.host());
    }
    long nowMs = environment.getMonotonicTimeMs();
    boolean outstanding = quorumRound == roundRequestQuorumRound && nowMs < roundRequestTimeoutMs;
    if (outstanding || !tryAcquireRequest(entry.source.host())) {
      return false;
    }
    roundRequestQuorumRound = quorumRound;
    roundRequestTimeoutMs = nowMs + MIN_RETRY_MS;
    return true;
  }

  private void queryHolders(List<SuspendedBlocks.MissingBlock> requestable, long nowMs) {
    List<BlockReference> references = new ArrayList<>();
    for (SuspendedBlocks.MissingBlock missing : requestable) {
      if (missing.queryDue && references.size() < MAX_REFERENCES && nowMs >= nextQueryMs) {
        missing.queryDue = false;
        references.add(missing.key.toReference());
      }
    }
    if (!references.isEmpty()) {
      nextQueryMs = nowMs + QUERY_INTERVAL_MS;
      peers.sendHoldingQuery(references);
    }
  }

  /**
   * Returns the holders to ask now. A faulty holder can reference a block first and withhold it, so
   * a holder that has never failed, or not for longer, is asked without waiting for the timeout.
   */
  private List<Integer> selectHolders(SuspendedBlocks.MissingBlock missing, long nowMs) {
    Comparator<Integer> byLastFailure =
        Comparator.comparingLong(host -> failureTimesMs.getOrDefault(host, Long.MIN_VALUE));
    int holderCount = 1;
    if (!missing.askedHolders.isEmpty()) {
      if (nowMs >= missing.nextRequestMs) {
        missing.askedHolders.forEach(host -> failureTimesMs.put(host, nowMs));
        missing.retryCount++;
        holderCount = Math.min(missing.retryCount + 1, MAX_PARALLEL_HOLDERS);
      } else {
        int best = Collections.min(missing.holders, byLastFailure);
        if (byLastFailure.compare(best, missing.askedHolders.getFirst()) >= 0
            || missing.askedHolders.size() >= MAX_PARALLEL_HOLDERS
            || missing.askedHolders.contains(best)) {
          return List.of();
        }
        missing.askedHolders.addFirst(best);
        return List.of(best);
      }
    }
    missing.askedHolders.clear();
    missing.holders.stream()
        .sorted(byLastFailure)
        .limit(holderCount)
        .forEach(missing.askedHolders::add);
    boolean unserved =
        missing.holders.size() == 1 && missing.retryCount >= MAX_QUICK_RETRIES_OF_ONE_HOLDER;
    // A lagging host drops some of its own requests, and exhausts the budgets of correct servers.
    if (unserved
        && missing.retryCount == MAX_QUICK_RETRIES_OF_ONE_HOLDER
        && !peers.isBehindByRounds(BlockIntake.MAX_FETCH_LEAD_ROUNDS)) {
      log.getCurrent().intake.recordUnservedParent(missing.holders.getFirst(), nowMs);
    }
    missing.nextRequestMs =
        unserved
            ? nowMs + SLOW_RETRY_MS
            : nowMs + (MIN_RETRY_MS << Math.min(missing.retryCount / 2, MAX_RETRY_DOUBLINGS));
    return missing.askedHolders;
  }

  /** The common case in a flood, which must cost no lookup. */
  private static boolean isWaitingForOnlyHolder(SuspendedBlocks.MissingBlock missing, long nowMs) {
    return nowMs < missing.nextRequestMs
        && missing.holders.size() == 1
        && missing.askedHolders.contains(missing.holders.getFirst());
  }

  private static boolean isRequestable(EpochLog current, BlockKey key) {
    return key.round() <= current.dag.getHighestRound() + BlockIntake.MAX_FETCH_LEAD_ROUNDS
        && !current.intake.getSuspended().containsBlock(key);
  }

  /** A request above the rate is dropped, and repeated like a lost one. */
  private void sendRequest(int host, List<BlockReference> references) {
    if (tryAcquireRequest(host)) {
      sendAcquiredRequest(host, createRequest(references));
    }
  }

  private boolean tryAcquireRequest(int host) {
    return requestLimiter.tryAcquire(
        log.getChain().getRoster(), host, 1, environment.getMonotonicTimeMs());
  }

  private FetchRequest.Builder createRequest(List<BlockReference> references) {
    Dag dag = log.getCurrent().dag;
    return FetchRequest.newBuilder()
        .setEpoch(dag.getRoster().getEpoch())
        .addAllReferences(references)
        .addAllLatestRounds(dag.listLatestRounds());
  }

  private void sendAcquiredRequest(int host, FetchRequest.Builder request) {
    requestCounter.accept(1);
    peers.sendMessage(
        host, Channel.CONSENSUS, ConsensusMessage.newBuilder().setFetchRequest(request));
  }
}
