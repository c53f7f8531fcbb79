package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.StoredStates;
import io.cordon.pages.FilePageStore;
import java.util.Collection;
import java.util.function.Consumer;

/** One copy's page store. It stays open when the copy is opened again for a replay. */
final class CopyPages {
  final FilePageStore store;
  final StoredStates states;
  private final HostPages host;
  private int queuedWriteCount;

  CopyPages(HostPages host, FilePageStore store, StoredStates states) {
    this.host = host;
    this.store = store;
    this.states = states;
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
