package io.cordon.replica.transfer;

import io.cordon.execution.ObjectState;
import io.cordon.protocol.Invariants;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.SnapshotManifest;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;
import io.cordon.replica.store.SnapshotStore;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Obtains the state that a copy executes from: its snapshot, the initial state, or a download. */
public final class BaseStateLoader {
  /** The first read of a state file yields only its size, if the source knows that. */
  private record FileRead(long stateBytes, Optional<ObjectState> state) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final ReplicaStore store;
  private final SnapshotStore snapshots;
  private final Checkpoint base;
  private final Consumer<ObjectState> onLoaded;
  private @Nullable StateDownload download;
  private Runnable onDurable = () -> {};
  private long fileBytes;
  private DataState dataState = DataState.UNLOADED;
  private boolean hasOtherCopy;

  public BaseStateLoader(
      ReplicaContext context,
      ReplicaRole role,
      ReplicaStore store,
      Consumer<ObjectState> onLoaded) {
    this.context = context;
    this.role = role;
    this.store = store;
    snapshots = store.snapshots;
    base = store.getBase();
    this.onLoaded = onLoaded;
  }

  /** Starts loading. With {@code hasOtherCopy}, a download also asks the local host. */
  public void startLoading(boolean hasOtherCopy) {
    this.hasOtherCopy = hasOtherCopy;
    if (snapshots.getManifest() instanceof SnapshotManifest manifest) {
      transitionTo(DataState.READING_SNAPSHOT);
      snapshots.loadState(
          manifest,
          state -> state.ifPresentOrElse(this::acceptLocal, () -> transitionTo(DataState.FAILED)));
    } else if (ObjectState.EMPTY.hasRoot(base.getStateRoot())) {
      acceptLocal(ObjectState.EMPTY);
    } else if (base.getHeight() == 0 || base.getRestored()) {
      transitionTo(DataState.READING_FILE);
      boolean sizeKnown = fileBytes > 0;
      context.environment.compute(() -> readFile(sizeKnown), this::acceptFileRead);
    } else {
      startDownload();
    }
  }

  /** Sets what runs when a downloaded state has become durable. */
  void setDurabilityListener(Runnable listener) {
    onDurable = listener;
  }

  public void addSources() {
    if (download != null) {
      role.listSourceHosts(context.localHost).forEach(download::addSource);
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
      download.stopDownload();
      download = null;
      transitionTo(DataState.FAILED);
    } else if (download != null) {
      download.handleTick();
    }
  }

  public void stopLoading() {
    transitionTo(DataState.CLOSED);
    if (download != null) {
      download.stopDownload();
    }
  }

  /** Returns false while the copy's state is on disk only. */
  public boolean isStarted() {
    return dataState != DataState.UNLOADED;
  }

  /** Returns the memory that the base state will need, as far as it is known. */
  public long getExpectedBytes() {
    return download != null ? download.getExpectedBytes() : getStoredBytes();
  }

  /** Returns the size of the snapshot, or else of the state file, or 0 if neither is known. */
  public long getStoredBytes() {
    return snapshots.getManifest() != null ? snapshots.getSnapshotBytes() : fileBytes;
  }

  /** Returns whether a read of the state file is running. It cannot be cancelled. */
  public boolean isReadingFile() {
    return dataState == DataState.READING_FILE;
  }

  /** Returns whether the base state is only in a state file, which is not being loaded. */
  public boolean hasUnreadFile() {
    return !isStarted() && fileBytes > 0;
  }

  public boolean isDownloadStalled() {
    return download != null && download.isStalled();
  }

  public boolean isDownloading() {
    return dataState == DataState.DOWNLOADING;
  }

  public DataState getState() {
    return dataState;
  }

  /** Returns whether the base state cannot be obtained. */
  public boolean hasFailed() {
    return dataState == DataState.FAILED || (download != null && download.isAbandonedBySources());
  }

  private void transitionTo(DataState next) {
    Invariants.checkInvariant(
        dataState.canTransitionTo(next),
        "the data of object %d cannot change from %s to %s",
        role.getObject(),
        dataState,
        next);
    dataState = next;
  }

  private FileRead readFile(boolean sizeKnown) {
    long stateBytes =
        sizeKnown ? 0 : context.initialStates.getStateBytes(role.getObject(), base.getStateRoot());
    return new FileRead(stateBytes, stateBytes > 0 ? Optional.empty() : loadInitialState());
  }

  /** With the size known, the host calls {@link #startLoading} again once the state fits. */
  private void acceptFileRead(FileRead read) {
    if (dataState == DataState.CLOSED) {
      return;
    }
    if (read.stateBytes() > 0) {
      fileBytes = read.stateBytes();
      transitionTo(DataState.UNLOADED);
    } else if (read.state().isPresent()) {
      importState(read.state().orElseThrow());
    } else {
      fileBytes = 0;
      startDownload();
    }
  }

  private Optional<ObjectState> loadInitialState() {
    if (base.getRestored()) {
      return context.initialStates.loadRestoredState(role.getObject(), base.getStateRoot());
    }
    return context
        .initialStates
        .loadState(role.getObject())
        .filter(state -> state.hasRoot(base.getStateRoot()));
  }

  /** Operators can remove or replace a state file, so no replay may depend on it. */
  private void importState(ObjectState state) {
    transitionTo(DataState.PERSISTING);
    snapshots.importState(base, state, () -> acceptLocal(state));
  }

  private void acceptLocal(ObjectState state) {
    if (dataState != DataState.CLOSED) {
      transitionTo(DataState.LOADED);
      onLoaded.accept(state);
    }
  }

  private void startDownload() {
    if (dataState != DataState.CLOSED) {
      transitionTo(DataState.DOWNLOADING);
      download = new StateDownload(context, role, snapshots, base, this::acceptDownloaded);
      addSources();
    }
  }

  private void acceptDownloaded(ObjectState state) {
    download = null;
    transitionTo(DataState.PERSISTING);
    if (store.maySign()) {
      // No join delays this id's first signature until the state is durable.
      snapshots.commitSnapshot(
          base, /* header= */ null, state.getChunkCount(), () -> acceptLocal(state));
      return;
    }
    snapshots.commitSnapshot(
        base,
        /* header= */ null,
        state.getChunkCount(),
        () -> {
          if (dataState != DataState.CLOSED) {
            transitionTo(DataState.LOADED);
            onDurable.run();
          }
        });
    onLoaded.accept(state);
  }
}
