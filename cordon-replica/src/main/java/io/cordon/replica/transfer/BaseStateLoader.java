package io.cordon.replica.transfer;

import io.cordon.execution.ObjectState;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.SnapshotManifest;
import io.cordon.replica.store.ReplicaRole;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Obtains the state that a copy executes from: its snapshot, the initial state, or a download. */
public final class BaseStateLoader {
  /** The first read of a state file yields only its size, if the source knows that. */
  private record FileRead(long stateBytes, Optional<ObjectState> state) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final SnapshotStore snapshots;
  private final Checkpoint base;
  private final Consumer<ObjectState> onLoaded;
  private @Nullable StateDownload download;
  private Runnable onDurable = () -> {};
  private long fileBytes;
  private boolean readingFile;
  private boolean started;
  private boolean localSource;
  private boolean recoverable;
  private boolean damaged;
  private boolean stopped;

  public BaseStateLoader(
      ReplicaContext context,
      ReplicaRole role,
      SnapshotStore snapshots,
      Checkpoint base,
      Consumer<ObjectState> onLoaded) {
    this.context = context;
    this.role = role;
    this.snapshots = snapshots;
    this.base = base;
    this.onLoaded = onLoaded;
  }

  /** Starts loading. With {@code hasOtherCopy}, a download also asks the local host. */
  public void startLoading(boolean hasOtherCopy) {
    started = true;
    localSource = hasOtherCopy;
    if (snapshots.getManifest() instanceof SnapshotManifest manifest) {
      snapshots.loadState(
          manifest, state -> state.ifPresentOrElse(this::acceptLocal, () -> damaged = true));
    } else if (ObjectState.EMPTY.hasRoot(base.getStateRoot())) {
      acceptLocal(ObjectState.EMPTY);
    } else if (base.getHeight() == 0 || base.getRestored()) {
      readingFile = true;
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
      if (localSource) {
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
    if (download != null && (role.isRetired() || role.isResigned())) {
      download.stopDownload();
      download = null;
      damaged = true;
    } else if (download != null) {
      download.handleTick();
    }
  }

  public void stopLoading() {
    stopped = true;
    if (download != null) {
      download.stopDownload();
    }
  }

  /** Returns false while the copy's state is on disk only. */
  public boolean isStarted() {
    return started;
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
    return readingFile;
  }

  /** Returns whether the base state is only in a state file, which is not being loaded. */
  public boolean hasUnreadFile() {
    return !started && fileBytes > 0;
  }

  public boolean isDownloadStalled() {
    return download != null && download.isStalled();
  }

  public boolean isDownloading() {
    return download != null;
  }

  /** Returns whether the base state is loaded and would be loaded again after a crash. */
  boolean isRecoverable() {
    return recoverable;
  }

  /** Returns whether the base state cannot be obtained. */
  public boolean hasFailed() {
    return damaged || (download != null && download.isAbandonedBySources());
  }

  private FileRead readFile(boolean sizeKnown) {
    long stateBytes =
        sizeKnown ? 0 : context.initialStates.getStateBytes(role.getObject(), base.getStateRoot());
    return new FileRead(stateBytes, stateBytes > 0 ? Optional.empty() : loadInitialState());
  }

  /** With the size known, the host calls {@link #startLoading} again once the state fits. */
  private void acceptFileRead(FileRead read) {
    readingFile = false;
    if (read.stateBytes() > 0) {
      fileBytes = read.stateBytes();
      started = false;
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
    snapshots.importState(base, state, () -> acceptLocal(state));
  }

  private void acceptLocal(ObjectState state) {
    if (!stopped) {
      recoverable = true;
      onLoaded.accept(state);
    }
  }

  private void startDownload() {
    if (!stopped) {
      download = new StateDownload(context, role, snapshots, base, this::acceptDownloaded);
      addSources();
    }
  }

  private void acceptDownloaded(ObjectState state) {
    download = null;
    if (role.getRecord().getMaySign()) {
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
          recoverable = true;
          onDurable.run();
        });
    onLoaded.accept(state);
  }
}
