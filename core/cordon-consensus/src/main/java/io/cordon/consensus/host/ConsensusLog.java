package io.cordon.consensus.host;

import com.google.protobuf.ByteString;
import io.cordon.consensus.BlockForecast;
import io.cordon.consensus.ConsensusStatus;
import io.cordon.consensus.HistoryProof;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.TimelinePosition;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.commit.LogCheckpoint;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.intake.BlockSource;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.consensus.proto.SnapshotManifest;
import io.cordon.consensus.validator.ColdStart;
import io.cordon.consensus.validator.RoundInterval;
import io.cordon.consensus.validator.Validator;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Metrics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One host's part in the consensus log. On a standby it applies every commit to the application,
 * and runs the domain's validator when elected. On any other host it only follows the epoch chain,
 * and starts to catch up when that makes the host a standby. See {@code docs/consensus.md}.
 */
public final class ConsensusLog {
  /** A host is reported as catching up if a correct domain is this many rounds ahead. */
  private static final int CATCH_UP_LAG_ROUNDS = 16;

  private static final int TICKS_PER_PREPARED_CONNECTION = 20;
  private static final int MIN_SILENCE_THRESHOLD_MS = 1_000;
  private static final int SILENCE_IDLE_ROUNDS = 4;

  private final Environment environment;
  private final LocalLog log;
  private final Peers peers;
  private final Failover failover;
  private final MessageHandler handler;
  private final long followerCommitDelayMs;
  private final long silenceThresholdMs;
  private final Map<Integer, Long> blockTimesMs = new HashMap<>();
  private long startTimeMs;
  private long tickCount;

  /** Reads the epoch chain from storage. The application is not called before {@link #start}. */
  public ConsensusLog(HostContext context, LogApplication application) {
    this.environment = context.environment();
    this.followerCommitDelayMs = context.cluster().getParameters().getRoundIntervalMs() / 2;
    long idleRoundMs = context.cluster().getParameters().getIdleRoundIntervalMs();
    this.silenceThresholdMs = Math.max(MIN_SILENCE_THRESHOLD_MS, SILENCE_IDLE_ROUNDS * idleRoundMs);
    this.log = new LocalLog(context, application, new LogListener());
    this.peers = new Peers(context, log);
    this.failover = new Failover(context, application, log, peers);
    this.handler = new MessageHandler(context, log, peers, failover);
  }

  /**
   * Lets this domain resume a stalled log although it has lost state. It is the operator's
   * statement that no domain is compromised. Call it before {@link #start}.
   */
  public void permitResumeAfterStateLoss() {
    failover.permitResumeAfterStateLoss();
  }

  /** Replays the stored snapshot and commits to the application, then starts the timers. */
  public void start() {
    startTimeMs = environment.getMonotonicTimeMs();
    log.recoverFromDisk();
    failover.updateStandbys();
    registerGauges(environment.getMetrics());
    environment.scheduleRepeating(Peers.TICK_MS, this::onTick);
  }

  /** Handles untrusted bytes of the channel CONSENSUS, CATCH_UP or FAILOVER. */
  public void onMessage(int host, Channel channel, ByteString message) {
    handler.onMessage(host, channel, message);
  }

  /** Starts an election without the timeout if {@code host} is this domain's validator. */
  public void onPeerDisconnected(int host) {
    failover.onPeerDisconnected(host);
  }

  /**
   * Returns whether this host needs the messages of {@code host} on CONSENSUS, as a standby needs
   * those of a validator, or on CATCH_UP, because it has requested a range there.
   */
  public boolean isExpectedSender(int host, Channel channel) {
    return channel == Channel.CATCH_UP
        ? handler.isCatchUpServer(host)
        : failover.isStandby() && peers.isValidator(host);
  }

  /** Reports that {@link LogApplication#hasPayload} has become true. It creates no block itself. */
  public void onPayloadAvailable() {
    Validator validator = failover.getValidator();
    if (validator != null) {
      validator.schedulePacing();
    }
  }

  /** Returns the current log time, if the last commit was applied {@code commitAgeMs} ago. */
  public long estimateLogTimeMs(long commitAgeMs) {
    return log.getClock().estimateLogTimeMs(getStatus().logTimeMs(), commitAgeMs);
  }

  /** Returns this host's time for blocks, which neither a stall nor a replay delays. */
  public long getClockTimeMs() {
    return log.getClock().getTimeMs();
  }

  /** Takes the time of a commit from the feed, on a host that is not a standby. */
  public void observeLogTime(long logTimeMs) {
    log.getClock().observeFeedTime(logTimeMs);
    handler.recordFeedUpdate();
  }

  /** Reports that this host is not a standby after the commit with {@code logTimeMs}. */
  public void recordObserverRole(long logTimeMs) {
    failover.acceptor.recordObserverRole(logTimeMs);
  }

  /** Returns whether an election would count this host as a standby that has lost its disk. */
  public boolean isDiskLost() {
    return failover.acceptor.isDiskLost();
  }

  public BlockForecast forecastBlocks() {
    Validator validator = failover.getValidator();
    return validator == null ? BlockForecast.IDLE : validator.forecastBlocks();
  }

  public List<TimelinePosition> listTimelinePositions() {
    Committer committer = log.getCurrent().committer;
    return committer.getTimelines().listPositions(committer.getCommitIndex());
  }

  /**
   * Returns the proof of a recent commit. Of Q unverified attestations, f + 1 are valid. While the
   * latest certified checkpoint has fewer, the proof is that of an earlier, verified snapshot.
   */
  public Optional<HistoryProof> findHistoryProof() {
    LogCheckpoint certified = log.getCurrent().certifier.getCertified();
    long certifiedIndex = certified == null ? Long.MAX_VALUE : certified.state.getCommitIndex();
    if (certified != null && certified.getAttestationCount() >= getDag().getRoster().getQuorum()) {
      return Optional.of(new HistoryProof(certifiedIndex, certified.encodeManifest()));
    }
    return Optional.ofNullable(log.getSnapshot())
        .map(Snapshot::getManifest)
        .filter(manifest -> manifest.getState().getCommitIndex() < certifiedIndex)
        .map(
            manifest ->
                new HistoryProof(manifest.getState().getCommitIndex(), manifest.toByteString()));
  }

  /** Tells this domain's standbys that the feed contradicts the commits that this host has seen. */
  public void reportConflict(@Nullable HistoryProof proof) {
    handler.forkDetector.reportFeedConflict(
        proof == null
            ? List.of()
            : List.of(Messages.parseTrusted(SnapshotManifest.parser(), proof.encoding())));
  }

  /** Returns whether this validator waits for the other domains to confirm its stored commits. */
  public boolean isColdStarting() {
    return failover.getValidator() instanceof Validator validator
        && validator.getColdStart() != null;
  }

  /** Returns the validator of this domain, if this host is it or has heard it recently. */
  public OptionalInt getValidatorHost() {
    return failover.getValidatorHost();
  }

  /** While set, this standby leaves the validator role to the others, if they can take it. */
  public void setDraining(boolean draining) {
    failover.setDraining(draining);
  }

  public boolean isValidator() {
    return failover.getValidator() != null;
  }

  /** Returns the verified epoch chain. During a catch-up it is ahead of the applied commits. */
  public EpochChain getEpochChain() {
    return log.getChain();
  }

  /** Returns the current status in O(D) steps, with no side effect. */
  public ConsensusStatus getStatus() {
    long nowMs = environment.getMonotonicTimeMs();
    Map<Integer, Long> silenceMsByDomain = new TreeMap<>();
    for (int domain : log.getChain().getRoster().getActiveDomains()) {
      silenceMsByDomain.put(domain, nowMs - blockTimesMs.getOrDefault(domain, startTimeMs));
    }
    Progress progress = log.getProgress();
    return new ConsensusStatus(
        getRole(),
        progress.getEpoch(),
        progress.getQuorumRound(),
        log.getCurrent().committer.getLogTimeMs(),
        describeStall(),
        silenceThresholdMs,
        Collections.unmodifiableMap(silenceMsByDomain));
  }

  /**
   * Returns, on a validator, the domains that take no part in the log. In a stall no domain creates
   * blocks, but the running ones still send announcements.
   */
  public List<Integer> listMissingDomains() {
    List<Integer> missingDomains = new ArrayList<>(getStatus().getSilentDomains());
    Roster roster = log.getChain().getRoster();
    if (roster.getActiveDomains().size() - missingDomains.size() < roster.getQuorum()) {
      missingDomains.retainAll(peers.listUnreachableDomains());
    }
    return missingDomains;
  }

  /** Returns for how long this standby's disk has finished no pending sync. */
  public long getSyncWaitMs() {
    return (long) failover.acceptor.getStuckTickCount() * Peers.TICK_MS;
  }

  /** See {@link Peers#listCatchingUpValidators}. */
  public List<Integer> listCatchingUpValidators() {
    return peers.listCatchingUpValidators();
  }

  Dag getDag() {
    return log.getCurrent().dag;
  }

  private ConsensusStatus.Role getRole() {
    if (!failover.isStandby()) {
      return ConsensusStatus.Role.OBSERVER;
    }
    if (isValidator()) {
      return ConsensusStatus.Role.VALIDATOR;
    }
    return failover.isRecovered() ? ConsensusStatus.Role.FOLLOWER : ConsensusStatus.Role.RECOVERING;
  }

  private String describeStall() {
    Validator validator = failover.getValidator();
    ColdStart coldStart = validator == null ? null : validator.getColdStart();
    Dag dag = log.getCurrent().dag;
    if (!failover.isStandby()) {
      return "this host is not a standby";
    } else if (peers.isBehindByRounds(CATCH_UP_LAG_ROUNDS)) {
      return "catching up from round " + dag.getQuorumRound();
    } else if (coldStart != null) {
      return coldStart.describeWait();
    } else if (getValidatorHost().isEmpty()) {
      return "the domain has no validator; a majority of its standbys must be reachable";
    } else if (log.getProgressAgeMs() < silenceThresholdMs) {
      return "";
    } else if (failover.isDiskStuck()) {
      return "the disk is full or stuck";
    }
    long round = dag.getQuorumRound() + 1;
    return "round %d has blocks of %d domains, %d are needed"
        .formatted(round, dag.getRound(round).getDomainCount(), dag.getRoster().getQuorum());
  }

  private void onTick() {
    if (handler.forkDetector.isHalting()) {
      return;
    }
    peers.onTick();
    failover.onTick();
    failover.advanceFailover();
    handler.onTick();
    peers.announceSlowElection(failover.isStandby() && failover.getValidatorHost().isEmpty());
    if (++tickCount % TICKS_PER_PREPARED_CONNECTION == 0 && failover.isStandby()) {
      peers.prepareNextConnection();
    }
  }

  private long readInterval(ToLongFunction<RoundInterval> reader) {
    Validator validator = failover.getValidator();
    return validator == null ? 0 : reader.applyAsLong(validator.getInterval());
  }

  private void registerGauges(Metrics metrics) {
    metrics.registerGauge(
        "consensus_validator", "1 if this host is the validator", () -> isValidator() ? 1 : 0);
    metrics.registerGauge(
        "consensus_interval_milliseconds",
        "The validator's round interval under load",
        () -> readInterval(RoundInterval::getIntervalMs));
    metrics.registerGauge(
        "consensus_requested_interval_milliseconds",
        "The round interval that the validator's processor can sustain",
        () -> readInterval(RoundInterval::getRequestedMs));
    metrics.registerGauge(
        "consensus_round", "Highest round with Q blocks", () -> log.getProgress().getQuorumRound());
    metrics.registerGauge(
        "consensus_commit_index", "Last applied commit", () -> log.getProgress().getCommitIndex());
    metrics.registerGauge(
        "consensus_anchors",
        "Domains that are not demoted",
        () -> log.getCurrent().committer.getSchedule().getAnchorCount());
    metrics.registerGauge(
        "consensus_retained_rounds",
        "Rounds of the DAG in memory",
        () -> log.getCurrent().dag.getHighestRound() - log.getCurrent().dag.getPrunedRound());
    metrics.registerGauge(
        "consensus_suspended_blocks",
        "Blocks that wait for parents",
        () -> log.getCurrent().intake.getSuspended().getBlockCount());
    metrics.registerGauge(
        "consensus_missing_blocks",
        "Blocks that are referenced but not accepted",
        () -> log.getCurrent().intake.getSuspended().getMissingBlocks().size());
  }

  private final class LogListener implements LocalLog.Listener {
    @Override
    public void onBlockAccepted(Block block, BlockSource source) {
      blockTimesMs.put(block.getDomain(), environment.getMonotonicTimeMs());
      peers.recordBlock(block.getDomain());
      Validator validator = failover.getValidator();
      if (validator != null) {
        validator.replicator.addBlock(block);
        handler.server.onBlockAccepted(block, source);
      }
    }

    @Override
    public void onEpochChanges(List<EpochChange> changes) {
      Validator validator = failover.getValidator();
      if (validator != null) {
        validator.replicator.sendReplicate(changes);
      }
      failover.updateStandbys();
    }

    @Override
    public boolean isFollowing() {
      return !isValidator() && getValidatorHost().isPresent();
    }

    /**
     * A proposal and its acknowledgement are on the critical path of a round, and a commit takes
     * milliseconds. The validator applies it while the followers sync, and they do so afterwards.
     */
    @Override
    public long getCommitDelayMs() {
      Validator validator = failover.getValidator();
      if (validator == null) {
        return followerCommitDelayMs;
      }
      return validator.isBlockDue() ? 1 : 0;
    }

    @Override
    public void onDelayedCommits() {
      failover.advanceFailover();
    }
  }
}
