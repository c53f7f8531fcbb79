package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateAssembler;
import io.cordon.execution.StateChunk;
import io.cordon.execution.StateImporter;
import io.cordon.execution.StoredStates;
import io.cordon.manager.StateFile;
import io.cordon.pages.FilePageStore;
import io.cordon.pages.GroupCache;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one object's state in bounded memory. What exceeds the limit goes to a page store in
 * temporary files. The states are readable until it is closed.
 */
final class ScratchStore implements StateFile.ChunkConsumer, Closeable {
  /** Unwritten pages and cached pages can each take this much. */
  private static final long DEFAULT_LIMIT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 6, 256 << 20);

  private final Path directory;
  private final long limitBytes;
  private @Nullable FilePageStore store;
  private @Nullable StoredStates states;
  private @Nullable StateAssembler assembler;
  private @Nullable StateImporter importer;

  ScratchStore(Path directory) {
    this(directory, DEFAULT_LIMIT_BYTES);
  }

  ScratchStore(Path directory, long limitBytes) {
    this.directory = directory;
    this.limitBytes = limitBytes;
  }

  /** Returns how many stores the heap and the processors allow at once. */
  static int getMaxParallelism() {
    Runtime runtime = Runtime.getRuntime();
    return Math.clamp(
        runtime.maxMemory() / (4 * DEFAULT_LIMIT_BYTES), 1, runtime.availableProcessors());
  }

  @Override
  public void addChunk(StateChunk chunk) throws IOException {
    ObjectState state = chunk.getPartialState();
    if (chunk.getIndex() == 0 && state.getByteCount() <= limitBytes) {
      assembler = new StateAssembler(state.getRoot());
    } else if (chunk.getIndex() == 0) {
      importer = new StateImporter(openStates(), state.getRoot(), List.of());
    }
    if (assembler != null) {
      assembler.addChunk(chunk);
    } else {
      requireNonNull(importer).addChunk(chunk);
    }
  }

  /** Returns the state whose chunks were added. Call it once. */
  ObjectState buildState() throws IOException {
    ObjectState state =
        assembler != null ? assembler.buildState() : requireNonNull(importer).commitState();
    assembler = null;
    importer = null;
    return state;
  }

  /** Returns an equal state within the limit. Earlier states may become unreadable. */
  ObjectState limitMemory(ObjectState state) {
    if (state.getByteCount() <= limitBytes
        || state.countUnsharedBytes(ObjectState.EMPTY) <= limitBytes) {
      return state;
    }
    try {
      ObjectState stored = openStates().writeState(state);
      FilePageStore pages = requireNonNull(store);
      pages.listRoots().stream()
          .filter(root -> !stored.hasRoot(root))
          .forEach(pages::deleteVersion);
      while (pages.getFileBytes() > 3 * pages.getLiveBytes() + limitBytes) {
        pages.runCompactionStep(pages.getLiveBytes());
      }
      return stored;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot write temporary files in " + directory + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    if (store != null) {
      store.close();
    }
  }

  private StoredStates openStates() throws IOException {
    if (states == null) {
      store = new FilePageStore(new ScratchFiles(directory), new GroupCache(limitBytes / 4));
      states = new StoredStates(store, new NodeCache(limitBytes));
    }
    return states;
  }
}
