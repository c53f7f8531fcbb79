package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.adversary.ForwardingLogApplication;
import io.cordon.api.Service;
import io.cordon.cluster.placement.Joins;
import io.cordon.consensus.ApplicationSnapshot;
import io.cordon.consensus.Commit;
import io.cordon.consensus.CommitOutcome;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.node.Node;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Connects the checkers to a simulated cluster. Each check runs inside the step that could break
 * it: when a correct host applies a commit, sends a message or finishes an event. It changes
 * nothing, except that it charges the CPU time of commits.
 */
public final class InvariantMonitor {
  private static final long BOUNDS_INTERVAL_MS = 1_000;

  /** Applying a vote of 38 bytes takes about 5 microseconds. */
  private static final long COMMITTED_BYTE_COST_NS = 130;

  private final SimulatedCluster cluster;
  private final ServiceResolver services;
  private final BitSet compromisedDomains = new BitSet();
  private final ReferenceLog log;
  private final ShardHistories histories;
  private final SplitChecker splits;
  private final ManagementChecker management;
  private final SecurityChecker security;
  private final SignatureChecker signatures;
  private final CopyChecker copies;
  private final OutcomeChecker outcomes;
  private final RecoveryChecker recovery;
  private final Map<Integer, VoteChecker> voteCheckers = new HashMap<>();
  private ByteString lastCheckedMessage = ByteString.EMPTY;

  public InvariantMonitor(
      SimulatedCluster cluster,
      ServiceResolver services,
      IntFunction<ObjectState> initialStates,
      IntPredicate domainLostState,
      Predicate<OperatorChange> isSentByOperators,
      Consumer<ManagementRecord> recordListener) {
    this.cluster = cluster;
    this.services = services;
    ClusterIdentity identity = cluster.getTestCluster().getIdentity();
    Service service = services.findService(identity.getGenesis().getService()).orElseThrow();
    log = new ReferenceLog(identity);
    ShardLineage lineage = new ShardLineage(identity);
    splits = new SplitChecker(identity, log.getView(), lineage);
    histories =
        new ShardHistories(
            identity,
            service,
            initialStates,
            log,
            lineage,
            new RestoreActions(isSentByOperators, lineage));
    management = new ManagementChecker(log, this::isCorrectDomain);
    signatures = new SignatureChecker(histories, this::isCorrectDomain, domainLostState);
    copies = new CopyChecker(cluster, histories);
    outcomes = new OutcomeChecker(histories, signatures, copies, this::isCorrectDomain);
    recovery = new RecoveryChecker(cluster, log, lineage, this::isCorrectDomain);
    log.getRecords().forEach(recordListener);
    log.addListener((blocks, effects) -> effects.records().forEach(recordListener));
    log.addListener(splits);
    log.addListener(histories);
    log.addListener(management);
    security = new SecurityChecker(log.getView(), this::isCorrectDomain);
    log.addListener(security);
    log.addListener(new SettlingChecker(identity, log.getView()));
    cluster.getNetwork().addFilter(this::checkMessage);
    scheduleBoundsCheck();
  }

  /**
   * Creates the production node of one process, and observes it until its domain is compromised.
   */
  public Node createNode(
      HostContext context, ServiceResolver hostServices, InitialStateSource initialStates) {
    SimulatedHost host = cluster.getHost(context.host());
    copies.observeHost(host);
    Node node =
        new Node(
            context,
            hostServices,
            initialStates,
            application -> new ObservedApplication(context, application));
    VoteChecker votes =
        createVoteChecker(host, replicaId -> VoteChecker.getExecutedHeight(node, replicaId));
    node.setSubmissionListener(
        payload -> {
          if (isCorrectDomain(context.domain())) {
            payload.getVotesList().forEach(votes::checkCastVote);
          }
        });
    voteCheckers.put(context.host(), votes);
    security.observeHost(context.host(), node.getClusterState());
    host.setEventListener(
        new Runnable() {
          long checkedCommitIndex = -1;

          @Override
          public void run() {
            LocalClusterState clusterState = node.getClusterState();
            if (clusterState.getCommitIndex() != checkedCommitIndex
                && isCorrectDomain(context.domain())) {
              checkedCommitIndex = clusterState.getCommitIndex();
              votes.observeActiveTime(clusterState.getActiveTimeMs());
              log.checkHostView(context.host(), clusterState);
            }
          }
        });
    return node;
  }

  /** {@code executedHeights} maps the id of a replica on {@code host} to its executed height. */
  public VoteChecker createVoteChecker(SimulatedHost host, LongUnaryOperator executedHeights) {
    return new VoteChecker(host, histories, executedHeights);
  }

  /** Ends all expectations of {@code domain}. */
  public void markCompromised(int domain) {
    compromisedDomains.set(domain);
    copies.markCompromised(domain);
  }

  /** Sets whether correct hosts may sign different results, because the service is faulty. */
  public void setDivergent(int object, boolean divergent) {
    signatures.setDivergent(object, divergent);
  }

  public boolean isCorrectDomain(int domain) {
    return !compromisedDomains.get(domain);
  }

  /** Counts the ordered batches that refused a request as {@code BATCH_FULL}. */
  public long countFullBatches() {
    return histories.countFullBatches();
  }

  public boolean endsWithEmptyCheckpoint(int shard) {
    return histories.findPosition(shard, histories.getHeight(shard))
            instanceof ShardHistories.Position head
        && head.entry().getCheckpoint()
        && !histories.needsBatch(head.entry());
  }

  public ShardLineage getLineage() {
    return histories.getLineage();
  }

  public SplitChecker getSplitChecker() {
    return splits;
  }

  public ReferenceLog getLog() {
    return log;
  }

  public OutcomeChecker getOutcomeChecker() {
    return outcomes;
  }

  public ChangeHistoryChecker createChangeHistoryChecker() {
    return new ChangeHistoryChecker(cluster, histories, this::isCorrectDomain);
  }

  public RecoveryChecker getRecoveryChecker() {
    return recovery;
  }

  /** Runs the checks that need the complete history and a healed cluster. */
  public void checkFinalState() {
    outcomes.checkRefusals();
    new ExclusionChecker(cluster, log, services).checkExclusions();
  }

  private void scheduleBoundsCheck() {
    cluster
        .getScheduler()
        .scheduleMs(
            BOUNDS_INTERVAL_MS,
            () -> {
              cluster.getHosts().stream()
                  .filter(host -> host.isRunning() && isCorrectDomain(host.getDomain()))
                  .forEach(
                      host ->
                          BoundsChecker.checkBounds(
                              host, cluster.getTestCluster().getIdentity().getObjectCount()));
              scheduleBoundsCheck();
            });
  }

  @SuppressWarnings("ReferenceEquality") // A broadcast sends one instance to many receivers.
  private boolean checkMessage(int sender, int receiver, Channel channel, ByteString message) {
    if (isCorrectDomain(cluster.getHost(sender).getDomain())) {
      security.checkMessage(sender, receiver, channel, message);
    }
    if (!compromisedDomains.isEmpty() && message != lastCheckedMessage) {
      recordProposedBatches(channel, message);
    }
    if (message == lastCheckedMessage || !isCorrectDomain(cluster.getHost(sender).getDomain())) {
      return true;
    }
    lastCheckedMessage = message;
    ChannelSchemas.checkBounds(sender, channel, message);
    switch (channel) {
      case CONSENSUS ->
          Messages.parseTrusted(ConsensusMessage.parser(), message)
              .getBlocks()
              .getBlocksList()
              .forEach(signatures::checkBlock);
      case REPLICA ->
          Messages.parseTrusted(ReplicaMessage.parser(), message)
              .getHeadersList()
              .forEach(header -> signatures.checkHeader(sender, header));
      case SUBMISSION -> checkPayload(sender, Messages.parseTrusted(Payload.parser(), message));
      default -> {}
    }
    return true;
  }

  /** A captured group orders batches without a correct voter, also those of a correct proposer. */
  private void recordProposedBatches(Channel channel, ByteString message) {
    try {
      if (channel == Channel.REPLICA) {
        Messages.parseMessage(ReplicaMessage.parser(), message)
            .getBatchesList()
            .forEach(histories::addBatch);
      } else if (channel == Channel.PROBE) {
        Messages.parseMessage(ProbeMessage.parser(), message).getRequestsList().stream()
            .flatMap(request -> request.getBatchesList().stream())
            .forEach(probed -> histories.addBatch(probed.getBatch()));
      }
    } catch (InvalidMessageException e) {
      // The receiver rejects the message too, so none of its batches is ordered.
    }
  }

  private void checkPayload(int sender, Payload payload) {
    VoteChecker votes = Objects.requireNonNull(voteCheckers.get(sender));
    payload.getVotesList().forEach(votes::checkSentVote);
    payload.getCheckpointReportsList().forEach(report -> signatures.checkReport(sender, report));
    for (Join join : payload.getJoinsList()) {
      if (!Joins.isProgressReport(join)) {
        votes.checkJoin(join);
        management.markReady(join.getReplicaId());
      }
    }
  }

  private final class ObservedApplication extends ForwardingLogApplication {
    private final HostContext context;

    /** The index of the last applied commit, or -1 after a snapshot was restored. */
    private long commitIndex;

    ObservedApplication(HostContext context, LogApplication delegate) {
      super(delegate);
      this.context = context;
    }

    @Override
    public CommitOutcome applyCommit(Commit commit) {
      if (isCorrectDomain(context.domain())) {
        Invariant.ONE_COMMIT_SEQUENCE.checkCondition(
            commitIndex < 0 || commit.index() == commitIndex + 1,
            "host %d applies commit %d after commit %d",
            context.host(),
            commit.index(),
            commitIndex);
        log.checkCommit(context.host(), commit);
      }
      commitIndex = commit.index();
      chargeCommit(commit);
      return super.applyCommit(commit);
    }

    private void chargeCommit(Commit commit) {
      long payloadBytes = commit.blocks().stream().mapToLong(block -> block.payload().size()).sum();
      cluster
          .getHost(context.host())
          .getEnvironment()
          .chargeCpuTime(payloadBytes * COMMITTED_BYTE_COST_NS);
    }

    @Override
    public ApplicationSnapshot createSnapshot() {
      ApplicationSnapshot snapshot = super.createSnapshot();
      if (isCorrectDomain(context.domain())) {
        log.checkSnapshot(context.host(), commitIndex, snapshot.summary());
      }
      return snapshot;
    }

    @Override
    public void restoreSnapshot(ByteString state) {
      commitIndex = -1;
      super.restoreSnapshot(state);
    }

    @Override
    public void onEpochChain(EpochChain chain) {
      if (isCorrectDomain(context.domain())) {
        log.observeChain(chain);
      }
      super.onEpochChain(chain);
    }
  }
}
