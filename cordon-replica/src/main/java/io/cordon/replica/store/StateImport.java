package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.execution.StateImporter;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a copy's base state from verified parts, of which it holds only a few in memory. */
public final class StateImport {
  private static final int MAX_QUEUED_PARTS = 16;

  private final CopyPages pages;
  private final ByteString root;
  private final Runnable onFailure;

  /** Only tasks of the write queue use it. */
  private @Nullable StateImporter importer;

  private int queuedPartCount;
  private volatile boolean ended;

  StateImport(CopyPages pages, ByteString root, Runnable onFailure) {
    this.pages = pages;
    this.root = root;
    this.onFailure = onFailure;
  }

  /** Returns false while the disk is behind. */
  public boolean isWritable() {
    return queuedPartCount < MAX_QUEUED_PARTS;
  }

  public void addChunk(StateChunk chunk, Runnable onWritten) {
    queuedPartCount++;
    queueStep(
        () -> {
          getImporter().addChunk(chunk);
          return chunk;
        },
        _ -> {
          queuedPartCount--;
          onWritten.run();
        });
  }

  /** Follows the last part. */
  public void commitState(Consumer<ObjectState> onDurable) {
    queueStep(
        () -> getImporter().commitState(),
        state -> {
          ended = true;
          onDurable.accept(state);
        });
  }

  /** Frees the space of an unfinished import. No callback runs afterwards. */
  public void cancelImport() {
    if (!ended) {
      ended = true;
      pages.queueWrite(
          () -> {
            pages.store.discardStagedSubtrees();
            return root;
          },
          _ -> {},
          () -> {});
    }
  }

  private <T> void queueStep(DiskQueue.Task<T> step, Consumer<T> callback) {
    pages.queueWrite(
        () -> ended ? Optional.<T>empty() : Optional.of(step.runTask()),
        result -> result.filter(_ -> !ended).ifPresent(callback),
        () -> {
          if (!ended) {
            cancelImport();
            onFailure.run();
          }
        });
  }

  private StateImporter getImporter() {
    if (importer == null) {
      // A crash can have left a version that no snapshot names.
      pages.store.listRoots().forEach(pages.store::deleteVersion);
      importer = new StateImporter(pages.states, root, List.of());
    }
    return importer;
  }
}
