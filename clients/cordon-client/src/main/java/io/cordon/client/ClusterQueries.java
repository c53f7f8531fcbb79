package io.cordon.client;

import io.cordon.client.core.LogTimeEstimator;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.HostQuery;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.ManagerMessage.ReplyCase;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.StateQuery;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Blocking queries that try many hosts and trust none. It is thread-safe. */
final class ClusterQueries {
  /** Sends one call. The future completes, possibly exceptionally, within the timeout. */
  interface HostCaller {
    CompletableFuture<ManagerMessage> callHost(
        int host, Host endpoint, ClientMessage.Builder message, long timeoutMs);
  }

  /** A host's reply, or null with the reason. */
  record Reply(int host, @Nullable ManagerMessage message, String error) {}

  /** A standby's part in a state query, from the best source for further calls to the worst. */
  private enum StateQueryResult {
    RECENT_STATE,
    NOT_ASKED,
    OLD_STATE,
    NO_STATE
  }

  static final long CALL_TIMEOUT_MS = 5_000;
  private static final long GROUP_INTERVAL_MS = 500;

  /** The transport closes a connection whose frame is incomplete for this long. */
  private static final long MAX_TRANSFER_MS = 30_000;

  /** After a recent state, slower standbys get this long to offer a newer one. */
  private static final long STRAGGLER_WAIT_MS = 200;

  /** A standby refills the budget for one history page in 63 ms. */
  private static final long RATE_LIMIT_RETRY_MS = 100;

  /** The event loops of one client share them. */
  final ReplyLimits replyLimits;

  private final ClusterIdentity cluster;
  private final LogTimeEstimator logTime;
  private final HostCaller caller;
  private final IntToLongFunction receivedBytes;
  private Consumer<EpochChain> chainListener = _ -> {};
  private volatile @Nullable VerifiedState newestState;
  private volatile @Nullable VerifiedState newestDetailedState;
  private volatile @Nullable History knownOperatorChanges;
  private volatile Map<Integer, StateQueryResult> lastResultsByHost = Map.of();

  ClusterQueries(ClusterIdentity cluster, LogTimeEstimator logTime, HostCaller caller) {
    this(cluster, logTime, caller, _ -> 0);
  }

  ClusterQueries(
      ClusterIdentity cluster,
      LogTimeEstimator logTime,
      HostCaller caller,
      IntToLongFunction receivedBytes) {
    this.receivedBytes = receivedBytes;
    this.logTime = logTime;
    this.cluster = cluster;
    this.caller = caller;
    replyLimits = new ReplyLimits(cluster.getObjectCount());
  }

  /** {@code listener} gets the chain of each verified state, and must not block. */
  synchronized void setChainListener(Consumer<EpochChain> listener) {
    chainListener = listener;
  }

  Parameters getParameters() {
    return cluster.getParameters();
  }

  long getLogTimeMs() {
    return logTime.getLogTimeMs();
  }

  /** Returns the newest state that a query or an event loop has verified. */
  @Nullable VerifiedState findNewestState() {
    return newestState;
  }

  @Nullable VerifiedState findNewestDetailedState() {
    return newestDetailedState;
  }

  /** Returns the global state of the newest detailed state, or the default before the first. */
  GlobalState getKnownGlobalState() {
    VerifiedState state = newestDetailedState;
    return state == null ? GlobalState.getDefaultInstance() : state.getGlobalState();
  }

  /** Returns the newest detailed state if it is recent by a confirmed estimate of log time. */
  @Nullable VerifiedState findRecentState() {
    VerifiedState state = newestDetailedState;
    return state != null && logTime.isConfirmed() && state.isRecent(getParameters(), getLogTimeMs())
        ? state
        : null;
  }

  Roster getRoster() {
    VerifiedState state = newestState;
    return state == null ? cluster.getKnownChain().getRoster() : state.getRoster();
  }

  /**
   * Returns every standby, each domain once before any domain twice, and otherwise by its result in
   * the last state query. Ties are random. It is for callers that cannot ask every standby.
   */
  List<Integer> rankStandbys() {
    Map<Integer, StateQueryResult> results = lastResultsByHost;
    List<Integer> hosts = shuffleStandbys();
    Collections.shuffle(hosts);
    hosts.sort(
        Comparator.comparing(host -> results.getOrDefault(host, StateQueryResult.NOT_ASKED)));

    Map<Integer, List<Integer>> hostsByDomain =
        hosts.stream().collect(Collectors.groupingBy(getRoster()::getDomainOf));
    Map<Integer, Integer> ranksByHost = new HashMap<>();
    for (List<Integer> standbys : hostsByDomain.values()) {
      standbys.forEach(host -> ranksByHost.put(host, standbys.indexOf(host)));
    }
    hosts.sort(Comparator.comparingInt(host -> ranksByHost.getOrDefault(host, 0)));
    return hosts;
  }

  /** Returns the first standby of each domain, in random order, then the second, and so on. */
  List<Integer> shuffleStandbys() {
    Roster roster = getRoster();
    List<Integer> domains = new ArrayList<>(roster.getActiveDomains());
    Collections.shuffle(domains);
    List<Integer> hosts = new ArrayList<>();
    domains.forEach(domain -> hosts.addAll(roster.getStandbys(domain)));
    hosts.sort(
        Comparator.comparingInt(
            host -> roster.getStandbys(roster.getDomainOf(host)).indexOf(host)));
    return hosts;
  }

  /** Asks f + 1 more domains at a time, until one has a recent state or all standbys were asked. */
  VerifiedState fetchState(Deadline deadline) throws IOException {
    return fetchState(deadline, /* needsQuorum= */ false);
  }

  /**
   * If {@code needsQuorum}, a recent state ends the query only once 2f + 1 domains have answered.
   */
  VerifiedState fetchState(Deadline deadline, boolean needsQuorum) throws IOException {
    Deque<Integer> unasked = new ArrayDeque<>(shuffleStandbys());
    VerifiedState known = newestState;
    StateQuery query = VerifiedState.createQuery(cluster, known, true);
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    long startNs = System.nanoTime();
    Deadline endDeadline = deadline;
    Deadline nextGroupDeadline = new Deadline(0);
    int outstandingCount = 0;
    Set<Integer> answeredDomains = new HashSet<>();
    Map<Integer, StateQueryResult> resultsByHost = new HashMap<>();
    String lastError = "no reply";
    while (!endDeadline.hasPassed() && outstandingCount + unasked.size() > 0) {
      if (outstandingCount == 0 || nextGroupDeadline.hasPassed()) {
        for (int i = 0; i <= getRoster().getMaxFaulty() && !unasked.isEmpty(); i++) {
          ClientMessage.Builder call = ClientMessage.newBuilder().setStateQuery(query);
          resultsByHost.put(unasked.getFirst(), StateQueryResult.NO_STATE);
          startCall(
              unasked.removeFirst(), call, ReplyCase.STATE, deadline, /* transferMs= */ 0, replies);
          outstandingCount++;
        }
        nextGroupDeadline = deadline.limitTo(GROUP_INTERVAL_MS);
      }
      Reply reply = (unasked.isEmpty() ? endDeadline : nextGroupDeadline).pollQueue(replies);
      if (reply == null) {
        continue;
      }
      outstandingCount--;
      try {
        VerifiedState state =
            VerifiedState.verifyState(
                cluster, known, true, requireMessage(reply).getState(), newestState);
        adoptState(state);
        answeredDomains.add(getRoster().getDomainOf(reply.host()));
        long ageMs = requireMessage(reply).getState().getAgeMs();
        long roundTripMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        boolean timeAccepted = logTime.addReport(reply.host(), state, ageMs, roundTripMs);
        boolean recent = state.isRecent(getParameters(), getLogTimeMs());
        resultsByHost.put(
            reply.host(), recent ? StateQueryResult.RECENT_STATE : StateQueryResult.OLD_STATE);
        if (timeAccepted
            && recent
            && (!needsQuorum || answeredDomains.size() > 2 * getRoster().getMaxFaulty())) {
          unasked.clear();
          endDeadline = endDeadline.limitTo(STRAGGLER_WAIT_MS);
        }
      } catch (InvalidMessageException e) {
        lastError = describeError(reply.host(), e);
      }
    }
    lastResultsByHost = resultsByHost;
    if (answeredDomains.isEmpty()) {
      throw new IOException("no standby returned a certified state; last error: " + lastError);
    }
    VerifiedState newest = Objects.requireNonNull(newestDetailedState);
    return newest.getRoster().getEpoch() > query.getKnownEpoch()
        ? refreshState(newest, deadline.limitTo(2 * GROUP_INTERVAL_MS))
        : newest;
  }

  VerifiedState confirmEpoch(VerifiedState state, Deadline deadline) throws IOException {
    return new EpochQuery(cluster, this).confirmState(state, deadline);
  }

  /** Replaces a state that has aged during the verification of its epochs, if a standby answers. */
  private VerifiedState refreshState(VerifiedState state, Deadline deadline)
      throws InterruptedIOException {
    try {
      return state.isRecent(getParameters(), getLogTimeMs()) ? state : fetchState(deadline);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      return state;
    }
  }

  History fetchHistory(Deadline deadline) throws IOException {
    return fetchHistory(deadline, /* known= */ null, _ -> true);
  }

  History fetchLaterHistory(VerifiedState known, Deadline deadline) throws IOException {
    return fetchHistory(deadline, new History(known, List.of()), _ -> true);
  }

  /** Verifies the records since the previous call, and keeps only operator changes. */
  History fetchOperatorChanges(Deadline deadline) throws IOException {
    History history =
        fetchHistory(deadline, knownOperatorChanges, ManagementRecord::hasOperatorChange);
    knownOperatorChanges = history;
    return history;
  }

  private History fetchHistory(
      Deadline deadline, @Nullable History known, Predicate<ManagementRecord> filter)
      throws IOException {
    VerifiedState state = fetchState(deadline);
    return new History(
        state, new HistoryDownload(this, cluster, state, known, filter).downloadRecords(deadline));
  }

  Map<Integer, HostStatus> queryHosts(Deadline deadline) throws IOException {
    Roster roster = getRoster();
    List<Integer> hosts =
        IntStream.range(0, roster.getHostCount()).filter(roster::isActiveHost).boxed().toList();
    BlockingQueue<Reply> replies =
        callHosts(
            hosts,
            ClientMessage.newBuilder().setHostQuery(HostQuery.getDefaultInstance()),
            ReplyCase.HOST_STATUS,
            deadline);
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (int i = 0; i < hosts.size(); i++) {
      Reply reply = deadline.pollQueue(replies);
      if (reply != null && reply.message() != null) {
        statuses.put(reply.host(), reply.message().getHostStatus());
      }
    }
    return statuses;
  }

  /** Calls {@code hosts} in parallel. The queue receives one reply or failure for each. */
  BlockingQueue<Reply> callHosts(
      List<Integer> hosts,
      ClientMessage.Builder message,
      ReplyCase expectedReply,
      Deadline deadline) {
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    hosts.forEach(
        host -> startCall(host, message, expectedReply, deadline, /* transferMs= */ 0, replies));
    return replies;
  }

  /** Returns the host's reply, which is of the kind {@code expectedReply}. */
  ManagerMessage callHost(
      int host, ClientMessage.Builder message, ReplyCase expectedReply, Deadline deadline)
      throws InvalidMessageException, InterruptedIOException {
    Reply reply = deadline.pollQueue(callHosts(List.of(host), message, expectedReply, deadline));
    return requireMessage(reply == null ? new Reply(host, null, "no reply in time") : reply);
  }

  /**
   * As {@link #callHost}, for a large reply. The bytes that arrive from the host extend the timeout
   * by their duration on the slowest supported link, up to {@link #MAX_TRANSFER_MS}.
   */
  ManagerMessage downloadFromHost(
      int host, ClientMessage.Builder message, ReplyCase expectedReply, Deadline deadline)
      throws InvalidMessageException, InterruptedIOException {
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    long countedBytes = getReceivedBytes(host);
    startCall(host, message, expectedReply, deadline, MAX_TRANSFER_MS, replies);
    Reply reply = deadline.limitTo(CALL_TIMEOUT_MS).pollQueue(replies);
    while (reply == null) {
      long newBytes = getReceivedBytes(host) - countedBytes;
      if (newBytes < MaintenanceCalls.MIN_BYTES_PER_MS) {
        throw new InvalidMessageException("no reply in time");
      }
      countedBytes += newBytes;
      reply = new Deadline(newBytes / MaintenanceCalls.MIN_BYTES_PER_MS).pollQueue(replies);
    }
    return requireMessage(reply);
  }

  long getReceivedBytes(int host) {
    return receivedBytes.applyAsLong(host);
  }

  String describeError(int host, InvalidMessageException error) {
    return getRoster().getHost(host).getName() + ": " + error.getMessage();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The queue carries every result.
  private void startCall(
      int host,
      ClientMessage.Builder call,
      ReplyCase expectedReply,
      Deadline deadline,
      long transferMs,
      BlockingQueue<Reply> replies) {
    Deadline callDeadline = deadline.limitTo(CALL_TIMEOUT_MS);
    // A retry runs on another thread, and builders are not thread-safe.
    ClientMessage repeatedCall = call.build();
    caller
        .callHost(host, getRoster().getHost(host), call, callDeadline.getRemainingMs() + transferMs)
        .whenComplete(
            (message, failure) -> {
              if (failure != null) {
                replies.add(
                    new Reply(
                        host,
                        null,
                        failure.getCause() instanceof IOException cause
                            ? "unreachable: " + cause.getMessage()
                            : "unreachable or no reply in time"));
              } else if (message.getRefusal().getReason()
                      == RefusalReason.REFUSAL_REASON_RATE_LIMITED
                  && callDeadline.getRemainingMs() > 2 * RATE_LIMIT_RETRY_MS) {
                CompletableFuture.delayedExecutor(RATE_LIMIT_RETRY_MS, TimeUnit.MILLISECONDS)
                    .execute(
                        () ->
                            startCall(
                                host,
                                repeatedCall.toBuilder(),
                                expectedReply,
                                callDeadline,
                                transferMs,
                                replies));
              } else if (message.getReplyCase() != expectedReply) {
                replies.add(new Reply(host, null, Refusals.describeReply(message)));
              } else {
                replies.add(new Reply(host, message, ""));
              }
            });
  }

  private static ManagerMessage requireMessage(Reply reply) throws InvalidMessageException {
    if (reply.message() == null) {
      throw new InvalidMessageException("%s", reply.error());
    }
    return reply.message();
  }

  synchronized void adoptState(VerifiedState state) {
    newestState = selectNewerState(newestState, state);
    chainListener.accept(state.getChain());
    if (state.hasDetails()) {
      newestDetailedState = selectNewerState(newestDetailedState, state);
    }
  }

  private static VerifiedState selectNewerState(
      @Nullable VerifiedState current, VerifiedState state) {
    return current == null || current.isOlderThan(state.getStatement()) ? state : current;
  }
}
