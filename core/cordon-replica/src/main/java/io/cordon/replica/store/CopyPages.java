package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.StoredStates;
import io.cordon.pages.FilePageStore;
import java.util.Collection;
import java.util.function.Consumer;

/** One copy's page store. It stays open when the copy is opened again for a replay. */
final class CopyPages {
  final int shard;
  final CopyScrub scrub;
  final FilePageStore store;
  final StoredStates states;
  private final HostPages host;
  private int queuedWriteCount;

  /** The height of the snapshot, or -1. */
  long snapshotHeight = -1;

  /** The last version can then be a damaged base, which the import repairs. */
  boolean importing;

  CopyPages(HostPages host, int shard, FilePageStore store, StoredStates states, long nowMs) {
    this.host = host;
    this.shard = shard;
    this.store = store;
    this.states = states;
    scrub = new CopyScrub(this, nowMs);
  }

  long getFailedReadCount() {
    return store.getFailedReadCount() + states.getFailedReadCount();
  }

  /** Runs {@code task} after the host's earlier writes. */
  <T> void queueWrite(DiskQueue.Task<T> task, Consumer<T> onSuccess, Runnable onFailure) {
    queuedWriteCount++;
    host.writeQueue.addTask(
        task,
        result -> {
          queuedWriteCount--;
          onSuccess.accept(result);
        },
        error -> {
          queuedWriteCount--;
          host.reportError(error);
          onFailure.run();
        });
  }

  /** Deletes the other versions, unless a write is queued, whose version the caller cannot know. */
  void retainVersions(Collection<ByteString> roots) {
    if (queuedWriteCount == 0) {
      store.listRoots().stream()
          .filter(root -> !roots.contains(root))
          .forEach(store::deleteVersion);
    }
  }
}
