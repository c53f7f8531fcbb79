package io.cordon.replica.endorsement;

import static io.cordon.replica.host.AnswerClock.HOLDER_TIMEOUT_MS;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.View;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.AnswerClock;
import io.cordon.replica.host.FeedMonitor;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.Proposer;
import io.cordon.replica.ordering.SignatureCollector;
import io.cordon.replica.probe.ProbedCopy;
import io.cordon.replica.proto.BatchRequest;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.MissingProofs;
import io.cordon.replica.proto.SignerQuery;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Obtains endorsements from proofs, while too few members and learners answer: for the receipts of
 * its own batches, and for a checkpoint that q members have reported and the log has not certified.
 * All its timeouts run on the {@link AnswerClock}.
 */
public final class EndorsementRequester {
  private static final long MIN_TIMEOUT_MS = 100;
  private static final int TIMEOUT_ROUNDS = 2;
  private static final long MIN_CHECKPOINT_TIMEOUT_MS = 250;

  /** A third of the endorsers can be silent, so each timeout asks this many further spares. */
  private static final int SPARES_PER_TIMEOUT = 2;

  private static final int MAX_TIMEOUT_FACTOR = 5;

  /**
   * Two requests fit in before a copy claims that a batch is lost, after which it may not sign for
   * a suspicion timeout.
   */
  private static final long BATCH_REQUEST_DELAY_MS = 200;

  /** A height for which endorsements are awaited. */
  private static final class Demand {
    long height;
    final Set<Integer> askedHosts = new LinkedHashSet<>();
    final Set<Integer> answeredHosts = new HashSet<>();

    /** The endorsers that had not signed at a timeout. */
    final Set<Integer> overdueHosts = new LinkedHashSet<>();

    long askedAtMs;
    long progressAtMs;
    int signerCount;
    int timeoutCount;

    /** Its last requests wait for the host's share. */
    boolean queued;

    Demand(long height, long nowMs) {
      this.height = height;
      askedAtMs = nowMs;
      progressAtMs = nowMs;
    }
  }

  public final LearnerComplainant complainant;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final BatchStore batches;
  private final Proposer proposer;
  private final ProofSource proofs;
  private final ProofSender sender;
  private final EndorserSelector selector;
  private final TreeMap<Long, Demand> receiptDemands = new TreeMap<>();
  private final Map<Long, SignatureCollector> collectors = new HashMap<>();
  private @Nullable Demand checkpointDemand;

  /** When holders alone last completed a receipt. */
  private long holderReceiptMs;

  private long nextBatchRequestStalledMs = BATCH_REQUEST_DELAY_MS;

  public EndorsementRequester(
      ReplicaContext context,
      ReplicaRole role,
      ReplicaStore store,
      ExecutionPipeline execution,
      CheckpointTracker checkpoints,
      Proposer proposer,
      ProbedCopy copy) {
    this.context = context;
    this.role = role;
    order = store.order;
    batches = store.batches;
    this.proposer = proposer;
    proofs = new ProofSource(context, execution, checkpoints);
    selector = new EndorserSelector(context, role);
    sender = new ProofSender(context, role.getShard(), proofs, selector);
    complainant = new LearnerComplainant(context, role, order, execution, copy);
  }

  /** Takes an untrusted query of {@code host}. */
  public void acceptQuery(int host, SignerQuery query) {
    complainant.acceptQuery(host, query);
  }

  /** Call it after {@link Proposer#recordExecuted}. */
  public void recordExecuted(OrderEntry entry) {
    proofs.recordExecuted(entry.getHeight(), getFirstAwaitedHeight());
    if (!Endorsements.isRequired(context.clusterState, role.findViewAt(entry))) {
      return;
    }
    if (proposer.findCollector(entry) instanceof SignatureCollector collector) {
      Demand demand = new Demand(entry.getHeight(), context.answerClock.getTimeMs());
      receiptDemands.put(demand.height, demand);
      collectors.put(demand.height, collector);
      askEndorsers(demand, selector.countMissingHolders());
    }
  }

  public void handleTick() {
    for (Demand demand : List.copyOf(receiptDemands.values())) {
      SignatureCollector collector = Objects.requireNonNull(collectors.get(demand.height));
      collector.handleTick();
      if (order.findPosition(demand.height) instanceof OrderLog.Position position
          && proposer.findCollector(position.entry) != null) {
        checkReceiptTimeout(demand, collector);
      } else {
        finishDemand(demand, collector);
      }
    }
    requestCheckpointEndorsements();
    complainant.handleTick();
    proofs.dropOldItems(getFirstAwaitedHeight(), role.getLatestCheckpoint().getHeight());
  }

  /** Takes an endorsement whose signature is not verified yet. Each endorser has one attempt. */
  public void acceptEndorsement(int host, SignedHeader endorsement) {
    long height = endorsement.getHeader().getHeight();
    sender.recordAnswer(host, height);
    if (receiptDemands.get(height) instanceof Demand demand
        && collectors.get(height) instanceof SignatureCollector collector
        && endorsement.getSignature().getHost() == host
        && endorsement.getSerializedSize() <= Limits.MAX_SIGNED_HEADER_BYTES
        && endorsement.getHeader().equals(order.findHeader(height))
        && demand.askedHosts.contains(host)
        && demand.answeredHosts.add(host)) {
      collector.addEndorsement(endorsement);
    }
  }

  /** Sends an endorser the proofs that it lacks, or those from a later checkpoint on. */
  public void sendMissingProofs(int host, MissingProofs missing) {
    long missingHeight = missing.getHeight();
    long targetHeight =
        Objects.requireNonNullElse(receiptDemands.ceilingKey(missingHeight), Long.MAX_VALUE);
    long firstHeight = Math.max(missingHeight, order.getFirstHeight());
    for (Checkpoint checkpoint : role.getGroup().getCheckpointsList()) {
      if (checkpoint.getHeight() < targetHeight) {
        firstHeight = Math.max(firstHeight, checkpoint.getHeight() + 1);
      }
    }
    long reusableCount =
        firstHeight == missingHeight
            ? Math.clamp(missing.getReusableHeightCount(), 0, firstHeight)
            : 0;
    long lastHeight =
        missing.getLastHeight() < firstHeight ? Long.MAX_VALUE : missing.getLastHeight();
    sender.sendMissingProofs(host, firstHeight - reusableCount, firstHeight, lastHeight);
  }

  /**
   * Asks all endorsers for the batches that no peer has supplied for {@code stalledMs}, at doubling
   * intervals. A busy host waits for their offers, because the delay may be its own.
   */
  public void requestStalledBatches(long stalledMs) {
    if (stalledMs < BATCH_REQUEST_DELAY_MS) {
      nextBatchRequestStalledMs = BATCH_REQUEST_DELAY_MS;
    } else if (stalledMs >= nextBatchRequestStalledMs
        && role.isHolder()
        && !batches.getMissingHeights().isEmpty()
        && !context.load.isBusy()) {
      nextBatchRequestStalledMs = 2 * stalledMs;
      selector.selectHosts(Set.of(), Integer.MAX_VALUE).forEach(this::requestBatches);
    }
  }

  /** Asks the endorser on {@code host} for the entries and batches that this copy lacks. */
  public void requestBatches(int host) {
    OrderLog.Gap gap = order.findGap();
    if (gap != null || !batches.getMissingHeights().isEmpty()) {
      BatchRequest.Builder request =
          BatchRequest.newBuilder()
              .setShard(role.getShard())
              .setLastEntryHeight(gap == null ? 0 : gap.lastHeight());
      batches.getMissingHeights().values().stream()
          .limit(EndorsedBatches.MAX_REQUESTED_HEIGHTS)
          .forEach(request::addHeights);
      context.outbox.sendEndorsement(
          host, EndorsementMessage.newBuilder().addBatchRequests(request));
    }
  }

  public boolean isIdle() {
    return receiptDemands.isEmpty() && checkpointDemand == null;
  }

  /** Returns the memory of the cached proofs. */
  public long countProofBytes() {
    return proofs.countMemoryBytes();
  }

  public void stopRequests() {
    sender.stopProofs();
  }

  private void checkReceiptTimeout(Demand demand, SignatureCollector collector) {
    List<Integer> signerHosts = collector.listSignerHosts();
    recordSigners(demand, signerHosts.size());
    int missingCount = collector.countMissingEndorsements();
    if (missingCount <= 0 || collector.isVerifying() || demand.queued || selector.awaitsJoins()) {
      return;
    }
    boolean asked = !demand.askedHosts.isEmpty();
    if (!asked && selector.countMissingHolders() > 0) {
      askEndorsers(demand, selector.countMissingHolders());
    } else if (context.answerClock.isOverdue(
        demand.askedAtMs,
        Math.max(demand.progressAtMs, asked ? 0 : holderReceiptMs),
        computeTimeoutMs(demand, asked ? MIN_TIMEOUT_MS : HOLDER_TIMEOUT_MS, TIMEOUT_ROUNDS))) {
      BitSet signerDomains = new BitSet();
      signerHosts.forEach(
          host -> signerDomains.set(context.clusterState.getRoster().getDomainOf(host)));
      selector.recordSilentHolders(signerDomains);
      demand.overdueHosts.addAll(demand.askedHosts);
      signerHosts.forEach(demand.overdueHosts::remove);
      repeatRequests(demand, missingCount);
    }
  }

  private void recordSigners(Demand demand, int signerCount) {
    if (signerCount > demand.signerCount) {
      demand.signerCount = signerCount;
      demand.progressAtMs = context.answerClock.getTimeMs();
    }
  }

  /** An endorser is slow only if others have replaced it, so a general delay changes no ranking. */
  private void finishDemand(Demand demand, SignatureCollector collector) {
    receiptDemands.remove(demand.height);
    collectors.remove(demand.height);
    for (int host : collector.listSignerHosts()) {
      if (!demand.overdueHosts.remove(host)) {
        context.slowSigners.recordTimely(host);
      }
    }
    if (collector.hasUsedEndorser()) {
      complainant.recordEndorsedReceipt();
      demand.overdueHosts.forEach(host -> context.slowSigners.recordSlow(host, context.getNowMs()));
    } else if (collector.countMissingEndorsements() <= 0) {
      holderReceiptMs = context.answerClock.getTimeMs();
    }
  }

  /**
   * The reporters take turns, because the proposer of a checkpoint may be the log, or be faulty.
   */
  private void requestCheckpointEndorsements() {
    Group group = role.getGroup();
    long height = findUnendorsedCheckpoint();
    if (height == 0 || selector.awaitsJoins()) {
      checkpointDemand = null;
      return;
    }
    if (checkpointDemand == null
        || checkpointDemand.height <= role.getLatestCheckpoint().getHeight()) {
      checkpointDemand = new Demand(height, context.answerClock.getTimeMs());
    }
    List<Integer> reporterHosts =
        role.getHolders().stream()
            .filter(member -> Views.getReportedHeight(group, member.getReplicaId()) >= height)
            .map(Member::getHost)
            .toList();
    recordSigners(checkpointDemand, reporterHosts.size());
    if (isCheckpointOverdue(checkpointDemand, height, reporterHosts.indexOf(context.localHost))) {
      checkpointDemand.height = height;
      repeatRequests(checkpointDemand, Math.max(1, countMissingDomains(reporterHosts.size())));
    }
  }

  private boolean isCheckpointOverdue(Demand demand, long height, int reporterIndex) {
    long timeoutMs =
        computeTimeoutMs(demand, MIN_CHECKPOINT_TIMEOUT_MS, FeedMonitor.MIN_STALL_ROUNDS);
    long elapsedMs = context.answerClock.getTimeMs() - demand.askedAtMs;
    if (!demand.askedHosts.isEmpty()) {
      return !demand.queued && elapsedMs >= timeoutMs;
    }
    if (selector.countMissingHolders() == 0) {
      long holderTimeoutMs = Math.max(HOLDER_TIMEOUT_MS, timeoutMs);
      return elapsedMs >= holderTimeoutMs * (reporterIndex + 1)
          && context.answerClock.isOverdue(demand.askedAtMs, demand.progressAtMs, holderTimeoutMs);
    }
    // The endorsers of the height's receipts may be about to report.
    boolean expectsReports = order.getPosition(height).entry.getBatchKib() > 0;
    return elapsedMs >= timeoutMs * (reporterIndex + (expectsReports ? 1 : 0));
  }

  /** Returns the last uncertified checkpoint that this member and q in all have reported, or 0. */
  private long findUnendorsedCheckpoint() {
    View view = getView();
    if (!role.isHolder()
        || !Endorsements.isRequired(context.clusterState, view)
        || context.feed.isStale()) {
      return 0;
    }
    long height = Views.getReportedHeight(role.getGroup(), role.getReplicaId());
    long certifiedHeight = role.getLatestCheckpoint().getHeight();
    if (height <= certifiedHeight) {
      return 0;
    }
    height =
        Math.min(
            height,
            role.getGroup().getReportedHeightsList().stream()
                .sorted(Comparator.reverseOrder())
                .skip(Views.getQuorum(view) - 1L)
                .findFirst()
                .orElse(0L));
    return height > certifiedHeight && order.findHeader(height) != null ? height : 0;
  }

  private long computeTimeoutMs(Demand demand, long minimumMs, int roundCount) {
    return Math.max(minimumMs, roundCount * context.feed.getRoundIntervalMs())
        * Math.min(MAX_TIMEOUT_FACTOR, 1 + demand.timeoutCount);
  }

  private void repeatRequests(Demand demand, int missingCount) {
    demand.askedHosts.stream()
        .filter(host -> !demand.answeredHosts.contains(host))
        .forEach(host -> sender.sendRequest(host, demand.height));
    askEndorsers(demand, missingCount + SPARES_PER_TIMEOUT * demand.timeoutCount++);
  }

  /** Asks one endorser more than {@code missingCount}, so that the slowest is not awaited. */
  private void askEndorsers(Demand demand, int missingCount) {
    if (missingCount <= 0) {
      return;
    }
    for (int host : selector.selectHosts(demand.askedHosts, missingCount + 1)) {
      demand.askedHosts.add(host);
      sender.sendProofAndRequest(host, demand.height);
    }
    demand.queued = true;
    selector.runWithinShare(
        /* costUs= */ 0,
        () -> {
          demand.queued = false;
          demand.askedAtMs = context.answerClock.getTimeMs();
        });
  }

  private long getFirstAwaitedHeight() {
    return receiptDemands.isEmpty() ? Long.MAX_VALUE : receiptDemands.firstKey();
  }

  private int countMissingDomains(int domainCount) {
    return Math.max(
        0, Endorsements.getRequiredDomainCount(context.clusterState.getRoster()) - domainCount);
  }

  private View getView() {
    return role.getGroup().getView();
  }
}
