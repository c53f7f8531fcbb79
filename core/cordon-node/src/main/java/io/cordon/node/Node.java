package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.evidence.EvidenceRelay;
import io.cordon.execution.ServiceResolver;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.node.records.RecordExchange;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Abuse;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.replica.ReplicaHost;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.host.ReplicaOutputs;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** All protocol logic of one host. It constructs the cores and routes events between them. */
public final class Node implements EventHandler {
  /** A host whose last update is older than this reports that it is not ready. */
  static final long MAX_UPDATE_AGE_MS = 2_000;

  /** Clients are anonymous. Their largest call, an operator change, has fewer shards. */
  private static final int MAX_CALL_OBJECTS = 1 << 14;

  private final HostContext context;
  private final LocalClusterState clusterState;
  private final EventTimeline timeline;
  private final ClockMonitor clockMonitor;
  private final StallMonitor stallMonitor;
  private final Standby standby;
  private final FeedSubscriber feed;
  private final EvidenceRelay relay;
  private final ReplicaHost replicas;
  private final ServiceResolver services;
  private final EvidenceRepair evidenceRepair;
  private final RecordExchange records;
  private final StateProofCopy proofCopy;
  private final FeedRouter feedRouter;
  private final DrainController drain;
  private final RebuildMonitor rebuild;
  private final QueryHandler queries;
  private final ActivityExchange activity;
  private final PeerClassifier peers;
  private final FloodMonitor floods;
  private final LongConsumer invalidMessageCounter;
  private Consumer<Payload> submissionListener = _ -> {};

  public Node(HostContext context, ServiceResolver services, InitialStateSource initialStates) {
    this(context, services, initialStates, UnaryOperator.identity());
  }

  /** Creates a node whose log calls the state machine through {@code applicationDecorator}. */
  public Node(
      HostContext context,
      ServiceResolver services,
      InitialStateSource initialStates,
      UnaryOperator<LogApplication> applicationDecorator) {
    this.context = context;
    Wiring wiring = new Wiring();
    clusterState = new LocalClusterState(context.cluster());
    timeline = new EventTimeline(clusterState);
    standby = new Standby(context, clusterState, wiring::submitAccusation, applicationDecorator);
    feed = new FeedSubscriber(context, clusterState, standby::getRoster, wiring);
    clockMonitor = new ClockMonitor(context.environment(), clusterState, feed::sendOrderQuery);
    relay =
        new EvidenceRelay(
            context,
            clusterState,
            standby::getChain,
            services,
            feed::getValidatorHost,
            feed::submitPayload);
    replicas = new ReplicaHost(context, clusterState, services, initialStates, wiring);
    this.services = services;
    activity = new ActivityExchange(context, clusterState, replicas::createActivityReport);
    records = new RecordExchange(context, standby::getChain, standby.archive, services);
    ConfigServer configServer =
        new ConfigServer(context.cluster(), context.environment(), standby::readHistory);
    stallMonitor = new StallMonitor(context, feed::getUpdateAgeMs, timeline);
    peers = new PeerClassifier(context, clusterState, standby, replicas);
    floods = new FloodMonitor(context, standby::getRoster, () -> !stallMonitor.isStalled());
    proofCopy = new StateProofCopy(context.environment(), clusterState, standby, feed);
    feedRouter =
        new FeedRouter(
            context.environment(),
            feed,
            standby,
            replicas,
            stallMonitor,
            clockMonitor,
            configServer,
            proofCopy);
    evidenceRepair = new EvidenceRepair(context, standby, relay, services);
    rebuild =
        new RebuildMonitor(
            context,
            clusterState,
            standby::countMissingRecords,
            evidenceRepair::countIncompleteExclusions,
            replicas::findChangeHistoryReason);
    // A draining host gets no replica, so the end of a drain must not wait for a rebuild.
    drain =
        new DrainController(context, clusterState, standby, this::isServing, feed::submitPayload);
    DataQueries dataQueries =
        new DataQueries(context, clusterState, proofCopy, evidenceRepair, replicas);
    queries =
        new QueryHandler(
            context,
            standby,
            new StateRelay(context.environment(), feed, standby::getChain),
            dataQueries,
            evidenceRepair,
            drain,
            this::getStatus,
            feed::submitPayload);
    invalidMessageCounter =
        context
            .environment()
            .getMetrics()
            .registerCounter("invalid_messages", "Malformed messages from peers and clients.");
  }

  @Override
  public void start() {
    ClusterGauges.registerGauges(context, clusterState, feed, standby);
    context
        .environment()
        .getMetrics()
        .registerGauge("ready", "1 if /readyz answers 200.", () -> isReady() ? 1 : 0);
    rebuild.start(this::isReady);
    relay.start();
    replicas.start();
    standby.start();
    feed.start();
    proofCopy.start();
    evidenceRepair.start();
    drain.start();
    clockMonitor.start();
    new JdkReporter(context, clusterState, services, feed::submitPayload).start();
    stallMonitor.start();
    floods.start();
    new AbuseReporter(clusterState, feed::submitPayload)
        .addDetector(Abuse.ABUSE_FLOODING, floods::listPersistentDomains)
        .addDetector(Abuse.ABUSE_INVALID_EVIDENCE, relay::listForgingDomains)
        .start(context);
  }

  @Override
  public TrafficClass classifyTraffic(int host, Channel channel) {
    return peers.classifyTraffic(host, channel);
  }

  @Override
  public boolean isNeededPeer(int host) {
    return peers.isNeededPeer(host);
  }

  @Override
  public void onPeerMessage(int host, Channel channel, ByteString message) {
    Roster roster = standby.getRoster();
    if (!roster.isKnownHost(host)
        || (channel.isDomainLocal() && roster.getDomainOf(host) != context.domain())) {
      return;
    }
    floods.recordMessage(host, channel);
    try {
      switch (channel) {
        case REPLICA, TRANSFER, PROBE, ENDORSEMENT -> replicas.onMessage(host, channel, message);
        case EVIDENCE -> relay.onMessage(host, message);
        case FEED ->
            feedRouter.onMessage(host, FeedMessages.parseMessage(context.cluster(), message));
        case CLIENT -> throw new InvalidMessageException("host %d used the CLIENT channel", host);
        case HISTORY ->
            onHistoryMessage(host, Messages.parseMessage(HistoryMessage.parser(), message));
        case CONSENSUS, CATCH_UP, FAILOVER, SUBMISSION -> standby.onMessage(host, channel, message);
      }
    } catch (InvalidMessageException e) {
      invalidMessageCounter.accept(1);
    }
  }

  @Override
  public void onPeerDisconnected(int host) {
    standby.onPeerDisconnected(host);
  }

  @Override
  public void onClientMessage(ClientConnection connection, ByteString message) {
    try {
      ClientMessage call = Messages.parseMessage(ClientMessage.parser(), message, MAX_CALL_OBJECTS);
      switch (call.getCallCase()) {
        case REQUEST -> replicas.onRequest(connection, call);
        case SESSION_KEY -> replicas.onSessionKey(call.getSessionKey());
        case RECEIPT_SAMPLE ->
            replicas.onReceiptSample(
                connection, call.getReceiptSample(), call.getSampleProcessId());
        case RECEIPT_AUDIT ->
            replicas.onReceiptAudit(connection, call.getCallId(), call.getReceiptAudit());
        default -> queries.answerCall(connection, call);
      }
    } catch (InvalidMessageException e) {
      invalidMessageCounter.accept(1);
      connection.close();
    }
  }

  @Override
  public HostStatus getStatus() {
    List<ReplicaStatus> replicaStatuses = replicas.getStatuses();
    if (!findHostFailure().isEmpty()) {
      replicaStatuses =
          replicaStatuses.stream()
              .map(replica -> replica.toBuilder().setServing(false).build())
              .toList();
    }
    HostStatus.Builder status =
        HostStatus.newBuilder()
            .setNotReadyReason(findNotReadyReason(replicaStatuses))
            .setEpoch(standby.getRoster().getEpoch())
            .setCommitIndex(Math.max(0, clusterState.getCommitIndex()))
            .setLogTimeMs(clusterState.getLogTimeMs())
            .setClockOffsetMs(clockMonitor.getOffsetMs())
            .setPromotionUnsafe(!replicas.findDiskShortage().isEmpty())
            .setStateProofOutdated(proofCopy.isOutdated())
            .setDrainNonce(drain.getNonce())
            .setDiskUsedPercent(context.environment().getDiskUsedPercent())
            .setHeapUsedPercent(context.environment().getHeapUsedPercent())
            .setStateCapacityBytes(context.environment().getStateCapacityBytes())
            .addAllServiceJarDigests(services.listJarDigests())
            .addAllJdkDigests(services.listJdkDigests())
            .addAllReplicas(replicaStatuses);
    standby.addStatus(status);
    return status.build();
  }

  /** See {@link io.cordon.consensus.host.ConsensusLog#permitResumeAfterStateLoss}. */
  public void permitResumeAfterStateLoss() {
    standby.permitResumeAfterStateLoss();
  }

  /** Copies one reference per shard and per retained event, for use on another thread. */
  public ClusterOverview createOverview() {
    Roster epochRoster = standby.getRoster();
    return new ClusterOverview(
        epochRoster.getEpoch() > clusterState.getRoster().getEpoch()
            ? epochRoster
            : clusterState.getRoster(),
        clusterState.getGlobalState(),
        clusterState.isInitialized() ? clusterState.listGroups() : List.of(),
        getStatus(),
        feed.getUpdateAgeMs(),
        stallMonitor.getMaxCommitAgeMs(),
        feed.isHistoryConfirmed(),
        clusterState.getActiveTimeMs(),
        stallMonitor.listMissingDomains(),
        stallMonitor.isInGracePeriod(),
        replicas.createRequestSummary(),
        timeline.listEvents(),
        timeline.listRecoveries(),
        activity.getReports());
  }

  /** Sets the observer of the replicas' submissions, which gets them before they are buffered. */
  public void setSubmissionListener(Consumer<Payload> listener) {
    submissionListener = listener;
  }

  public ActivityExchange getActivityExchange() {
    return activity;
  }

  /** Returns this host's copy of the cluster state, to be read on the event loop. */
  public LocalClusterState getClusterState() {
    return clusterState;
  }

  public EpochChain getEpochChain() {
    return standby.getChain();
  }

  private boolean isReady() {
    return findNotReadyReason(replicas.getStatuses()).isEmpty();
  }

  private boolean isServing() {
    return findServingFailure(replicas.getStatuses()).isEmpty();
  }

  /** Returns why no replica of this host can serve, or an empty string. */
  private String findHostFailure() {
    if (!standby.getRoster().isActiveHost(context.host())) {
      return "the host is removed or its domain is excluded";
    }
    // The others can end the epoch, and refuse this host, before it has their attestations.
    Roster appliedRoster = clusterState.getRoster();
    if (appliedRoster.isKnownHost(context.host()) && !appliedRoster.isActiveHost(context.host())) {
      return "the last commit removes this host or excludes its domain; keep it running until cordon status shows that";
    }
    if (standby.isUpgradePending()) {
      return "the log has not activated protocol version %d yet, which needs this release in %d domains"
          .formatted(Limits.MAX_PROTOCOL_VERSION, standby.getRoster().getQuorum());
    }
    if (!context.environment().getLogStorage().isWritable()) {
      return "the log storage is not writable";
    }
    if (services.findService(clusterState.getClients().getConfig().getService()).isEmpty()) {
      return "the active service version is not installed";
    }
    if (clusterState.getCommitIndex() <= 0) {
      return "the domain's validator has sent no commit yet";
    }
    if (stallMonitor.isStalled()) {
      return "the last commit arrived " + feed.getUpdateAgeMs() + " ms ago";
    }
    if (clusterState.getGlobalState().getTimeUnconfirmed()) {
      return Limits.UNCONFIRMED_TIME_REASON;
    }
    if (!feed.isHistoryConfirmed()) {
      return "the other domains have not confirmed the stored commits yet";
    }
    return "";
  }

  private String findNotReadyReason(List<ReplicaStatus> replicaStatuses) {
    String failure = findServingFailure(replicaStatuses);
    failure = failure.isEmpty() ? replicas.findDiskShortage() : failure;
    if (failure.isEmpty() && standby.isSyncOverdue()) {
      return "the log storage has completed no sync within the suspicion timeout";
    }
    return failure.isEmpty() ? rebuild.findNotReadyReason(replicaStatuses) : failure;
  }

  private String findServingFailure(List<ReplicaStatus> replicaStatuses) {
    String hostFailure = findHostFailure();
    if (!hostFailure.isEmpty()) {
      return hostFailure;
    }
    for (ReplicaStatus replica : replicaStatuses) {
      if (!replica.getServing() && isMember(replica)) {
        return "the replica of shard " + replica.getShard() + " is " + replica.getPhase();
      }
      View view = clusterState.getGroup(replica.getShard()).getView();
      if (isMember(replica) && !Views.hasQuorum(view)) {
        return "shard %d has %d members, and its quorum is %d"
            .formatted(replica.getShard(), view.getMembersCount(), Views.getQuorum(view));
      }
    }
    return "";
  }

  private boolean isMember(ReplicaStatus replica) {
    return Views.findByReplicaId(
            clusterState.getGroup(replica.getShard()).getView().getMembersList(),
            replica.getReplicaId())
        != null;
  }

  private void onHistoryMessage(int host, HistoryMessage message) throws InvalidMessageException {
    switch (message.getKindCase()) {
      case EVIDENCE_DIGEST -> evidenceRepair.onRequest(host, message.getEvidenceDigest());
      case EVIDENCE -> evidenceRepair.onEvidence(message.getEvidence());
      case MISSING_EVIDENCE_DIGEST ->
          evidenceRepair.onMissingCopy(host, message.getMissingEvidenceDigest());
      case RECORD_REQUEST -> records.onRequest(host, message.getRecordRequest());
      case RECORD_REPLY -> records.onReply(host, message.getRecordReply());
      case ACTIVITY_REQUEST -> activity.onRequest(host);
      case ACTIVITY -> activity.onReport(host, message.getActivity());
      default -> standby.onHistoryMessage(host, message);
    }
  }

  /** Connects each core's outputs to the other cores. */
  private final class Wiring implements FeedSubscriber.Listener, ReplicaOutputs {
    @Override
    public void onUpdate(ClusterUpdate update) {
      standby.onFeedUpdate(update);
      peers.onUpdate(update);
      timeline.onUpdate(update);
      replicas.onUpdate(update);
      relay.onUpdate(update);
      proofCopy.onUpdate();
    }

    @Override
    public void onValidatorChanged() {
      feed.getValidatorHost().ifPresent(timeline::onValidatorChanged);
      replicas.onValidatorChanged();
      relay.onValidatorChanged();
    }

    @Override
    public List<Integer> getFollowedShards() {
      return Stream.concat(
              Stream.concat(
                  replicas.getHeldShards().stream(), replicas.getEndorsedShards().stream()),
              clusterState.getPlacedShards(context.host()).stream().boxed())
          .distinct()
          .toList();
    }

    @Override
    public List<Integer> getSilentHosts() {
      return standby.getSilentHosts();
    }

    @Override
    public void submitPayload(Payload payload) {
      submissionListener.accept(payload);
      feed.submitPayload(payload);
    }

    @Override
    public void sendOrderQuery(OrderQuery query) {
      feed.sendOrderQuery(query);
    }

    @Override
    public void fetchConfig(OrderEntry entry) {
      feed.fetchConfig(entry);
    }

    @Override
    public long getMinBlockIntervalMs() {
      return feed.getMinBlockIntervalMs();
    }

    @Override
    public long getSubmissionDelayMs() {
      return feed.getSubmissionDelayMs();
    }

    @Override
    public boolean isHistoryConfirmed() {
      return feed.isHistoryConfirmed();
    }

    @Override
    public Roster getEpochRoster() {
      return standby.getRoster();
    }

    @Override
    public void submitAccusation(Evidence evidence) {
      if (isHistoryConfirmed()) {
        relay.submitAccusation(evidence);
      }
    }

    @Override
    public boolean isAccusing(int domain) {
      return relay.isAccusing(domain);
    }

    @Override
    public void fetchRecords(RecordQuery query, boolean retry, Consumer<BlockRecord> callback) {
      records.fetchRecords(query, /* askOtherDomain= */ retry, callback);
    }

    @Override
    public void fetchCertifiedState(Consumer<CertifiedState> callback) {
      feed.fetchCertifiedState(callback);
    }
  }
}
