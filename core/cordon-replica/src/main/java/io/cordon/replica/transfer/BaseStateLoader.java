package io.cordon.replica.transfer;

import com.google.protobuf.ByteString;
import io.cordon.execution.ChunkReader;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.SnapshotManifest;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;
import io.cordon.replica.store.SnapshotStore;
import io.cordon.replica.store.StateImport;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains the state that a copy executes from: its snapshot, a state file, or a download. */
public final class BaseStateLoader {
  private static final Logger LOG = LoggerFactory.getLogger(BaseStateLoader.class);
  private static final long RETRY_DELAY_MS = 1_000;
  private static final int MAX_RETRY_DELAY_FACTOR = 10;
  private static final long REOPENING_DELAY_MS = 5_000;

  /** For this long, the child of a split asks only its own host, whose copy may be behind. */
  private static final long LOCAL_PARENT_TIMEOUT_MS = 2_000;

  private static final long FILE_CHECK_INTERVAL_MS = 10_000;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final SnapshotStore snapshots;
  private final Checkpoint base;
  private final Consumer<ObjectState> onLoaded;
  private @Nullable StateImport stateImport;
  private @Nullable StateDownload download;
  private Runnable onFileSize = () -> {};
  private long importBytes;
  private DataState dataState = DataState.PENDING;
  private boolean hasOtherCopy;
  private int retryCount;
  private long nextFileCheckMs;
  private long firstRemoteRequestMs = Long.MIN_VALUE;
  private long reopeningDueMs = Long.MAX_VALUE;

  public BaseStateLoader(
      ReplicaContext context,
      ReplicaRole role,
      ReplicaStore store,
      Consumer<ObjectState> onLoaded) {
    this.context = context;
    this.role = role;
    snapshots = store.snapshots;
    base = store.getBase();
    this.onLoaded = onLoaded;
  }

  /**
   * Starts loading. With {@code hasOtherCopy}, a download also asks the local host. {@code
   * onFileSize} can stop the import of a state file that does not fit.
   */
  public void startLoading(boolean hasOtherCopy, Runnable onFileSize) {
    this.hasOtherCopy = hasOtherCopy;
    this.onFileSize = onFileSize;
    if (hasLocalParent()) {
      firstRemoteRequestMs = context.getNowMs() + LOCAL_PARENT_TIMEOUT_MS;
      context.environment.schedule(LOCAL_PARENT_TIMEOUT_MS, this::addSources);
    }
    selectSource();
  }

  /** Returns whether the base state is that of a split, and the host has a copy that shares it. */
  public boolean hasLocalParent() {
    return hasOtherCopy && base.hasParentShard();
  }

  private void selectSource() {
    if (!snapshots.hasPages()) {
      handleUnreadableSnapshot();
    } else if (snapshots.isChunked()) {
      importChunk(startImport(DataState.IMPORTING), this::readSnapshotChunk, /* index= */ 0);
    } else if (ObjectState.EMPTY.hasRoot(base.getStateRoot())) {
      acceptState(snapshots.openEmptyState());
    } else if (snapshots.getManifest() != null) {
      transitionTo(DataState.OPENING);
      snapshots.openState(base.getStateRoot(), this::acceptState, this::handleUnreadableSnapshot);
    } else if (mayHaveStateFile()) {
      ChunkReader file = context.initialStates.openState(role.getShard());
      importChunk(startImport(DataState.IMPORTING), _ -> file, /* index= */ 0);
    } else {
      startDownload();
    }
  }

  public void addSources() {
    if (download != null) {
      if (context.getNowMs() >= firstRemoteRequestMs) {
        role.listSourceHosts(context.localHost).forEach(download::addSource);
      }
      if (hasOtherCopy) {
        download.addSource(context.localHost);
      }
    }
  }

  public void acceptReply(int host, ChunkReply reply) {
    if (download != null) {
      download.acceptReply(host, reply);
    }
  }

  public void handleTick() {
    if (download != null && role.hasEnded()) {
      abortLoading(DataState.FAILED);
    } else if (download != null) {
      download.handleTick();
      if (download.isStalled() && mayHaveStateFile() && context.getNowMs() >= nextFileCheckMs) {
        checkStateFile();
      }
    }
  }

  private boolean mayHaveStateFile() {
    return base.getHeight() == 0 || base.getRestored();
  }

  /** The file can have been missing or incomplete on every host, so that no peer has the state. */
  private void checkStateFile() {
    nextFileCheckMs = context.getNowMs() + FILE_CHECK_INTERVAL_MS;
    int shard = role.getShard();
    context.importQueue.addJob(
        shard,
        () -> context.initialStates.hasState(shard, base.getStateRoot()),
        hasState -> {
          if (hasState && isDownloadStalled()) {
            abortLoading(DataState.PENDING);
            selectSource();
          }
        });
  }

  public void stopLoading() {
    abortLoading(DataState.CLOSED);
  }

  /** Returns the size of the state that is being imported, as far as it is known. */
  public long getExpectedBytes() {
    return download != null ? download.getExpectedBytes() : importBytes;
  }

  /** Returns whether the base state is being copied from a state file. */
  public boolean isReadingFile() {
    return dataState == DataState.IMPORTING && !snapshots.isChunked();
  }

  /** Returns whether the disk has failed even an import that used no base. */
  public boolean failsRepeatedly() {
    return retryCount > 1 && dataState != DataState.LOADED;
  }

  /** Returns the number of chunks that the current download has received. */
  public long getReceivedChunkCount() {
    return download == null ? 0 : download.getReceivedChunkCount();
  }

  public boolean isDownloadStalled() {
    return download != null && download.isStalled();
  }

  public boolean isDownloading() {
    return dataState == DataState.DOWNLOADING;
  }

  /** Returns whether the base state cannot be obtained. */
  public boolean hasFailed() {
    return dataState == DataState.FAILED || (download != null && download.isAbandonedBySources());
  }

  /** Returns whether the snapshot could not be opened, and the error may have ended since. */
  public boolean isReopeningDue() {
    return context.getNowMs() >= reopeningDueMs;
  }

  private void handleUnreadableSnapshot() {
    reopeningDueMs = context.getNowMs() + REOPENING_DELAY_MS;
    abortLoading(DataState.FAILED);
  }

  private void transitionTo(DataState next) {
    Invariants.checkInvariant(
        dataState.canTransitionTo(next),
        "the data of shard %d cannot change from %s to %s",
        role.getShard(),
        dataState,
        next);
    dataState = next;
  }

  private void abortLoading(DataState next) {
    if (dataState != DataState.CLOSED) {
      cancelImport();
      transitionTo(next);
    }
  }

  private void cancelImport() {
    if (download != null) {
      download.stopDownload();
      download = null;
    }
    if (stateImport != null) {
      stateImport.cancelImport();
      stateImport = null;
    }
    importBytes = 0;
  }

  private StateImport startImport(DataState next) {
    cancelImport();
    transitionTo(next);
    stateImport =
        snapshots.startImport(
            base,
            /* mayUseBase= */ next == DataState.DOWNLOADING && retryCount == 0,
            this::scheduleRetry);
    return stateImport;
  }

  /** A full disk can have space again later. The cause can also be a base with unknown damage. */
  private void scheduleRetry() {
    retryCount++;
    abortLoading(DataState.PENDING);
    context.environment.schedule(
        RETRY_DELAY_MS * Math.min(retryCount, MAX_RETRY_DELAY_FACTOR),
        () -> {
          if (dataState == DataState.PENDING) {
            selectSource();
          }
        });
  }

  private ChunkReader readSnapshotChunk(int index) {
    ByteString chunk = snapshots.readChunk(index);
    return () -> chunk;
  }

  private void importChunk(StateImport target, IntFunction<ChunkReader> readers, int index) {
    ChunkReader reader = readers.apply(index);
    context.importQueue.addJob(
        role.getShard(),
        () -> readChunk(reader, index),
        chunk -> {
          if (dataState == DataState.IMPORTING) {
            chunk.ifPresentOrElse(
                verified -> acceptChunk(target, readers, verified), this::handleInvalidChunk);
          }
        });
  }

  private Optional<StateChunk> readChunk(ChunkReader reader, int index) {
    try {
      return Optional.of(
          StateChunk.verifyChunk(base.getStateRoot(), index, reader.readNextChunk()));
    } catch (IOException | InvalidMessageException e) {
      LOG.atWarn()
          .addKeyValue("shard", role.getShard())
          .addKeyValue("reason", e.toString())
          .log("no valid initial state file; fetching the state from peers");
      return Optional.empty();
    }
  }

  private void acceptChunk(StateImport target, IntFunction<ChunkReader> readers, StateChunk chunk) {
    importBytes = (long) chunk.getChunkCount() * StateChunk.SPAN_BYTES;
    int nextIndex = chunk.getIndex() + 1;
    target.addChunk(
        chunk,
        nextIndex < chunk.getChunkCount()
            ? () -> importChunk(target, readers, nextIndex)
            : () -> commitImport(target));
    if (chunk.getIndex() == 0) {
      onFileSize.run();
    }
  }

  /** An id that has used a snapshot must not continue with another installation of state. */
  private void handleInvalidChunk() {
    if (snapshots.isChunked()) {
      abortLoading(DataState.FAILED);
    } else {
      startDownload();
    }
  }

  private void startDownload() {
    StateImport target = startImport(DataState.DOWNLOADING);
    nextFileCheckMs = context.getNowMs() + FILE_CHECK_INTERVAL_MS;
    download = new StateDownload(context, role, target, base, () -> commitImport(target));
    addSources();
  }

  /** Operators can remove a state file and peers a checkpoint, so no replay may depend on them. */
  private void commitImport(StateImport target) {
    importBytes = getExpectedBytes();
    download = null;
    transitionTo(DataState.PERSISTING);
    target.commitState(
        state -> snapshots.commitSnapshot(base, findBaseHeader(), () -> acceptState(state)));
  }

  private @Nullable ResultHeader findBaseHeader() {
    return snapshots.getManifest() instanceof SnapshotManifest manifest && manifest.hasHeader()
        ? manifest.getHeader()
        : null;
  }

  private void acceptState(ObjectState state) {
    if (dataState != DataState.CLOSED) {
      stateImport = null;
      transitionTo(DataState.LOADED);
      onLoaded.accept(state);
    }
  }
}
