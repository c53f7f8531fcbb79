package io.cordon.replica.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.execution.StateImporter;
import io.cordon.execution.StateReadException;
import io.cordon.execution.StateScrubber;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a copy's base state from verified parts, of which it holds only a few in memory. The parts
 * are chunks, or, if the import has a base, the subtrees that differ from it or are damaged in it.
 */
public final class StateImport {
  /** The pages at this many positions are about as large as a chunk. */
  public static final int MAX_PART_POSITIONS = 384;

  private static final int MAX_QUEUED_PARTS = 16;

  /** Bounds what an interruption loses, and the writeback that can delay a sync of the log. */
  private static final int PARTS_PER_SAVE = 24;

  private final CopyPages pages;
  private final ByteString root;
  private final @Nullable CopyPages base;
  private final List<NodePosition> damagedPositions;
  private final Runnable onFailure;

  /** Only tasks of the write queue use it. */
  private @Nullable StateImporter importer;

  /** Set by a task that fails. The tasks behind it run before the event loop learns of that. */
  private volatile boolean failed;

  private int unsavedPartCount;
  private int queuedPartCount;
  private volatile boolean ended;

  StateImport(CopyPages pages, ByteString root, @Nullable CopyPages base, Runnable onFailure) {
    this.base = base;
    damagedPositions = base == null ? List.of() : base.scrub.getDamagedPositions();
    this.pages = pages;
    this.root = root;
    this.onFailure = onFailure;
    pages.importing = true;
  }

  /** Returns false while the disk is behind. */
  public boolean isWritable() {
    return queuedPartCount < MAX_QUEUED_PARTS;
  }

  public boolean hasBase() {
    return base != null;
  }

  public void addChunk(StateChunk chunk, Runnable onWritten) {
    queuePart(
        () -> {
          getImporter().addChunk(chunk);
          return chunk;
        },
        _ -> onWritten.run());
  }

  /** Adds subtrees, and passes on the positions of at most {@code maxPartCount} further parts. */
  public void addSubtrees(
      ObjectState part, int maxPartCount, Consumer<List<List<NodePosition>>> onWritten) {
    queuePart(
        () -> {
          getImporter().addPart(part);
          return Stream.generate(
                  () -> requireNonNull(importer).takeMissingPositions(MAX_PART_POSITIONS))
              .limit(maxPartCount)
              .takeWhile(positions -> !positions.isEmpty())
              .toList();
        },
        onWritten);
  }

  /** Makes the next part save the progress, so that a slow import loses little too. */
  public void requestSave() {
    unsavedPartCount = PARTS_PER_SAVE;
  }

  public boolean hasQueuedParts() {
    return queuedPartCount > 0;
  }

  /** Follows the last part. */
  public void commitState(Consumer<ObjectState> onDurable) {
    queueStep(
        () -> {
          ObjectState state = getImporter().commitState();
          pages.store.listRoots().stream()
              .filter(other -> !state.hasRoot(other))
              .forEach(pages.store::deleteVersion);
          pages.store.commitDeletions();
          // Otherwise a host that can write but not read would join and resign for ever.
          List<StateReadException> failures =
              new StateScrubber(pages.states).verifyNextRecords(root, /* maxBytes= */ 1).failures();
          if (!failures.isEmpty()) {
            throw failures.getFirst();
          }
          return state;
        },
        state -> {
          ended = true;
          pages.importing = false;
          onDurable.accept(state);
        });
  }

  /** Keeps only the saved progress, or nothing after a failure. No callback runs afterwards. */
  public void cancelImport() {
    if (!ended) {
      ended = true;
      pages.importing = false;
      pages.queueWrite(
          () -> {
            pages.store.discardStagedSubtrees();
            if (failed) {
              pages.store.listRoots().forEach(pages.store::deleteVersion);
              pages.store.commitDeletions();
            }
            return root;
          },
          _ -> {},
          () -> {});
    }
  }

  private <T> void queuePart(DiskQueue.Task<T> step, Consumer<T> callback) {
    queuedPartCount++;
    boolean savesProgress = ++unsavedPartCount >= PARTS_PER_SAVE;
    unsavedPartCount = savesProgress ? 0 : unsavedPartCount;
    queueStep(
        () -> {
          T result = step.runTask();
          if (savesProgress) {
            getImporter().saveProgress();
          }
          return result;
        },
        result -> {
          queuedPartCount--;
          callback.accept(result);
        });
  }

  private <T> void queueStep(DiskQueue.Task<T> step, Consumer<T> callback) {
    pages.queueWrite(
        () -> runStep(step),
        result -> result.filter(_ -> !ended).ifPresent(callback),
        () -> {
          if (!ended) {
            cancelImport();
            onFailure.run();
          }
        });
  }

  private <T> Optional<T> runStep(DiskQueue.Task<T> step) throws IOException {
    try {
      return ended || failed ? Optional.empty() : Optional.of(step.runTask());
    } catch (IOException | StateReadException e) {
      failed = true;
      throw e;
    }
  }

  private StateImporter getImporter() throws IOException {
    if (importer == null) {
      boolean resumes = pages.equals(base);
      // A crash can have left a version that no snapshot names.
      pages.store.listRoots().reversed().stream()
          .skip(resumes ? 1 : 0)
          .forEach(pages.store::deleteVersion);
      if (base != null && !resumes) {
        pages.store.linkLastVersion(base.store);
      }
      pages.store.commitDeletions();
      importer = new StateImporter(pages.states, root, damagedPositions);
    }
    return importer;
  }
}
