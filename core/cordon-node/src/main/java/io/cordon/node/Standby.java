package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterSnapshot;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.PayloadQueue;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.consensus.ApplicationSnapshot;
import io.cordon.consensus.BlockForecast;
import io.cordon.consensus.Commit;
import io.cordon.consensus.CommitOutcome;
import io.cordon.consensus.ConsensusStatus;
import io.cordon.consensus.HistoryProof;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.host.ConsensusLog;
import io.cordon.evidence.EvidenceBuilders;
import io.cordon.node.proto.FeedPage;
import io.cordon.node.proto.Heartbeat;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.node.proto.LinkedRecord;
import io.cordon.node.records.RecordArchive;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GroupTransition;
import io.cordon.protocol.proto.HistoryPage;
import io.cordon.protocol.proto.HistoryQuery;
import io.cordon.protocol.proto.HostReport;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.proto.StateQuery;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of a host that only standbys run: it connects the consensus log to the cluster state
 * machine, and the state machine to the feed, the history and clients' queries. On a host that is
 * not a standby it only follows the epoch chain, which can make the host one.
 */
final class Standby implements LogApplication {
  private static final long REPORT_INTERVAL_MS = 200;
  private static final long ARCHIVE_SWEEP_MS = 3_000;

  final RecordArchive archive;

  private final HostContext context;
  private final Environment environment;
  private final LocalClusterState clusterState;
  private final Consumer<Evidence> accuser;
  private final ConsensusLog log;
  private final PayloadQueue payloads;
  private final FeedPublisher feed;
  private final HostMonitor monitor;
  private final HistoryStore history;
  private final HistoryRepair historyRepair;
  private final CertifiedStateCache certifiedStates = new CertifiedStateCache();
  private final DowntimeDetector downtime;
  private ClusterStateMachine stateMachine;
  private boolean validator;
  private long lastCommitMs;
  private long appliedLogTimeMs;
  private long nextReportMs = Long.MIN_VALUE;

  /** The stored log's restart time. The log replaces it if over f domains start with this host. */
  private long recoveredRestartTimeMs;

  Standby(
      HostContext context,
      LocalClusterState clusterState,
      Consumer<Evidence> accuser,
      UnaryOperator<LogApplication> applicationDecorator) {
    this.context = context;
    this.environment = context.environment();
    this.clusterState = clusterState;
    this.accuser = accuser;
    stateMachine = new ClusterStateMachine(context.cluster());
    archive = new RecordArchive(context.domain());
    downtime =
        new DowntimeDetector(
            environment, context.cluster().getParameters().getSuspicionTimeoutMs());
    payloads = new PayloadQueue();
    feed =
        new FeedPublisher(environment, () -> stateMachine.createFullUpdate(), this::createFeedPage);
    monitor =
        new HostMonitor(
            context.cluster().getParameters(), context.domain(), environment.getMonotonicTimeMs());
    history = new HistoryStore(environment.getLogStorage(), context.cluster().getClusterId());
    historyRepair = new HistoryRepair(environment, this::getChain, history);
    log = new ConsensusLog(context, applicationDecorator.apply(this));
  }

  void permitResumeAfterStateLoss() {
    log.permitResumeAfterStateLoss();
  }

  void start() {
    history.appendRecords(stateMachine.getInitialRecords());
    log.start();
    downtime.finishRecovery();
    recoveredRestartTimeMs = stateMachine.getRestartTimeMs();
    historyRepair.start();
    environment.scheduleRepeating(
        ARCHIVE_SWEEP_MS,
        () -> archive.removeExpired(stateMachine, environment.getMonotonicTimeMs()));
    environment
        .getMetrics()
        .registerGauge(
            "queued_payload_items", "Items that wait for a block.", payloads::getItemCount);
    environment
        .getMetrics()
        .registerGauge(
            "cluster_state_max_object_items",
            "Table entries of the largest shard in the cluster state.",
            () -> stateMachine.getMaxShardItemCount());
    environment.scheduleRepeating(HostMonitor.TICK_MS, this::monitorHosts);
  }

  void onMessage(int host, Channel channel, ByteString message) throws InvalidMessageException {
    switch (channel) {
      case SUBMISSION -> queuePayload(host, Messages.parseReleased(Payload.parser(), message));

      default -> log.onMessage(host, channel, message);
    }
  }

  void onPeerDisconnected(int host) {
    log.onPeerDisconnected(host);
  }

  boolean isExpectedSender(int host, Channel channel) {
    return log.isExpectedSender(host, channel);
  }

  void onHistoryMessage(int host, HistoryMessage message) throws InvalidMessageException {
    historyRepair.onMessage(host, message);
  }

  /** Keeps the clocks of a host that is not a standby current, because it can become one. */
  void onFeedUpdate(ClusterUpdate update) {
    if (!isListed()) {
      log.observeLogTime(update.getLogTimeMs());
      downtime.compareClock(update.getLogTimeMs());
      if (!clusterState.getRoster().isStandby(context.host())) {
        log.recordObserverRole(update.getLogTimeMs());
      }
    }
  }

  void reportConflict(Optional<HistoryProof> proof) {
    log.reportConflict(proof.orElse(null));
  }

  void setDraining(boolean draining) {
    log.setDraining(draining);
  }

  @Nullable StateProof findStateProof(long knownEpoch) {
    return certifiedStates.findStateProof(getChain(), knownEpoch);
  }

  void onHeartbeat(int host, Heartbeat heartbeat) {
    monitor.onHeartbeat(host, heartbeat.getSilentHostsList());
    // Hosts implement only this build's rules, so their feed starts after the activation.
    if (!stateMachine.isUpgradePending()) {
      feed.onHeartbeat(host, heartbeat);
    }
  }

  OrderStatus answerQuery(OrderQuery query) {
    return stateMachine.answerQuery(context.domain(), query);
  }

  void verifyOperatorChange(SignedOperatorChange change) throws InvalidMessageException {
    stateMachine.verifyOperatorChange(change);
  }

  /** Such a standby still applies commits, but its domain can store no block on it. */
  boolean isSyncOverdue() {
    return log.getSyncWaitMs() >= context.cluster().getParameters().getSuspicionTimeoutMs();
  }

  void addStatus(HostStatus.Builder status) {
    ConsensusStatus logStatus = log.getStatus();
    Storage storage = context.environment().getLogStorage();
    status.setLogStorageFailed(
        !storage.isWritable()
            || storage.getSyncWaitMs()
                >= context.cluster().getParameters().getSuspicionTimeoutMs());
    status.setPromotionUnsafe(status.getPromotionUnsafe() || log.isDiskLost());
    if (isListed()) {
      status.setStandby(true).setValidator(validator).setRound(logStatus.round());
      status.setRecovered(logStatus.role() != ConsensusStatus.Role.RECOVERING);
      status.addAllSilentDomains(logStatus.getSilentDomains());
      if (!status.getNotReadyReason().isEmpty() && !logStatus.stallReason().isEmpty()) {
        status.setNotReadyReason(status.getNotReadyReason() + "; " + logStatus.stallReason());
      }
    }
  }

  List<GroupTransition> listGroupTransitions() {
    return validator ? stateMachine.listGroupTransitions() : List.of();
  }

  /** Returns whether the latest known epoch lists this host as a standby. */
  boolean isListed() {
    return getRoster().isStandby(context.host());
  }

  boolean isUpgradePending() {
    return isListed() && stateMachine.isUpgradePending();
  }

  boolean isFormerStandby() {
    return !isListed()
        && getChain().listStandbysOfAllEpochs(context.domain()).contains(context.host());
  }

  EpochChain getChain() {
    return log.getEpochChain();
  }

  Roster getRoster() {
    return getChain().getRoster();
  }

  List<Integer> getSilentHosts() {
    return isListed() ? monitor.getSilentHosts() : List.of();
  }

  @Nullable CertifiedState findCertifiedState(StateQuery query) {
    long commitAgeMs = environment.getMonotonicTimeMs() - lastCommitMs;
    return certifiedStates.answerQuery(query, getChain(), log.estimateLogTimeMs(commitAgeMs));
  }

  List<ManagementRecord> readHistory(long firstSequence) {
    return history.readPage(firstSequence, 1).stream().map(LinkedRecord::getRecord).toList();
  }

  /** Returns a lower bound, because only its catch-up shows a standby the history's length. */
  long countMissingRecords() {
    return Math.max(isListed() ? historyRepair.countRecoverableRecords() : 0, isBehind() ? 1 : 0);
  }

  /** After a lost disk, the feed can list this host as a standby before its epoch chain does. */
  private boolean isBehind() {
    return (isListed() || clusterState.getRoster().isStandby(context.host()))
        && (appliedLogTimeMs == 0
            || clusterState.getLogTimeMs() - appliedLogTimeMs
                > context.cluster().getParameters().getSuspicionTimeoutMs());
  }

  HistoryPage answerHistoryQuery(HistoryQuery query) {
    return history.answerQuery(query, getChain());
  }

  @Override
  public boolean hasPayload() {
    return !payloads.isEmpty() || isClockReportDue() || stateMachine.isUpgradePending();
  }

  @Override
  public ByteString takePayload(int maxBytes) {
    if (isClockReportDue()) {
      payloads.addPayload(
          context.host(),
          Payload.newBuilder().addClockAheadReports(downtime.isClockAhead()).build());
    }
    return payloads.takePayload(stateMachine);
  }

  @Override
  public boolean isEventLoopShared() {
    return !clusterState.getPlacedShards(context.host()).isEmpty();
  }

  @Override
  public CommitOutcome applyCommit(Commit commit) {
    List<DomainBlock> blocks =
        commit.blocks().stream()
            .map(
                b ->
                    new DomainBlock(
                        b.domain(),
                        b.round(),
                        b.timestampMs(),
                        b.equivocation(),
                        selectPayload(b),
                        b.signedHeader().getHeader().getBootId()))
            .toList();
    CommitEffects effects =
        stateMachine.applyCommit(
            commit.index(), commit.logTimeMs(), commit.startsTimeline(), blocks);
    lastCommitMs = environment.getMonotonicTimeMs();
    appliedLogTimeMs = commit.logTimeMs();
    history.appendRecords(effects.records());
    archive.addRecords(commit, effects.acceptedRecords());
    feed.publishUpdate(effects.update());
    detectDowntime(commit.logTimeMs());
    return new CommitOutcome(effects.checkpoint(), effects.nextMembership());
  }

  /**
   * Evidence quotes a block's whole content, of which the state machine checks only the payload.
   */
  private ByteString selectPayload(Commit.Block block) {
    return block.payload().isEmpty()
            || !ProtocolFeature.CANONICAL_BLOCKS.isEnabled(stateMachine.getProtocolVersion())
            || block.hasCanonicalContent()
        ? block.payload()
        : ByteString.EMPTY;
  }

  @Override
  public int getProtocolVersion() {
    return stateMachine.getProtocolVersion();
  }

  @Override
  public long getConfirmedTimeMs() {
    return stateMachine.getConfirmedTimeMs();
  }

  @Override
  public ApplicationSnapshot createSnapshot() {
    ClusterSnapshot snapshot = stateMachine.createSnapshot();
    certifiedStates.addSnapshot(snapshot);
    return new ApplicationSnapshot(snapshot.state(), snapshot.summary());
  }

  @Override
  public void restoreSnapshot(ByteString state) {
    stateMachine = ClusterStateMachine.restoreSnapshot(context.cluster(), state);
    lastCommitMs = environment.getMonotonicTimeMs();
    ApplicationSnapshot snapshot = createSnapshot();
    history.restartAt(snapshot.summary().getHistoryLength(), snapshot.summary().getHistoryDigest());
    ClusterUpdate update = stateMachine.createFullUpdate();
    appliedLogTimeMs = update.getLogTimeMs();
    feed.restartAt(update.getCommitIndex());
    detectDowntime(update.getLogTimeMs());
  }

  @Override
  public void onCertified(CommitCertificate certificate) {
    certifiedStates.addCertificate(certificate);
  }

  @Override
  public void onEpochChain(EpochChain chain) {
    environment.getNetwork().setMembership(chain.getRoster().getMembership());
    feed.startTerm(validator);
  }

  @Override
  public void onRoleChanged(boolean isValidator) {
    validator = isValidator;
    payloads.clearItems();
    feed.startTerm(isValidator);
  }

  @Override
  public void onEquivocation(SignedBlockHeader first, SignedBlockHeader second) {
    accuser.accept(EvidenceBuilders.buildConflictingBlocks(first, second));
  }

  private void detectDowntime(long logTimeMs) {
    for (long restartTimeMs :
        new long[] {recoveredRestartTimeMs, stateMachine.getRestartTimeMs()}) {
      if (restartTimeMs > getConfirmedTimeMs()) {
        downtime.compareClockAfterRestart(restartTimeMs, log.getClockTimeMs());
      }
    }
    downtime.compareClock(logTimeMs);
    downtime.observeReports(stateMachine.isDowntimeReported(), getConfirmedTimeMs());
  }

  private boolean isClockReportDue() {
    return downtime.isClockAhead() != stateMachine.isClockAhead(context.domain());
  }

  private FeedPage.Builder createFeedPage() {
    BlockForecast forecast = log.forecastBlocks();
    FeedPage.Builder page = FeedPage.newBuilder();
    log.findHistoryProof().map(FeedPosition::encodeProof).ifPresent(page::setHistoryProof);
    return page.setBlockDelayMs((int) forecast.delayMs())
        .setBlockIntervalMs((int) forecast.intervalMs())
        .setMinBlockIntervalMs((int) forecast.minIntervalMs())
        .setColdStart(log.isColdStarting())
        .addAllTimelines(
            log.listTimelinePositions().stream().map(FeedPosition::encodePosition).toList());
  }

  private void queuePayload(int host, Payload payload) {
    // A report in a block is evidence against this domain, so a retired key must not submit one.
    if (validator && getRoster().isActiveHost(host)) {
      payloads.addPayload(host, payload);
      log.onPayloadAvailable();
    }
  }

  private void monitorHosts() {
    if (!isListed()) {
      return;
    }
    long nowMs = environment.getMonotonicTimeMs();
    monitor.advanceTime(getRoster(), nowMs);
    if (validator) {
      feed.setMissingDomains(log.listMissingDomains());
    }
    if (validator && clusterState.isInitialized() && nowMs >= nextReportMs) {
      List<HostReport> reports =
          new ArrayList<>(
              monitor.createReports(getRoster(), clusterState.getGlobalState().getDownHostsList()));
      if (ProtocolFeature.SUBSTITUTION.isEnabled(stateMachine.getProtocolVersion())) {
        reports.addAll(monitor.createUnresponsiveReports());
      }
      for (int host : log.listCatchingUpValidators()) {
        if (getRoster().isActiveHost(host)
            && stateMachine.needsCatchUpReport(getRoster().getDomainOf(host), context.domain())) {
          reports.add(HostReport.newBuilder().setHost(host).build());
        }
      }
      if (!reports.isEmpty()) {
        nextReportMs = nowMs + REPORT_INTERVAL_MS;
        queuePayload(context.host(), Payload.newBuilder().addAllHostReports(reports).build());
      }
    }
  }
}
