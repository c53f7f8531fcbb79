package io.cordon.consensus.exchange;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.IndexSet;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.Announcement;
import io.cordon.consensus.proto.BlockReference;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.HoldingQuery;
import io.cordon.consensus.proto.Progress;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends messages, and tracks each domain's validator and each peer's claimed progress. */
public final class Peers {
  /** The period of the log's timer. Timeouts count ticks, which stop while this host is paused. */
  public static final int TICK_MS = 25;

  /** A validator sends to every other validator more often than this. */
  public static final int SILENCE_MS = 500;

  /** A validator that is more than this far behind is catching up. */
  public static final int MAX_LAG_ROUNDS = 8;

  /** An ordinary election ends before the first announcement. */
  private static final int ELECTION_ANNOUNCEMENT_INTERVAL_MS = 2 * SILENCE_MS;

  /** What the local host knows about one peer. */
  static final class Peer {
    final int host;
    final int domain;
    Progress progress = Progress.getDefaultInstance();
    private long heardTick;
    private long ballot;
    private long requestedIntervalMs;
    private long catchUpEndTick;
    private long electionEndTick;

    private Peer(int host, int domain) {
      this.host = host;
      this.domain = domain;
    }
  }

  private final HostContext context;
  private final LocalLog log;
  private final Map<Integer, Peer> peersByHost = new TreeMap<>();
  private final Map<Integer, Peer> validators = new HashMap<>();
  private final IndexSet startedDomains = new IndexSet();
  private long validatorBallot;
  private int requestedIntervalMs;
  private int preparedIndex;
  private long tickCount;
  private boolean canCatchUp;
  private Progress lastProgress = Progress.getDefaultInstance();
  private long progressEndTick;
  private long nextElectionAnnouncementMs = Long.MIN_VALUE;

  public Peers(HostContext context, LocalLog log) {
    this.context = context;
    this.log = log;
    // Standbys start at different domains, so that no validator gets all handshakes at once.
    this.preparedIndex = context.host();
  }

  public void onTick() {
    tickCount++;
    if (!log.getProgress().equals(lastProgress)) {
      lastProgress = log.getProgress();
      progressEndTick = tickCount + SILENCE_MS / TICK_MS;
    }
    canCatchUp = validatorBallot != 0 && isReachableAndWritable();
  }

  /** Records that this process has accepted a block of {@code domain}. */
  public void recordBlock(int domain) {
    startedDomains.add(domain);
  }

  /** Returns whether this process has run for less than two grace periods. */
  public boolean isWarmingUp() {
    return tickCount * TICK_MS < 2L * context.cluster().getParameters().getGracePeriodMs();
  }

  /** Returns whether this process has accepted a block of every active domain. */
  public boolean haveAllDomainsStarted() {
    return log.getChain().getRoster().getActiveDomains().stream()
        .allMatch(startedDomains::contains);
  }

  /** Sets the ballot that marks outgoing messages as a validator's, or 0. */
  public void setValidatorBallot(long ballot) {
    validatorBallot = ballot;
  }

  /** Sets the round interval that outgoing messages request. */
  public void setRequestedIntervalMs(int intervalMs) {
    requestedIntervalMs = intervalMs;
  }

  /** Returns the round interval that each active domain requests, or 0 for a silent one. */
  public long[] listRequestedIntervalsMs() {
    return log.getChain().getRoster().getActiveDomains().stream()
        .mapToLong(
            domain -> {
              if (domain == context.domain()) {
                return requestedIntervalMs;
              }
              Peer validator = findLiveValidator(domain);
              return validator == null ? 0 : validator.requestedIntervalMs;
            })
        .toArray();
  }

  /** Records a message of a known host, and returns whether it reveals a new validator. */
  public boolean recordMessage(int host, ConsensusMessage message) {
    Roster roster = log.getChain().getRoster();
    Peer peer = peersByHost.computeIfAbsent(host, _ -> new Peer(host, roster.getDomainOf(host)));
    Peer validator = validators.get(peer.domain);
    long endTick =
        tickCount + context.cluster().getParameters().getSuspicionTimeoutMs() / 2 / TICK_MS;
    if (message.getCanCatchUp()
        && (message.getValidatorBallot() == 0
            || message.getAnnouncement().getAwaitsFollowers()
            || isAhead(log.getProgress(), message.getProgress(), MAX_LAG_ROUNDS))) {
      peer.catchUpEndTick = endTick;
    }
    if (message.hasPrepare() || message.hasPromise()) {
      peer.electionEndTick = endTick;
    }
    peer.progress = message.getProgress();
    peer.heardTick = tickCount;
    peer.ballot = message.getValidatorBallot();
    peer.requestedIntervalMs = Integer.toUnsignedLong(message.getRequestedIntervalMs());
    if (peer.ballot == 0 || (validator != null && validator.host == host)) {
      return false;
    }
    // A replaced validator can still send for a moment; it must not displace its successor.
    if (validator == null || peer.ballot > validator.ballot || !isRecent(validator)) {
      validators.put(peer.domain, peer);
      return true;
    }
    return false;
  }

  public void sendMessage(int host, Channel channel, ConsensusMessage.Builder message) {
    sendEncoded(host, channel, encodeMessage(message));
  }

  public void sendEncoded(int host, Channel channel, ByteString message) {
    context.environment().getNetwork().send(host, channel, message);
  }

  public ByteString encodeMessage(ConsensusMessage.Builder message) {
    return message
        .setProgress(log.getProgress())
        .setValidatorBallot(validatorBallot)
        .setRequestedIntervalMs(requestedIntervalMs)
        .setCanCatchUp(canCatchUp || message.getCanCatchUp())
        .build()
        .toByteString();
  }

  /** Returns whether {@code host} is the latest known validator of its domain. */
  public boolean isValidator(int host) {
    Roster roster = log.getChain().getRoster();
    return roster.isStandby(host)
        && validators.get(roster.getDomainOf(host)) instanceof Peer validator
        && validator.host == host;
  }

  /** Sends one copy to the likeliest validator of each other domain. */
  public void sendToValidators(ConsensusMessage.Builder message) {
    ByteString encoded = encodeMessage(message);
    Roster roster = log.getChain().getRoster();
    for (int domain : roster.getActiveDomains()) {
      if (domain != context.domain()) {
        sendEncoded(guessValidator(roster, domain), Channel.CONSENSUS, encoded);
      }
    }
  }

  /** Asks the other validators which of these blocks of the current epoch they hold. */
  public void sendHoldingQuery(List<BlockReference> references) {
    if (!references.isEmpty()) {
      sendToValidators(
          ConsensusMessage.newBuilder()
              .setHoldingQuery(
                  HoldingQuery.newBuilder()
                      .setEpoch(log.getCurrent().getEpoch())
                      .addAllReferences(references)));
    }
  }

  /** Sends to the other standbys of this domain. */
  public void sendToOwnStandbys(Channel channel, ConsensusMessage.Builder message) {
    ByteString encoded = encodeMessage(message);
    for (int host : log.getChain().getRoster().getStandbys(context.domain())) {
      if (host != context.host()) {
        sendEncoded(host, channel, encoded);
      }
    }
  }

  /**
   * Connects to the likeliest validator of the next domain in turn. On one core, the handshakes
   * with all of them would delay a takeover for longer than the suspicion timeout.
   */
  public void prepareNextConnection() {
    Roster roster = log.getChain().getRoster();
    List<Integer> domains = roster.getActiveDomains();
    preparedIndex = (preparedIndex + 1) % domains.size();
    context
        .environment()
        .getNetwork()
        .prepareConnection(guessValidator(roster, domains.get(preparedIndex)));
  }

  /** A successor has heard no other validator yet, but knows who signed their latest blocks. */
  private int guessValidator(Roster roster, int domain) {
    Peer validator = findLiveValidator(domain);
    if (validator != null) {
      return validator.host;
    }
    Vertex latest = log.getCurrent().dag.getLatestVertex(domain);
    return latest == null
        ? roster.getStandbys(domain).getFirst()
        : latest.block.getSignedHeader().getHost();
  }

  private @Nullable Peer findLiveValidator(int domain) {
    Peer validator = validators.get(domain);
    return validator != null && validator.ballot != 0 && isRecent(validator) ? validator : null;
  }

  /** Returns the other active domains whose validator has not been heard recently. */
  public List<Integer> listUnreachableDomains() {
    return log.getChain().getRoster().getActiveDomains().stream()
        .filter(domain -> domain != context.domain() && findLiveValidator(domain) == null)
        .toList();
  }

  /**
   * Returns the standbys that were behind, in an election or waiting for slow followers, and able
   * to catch up, within half a suspicion timeout.
   */
  public List<Integer> listCatchingUpValidators() {
    return peersByHost.values().stream()
        .filter(
            peer ->
                tickCount < peer.catchUpEndTick && log.getChain().getRoster().isStandby(peer.host))
        .map(peer -> peer.host)
        .toList();
  }

  /**
   * Call it at each tick. If a majority of the standbys take part in elections, they are only slow,
   * which the other domains can learn in no other way.
   */
  public void announceSlowElection(boolean lacksValidator) {
    long nowMs = context.environment().getMonotonicTimeMs();
    if (lacksValidator && nowMs < nextElectionAnnouncementMs) {
      return;
    }
    nextElectionAnnouncementMs = nowMs + ELECTION_ANNOUNCEMENT_INTERVAL_MS;
    if (!lacksValidator) {
      return;
    }
    List<Integer> standbys = log.getChain().getRoster().getStandbys(context.domain());
    long peerCount =
        standbys.stream()
            .filter(
                host ->
                    peersByHost.get(host) instanceof Peer peer && tickCount < peer.electionEndTick)
            .count();
    if (peerCount + 1 >= Quorums.getMajority(standbys.size()) && isReachableAndWritable()) {
      sendToValidators(
          ConsensusMessage.newBuilder()
              .setAnnouncement(Announcement.getDefaultInstance())
              .setCanCatchUp(true));
    }
  }

  /** A host with a backlog can read nothing from most peers for seconds, while its log advances. */
  private boolean isReachableAndWritable() {
    return (reachesQuorum() || tickCount < progressEndTick)
        && context.environment().getLogStorage().isWritable();
  }

  /** Returns whether the recently heard validators and this domain are Q domains. */
  public boolean reachesQuorum() {
    return listUnreachableDomains().size() <= log.getChain().getRoster().getMaxFaulty();
  }

  /** Returns the recently heard peers whose claimed progress satisfies {@code condition}. */
  List<Peer> findPeers(Predicate<Progress> condition) {
    List<Peer> matches = new ArrayList<>();
    for (Peer peer : peersByHost.values()) {
      if (condition.test(peer.progress) && isRecent(peer)) {
        matches.add(peer);
      }
    }
    return matches;
  }

  /**
   * Returns whether f + 1 domains, so a correct one, claim to be more than {@code rounds} ahead.
   */
  public boolean isBehindByRounds(int rounds) {
    IndexSet domains = new IndexSet();
    Progress own = log.getProgress();
    findPeers(other -> isAhead(other, own, rounds)).forEach(peer -> domains.add(peer.domain));
    return domains.getSize() > log.getChain().getRoster().getMaxFaulty();
  }

  /**
   * As {@link #isBehindByRounds}, with claims of any age. A saturated inbound link delays all
   * claims, and the limits on this host's requests must not end when they are needed most.
   */
  boolean isBehindLastClaims(int rounds) {
    IndexSet domains = new IndexSet();
    Progress own = log.getProgress();
    for (Peer peer : peersByHost.values()) {
      if (isAhead(peer.progress, own, rounds)) {
        domains.add(peer.domain);
      }
    }
    return domains.getSize() > log.getChain().getRoster().getMaxFaulty();
  }

  /** Returns whether another standby of this domain is more than {@code rounds} ahead. */
  public boolean isBehindOwnStandby(int rounds) {
    Progress own = log.getProgress();
    return findPeers(other -> isAhead(other, own, rounds)).stream()
        .anyMatch(
            peer ->
                peer.domain == context.domain() && log.getChain().getRoster().isStandby(peer.host));
  }

  /** Returns whether {@code other} is in a later epoch, or more than {@code rounds} further. */
  public static boolean isAhead(Progress other, Progress own, int rounds) {
    return other.getEpoch() == own.getEpoch()
        ? other.getQuorumRound() > own.getQuorumRound() + rounds
        : other.getEpoch() > own.getEpoch();
  }

  /** Returns whether {@code other} has any round or commit that {@code own} lacks. */
  public static boolean hasMore(Progress other, Progress own) {
    return isAhead(other, own, 0) || other.getCommitIndex() > own.getCommitIndex();
  }

  private boolean isRecent(Peer peer) {
    return (tickCount - peer.heardTick) * TICK_MS < SILENCE_MS;
  }
}
