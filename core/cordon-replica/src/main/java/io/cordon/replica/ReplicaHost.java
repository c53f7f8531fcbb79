package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptAudit;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.SessionKey;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.endorsement.Endorser;
import io.cordon.replica.host.GrantExchange;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.ReplicaOutputs;
import io.cordon.replica.ordering.ClientCall;
import io.cordon.replica.ordering.Proposal;
import io.cordon.replica.probe.Witness;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HostActivity;
import io.cordon.replica.proto.MissingProofs;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.transfer.HistoryFetcher;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deterministic core that runs all replicas of one host. All calls are on the event loop. */
public final class ReplicaHost {
  private final ReplicaContext context;
  private final ReplicaSet replicas;
  private final RequestIntake intake;
  private final GrantExchange grants;
  private final RequestStatistics requestStatistics;
  private final TransferServer transferServer;
  private final LocalStates localStates;
  private final UnlistedSources unlistedSources;
  private final CandidateReports candidateReports;
  private final Witness witness;
  private final Endorser endorser;
  private final long startTimeMs;
  private final ReceiptAudits audits;

  public ReplicaHost(
      HostContext host,
      LocalClusterState clusterState,
      ServiceResolver services,
      InitialStateSource initialStates,
      ReplicaOutputs outputs) {
    context = new ReplicaContext(host, clusterState, services, initialStates, outputs);
    replicas = new ReplicaSet(context);
    requestStatistics = new RequestStatistics(context.environment);
    intake = new RequestIntake(context, replicas);
    grants = new GrantExchange(context);
    startTimeMs = context.getNowMs();
    audits = new ReceiptAudits(context, replicas, this::routeHeader);
    candidateReports = new CandidateReports(context, replicas);
    transferServer = new TransferServer(context, replicas, candidateReports);
    localStates = new LocalStates(context, replicas);
    unlistedSources = new UnlistedSources(context, replicas);
    endorser =
        new Endorser(
            context,
            replicas.changes,
            (shard, height) ->
                replicas.getCopies(shard).stream().anyMatch(copy -> copy.hasBatch(height)));
    witness =
        new Witness(
            context.probes,
            outputs::sendOrderQuery,
            encoding -> context.outbox.getPayload().addComplaintReplicaIds(encoding),
            shard -> ProbeAdapter.findHolder(replicas, shard));
  }

  /** Recovers the stored copies and starts the timer. It precedes all other calls. */
  public void start() {
    context.freezes.start();
    replicas.recoverCopies();
    replicas.changes.startMaintenance();
    witness.start();
    endorser.start();
    grants.start();
    new ProgressReporter(context, replicas).start();
    context.environment.scheduleRepeating(
        ReplicaContext.TICK_MS,
        () -> {
          localStates.renewLeases();
          replicas.handleTick();
        });
    context.environment.scheduleRepeating(
        UnlistedSources.OFFER_INTERVAL_MS, unlistedSources::sendOffers);
    context.environment.scheduleRepeating(
        CandidateReports.REPORT_INTERVAL_MS, candidateReports::refreshReports);
    registerGauge("copies", "Local copies, retired ones included", _ -> 1);
    registerGauge("state_bytes", "Size of the copies' states", c -> c.execution.getStateBytes());
    registerGauge("unanswered_calls", "Admitted requests", c -> c.proposer.getUnansweredCount());
    registerGauge(
        "waiting_calls",
        "Requests that wait for credits",
        c -> c.proposer.admission.getWaitingCount());
    registerGauge(
        "admission_limited",
        "Shards whose requests are being refused for overload",
        c -> c.proposer.admission.isOverloaded() ? 1 : 0);
    registerGauge("waiting_headers", "Headers to compare", c -> c.headers.getWaitingCount());
    registerGauge("state_versions", "Kept checkpoint states", c -> c.checkpoints.getStateCount());
    registerGauge("detached_entries", "Entries beyond a gap", c -> c.order.getDetachedCount());
    registerGauge(
        "unexecuted_heights",
        "Ordered heights that are not executed",
        c -> c.order.getOrderedHeight() - c.execution.getExecutedHeight());
  }

  /** Handles an update that the caller has applied to the {@link LocalClusterState}. */
  public void onUpdate(ClusterUpdate update) {
    context.feed.recordUpdate();
    if (context.outputs.isHistoryConfirmed()) {
      context.freezes.recordConfirmedUpdate();
    }
    context.configs.addConfigs(update.getConfigsList());
    replicas.applyUpdate(update);
    endorser.applyUpdate(update);
    context.configs.deleteUnusedConfigs(this::streamConfigDigests);
  }

  private Stream<ByteString> streamConfigDigests() {
    return replicas.listCopies().stream().flatMap(copy -> copy.order.streamConfigDigests());
  }

  /**
   * Returns the clients that a host without a feed knew before its restart. It returns null until
   * the validator, which may know of a revocation, has been silent for the suspicion timeout.
   */
  public @Nullable ClientDirectory loadStoredClients() {
    return context.getNowMs() - startTimeMs
            < context.cluster.getParameters().getSuspicionTimeoutMs()
        ? null
        : context.configs.loadNewestClients(streamConfigDigests());
  }

  /** Takes the answer to {@link ReplicaOutputs#fetchConfig}. */
  public void onConfig(ExecutionConfig config) {
    context.configs.acceptFetchedConfig(config);
  }

  /** Submits again every item that has had no effect, after a failover or at a new epoch. */
  public void onValidatorChanged() {
    replicas.listCopies().forEach(Replica::repeatSubmissions);
    replicas.submitResignations();
  }

  /** Handles untrusted bytes on the REPLICA, TRANSFER, PROBE or ENDORSEMENT channel. */
  public void onMessage(int host, Channel channel, ByteString message) {
    try {
      switch (channel) {
        case REPLICA ->
            handleReplicaMessage(host, Messages.parseMessage(ReplicaMessage.parser(), message));
        case TRANSFER ->
            handleTransferMessage(host, Messages.parseMessage(TransferMessage.parser(), message));
        case PROBE ->
            handleProbeMessage(host, Messages.parseMessage(ProbeMessage.parser(), message));
        case ENDORSEMENT ->
            handleEndorsementMessage(
                host, Messages.parseMessage(EndorsementMessage.parser(), message));
        default ->
            throw new IllegalArgumentException("channel " + channel + " is not for replicas");
      }
    } catch (InvalidMessageException e) {
      context.metrics.rejectedItems.accept(1);
    }
  }

  /** Takes the answer to {@link ReplicaOutputs#sendOrderQuery}. */
  public void onOrderStatus(OrderStatus status) {
    if (status.getSequence() == HistoryFetcher.QUERY_SEQUENCE) {
      TransferMessage.Builder entries = TransferMessage.newBuilder();
      status
          .getShardsList()
          .forEach(shard -> entries.addAllEntries(shard.getUpdate().getEntriesList().reversed()));
      handleTransferMessage(context.localHost, entries.build());
      return;
    }
    witness.applyStatus(status);
    endorser.applyStatus(status);
  }

  /** See {@link Endorser#isExpectedSender}. */
  public boolean isEndorsementPeer(int host) {
    return endorser.isExpectedSender(host);
  }

  public Set<Integer> getEndorsedShards() {
    return endorser.getFollowedShards();
  }

  /**
   * Returns whether {@code host} is a recent peer, a source or a reported candidate of a local
   * copy.
   */
  public boolean isGroupPeer(int host) {
    for (Replica copy : replicas.listCopies()) {
      if (copy.role.isRecentPeer(host) || copy.role.offeredSources.hasHost(host)) {
        return true;
      }
    }
    return candidateReports.hasCandidate(host) || replicas.changes.isRecentSource(host);
  }

  /** Answers with a receipt or a refusal, or not at all if the outcome is unknown. */
  public void onRequest(ClientConnection connection, ClientMessage message) {
    int object = message.getRequest().getRequest().getObject();
    int shard =
        context.cluster.isKnownObject(object)
            ? context.clusterState.getShardMap().getShardOf(object)
            : -1;
    intake.acceptCall(
        new ClientCall(
            connection, message, shard, context.getNowMs(), requestStatistics.startRequest()));
  }

  /** Keeps the key with which a client session tags its requests for this host. */
  public void onSessionKey(SessionKey key) throws InvalidMessageException {
    context.sessions.acceptKey(key);
  }

  /** See {@link ReceiptAudits#compareSample}. */
  public void onReceiptSample(ClientConnection connection, Receipt receipt, long sampleProcessId) {
    audits.compareSample(connection, receipt, sampleProcessId);
  }

  /** See {@link ReceiptAudits#answerAudit}. */
  public void onReceiptAudit(ClientConnection connection, long callId, ReceiptAudit audit)
      throws InvalidMessageException {
    audits.answerAudit(connection, callId, audit);
  }

  /**
   * Serves a client whose backup role the caller has checked. Returns false if the host lacks the
   * state.
   */
  public boolean exportBackupChunk(int client, BackupChunk chunk, Consumer<ByteString> callback) {
    return localStates.exportChunk(client, chunk, callback)
        || transferServer.exportBackupChunk(client, chunk, callback);
  }

  /** See {@link ChangeHistory#serveClient}. */
  public void readChanges(int client, ChangePath path, Consumer<Optional<ChangeBlocks>> callback) {
    replicas.changes.serveClient(client, path, callback);
  }

  /** See {@link ChangeHistory#findRebuildReason}. */
  public String findChangeHistoryReason() {
    return replicas.changes.findRebuildReason(replicas.isDiskLost());
  }

  public LocalStates getLocalStates() {
    return localStates;
  }

  public RequestSummary createRequestSummary() {
    return requestStatistics.createSummary();
  }

  public HostActivity createActivityReport() {
    HostActivity.Builder report = requestStatistics.createReport().addAllReplicas(getStatuses());
    if (!context.feed.isStale()) {
      context.activity.addCounts(report, context.clusterState.getLogTimeMs());
    }
    return report.build();
  }

  /** Fences the host's member of {@code shard} if that has failed, and returns its results. */
  public HostStatus prepareRecovery(int shard) {
    return new RecoveryResponder(context, replicas, endorser).prepareRecovery(shard);
  }

  /** Returns why the host refuses new requests, or an empty string. */
  public String findDiskShortage() {
    return replicas.getDiskPressure().findShortage();
  }

  /** Returns one status for each local copy, retired ones included, in order of shard. */
  public List<ReplicaStatus> getStatuses() {
    return replicas.listCopies().stream().map(Replica::getStatus).toList();
  }

  /** Returns the shards whose order this host follows, in ascending order. */
  public List<Integer> getHeldShards() {
    return replicas.listCopies().stream()
        .filter(copy -> !RetirementPolicy.isAbandoned(copy))
        .map(copy -> copy.role.getShard())
        .distinct()
        .toList();
  }

  private void handleReplicaMessage(int host, ReplicaMessage message) {
    grants.handleMessage(host, message);
    for (Proposal proposal : Proposal.listProposals(host, message)) {
      for (Replica copy : replicas.getCopies(proposal.batch().getShard())) {
        if (copy.role.isRecentPeer(host)) {
          copy.acceptProposal(proposal);
        }
      }
    }
    for (SignedHeader header : message.getHeadersList()) {
      if (header.getSignature().getHost() == host) {
        routeHeader(header, copy -> copy.headers.acceptHeader(host, header));
      }
    }
    for (var query : message.getSignerQueriesList()) {
      replicas.getCopies(query.getShard()).forEach(c -> c.endorsements.acceptQuery(host, query));
    }
  }

  private void routeHeader(SignedHeader header, Consumer<Replica> handler) {
    if (header.getSerializedSize() > Limits.MAX_SIGNED_HEADER_BYTES) {
      context.metrics.rejectedItems.accept(1);
      return;
    }
    for (Replica copy : replicas.getCopies(header.getHeader().getShard())) {
      if (copy.role.isRecentPeer(header.getSignature().getHost())) {
        handler.accept(copy);
      }
    }
  }

  private void handleProbeMessage(int host, ProbeMessage message) {
    if (!context.clusterState.getRoster().isActiveHost(host)) {
      return;
    }
    message.getRequestsList().forEach(request -> witness.acceptRequest(host, request));
    message.getAnswersList().forEach(answer -> witness.acceptAnswer(host, answer));
    message
        .getRelayedHeadersList()
        .forEach(header -> routeHeader(header, copy -> copy.headers.acceptHeader(host, header)));
    handleTransferMessage(
        host, TransferMessage.newBuilder().addAllBatches(message.getRelayedBatchesList()).build());
    Stream.concat(
            message.getRelayedHeadersList().stream().map(item -> item.getHeader().getShard()),
            message.getRelayedBatchesList().stream().map(Batch::getShard))
        .map(replicas::findHolder)
        .filter(Objects::nonNull)
        .forEach(member -> member.requester.recordDelivery(host));
    for (Demand demand : message.getDemandsList()) {
      if (replicas.findHolder(demand.getShard()) instanceof Replica holder) {
        holder.responder.acceptDemand(host, demand);
      }
    }
  }

  private void handleEndorsementMessage(int host, EndorsementMessage message) {
    if (!context.clusterState.getRoster().isActiveHost(host)) {
      return;
    }
    endorser.handleMessage(host, message);
    for (SignedHeader endorsement : message.getEndorsementsList()) {
      replicas
          .getCopies(endorsement.getHeader().getShard())
          .forEach(copy -> copy.endorsements.acceptEndorsement(host, endorsement));
    }
    for (MissingProofs missing : message.getMissingProofsList()) {
      if (replicas.findHolder(missing.getShard()) instanceof Replica holder) {
        holder.endorsements.sendMissingProofs(host, missing);
      }
    }
    for (int shard : new TreeSet<>(message.getOfferedShardsList())) {
      replicas.getCopies(shard).forEach(copy -> copy.endorsements.requestBatches(host));
    }
    handleTransferMessage(
        host,
        TransferMessage.newBuilder()
            .addAllEntries(message.getEntriesList())
            .addAllBatches(message.getBatchesList())
            .build());
  }

  private void handleTransferMessage(int host, TransferMessage message) {
    replicas.changes.handleMessage(host, message);
    message.getCandidateReportsList().forEach(r -> candidateReports.acceptReport(host, r));
    message.getHistoryRequestsList().forEach(r -> transferServer.serveHistory(host, r));
    message.getChunkRequestsList().forEach(r -> transferServer.serveChunk(host, r));
    message.getChunkRequestsList().forEach(r -> unlistedSources.openRequestedFile(host, r));
    message.getOfferedShardsList().stream()
        .limit(context.clusterState.getShardCount())
        .forEach(shard -> unlistedSources.acceptOffer(host, shard));
    for (ChunkReply reply : message.getChunkRepliesList()) {
      for (Replica copy : replicas.getCopies(reply.getRequest().getShard())) {
        copy.loader.acceptReply(host, reply);
      }
    }
    Set<Replica> advancedCopies = new LinkedHashSet<>();
    for (OrderEntry entry : message.getEntriesList()) {
      for (Replica copy : replicas.getCopies(entry.getShard())) {
        if (copy.acceptFetchedEntry(host, entry)) {
          advancedCopies.add(copy);
        }
      }
    }
    for (Batch batch : message.getBatchesList()) {
      for (Replica copy : replicas.getCopies(batch.getShard())) {
        if (copy.acceptFetchedBatch(host, batch)) {
          advancedCopies.add(copy);
        }
      }
    }
    advancedCopies.forEach(Replica::advanceCopy);
  }

  private void registerGauge(String name, String description, ToLongFunction<Replica> value) {
    context
        .environment
        .getMetrics()
        .registerGauge(
            "replica_" + name,
            description,
            () -> replicas.listCopies().stream().mapToLong(value).sum());
  }
}
