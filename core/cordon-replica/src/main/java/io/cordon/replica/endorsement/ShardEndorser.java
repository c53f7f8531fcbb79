package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.MissingStateException;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.EndorserResults;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ShardQuery;
import io.cordon.replica.changes.ChangeHistory;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.BatchRequest;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HeightProof;
import io.cordon.replica.proto.MissingProofs;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Executes one shard's heights from its members' proofs, and signs the headers. Every input is
 * checked against the {@link TrustedChain}, so no invented state or batch reaches the service. Each
 * height executes once, whoever asks.
 */
final class ShardEndorser {
  /** An overloaded endorser that dropped its backlog sooner would have all of it sent again. */
  private static final long MAX_WAIT_MS = 10_000;

  private static final long QUERY_INTERVAL_MS = 200;
  private static final long IDLE_QUERY_INTERVAL_MS = 2_000;
  private static final long REPORT_INTERVAL_MS = 400;
  private static final long IDLE_TIMEOUT_MS = 30_000;

  /** A height and the member that has sent a request or a proof for it. */
  private record Key(long height, int host, int domain) {
    static final Comparator<Key> ORDER =
        Comparator.comparingLong(Key::height).thenComparingInt(Key::host);
  }

  /** With {@code isBlocked}, the proof of an earlier height was missing when this one arrived. */
  private record WaitingProof(HeightProof proof, boolean isBlocked, long expiryMs) {}

  /** An execution of the proof that a member of {@code domain} has sent. */
  private record Task(long height, boolean abandoned, ByteString previousRoot, int domain) {}

  private sealed interface Outcome {}

  private record Execution(
      Batch batch, ResultHeader header, PartialCopy copy, List<EncodedBlock> changeBlocks)
      implements Outcome {}

  private enum Failure implements Outcome {
    INVALID_PROOF,
    SERVICE_UNAVAILABLE
  }

  final EndorsedBatches batches;
  final StorageVoter storageVoter;
  private final ReplicaContext context;
  private final ChangeHistory changes;
  private final ProofBudget budget;
  private final int shard;
  private final TrustedChain chain = new TrustedChain();
  private final TreeMap<Key, WaitingProof> proofs = new TreeMap<>(Key.ORDER);

  /** The values are expiry times. */
  private final TreeMap<Key, Long> requests = new TreeMap<>(Key.ORDER);

  private final ProofFetches fetches = new ProofFetches();
  private final Runnable configCallback = this::advanceRequests;
  private Group group = Group.getDefaultInstance();

  /** The feed carries the shard's entries, which it does from the host's next heartbeat on. */
  private boolean followed;

  private @Nullable PartialCopy copy;
  private @Nullable Task task;
  private long attemptedHeight;
  private long nextExecutionMs = Long.MIN_VALUE;
  private long lastRequestMs;
  private long lastQueryMs = Long.MIN_VALUE / 2;
  private long lastReportMs = Long.MIN_VALUE / 2;

  ShardEndorser(
      ReplicaContext context,
      ChangeHistory changes,
      ProofBudget budget,
      ProposalBudget proposalBudget,
      int shard) {
    this.context = context;
    this.changes = changes;
    this.budget = budget;
    this.shard = shard;
    batches = new EndorsedBatches(context, shard);
    storageVoter = new StorageVoter(context, proposalBudget, chain, batches);
    lastRequestMs = context.getNowMs();
  }

  void addProof(Member sender, HeightProof proof) {
    Key key = new Key(proof.getHeight(), sender.getHost(), sender.getDomain());
    boolean isBlocked = !hasPredecessor(key);
    if (proofs.containsKey(key)) {
      // The new one can rely on fewer nodes.
      removeProof(key);
    }
    if (chain.findHeader(key.height()) == null
        && budget.tryReserve(key.domain(), proof.getSerializedSize(), isBlocked)) {
      proofs.put(key, new WaitingProof(proof, isBlocked, context.getNowMs() + MAX_WAIT_MS));
    }
  }

  void addRequest(Member sender, long height) {
    Key key = new Key(height, sender.getHost(), sender.getDomain());
    lastRequestMs = context.getNowMs();
    if (followed && requests.isEmpty()) {
      // The feed is about to deliver the entry.
      lastQueryMs = lastRequestMs;
    }
    if (height > 0 && (requests.containsKey(key) || budget.tryReserveRequest(key.domain()))) {
      if (requests.put(key, lastRequestMs + MAX_WAIT_MS) != null) {
        fetches.allowRepeat(key.host());
      }
      if (!followed && height > chain.getHeadHeight()) {
        sendQuery(ReplicaContext.TICK_MS / 2);
      }
    }
  }

  /** See {@link TrustedChain#applyUpdate}. */
  void applyUpdate(long commitIndex, GroupUpdate update, boolean isComplete) {
    boolean applied = chain.applyUpdate(commitIndex, update, isComplete);
    if (!isComplete) {
      followed = applied && (followed || update.getEntriesCount() > 0);
      lastQueryMs = followed ? context.getNowMs() : lastQueryMs;
    }
    if (update.hasGroup()) {
      group = update.getGroup();
      batches.deleteSettled(group.getSettledHeight());
    }
    update.getEntriesList().forEach(storageVoter::recordOrdered);
    advanceRequests();
  }

  void handleTick() {
    long nowMs = context.getNowMs();
    for (Key key : List.copyOf(proofs.keySet())) {
      if (proofs.get(key) instanceof WaitingProof waiting
          && (nowMs > waiting.expiryMs() || chain.isUnreachable(key.height()))) {
        removeProof(key);
      }
    }
    for (Key key : List.copyOf(requests.keySet())) {
      if (requests.get(key) instanceof Long expiryMs
          && (nowMs > expiryMs || chain.isUnreachable(key.height()))) {
        removeRequest(key);
      }
    }
    if (!requests.isEmpty()) {
      sendQuery(
          followed
              ? Math.max(QUERY_INTERVAL_MS, 2 * context.feed.getRoundIntervalMs())
              : ReplicaContext.TICK_MS / 2);
      advanceRequests();
    } else if (!batches.isEmpty() || !storageVoter.isEmpty()) {
      sendQuery(IDLE_QUERY_INTERVAL_MS);
    }
    fetches.removeHeights(height -> requests.isEmpty() || chain.isUnreachable(height));
    dropBlockedProofs();
    storageVoter.deleteExpired(chain.getCommitIndex());
  }

  void serveBatchRequest(int host, BatchRequest request) {
    batches.serveRequest(host, request);
    // A stored proposal has no height until its entry arrives, which the feed can have skipped.
    if (!followed
        && request.getHeightsCount() > 0
        && request.getHeights(0) > chain.getHeadHeight()) {
      sendQuery(QUERY_INTERVAL_MS);
    }
  }

  void sendOffers() {
    batches.sendOffers(group);
  }

  EndorserResults createResults() {
    return chain.createResults(attemptedHeight, batches.getLastExecutedHeight());
  }

  long getCopyBytes() {
    return copy == null ? 0 : copy.byteCount();
  }

  /** The proofs that rely on the dropped nodes are then fetched again. */
  void dropCopy() {
    copy = null;
  }

  boolean isIdle() {
    return !isExecuting()
        && proofs.isEmpty()
        && requests.isEmpty()
        && batches.isEmpty()
        && storageVoter.isEmpty()
        && context.getNowMs() - lastRequestMs > IDLE_TIMEOUT_MS;
  }

  /** Answers the requests whose heights are executed, and starts the next execution. */
  void advanceRequests() {
    // The log may be about to abandon a height, or may have done so in an entry that is missing
    // here.
    if (context.isSigningSuspended(shard)
        || chain.getHeadHeight() < context.clusterState.getHead(shard).getHeight()) {
      return;
    }
    Key endKey = new Key(chain.getHeadHeight(), Integer.MAX_VALUE, 0);
    for (Key key : List.copyOf(requests.headMap(endKey).keySet())) {
      if (chain.findHeader(key.height()) instanceof ResultHeader header) {
        removeRequest(key);
        context.endorsementTasks.addTask(() -> sendEndorsement(key.host(), header));
      } else if (!isExecuting()
          && context.getNowMs() >= nextExecutionMs
          && chain.findEntry(chain.findNextHeight(key.height())) instanceof OrderEntry entry) {
        dropUnusableProofs(entry.getHeight());
        if (findProofKey(entry.getHeight()) instanceof Key proofKey) {
          startExecution(entry, proofKey);
        } else {
          requestProof(key, entry.getHeight());
        }
      }
    }
  }

  /** Returns whether the previous root is known, or follows from the sender's earlier proofs. */
  private boolean hasPredecessor(Key key) {
    long previousHeight = key.height() - 1;
    return chain.findRoot(previousHeight) != null
        || (task != null && task.height() == previousHeight)
        || (proofs.get(new Key(previousHeight, key.host(), key.domain()))
                instanceof WaitingProof previous
            && !previous.isBlocked());
  }

  /**
   * If no execution has started, no proof of an ordered height can execute, whatever held when it
   * arrived. The highest are dropped first, and requested again when they are needed.
   */
  private void dropBlockedProofs() {
    if (isExecuting()) {
      return;
    }
    for (Key key : List.copyOf(proofs.descendingKeySet())) {
      if (key.height() <= chain.getHeadHeight() && budget.exceedsBlockedLimit(key.domain())) {
        removeProof(key);
      }
    }
  }

  /** Returns the partial copy if it has the state before {@code height}. */
  private @Nullable PartialCopy findCopy(long height) {
    return copy != null
            && copy.height() == height - 1
            && chain.findRoot(copy.height()) instanceof ByteString root
            && copy.state().hasRoot(root)
        ? copy
        : null;
  }

  private long getBaseHeight(long height) {
    return findCopy(height) instanceof PartialCopy start ? start.baseHeight() : height;
  }

  private static boolean isUsable(HeightProof proof, long baseHeight) {
    return Long.compareUnsigned(proof.getReusedHeightCount(), proof.getHeight() - baseHeight) <= 0;
  }

  /**
   * A sender does not know of a restart, a skipped height or a dropped copy, so it is not blamed.
   */
  private void dropUnusableProofs(long height) {
    long baseHeight = getBaseHeight(height);
    new TreeMap<>(listProofs(height))
        .forEach(
            (key, waiting) -> {
              if (!isUsable(waiting.proof(), baseHeight)) {
                removeProof(key);
              }
            });
  }

  private SortedMap<Key, WaitingProof> listProofs(long height) {
    return proofs.subMap(new Key(height, 0, 0), new Key(height, Integer.MAX_VALUE, 0));
  }

  private void sendQuery(long minIntervalMs) {
    if (context.getNowMs() - lastQueryMs >= minIntervalMs) {
      lastQueryMs = context.getNowMs();
      ShardQuery.Builder query =
          ShardQuery.newBuilder()
              .setShard(shard)
              .setKnownHeight(Math.max(0, chain.getHeadHeight()));
      context.outputs.sendOrderQuery(
          OrderQuery.newBuilder().setSequence(Endorser.QUERY_SEQUENCE).addShards(query).build());
    }
  }

  private @Nullable Key findProofKey(long height) {
    return listProofs(height).keySet().stream()
        .filter(key -> !budget.isPenalized(key.domain(), shard, context.getNowMs()))
        .findFirst()
        .orElse(null);
  }

  /** The proof of another proposer's height is probably on its way, and must not be sent twice. */
  private void requestProof(Key key, long missingHeight) {
    boolean expectsProof =
        missingHeight < key.height()
            && findCopy(missingHeight) != null
            && Objects.requireNonNull(chain.findEntry(missingHeight)).getBatchKib() > 0;
    if (fetches.tryStartFetch(
        missingHeight,
        key.host(),
        expectsProof,
        context.feed.getRoundIntervalMs(),
        context.getNowMs())) {
      context.endorsementTasks.addTask(
          () -> {
            if (fetches.isMissing(missingHeight)) {
              context.outbox.sendEndorsement(
                  key.host(),
                  EndorsementMessage.newBuilder()
                      .addMissingProofs(describeMissingProofs(key, missingHeight)));
            }
          });
    }
  }

  private MissingProofs describeMissingProofs(Key key, long missingHeight) {
    MissingProofs.Builder missing =
        MissingProofs.newBuilder().setShard(shard).setHeight(missingHeight);
    long baseHeight = getBaseHeight(missingHeight);
    // A self-contained proof rules out that the sender's last one failed for a lack of nodes here.
    if (!budget.hasSentInvalidProof(key.domain(), shard, context.getNowMs())) {
      missing.setReusableHeightCount(missingHeight - baseHeight);
    }
    proofs.tailMap(new Key(missingHeight + 1, 0, 0)).entrySet().stream()
        .filter(
            later ->
                later.getKey().host() == key.host()
                    && isUsable(later.getValue().proof(), baseHeight))
        .findFirst()
        .ifPresent(later -> missing.setLastHeight(later.getKey().height() - 1));
    return missing.build();
  }

  private void startExecution(OrderEntry entry, Key proofKey) {
    ClientDirectory clients = context.configs.findClients(entry.getConfigDigest());
    if (clients == null) {
      context.configs.requestClients(entry, configCallback);
      return;
    }

    if (context.serviceFaults.isHung(entry)
        || !context.environment.getLogStorage().isWritable()
        || !changes.isWritable()) {
      return;
    }
    HeightProof proof = removeProof(proofKey);
    ByteString root = Objects.requireNonNull(chain.findRoot(entry.getHeight() - 1));
    boolean abandoned = chain.isAbandoned(entry.getHeight());
    Task started = new Task(entry.getHeight(), abandoned, root, proofKey.domain());
    PartialCopy start = findCopy(entry.getHeight());
    task = started;
    fetches.removeHeight(entry.getHeight());
    attemptedHeight = entry.getHeight();
    context.environment.<Outcome>compute(
        () -> {
          try {
            Batch batch =
                abandoned
                    ? Batch.newBuilder().setShard(shard).build()
                    : EndorsedBatches.decodeBatch(entry, proof);
            Service service =
                context
                    .services
                    .findService(clients.getConfig().getService(), entry, batch)
                    .orElse(null);
            if (service == null) {
              return Failure.SERVICE_UNAVAILABLE;
            }
            ObjectState state =
                start == null
                    ? ObjectState.decodeProof(root, proof.getStateProof())
                    : start.state().extendWithProof(proof.getStateProof());
            ExecutedBatch executed =
                context.executor.executeBatch(state, entry, batch, clients, service);
            return new Execution(
                batch,
                executed.header(),
                PartialCopy.createAfter(start, executed),
                executed.changeBlocks());
          } catch (InvalidMessageException | MissingStateException e) {
            return Failure.INVALID_PROOF;
          } catch (VirtualMachineError | LinkageError e) {
            return Failure.SERVICE_UNAVAILABLE;
          }
        },
        outcome -> finishTask(started, outcome));
  }

  /** A call that hangs blocks the shard only until operators abandon its height or restore it. */
  private boolean isExecuting() {
    return task != null
        && chain.findEntry(task.height()) != null
        && chain.isAbandoned(task.height()) == task.abandoned();
  }

  private void finishTask(Task finished, Outcome outcome) {
    task = finished.equals(task) ? null : task;
    if (outcome == Failure.INVALID_PROOF) {
      context.metrics.rejectedItems.accept(1);
      budget.recordInvalidProof(finished.domain(), shard, context.getNowMs());
    } else if (!(outcome instanceof Execution execution)) {
      nextExecutionMs = context.getNowMs() + ProofBudget.PENALTY_MS;
    } else if (chain.addHeader(execution.header(), finished.abandoned(), finished.previousRoot())) {
      acceptExecution(execution);
    }
    advanceRequests();
  }

  private void acceptExecution(Execution execution) {
    long height = execution.header().getHeight();
    // A copy that was dropped during the execution stays dropped.
    copy = copy != null || execution.copy().baseHeight() == height ? execution.copy() : null;
    context.metrics.endorsedHeights.accept(1);
    batches.storeExecuted(Objects.requireNonNull(chain.findEntry(height)), execution.batch());
    changes.recordBlocks(shard, execution.changeBlocks());
    while (findProofKey(height) instanceof Key duplicate) {
      removeProof(duplicate);
    }
    submitReport(execution.header());
  }

  /** The signer syncs the storage first, so the batch is durable before the endorsement exists. */
  private void sendEndorsement(int host, ResultHeader header) {
    if (chain.isSignable(header.getHeight())) {
      context.signer.signEndorsement(
          header,
          signed ->
              context.outbox.sendEndorsement(
                  host, EndorsementMessage.newBuilder().addEndorsements(signed)));
      if (context.getNowMs() - lastReportMs
          >= context.feed.getRepeatIntervalMs(REPORT_INTERVAL_MS)) {
        submitReport(header);
      }
    }
  }

  /** No host executes the heights of a certified checkpoint again, so their changes are synced. */
  private void submitReport(ResultHeader header) {
    if (chain.isUncertifiedCheckpoint(header.getHeight()) && chain.isSignable(header.getHeight())) {
      lastReportMs = context.getNowMs();
      changes.syncHeight(
          header,
          () ->
              context.outbox.getPayload().addCheckpointReports(Endorsements.createReport(header)));
    }
  }

  private HeightProof removeProof(Key key) {
    HeightProof proof = Objects.requireNonNull(proofs.remove(key)).proof();
    budget.releaseBytes(key.domain(), proof.getSerializedSize());
    return proof;
  }

  private void removeRequest(Key key) {
    requests.remove(key);
    budget.releaseRequest(key.domain());
  }
}
