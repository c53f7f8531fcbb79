package io.cordon.consensus.exchange;

import io.cordon.consensus.log.EpochLog;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.Chunk;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.RangePage;
import io.cordon.consensus.proto.RangeRequest;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Brings a lagging host up to date from one server at a time: epoch changes, then a snapshot if the
 * server has discarded needed blocks, then pages of blocks.
 *
 * <p>Any peer can claim to be ahead. A server that times out or brings no progress gets a failure,
 * and one with fewer failures replaces it after the {@link LinkTimeout}, so a lie costs that much.
 */
public final class CatchUp {
  /** A gap of up to this many rounds is left to the {@link BlockFetcher} while the log moves. */
  private static final int TOLERATED_LAG_ROUNDS = 3;

  /**
   * A smaller gap, or a snapshot, is acted on once the local log has been stalled for this long.
   */
  private static final int STALL_MS = 200;

  /** The most busy time that extends one timeout, which bounds the cost of a silent server. */
  private static final int MAX_BUSY_EXTENSION_MS = 3 * LinkTimeout.MIN_MS;

  private static final int MAX_CHUNK_RETRIES = 3;
  private static final int FAILURE_BACKOFF_MS = 50;

  /** A range is continued with one server for this long, so that a slow one cannot keep it. */
  private static final int MAX_RANGE_SESSION_MS = 1_000;

  /** A host that hears of no progress asks a random standby at this interval. */
  private static final int POLL_INTERVAL_MS = 1_000;

  private static final class Session {
    final int host;
    final long startMs;
    final Progress startProgress;
    final int startEpochCount;
    long requestMs;
    long requestBusyTimeMs;
    long maxLatencyMs;
    int maxReplyBytes;
    int retryCount;
    boolean offeringPage;
    @Nullable SnapshotDownload download;

    Session(int host, long startMs, LocalLog log) {
      this.host = host;
      this.startMs = startMs;
      this.requestMs = startMs;
      this.startProgress = log.getProgress();
      this.startEpochCount = log.getChain().getChanges().size();
    }

    void recordReply(int replyBytes, long nowMs) {
      maxLatencyMs = Math.max(maxLatencyMs, nowMs - requestMs);
      maxReplyBytes = Math.max(maxReplyBytes, replyBytes);
    }
  }

  private final HostContext context;
  private final Environment environment;
  private final LocalLog log;
  private final Peers peers;
  private final LongConsumer snapshotCounter;
  private final ServerRanking ranking;
  private final LinkTimeout linkTimeout;

  /** The servers whose page has timed out. Each can still deliver it. */
  private final BitSet lateServers = new BitSet();

  private @Nullable Session session;
  private boolean behindAtLastTick;
  private long sessionEndMs;
  private long feedUpdateMs;

  public CatchUp(HostContext context, LocalLog log, Peers peers, LinkTimeout linkTimeout) {
    this.linkTimeout = linkTimeout;
    this.context = context;
    this.environment = context.environment();
    this.log = log;
    this.peers = peers;
    this.ranking = new ServerRanking(context.domain());
    this.sessionEndMs = environment.getMonotonicTimeMs();
    this.feedUpdateMs = sessionEndMs;
    this.snapshotCounter =
        environment
            .getMetrics()
            .registerCounter("consensus_snapshots_installed", "Snapshots fetched from a peer");
  }

  public void onTick() {
    long nowMs = environment.getMonotonicTimeMs();
    ranking.discardExpired(nowMs);
    List<Peers.Peer> candidates = listCandidates();
    Peers.Peer server = selectServer(candidates);
    linkTimeout.recordTick(
        includesCorrectDomain(candidates) || peers.isBehindLastClaims(TOLERATED_LAG_ROUNDS), nowMs);
    if (!linkTimeout.isLagging()) {
      lateServers.clear();
    }
    if (session != null && !session.offeringPage) {
      checkTimeout(session, server, nowMs);
    }
    if (session == null && server != null && behindAtLastTick) {
      if (nowMs - sessionEndMs >= scaleByFailures(FAILURE_BACKOFF_MS, server.host) / 2) {
        startSession(server.host);
      }
    } else if (session == null
        && nowMs - sessionEndMs >= POLL_INTERVAL_MS
        && log.getProgressAgeMs() >= POLL_INTERVAL_MS) {
      startSession(selectRandomStandby());
    }
    behindAtLastTick = server != null;
  }

  /** Records that a commit has reached this host, which is not a standby, through the feed. */
  public void recordFeedUpdate() {
    feedUpdateMs = environment.getMonotonicTimeMs();
  }

  public boolean isServer(int host) {
    return session != null && session.host == host;
  }

  /**
   * Returns whether a page of {@code host} is awaited. If so, no timeout runs until {@link
   * #onRangePage}.
   */
  public boolean tryStartPage(int host, RangePage page) {
    if (session == null
        || session.host != host
        || session.offeringPage
        || session.download != null) {
      return false;
    }
    session.offeringPage = true;
    session.recordReply(page.getSerializedSize(), environment.getMonotonicTimeMs());
    return true;
  }

  /** Returns whether a page of {@code host} is the one whose request has timed out. */
  public boolean tryAcceptLatePage(int host) {
    boolean late = lateServers.get(host);
    lateServers.clear(host);
    return late;
  }

  public boolean isOfferingPage(int host) {
    return session != null && session.host == host && session.offeringPage;
  }

  /** Continues after the blocks and epoch changes of {@code page} were offered to the log. */
  public void onRangePage(int host, RangePage page) throws InvalidMessageException {
    Session current = session;
    if (current == null || current.host != host) {
      return;
    }
    current.offeringPage = false;
    long nowMs = environment.getMonotonicTimeMs();
    if (page.hasSnapshot() && needsSnapshot(page.getSnapshot().getState())) {
      current.download = SnapshotDownload.startDownload(log, page.getSnapshot());
      requestChunk(current, current.download);
    } else if (page.getNextRound() > 0
        && nowMs - current.startMs < MAX_RANGE_SESSION_MS
        && log.getProgress().getEpoch() == current.startProgress.getEpoch()) {
      requestRange(current, page.getNextRound());
    } else {
      endSession(current);
    }
  }

  public void onChunk(int host, Chunk chunk) throws InvalidMessageException {
    Session current = session;
    SnapshotDownload download = current == null || current.host != host ? null : current.download;
    if (current == null || download == null || !download.isNextChunk(chunk)) {
      return;
    }
    Snapshot snapshot = download.addChunk(chunk);
    current.recordReply(chunk.getData().size(), environment.getMonotonicTimeMs());
    current.retryCount = 0;
    if (snapshot == null) {
      requestChunk(current, download);
    } else {
      snapshotCounter.accept(1);
      log.installSnapshot(snapshot);
      // Continuing with this server would let it feed the host one old snapshot after another.
      closeSession(current, false);
    }
  }

  /** Abandons the server if it is {@code host}, which has sent something invalid. */
  public void onInvalidMessage(int host) {
    if (session != null && session.host == host) {
      closeSession(session, true);
    }
  }

  /** A snapshot skips commits, so a log that is moving refuses one. */
  private boolean needsSnapshot(ConsensusState state) {
    return isStandby()
        && state.getCommitIndex() > log.getProgress().getCommitIndex()
        && log.getProgressAgeMs() >= STALL_MS;
  }

  /** Returns the peers that claim to be ahead. */
  private List<Peers.Peer> listCandidates() {
    Progress own = log.getProgress();
    long knownEpoch = log.getChain().getRoster().getEpoch();
    boolean standby = isStandby();
    boolean stalled = log.getProgressAgeMs() >= STALL_MS;
    return peers.findPeers(
        other ->
            standby
                ? Peers.isAhead(other, own, TOLERATED_LAG_ROUNDS)
                    || (stalled && Peers.hasMore(other, own))
                : other.getEpoch() > knownEpoch);
  }

  private boolean includesCorrectDomain(List<Peers.Peer> candidates) {
    return candidates.stream().anyMatch(peer -> peer.domain == context.domain())
        || candidates.stream().mapToInt(peer -> peer.domain).distinct().count()
            > log.getChain().getRoster().getMaxFaulty();
  }

  private Peers.@Nullable Peer selectServer(List<Peers.Peer> candidates) {
    if (candidates.isEmpty()) {
      return null;
    }
    Collections.shuffle(candidates, environment.getRandom());
    return Collections.min(candidates, ranking.createComparator());
  }

  /**
   * A host that is not a standby asks only its own domain while the feed advances, which shows that
   * the domain follows the log. Any other standby would cost a handshake.
   */
  private int selectRandomStandby() {
    Roster roster = log.getChain().getRoster();
    RandomGenerator random = environment.getRandom();
    List<Integer> domains = roster.getActiveDomains();
    // An epoch change from another domain costs f + 1 verifications, and one from this domain none.
    int domain =
        !isStandby()
                && roster.isActiveDomain(context.domain())
                && (!isFeedStalled() || random.nextBoolean())
            ? context.domain()
            : domains.get(random.nextInt(domains.size()));
    List<Integer> standbys = roster.getStandbys(domain);
    return standbys.get(random.nextInt(standbys.size()));
  }

  /** A removed standby that has missed the end of its epoch still answers, but sends no commit. */
  private boolean isFeedStalled() {
    return environment.getMonotonicTimeMs() - feedUpdateMs
        >= context.cluster().getParameters().getSuspicionTimeoutMs() / 2;
  }

  private void checkTimeout(Session current, Peers.@Nullable Peer alternative, long nowMs) {
    boolean betterServer =
        alternative != null && countFailures(alternative.host) < countFailures(current.host);
    long timeoutMs =
        Math.max(
            linkTimeout.getTimeoutMs(),
            betterServer ? 0 : scaleByFailures(LinkTimeout.MIN_MS, current.host));
    // A busy event loop may not have read the reply yet, and another server would send a duplicate.
    long busyMs = environment.getBusyTimeMs() - current.requestBusyTimeMs;
    if (nowMs - current.requestMs < timeoutMs + Math.min(busyMs, MAX_BUSY_EXTENSION_MS)) {
      return;
    }
    if (current.download != null && current.retryCount++ < MAX_CHUNK_RETRIES) {
      requestChunk(current, current.download);
    } else {
      linkTimeout.recordTimeout();
      lateServers.set(current.host, current.download == null && linkTimeout.isLagging());
      closeSession(current, true);
    }
  }

  private void startSession(int host) {
    Session started = new Session(host, environment.getMonotonicTimeMs(), log);
    session = started;
    EpochLog current = log.getCurrent();
    long completeRound =
        Math.min(current.dag.getQuorumRound(), current.committer.getDecidedRound());
    requestRange(started, isStandby() ? completeRound + 1 : 0);
  }

  private void requestRange(Session current, long firstRound) {
    RangeRequest.Builder request =
        RangeRequest.newBuilder()
            .setKnownEpoch(log.getChain().getRoster().getEpoch())
            .setFirstRound(firstRound)
            .setGarbageRound(log.getCurrent().dag.getGarbageRound());
    // A server's budget can be smaller than the undecided rounds that this host already has.
    if (peers.isBehindLastClaims(TOLERATED_LAG_ROUNDS)) {
      request.addAllLatestRounds(log.getCurrent().dag.listLatestRounds());
    }
    sendRequest(current, ConsensusMessage.newBuilder().setRangeRequest(request));
  }

  private void requestChunk(Session current, SnapshotDownload download) {
    sendRequest(current, ConsensusMessage.newBuilder().setChunkRequest(download.createRequest()));
  }

  private void sendRequest(Session current, ConsensusMessage.Builder request) {
    current.requestMs = environment.getMonotonicTimeMs();
    current.requestBusyTimeMs = environment.getBusyTimeMs();
    peers.sendMessage(current.host, Channel.CATCH_UP, request);
  }

  private void endSession(Session current) {
    closeSession(
        current,
        log.getProgress().equals(current.startProgress)
            && log.getChain().getChanges().size() == current.startEpochCount);
  }

  private void closeSession(Session current, boolean failed) {
    if (!failed) {
      linkTimeout.recordUsefulSession(current.maxLatencyMs, current.maxReplyBytes);
    }
    session = null;
    sessionEndMs = environment.getMonotonicTimeMs();
    ranking.recordSession(getDomainOf(current.host), failed, current.startMs, sessionEndMs);
  }

  private int getDomainOf(int host) {
    return log.getChain().getRoster().getDomainOf(host);
  }

  private int countFailures(int host) {
    return ranking.countFailures(getDomainOf(host));
  }

  private long scaleByFailures(long durationMs, int host) {
    return durationMs << Math.min(countFailures(host), LinkTimeout.MAX_DOUBLINGS);
  }

  private boolean isStandby() {
    return log.getChain().getRoster().isStandby(context.host());
  }
}
