package io.cordon.replica.transfer;

import static io.cordon.replica.transfer.ChunkSource.MAX_WINDOW;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.TransferPacer;
import io.cordon.replica.host.TransferPacer.Priority;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.StateImport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the chunks of one checkpoint from all sources at once, and stores them as they arrive.
 *
 * <p>A source gets its next request when it answers, so fast sources supply most chunks. An idle
 * source repeats the oldest open request of another, so one that stalls or sends slowly delays the
 * end by one hedge delay. A source that sends an invalid chunk, or another than the requested one,
 * is not asked again.
 *
 * <p>If the import has a base, each chunk is a list of the subtrees that differ from it. The first
 * is the root, and each reply reveals further ones.
 */
final class StateDownload {
  private static final int MIN_WINDOW = 2;

  /** Chunks beyond what keeps the receiver busy only delay its other messages. */
  private static final int TOTAL_WINDOW = 8;

  private static final long MIN_HEDGE_DELAY_MS = 50;

  /** A source that does not answer takes a paced download's window for this long. */
  private static final long MIN_OPEN_REQUEST_MS = 250;

  private static final long NEVER_MS = Long.MIN_VALUE / 2;
  private static final int PROGRESS_PERIOD_TICKS = (int) (2_000 / ReplicaContext.TICK_MS);
  private static final int MIN_CHUNKS_PER_PERIOD = 4;

  /** The first chunks of 20 sources share the link, and take 21 s together at 4 Mbit/s. */
  private static final int MAX_STALLED_PERIODS = 15;

  /** A source that has answered nothing for this long is not known to have the checkpoint. */
  private static final long MAX_SILENCE_MS = 120_000;

  /** A source keeps the checkpoint for 5 s after a request, so this allows for a 2 s pause. */
  private static final long PIN_INTERVAL_MS = 2_000;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final StateImport target;
  private final Checkpoint checkpoint;
  private final Runnable onComplete;
  private final long downloadNumber;
  private final Map<Integer, ChunkSource> sources = new LinkedHashMap<>();

  /** When each missing chunk was last requested, oldest first. Empty until the count is known. */
  private final LinkedHashMap<Integer, Long> missingChunks = new LinkedHashMap<>();

  /** 0 until the first chunk. */
  private int chunkCount;

  private final Map<Integer, List<NodePosition>> positionsByIndex = new HashMap<>();
  private long expectedBytes;
  private int periodTicks;
  private int periodChunkCount;
  private int previousPeriodChunkCount;
  private long chunkCountAtPeriodStart;
  private long receivedChunkCount;
  private int periodRequestCount;

  /** Whether the pacer has refused a request since {@link #periodTicks} was 0. */
  private boolean paced;

  private boolean slow;
  private int stalledPeriodCount;
  private boolean stopped;

  StateDownload(
      ReplicaContext context,
      ReplicaRole role,
      StateImport target,
      Checkpoint checkpoint,
      Runnable onComplete) {
    this.context = context;
    this.role = role;
    this.target = target;
    this.checkpoint = checkpoint;
    this.onComplete = onComplete;
    downloadNumber = context.transferPacer.registerDownload();
    if (target.hasBase()) {
      addSubtreeChunk(List.of(NodePosition.ROOT));
    }
  }

  void addSource(int host) {
    if (!sources.containsKey(host)) {
      ChunkSource source = new ChunkSource(host, context.getNowMs());
      sources.put(host, source);
      requestChunks(source);
    }
  }

  void acceptReply(int host, ChunkReply reply) {
    ChunkSource source = sources.get(host);
    if (source == null
        || source.corrupt
        || !reply.getRequest().getStateRoot().equals(checkpoint.getStateRoot())) {
      return;
    }
    int requestedIndex = reply.getRequest().getIndex();
    source.lacksState = reply.getStateMissing();
    source.answeredAtMs = context.getNowMs();
    if (reply.getRequest().getPinOnly()) {
      source.recordPinReply(requestedIndex, context.getNowMs());
      return;
    }
    Long requestedAtMs = source.removeRequest(requestedIndex);
    if (requestedAtMs != null && host != context.localHost) {
      context.transferPacer.recordReply(Priority.getPriority(role), reply.getChunk().size());
    }
    if (reply.getChunk().isEmpty()) {
      source.recordRefusal(context.getNowMs());
      if (requestedAtMs != null && missingChunks.containsKey(requestedIndex)) {
        missingChunks.putFirst(requestedIndex, NEVER_MS);
      }
      return;
    }
    int index = reply.getIndex();
    if (chunkCount > 0 && index != requestedIndex % chunkCount) {
      rejectSource(source);
      return;
    }
    if (requestedAtMs != null) {
      source.recordReply(context.getNowMs() - requestedAtMs);
    }
    if (isMissing(index) && source.verifyingCount < 2 * MAX_WINDOW) {
      source.verifyingCount++;
      ByteString bytes = reply.getChunk();
      List<NodePosition> positions = positionsByIndex.get(index);
      context.environment.compute(
          () -> verifyChunk(index, positions, bytes),
          writer -> acceptChunk(source, index, bytes, writer));
    } else if (requestedAtMs != null) {
      continueAfterReply(source);
    }
  }

  void handleTick() {
    if (++periodTicks == PROGRESS_PERIOD_TICKS) {
      previousPeriodChunkCount = (int) (receivedChunkCount - chunkCountAtPeriodStart);
      chunkCountAtPeriodStart = receivedChunkCount;
      assessProgress();
      removeUnlistedSources();
    }
    long nowMs = context.getNowMs();
    sources.values().forEach(source -> source.expireRequests(nowMs));
    requestFromAllSources();
    for (ChunkSource source : sources.values()) {
      if (!stopped && !source.corrupt && nowMs - source.pinnedAtMs >= PIN_INTERVAL_MS) {
        sendRequest(
            source,
            ChunkRequest.newBuilder().setPinOnly(true).setIndex(source.createPinSequence()));
      }
    }
  }

  /**
   * Returns whether the sources need not keep the checkpoint, and no correct one seems to. A low
   * rate alone can be that of this host's link or of the sources' limits, which a new download
   * would have too.
   */
  boolean isAbandonedBySources() {
    if (role.getGroup().getCheckpointsList().contains(checkpoint)) {
      return false;
    }
    long holderCount = sources.values().stream().filter(s -> !s.corrupt && mayHaveState(s)).count();
    int maxHolderCount = slow ? context.clusterState.getRoster().getMaxFaulty() : 0;
    return stalledPeriodCount >= MAX_STALLED_PERIODS
        || (holderCount <= maxHolderCount
            && sources.values().stream()
                .anyMatch(source -> !mayHaveState(source) && source.host != context.localHost));
  }

  private boolean mayHaveState(ChunkSource source) {
    return !source.lacksState && context.getNowMs() - source.answeredAtMs <= MAX_SILENCE_MS;
  }

  /** Returns about the size of the state, or 0 until the first chunk. */
  long getExpectedBytes() {
    return expectedBytes;
  }

  long getReceivedChunkCount() {
    return receivedChunkCount;
  }

  /** Returns whether no chunk has arrived since the start of the last complete period. */
  boolean isStalled() {
    return stalledPeriodCount > 0 && periodChunkCount == 0;
  }

  void stopDownload() {
    stopped = true;
  }

  /** A period in which this host paced its requests lasts until every source has had its turns. */
  private void assessProgress() {
    if (!paced || periodRequestCount >= 2 * MIN_CHUNKS_PER_PERIOD * sources.size()) {
      slow = periodChunkCount < MIN_CHUNKS_PER_PERIOD;
      if (slow) {
        target.requestSave();
      }
      stalledPeriodCount = periodChunkCount == 0 ? stalledPeriodCount + 1 : 0;
      periodChunkCount = 0;
      periodRequestCount = 0;
    }
    periodTicks = 0;
    paced = false;
  }

  /** Otherwise a domain could add one source after another with its offers. */
  private void removeUnlistedSources() {
    List<Integer> listedHosts = role.listSourceHosts(context.localHost);
    sources
        .values()
        .removeIf(
            source ->
                source.failing
                    && !source.corrupt
                    && source.host != context.localHost
                    && !listedHosts.contains(source.host));
  }

  /** Returns what passes a valid chunk to the import, on the event loop. */
  private Optional<Consumer<ChunkSource>> verifyChunk(
      int index, @Nullable List<NodePosition> positions, ByteString bytes) {
    try {
      if (positions == null) {
        StateChunk chunk = StateChunk.verifyChunk(checkpoint.getStateRoot(), index, bytes);
        return Optional.of(source -> writeChunk(source, chunk));
      }
      ObjectState part = ObjectState.decodeProof(checkpoint.getStateRoot(), bytes);
      return positions.stream().allMatch(part::hasSubtree)
          ? Optional.of(source -> writeSubtrees(source, index, part))
          : Optional.empty();
    } catch (InvalidMessageException e) {
      return Optional.empty();
    }
  }

  private void writeChunk(ChunkSource source, StateChunk chunk) {
    if (chunkCount == 0) {
      chunkCount = chunk.getChunkCount();
      expectedBytes = (long) chunkCount * StateChunk.SPAN_BYTES;
      listMissingChunks();
    }
    missingChunks.remove(chunk.getIndex());
    target.addChunk(chunk, () -> continueAfterReply(source));
    if (missingChunks.isEmpty()) {
      completeDownload();
    }
  }

  private void writeSubtrees(ChunkSource source, int index, ObjectState part) {
    expectedBytes = part.getByteCount();
    missingChunks.remove(index);
    positionsByIndex.remove(index);
    target.addSubtrees(
        part,
        Math.max(1, TOTAL_WINDOW - missingChunks.size()),
        parts -> {
          parts.reversed().forEach(this::addSubtreeChunk);
          if (missingChunks.isEmpty() && !target.hasQueuedParts()) {
            completeDownload();
          }
          // The source that has just answered comes first, so that a silent one delays no level.
          requestChunks(source);
          List.copyOf(sources.values()).forEach(this::requestChunks);
        });
  }

  private void addSubtreeChunk(List<NodePosition> positions) {
    positionsByIndex.put(chunkCount, positions);
    missingChunks.putFirst(chunkCount++, NEVER_MS);
  }

  private void completeDownload() {
    stopped = true;
    context.transferPacer.recordCompletion();
    onComplete.run();
  }

  private boolean isMissing(int index) {
    return chunkCount == 0 || missingChunks.containsKey(index);
  }

  private void acceptChunk(
      ChunkSource source, int index, ByteString bytes, Optional<Consumer<ChunkSource>> writer) {
    source.verifyingCount--;
    if (stopped) {
      return;
    }
    if (writer.isEmpty()) {
      rejectSource(source);
      return;
    }
    source.recordValidChunk(
        Math.clamp(TOTAL_WINDOW / Math.max(1, sources.size()), MIN_WINDOW, MAX_WINDOW));
    if (isMissing(index)) {
      periodChunkCount++;
      receivedChunkCount++;
      context.transferPacer.recordChunk(Priority.getPriority(role), getPrecedence());
      context.metrics.transferredBytes.accept(bytes.size());
      writer.get().accept(source);
    }
    continueAfterReply(source);
  }

  private void rejectSource(ChunkSource source) {
    source.corrupt = true;
    context.metrics.rejectedItems.accept(1);
  }

  /** The first requests were for the lowest indexes, so those come last. */
  private void listMissingChunks() {
    Set<Integer> requestedIndexes = new HashSet<>();
    sources.values().forEach(source -> requestedIndexes.addAll(source.requestTimesMs.keySet()));
    for (int index = 0; index < chunkCount; index++) {
      if (requestedIndexes.contains(index)) {
        missingChunks.putLast(index, context.getNowMs());
      } else {
        missingChunks.putFirst(index, NEVER_MS);
      }
    }
  }

  /** A source keeps the checkpoint only while it serves chunks, so a paced download uses all. */
  private void continueAfterReply(ChunkSource source) {
    if (Priority.getPriority(role).fillsVacancy()) {
      requestChunks(source);
    } else {
      requestFromAllSources();
    }
  }

  /** Sources take turns at a paced download, so that a silent one cannot take every request. */
  private void requestFromAllSources() {
    sources.values().stream()
        .sorted(Comparator.comparingLong(source -> source.requestedAtMs))
        .toList()
        .forEach(this::requestChunks);
  }

  private void requestChunks(ChunkSource source) {
    long nowMs = context.getNowMs();
    Priority priority = Priority.getPriority(role);
    while (!stopped
        && source.canTakeRequest(nowMs)
        && context.environment.getSnapshotStorage().isWritable()
        && target.isWritable()) {
      // After a split, the local source has the state, and only a few pages differ.
      boolean isLocal = source.host == context.localHost;
      if (!isLocal && !hasCapacity(priority)) {
        paced = true;
        return;
      }
      if (!isLocal && !priority.fillsVacancy() && isWindowFull(nowMs)) {
        return;
      }
      int index = chunkCount > 0 ? selectChunk(source, nowMs) : selectFirstChunk(source);
      if (index < 0) {
        return;
      }
      source.requestTimesMs.put(index, nowMs);
      source.requestedAtMs = nowMs;
      periodRequestCount++;
      if (!isLocal) {
        context.transferPacer.recordRequest(priority);
      }
      sendRequest(
          source,
          ChunkRequest.newBuilder()
              .setIndex(index)
              .addAllPositions(
                  positionsByIndex.getOrDefault(index, List.of()).stream()
                      .map(NodePosition::encodePosition)
                      .toList()));
    }
  }

  /** Until the size is known, a download that is behind another asks one source at a time. */
  private boolean hasCapacity(Priority priority) {
    if (chunkCount == 0 && context.transferPacer.isOutranked(priority, getPrecedence())) {
      return sources.values().stream()
          .allMatch(source -> source.requestTimesMs.isEmpty() && source.verifyingCount == 0);
    }
    return (chunkCount == 0 && priority.fillsVacancy())
        || context.transferPacer.hasCapacity(priority, getPrecedence());
  }

  /** Keeps what the link carried in half a second in flight, so batches wait behind few chunks. */
  private boolean isWindowFull(long nowMs) {
    long openSinceMs = nowMs - getOpenRequestMs();
    long openCount =
        sources.values().stream()
            .filter(source -> source.host != context.localHost)
            .mapToLong(source -> source.countRequestsSince(openSinceMs))
            .sum();
    long recentCount =
        Math.max(previousPeriodChunkCount, receivedChunkCount - chunkCountAtPeriodStart);
    return openCount >= MIN_WINDOW + recentCount / 4;
  }

  /** Follows the fastest source, whose latency no hostile one can raise. */
  private long getOpenRequestMs() {
    long minLatencyMs =
        sources.values().stream()
            .filter(
                source ->
                    source.latencyMs > 0 && source.host != context.localHost && !source.corrupt)
            .mapToLong(source -> source.latencyMs)
            .min()
            .orElse(0);
    return Math.max(MIN_OPEN_REQUEST_MS, MAX_WINDOW * minLatencyMs);
  }

  private void sendRequest(ChunkSource source, ChunkRequest.Builder request) {
    source.pinnedAtMs = context.getNowMs();
    request
        .setShard(role.getShard())
        .setHeight(checkpoint.getHeight())
        .setStateRoot(checkpoint.getStateRoot());
    context.outbox.sendTransfer(
        source.host, TransferMessage.newBuilder().addChunkRequests(request));
  }

  /** Each source is first asked for a different chunk, which it reduces modulo the count. */
  private int selectFirstChunk(ChunkSource source) {
    return sources.keySet().stream().toList().indexOf(source.host);
  }

  /** Returns the chunk to request from {@code source}, or -1 if all are recently requested. */
  private int selectChunk(ChunkSource source, long nowMs) {
    long hedgeDelayMs = Math.max(MIN_HEDGE_DELAY_MS, 2 * source.latencyMs);
    if (!Priority.getPriority(role).fillsVacancy()) {
      hedgeDelayMs = Math.max(hedgeDelayMs, getOpenRequestMs());
    }
    for (Map.Entry<Integer, Long> missing : missingChunks.entrySet()) {
      int index = missing.getKey();
      if (nowMs - missing.getValue() < hedgeDelayMs) {
        return -1;
      }
      if (!source.requestTimesMs.containsKey(index)) {
        if (!source.failing || missingChunks.size() > 2 * TOTAL_WINDOW) {
          missingChunks.putLast(index, nowMs);
        }
        return index;
      }
    }
    return -1;
  }

  private long getPrecedence() {
    // Downloads that preempt each other are often cancelled unfinished.
    boolean advanced = chunkCount > 0 && 4 * missingChunks.size() < 3 * chunkCount;
    return TransferPacer.computePrecedence(role, downloadNumber, advanced);
  }
}
