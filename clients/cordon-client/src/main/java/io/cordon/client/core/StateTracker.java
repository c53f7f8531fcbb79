package io.cordon.client.core;

import io.cordon.client.Refusals;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.AuditResult;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.ReceiptAudit;
import io.cordon.protocol.proto.ShardLearners;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest certified state, from a standby of each domain in turn. It never waits for one
 * host: until a recent state arrives it asks a further standby at growing intervals. While a reply
 * is outstanding, that standby must first answer an empty call quickly. Otherwise the client's own
 * link may be the cause, and another state would only fill it.
 */
final class StateTracker {
  private static final long MIN_QUERY_INTERVAL_MS = 20;
  private static final int QUERIES_PER_DOUBLING = 8;
  private static final int MAX_DOUBLINGS = 4;
  private static final int UNANSWERED_INTERVAL_FACTOR = 4;
  private static final int REFRESHES_PER_VIEW_WINDOW = 5;
  private static final int MAX_OUTSTANDING_QUERIES = 64;
  private static final int MAX_STANDBY_DRAWS = 4;
  private static final long CONFIRMATION_INTERVAL_MS = 250;

  private record Query(int host, long sendMs, @Nullable VerifiedState known, boolean detailed) {}

  private record Ping(int host, long sendMs) {}

  private record Verification(@Nullable VerifiedState state, long ageMs, String error) {}

  final HeightFloors floors = new HeightFloors();

  private final ClusterIdentity cluster;
  private final ShardMap initialShards;
  private final ClientEnvironment environment;
  private final HostHealth health;
  private final EpochConfirmation confirmation;
  private final Runnable stateListener;
  private final LinkedHashMap<Long, Query> queries = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Ping> pings = new LinkedHashMap<>();
  private @Nullable Query awaitedQuery;
  private @Nullable VerifiedState state;
  private @Nullable VerifiedState detailedState;

  /** Only the verification tasks use it. They run in order, before {@link #state} is updated. */
  private volatile @Nullable VerifiedState longestChainState;

  private String lastError = "no standby has answered";
  private int domainIndex = -1;
  private long lastCallId;
  private long lastQueryMs = Long.MIN_VALUE / 2;
  private long nextQueryMs;
  private long nextConfirmationMs = Long.MIN_VALUE;
  private long timerGeneration;
  private int queriesWithoutProgress;
  private boolean refreshRequested;

  StateTracker(
      ClusterIdentity cluster,
      ClientEnvironment environment,
      HostHealth health,
      Runnable stateListener) {
    this.cluster = cluster;
    initialShards = ShardMap.ofInitialShards(cluster.getInitialShards());
    this.environment = environment;
    this.health = health;
    confirmation = new EpochConfirmation(cluster);
    this.stateListener = stateListener;
  }

  @Nullable VerifiedState getState() {
    return state;
  }

  /** Returns the shards of the newest state or, before the first, of the genesis file. */
  ShardMap getShardMap() {
    return state == null ? initialShards : state.getShardMap();
  }

  Roster getRoster() {
    VerifiedState known = findKnownState();
    return known == null ? cluster.getKnownChain().getRoster() : known.getRoster();
  }

  private @Nullable VerifiedState findKnownState() {
    VerifiedState shared = environment.findSharedState();
    return state == null
            || (shared != null && shared.getRoster().getEpoch() > state.getRoster().getEpoch())
        ? shared
        : state;
  }

  /** Returns null if receipts for a request that is sent now can be verified. */
  @Nullable String findStaleReason() {
    String reason = findStateError();
    return reason != null || confirmation.isConfirmed(getRoster(), getLogTimeMs())
        ? reason
        : "too few domains have answered to confirm that the client knows the latest epoch";
  }

  /** Asks for what {@link #findStaleReason} reports as missing. */
  void requestMissingInputs() {
    if (state != null && findStateError() == null) {
      requestConfirmations(state);
    } else {
      requestRefresh();
    }
  }

  private @Nullable String findStateError() {
    if (state == null) {
      return lastError;
    }
    if (!environment.getLogTimeEstimator().isConfirmed()) {
      return "the local clock differs from log time, and too few domains have answered to correct it";
    }
    if (detailedState != null && detailedState.getGlobalState().getTimeUnconfirmed()) {
      return Limits.UNCONFIRMED_TIME_REASON;
    }
    return isOutsideViewWindow(state)
        ? "the certified state is older than view_window_ms; the log is stalled or unreachable"
        : null;
  }

  private boolean isOutsideViewWindow(VerifiedState certified) {
    return getLogTimeMs() - certified.getLogTimeMs() > cluster.getParameters().getViewWindowMs();
  }

  /**
   * Returns the hosts of the shard's learners in the last detailed state. They can be out of date.
   */
  ShardLearners getLearners(int shard) {
    return detailedState == null
        ? ShardLearners.getDefaultInstance()
        : Views.getLearners(detailedState.getGlobalState(), shard);
  }

  /** Returns the hosts of the shard's complete learners that no group needs for its quorum. */
  List<Integer> listFreeLearners(int shard) {
    List<Integer> hosts = new ArrayList<>(getLearners(shard).getCompleteHostsList());
    if (state != null) {
      state
          .listViews()
          .forEach(
              view ->
                  view.getMembersList()
                      .forEach(member -> hosts.remove((Integer) member.getHost())));
    }
    return hosts;
  }

  boolean hasExclusionAlarm() {
    return detailedState != null && detailedState.getGlobalState().getExclusionAlarm();
  }

  long getLogTimeMs() {
    return environment.getLogTimeEstimator().getLogTimeMs();
  }

  @Nullable String findNotReadyReason() {
    String staleReason = findStaleReason();
    if (state == null || staleReason != null) {
      return staleReason;
    }
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      if (!Views.hasQuorum(state.getView(shard))) {
        return "shard " + shard + " has fewer members than its quorum";
      }
    }
    return null;
  }

  void start() {
    sendQuery(selectStandby());
  }

  /** Sends a query as soon as the rate limit allows. */
  void requestRefresh() {
    refreshRequested = true;
    if (pings.isEmpty() && lastQueryMs + getQueryIntervalMs() < nextQueryMs) {
      scheduleQuery(lastQueryMs + getQueryIntervalMs());
    }
  }

  void onReply(int host, ManagerMessage message) {
    long nowMs = environment.getMonotonicTimeMs();
    if (message.hasAuditResult()
        && state != null
        && confirmation.needsReports(getRoster(), getLogTimeMs())) {
      AuditResult result = message.getAuditResult();
      confirmation.addReport(state.getRoster(), host, result.getEpoch(), result.getLogTimeMs());
      if (!confirmation.needsReports(getRoster(), getLogTimeMs())) {
        stateListener.run();
      } else if (result.getEpoch() > state.getRoster().getEpoch()) {
        requestRefresh();
      }
    }
    if (pings.get(message.getCallId()) instanceof Ping ping
        && ping.host() == host
        && nowMs - ping.sendMs() <= ping.sendMs() - lastQueryMs) {
      sendQuery(host);
    }
    Query query = queries.get(message.getCallId());
    if (query == null || query.host() != host) {
      return;
    }
    queries.remove(message.getCallId());
    endWait();
    if (!message.hasState()) {
      onVerification(query, new Verification(null, 0, Refusals.describeReply(message)));
      return;
    }
    environment.compute(
        0, () -> verifyReply(query, message.getState()), result -> onVerification(query, result));
  }

  void onConnectionFailure(int host) {
    if (awaitedQuery != null && awaitedQuery.host() == host) {
      endWait();
    }
    if (queries.values().stream().anyMatch(query -> query.host() == host)) {
      lastError = getRoster().getHost(host).getName() + ": connection failed";
      if (state == null || !state.isRecent(cluster.getParameters(), getLogTimeMs())) {
        requestRefresh();
      }
    }
  }

  private Verification verifyReply(Query query, CertifiedState reply) {
    try {
      VerifiedState previous = longestChainState;
      VerifiedState verified =
          VerifiedState.verifyState(cluster, query.known(), query.detailed(), reply, previous);
      if (previous == null || verified.getRoster().getEpoch() > previous.getRoster().getEpoch()) {
        longestChainState = verified;
      }
      return new Verification(verified, reply.getAgeMs(), "");
    } catch (InvalidMessageException e) {
      return new Verification(null, 0, String.valueOf(e.getMessage()));
    }
  }

  private void onVerification(Query query, Verification verification) {
    VerifiedState received = verification.state();
    if (received == null) {
      lastError = getRoster().getHost(query.host()).getName() + ": " + verification.error();
      requestRefresh();
      return;
    }
    environment.shareState(received);
    if (query.detailed()) {
      if (detailedState == null || detailedState.isOlderThan(received.getStatement())) {
        detailedState = received;
      }
      floors.addHeads(received, environment.getMonotonicTimeMs());
    }
    long roundTripMs = environment.getMonotonicTimeMs() - query.sendMs();
    boolean recent =
        environment
                .getLogTimeEstimator()
                .addReport(query.host(), received, verification.ageMs(), roundTripMs)
            && received.isRecent(cluster.getParameters(), getLogTimeMs());
    if (!recent) {
      requestRefresh();
    } else if (!refreshRequested) {
      scheduleQuery(
          lastQueryMs + cluster.getParameters().getViewWindowMs() / REFRESHES_PER_VIEW_WINDOW);
    }
    VerifiedState newest =
        state == null || state.isOlderThan(received.getStatement()) ? received : state;
    confirmation.addReport(
        newest.getRoster(), query.host(), received.getRoster().getEpoch(), received.getLogTimeMs());
    requestConfirmations(newest);
    if (!newest.equals(state)) {
      state = newest;
      if (recent) {
        queriesWithoutProgress = 0;
      }
      stateListener.run();
    }
  }

  /** The reply to an empty audit is small, and has the host's epoch. */
  private void requestConfirmations(VerifiedState newest) {
    long nowMs = environment.getMonotonicTimeMs();
    if (confirmation.needsReports(newest.getRoster(), getLogTimeMs())
        && nowMs >= nextConfirmationMs
        && !isOutsideViewWindow(newest)) {
      nextConfirmationMs = nowMs + CONFIRMATION_INTERVAL_MS;
      Roster roster = newest.getRoster();
      for (int domain : confirmation.listMissingDomains(roster, getLogTimeMs())) {
        lastCallId += 2;
        sendEmptyAudit(roster, drawStandby(roster, domain));
      }
    }
  }

  private void sendEmptyAudit(Roster roster, int host) {
    ClientMessage message =
        ClientMessage.newBuilder()
            .setCallId(lastCallId)
            .setReceiptAudit(ReceiptAudit.getDefaultInstance())
            .build();
    environment.send(host, roster.getHost(host), message.toByteString());
  }

  private long getQueryIntervalMs() {
    return MIN_QUERY_INTERVAL_MS
        << Math.min(MAX_DOUBLINGS, (queriesWithoutProgress + pings.size()) / QUERIES_PER_DOUBLING);
  }

  private void scheduleQuery(long timeMs) {
    nextQueryMs = timeMs;
    long generation = ++timerGeneration;
    environment.schedule(
        Math.max(0, timeMs - environment.getMonotonicTimeMs()),
        () -> {
          if (generation != timerGeneration) {
            return;
          }
          if (awaitedQuery == null) {
            sendQuery(selectStandby());
          } else {
            sendPing(drawStandby());
          }
        });
  }

  private void endWait() {
    awaitedQuery = null;
    pings.clear();
    if (refreshRequested) {
      requestRefresh();
    }
  }

  private void sendPing(int host) {
    long nowMs = environment.getMonotonicTimeMs();
    lastCallId += 2;
    pings.put(lastCallId, new Ping(host, nowMs));
    if (pings.size() > MAX_OUTSTANDING_QUERIES) {
      pings.pollFirstEntry();
    }
    sendEmptyAudit(getRoster(), host);
    scheduleQuery(
        nowMs + Math.min(pings.size(), UNANSWERED_INTERVAL_FACTOR) * getQueryIntervalMs());
  }

  private void sendQuery(int host) {
    pings.clear();
    lastQueryMs = environment.getMonotonicTimeMs();
    refreshRequested = false;
    queriesWithoutProgress =
        Math.min(queriesWithoutProgress + 1, QUERIES_PER_DOUBLING * MAX_DOUBLINGS);
    // State queries have even call ids, and requests odd ones.
    lastCallId += 2;
    // The last heads can be from a hostile standby that answered with an old state.
    boolean detailed =
        state == null
            || !state.isRecent(cluster.getParameters(), getLogTimeMs())
            || (detailedState != null && detailedState.getShardCount() < state.getShardCount())
            || floors.needsHeads(lastQueryMs);
    VerifiedState known = findKnownState();
    awaitedQuery = new Query(host, lastQueryMs, known, detailed);
    queries.put(lastCallId, awaitedQuery);
    if (queries.size() > MAX_OUTSTANDING_QUERIES) {
      queries.pollFirstEntry();
    }
    ClientMessage message =
        ClientMessage.newBuilder()
            .setCallId(lastCallId)
            .setStateQuery(VerifiedState.createQuery(cluster, known, detailed))
            .build();
    environment.send(host, getRoster().getHost(host), message.toByteString());
    scheduleQuery(lastQueryMs + UNANSWERED_INTERVAL_FACTOR * getQueryIntervalMs());
  }

  private int selectStandby() {
    int host = drawStandby();
    // Skipping suspected hosts in every query could skip the same domains for ever.
    int drawCount = queriesWithoutProgress == 0 ? MAX_STANDBY_DRAWS : 1;
    for (int i = 1; i < drawCount && health.isSuspected(host); i++) {
      host = drawStandby();
    }
    return host;
  }

  private int drawStandby() {
    RandomGenerator random = environment.getRandom();
    List<Integer> domains = getRoster().getActiveDomains();
    domainIndex =
        (domainIndex < 0 ? random.nextInt(domains.size()) : domainIndex + 1) % domains.size();
    return drawStandby(getRoster(), domains.get(domainIndex));
  }

  private int drawStandby(Roster roster, int domain) {
    List<Integer> standbys = roster.getStandbys(domain);
    return standbys.get(environment.getRandom().nextInt(standbys.size()));
  }
}
