package io.cordon.replica.transfer;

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
import java.util.ArrayList;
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
  private static final int MAX_WINDOW = 4;
  private static final int MIN_WINDOW = 2;

  /** Chunks beyond what keeps the receiver busy only delay its other messages. */
  private static final int TOTAL_WINDOW = 8;

  private static final long MIN_HEDGE_DELAY_MS = 50;
  private static final long MIN_REQUEST_TIMEOUT_MS = 1_000;

  /** {@link #TOTAL_WINDOW} chunks take half of this at {@link #MIN_CHUNKS_PER_PERIOD}. */
  private static final long MAX_REQUEST_TIMEOUT_MS = 8_000;

  private static final long REFUSAL_BACKOFF_MS = 20;
  private static final long NEVER_MS = Long.MIN_VALUE / 2;
  private static final int PROGRESS_PERIOD_TICKS = (int) (2_000 / ReplicaContext.TICK_MS);
  private static final int MIN_CHUNKS_PER_PERIOD = 4;

  /** The first chunks of 20 sources share the link, and take 21 s together at 4 Mbit/s. */
  private static final int MAX_STALLED_PERIODS = 15;

  /**
   * Correct sources keep a checkpoint for at least this time. Later only hostile ones may have it.
   */
  private static final long MAX_SLOW_DOWNLOAD_MS = 120_000;

  /** A source keeps the checkpoint for 5 s after a request, so this allows for a 2 s pause. */
  private static final long PIN_INTERVAL_MS = 2_000;

  private static final class Source {
    final int host;
    final Map<Integer, Long> requestTimesMs = new HashMap<>();

    /** When each request that has timed out was sent. Its reply may still be queued. */
    final Map<Integer, Long> expiredRequestTimesMs = new HashMap<>();

    int window = 1;
    int verifyingCount;
    int refusalCount;
    long latencyMs;
    long retryAtMs = NEVER_MS;
    long requestedAtMs = NEVER_MS;
    long pinnedAtMs = NEVER_MS;
    boolean corrupt;
    boolean lacksState;

    /**
     * Whether its last request was refused or timed out. It then cannot reserve one of the last
     * chunks.
     */
    boolean failing;

    Source(int host) {
      this.host = host;
    }

    /** A timeout below the latency would send requests faster than the link carries replies. */
    void expireRequests(long nowMs) {
      long timeoutMs =
          Math.clamp(MAX_WINDOW * latencyMs, MIN_REQUEST_TIMEOUT_MS, MAX_REQUEST_TIMEOUT_MS);
      for (Map.Entry<Integer, Long> request : new HashMap<>(requestTimesMs).entrySet()) {
        if (nowMs - request.getValue() > timeoutMs) {
          requestTimesMs.remove(request.getKey());
          expiredRequestTimesMs.put(request.getKey(), request.getValue());
          window = 1;
          failing = true;
        }
      }
    }

    /**
     * Returns when chunk {@code index} was last requested, or null if no reply is expected. An
     * earlier request may be lost, so it would overstate the latency.
     */
    @Nullable Long removeRequest(int index) {
      Long expiredTimeMs = expiredRequestTimesMs.remove(index);
      return requestTimesMs.remove(index) instanceof Long timeMs ? timeMs : expiredTimeMs;
    }
  }

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final StateImport target;
  private final Checkpoint checkpoint;
  private final Runnable onComplete;
  private final long downloadNumber;
  private final long startedAtMs;
  private final Map<Integer, Source> sources = new LinkedHashMap<>();

  /** When each missing chunk was last requested, oldest first. Empty until the count is known. */
  private final LinkedHashMap<Integer, Long> missingChunks = new LinkedHashMap<>();

  /** 0 until the first chunk. */
  private int chunkCount;

  private final Map<Integer, List<NodePosition>> positionsByIndex = new HashMap<>();
  private long expectedBytes;
  private int periodTicks;
  private int periodChunkCount;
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

    startedAtMs = context.getNowMs();
    downloadNumber = context.transferPacer.registerDownload();
    if (target.hasBase()) {
      addSubtreeChunk(List.of(NodePosition.ROOT));
    }
  }

  void addSource(int host) {
    if (!sources.containsKey(host)) {
      Source source = new Source(host);
      sources.put(host, source);
      requestChunks(source);
    }
  }

  void acceptReply(int host, ChunkReply reply) {
    Source source = sources.get(host);
    if (source == null
        || source.corrupt
        || !reply.getRequest().getStateRoot().equals(checkpoint.getStateRoot())) {
      return;
    }
    int requestedIndex = reply.getRequest().getIndex();
    Long requestedAtMs = source.removeRequest(requestedIndex);
    source.lacksState = reply.getStateMissing();
    if (reply.getChunk().isEmpty()) {
      source.window = 1;
      source.failing = true;
      source.refusalCount = Math.min(source.refusalCount + 1, 25);
      source.retryAtMs = context.getNowMs() + REFUSAL_BACKOFF_MS * source.refusalCount;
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
      // The limit keeps the hedge delay within MAX_REQUEST_TIMEOUT_MS.
      source.latencyMs = Math.min(context.getNowMs() - requestedAtMs, MAX_REQUEST_TIMEOUT_MS / 2);
      source.failing = false;
    }
    if (isMissing(index) && source.verifyingCount < 2 * MAX_WINDOW) {
      source.verifyingCount++;
      ByteString bytes = reply.getChunk();
      List<NodePosition> positions = positionsByIndex.get(index);
      context.environment.compute(
          () -> verifyChunk(index, positions, bytes),
          writer -> acceptChunk(source, index, bytes, writer));
    } else if (requestedAtMs != null) {
      requestChunks(source);
    }
  }

  void handleTick() {
    if (++periodTicks == PROGRESS_PERIOD_TICKS) {
      assessProgress();
      removeUnlistedSources();
    }
    long nowMs = context.getNowMs();
    // Sources take turns at a paced download, so that a silent one cannot take every request.
    List<Source> orderedSources = new ArrayList<>(sources.values());
    orderedSources.sort(Comparator.comparingLong(source -> source.requestedAtMs));
    for (Source source : orderedSources) {
      source.expireRequests(nowMs);
      requestChunks(source);
      if (!stopped && !source.corrupt && nowMs - source.pinnedAtMs >= PIN_INTERVAL_MS) {
        sendRequest(source, ChunkRequest.newBuilder().setPinOnly(true));
      }
    }
  }

  /**
   * Returns whether the sources need not keep the checkpoint, and no correct one seems to. A low
   * rate alone can be that of this host's link or of the sources' limits, which a new download
   * would have too.
   */
  boolean isAbandonedBySources() {
    return slow
        && !role.getGroup().getCheckpointsList().contains(checkpoint)
        && (stalledPeriodCount >= MAX_STALLED_PERIODS
            || context.getNowMs() - startedAtMs > MAX_SLOW_DOWNLOAD_MS
            || mayLackCorrectSource());
  }

  /** Returns whether a source says that it lacks the state, and at most f do not. */
  private boolean mayLackCorrectSource() {
    long remainingCount =
        sources.values().stream().filter(source -> !source.lacksState && !source.corrupt).count();
    return remainingCount <= context.clusterState.getRoster().getMaxFaulty()
        && sources.values().stream()
            .anyMatch(source -> source.lacksState && source.host != context.localHost);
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
  private Optional<Consumer<Source>> verifyChunk(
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

  private void writeChunk(Source source, StateChunk chunk) {
    if (chunkCount == 0) {
      chunkCount = chunk.getChunkCount();
      expectedBytes = (long) chunkCount * StateChunk.SPAN_BYTES;
      listMissingChunks();
    }
    missingChunks.remove(chunk.getIndex());
    target.addChunk(chunk, () -> requestChunks(source));
    if (missingChunks.isEmpty()) {
      completeDownload();
    }
  }

  private void writeSubtrees(Source source, int index, ObjectState part) {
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
      Source source, int index, ByteString bytes, Optional<Consumer<Source>> writer) {
    source.verifyingCount--;
    if (stopped) {
      return;
    }
    if (writer.isEmpty()) {
      rejectSource(source);
      return;
    }
    source.window = Math.clamp(TOTAL_WINDOW / Math.max(1, sources.size()), MIN_WINDOW, MAX_WINDOW);
    source.refusalCount = 0;
    if (isMissing(index)) {
      periodChunkCount++;
      receivedChunkCount++;
      context.transferPacer.recordChunk(Priority.getPriority(role), getPrecedence());
      context.metrics.transferredBytes.accept(bytes.size());
      writer.get().accept(source);
    }
    requestChunks(source);
  }

  private void rejectSource(Source source) {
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

  private void requestChunks(Source source) {
    long nowMs = context.getNowMs();
    Priority priority = Priority.getPriority(role);
    while (!stopped
        && !source.corrupt
        && nowMs >= source.retryAtMs
        && source.requestTimesMs.size() + source.verifyingCount < source.window
        && context.environment.getSnapshotStorage().isWritable()
        && target.isWritable()) {
      if (!hasCapacity(priority)) {
        paced = true;
        return;
      }
      int index = chunkCount > 0 ? selectChunk(source, nowMs) : selectFirstChunk(source);
      if (index < 0) {
        return;
      }
      source.requestTimesMs.put(index, nowMs);
      source.requestedAtMs = nowMs;
      periodRequestCount++;
      context.transferPacer.recordRequest(priority);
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
    if (chunkCount > 0) {
      return context.transferPacer.hasCapacity(priority, getPrecedence());
    }
    return !context.transferPacer.isOutranked(priority, getPrecedence())
        || sources.values().stream()
            .allMatch(source -> source.requestTimesMs.isEmpty() && source.verifyingCount == 0);
  }

  private void sendRequest(Source source, ChunkRequest.Builder request) {
    source.pinnedAtMs = context.getNowMs();
    request
        .setShard(role.getShard())
        .setHeight(checkpoint.getHeight())
        .setStateRoot(checkpoint.getStateRoot());
    context.outbox.sendTransfer(
        source.host, TransferMessage.newBuilder().addChunkRequests(request));
  }

  /** Each source is first asked for a different chunk, which it reduces modulo the count. */
  private int selectFirstChunk(Source source) {
    return sources.keySet().stream().toList().indexOf(source.host);
  }

  /** Returns the chunk to request from {@code source}, or -1 if all are recently requested. */
  private int selectChunk(Source source, long nowMs) {
    long hedgeDelayMs = Math.max(MIN_HEDGE_DELAY_MS, 2 * source.latencyMs);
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
