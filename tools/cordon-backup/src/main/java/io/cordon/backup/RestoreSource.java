package io.cordon.backup;

import io.cordon.execution.ObjectState;
import io.cordon.protocol.proto.ExecutionConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** The data of a restore: a backup, alone or with the changes of an archive. */
public interface RestoreSource extends Closeable {
  /** An object's state, which has every write up to {@code height}. */
  record RestoredObject(ObjectBackup backup, ObjectState state, long height) {}

  /** Uses a state, which is readable only during the call. */
  interface ObjectFunction<T> {
    T applyToObject(RestoredObject restored) throws IOException;
  }

  /**
   * What a new cluster takes over besides the states.
   *
   * @param newestSnapshot has the clients and the keys
   * @param config has the service and the horizon that were in force at {@code logTimeMs}
   * @param writerIds the clients of an archive's changes, which can be newer than {@code
   *     newestSnapshot}
   */
  record Configuration(
      CertifiedSnapshot newestSnapshot,
      ExecutionConfig config,
      long logTimeMs,
      Set<Integer> writerIds) {
    Configuration(CertifiedSnapshot snapshot) {
      this(
          snapshot,
          snapshot.reader().getConfig(),
          snapshot.getStatement().getLogTimeMs(),
          Set.of());
    }
  }

  BackupDirectory getBackups();

  /** Precedes the other reads. Temporary files last until {@link #close}. */
  default void prepareObjects(Path scratchDirectory) throws IOException {}

  @Override
  default void close() throws IOException {}

  default Configuration readConfiguration() throws IOException {
    return new Configuration(getBackups().readNewestSnapshot());
  }

  /** Several threads may read different objects. */
  default <T> T readObject(int object, Path scratchDirectory, ObjectFunction<T> function)
      throws IOException {
    try (ScratchStore scratch = new ScratchStore(scratchDirectory)) {
      ObjectBackup backup = getBackups().readObject(object, scratch);
      return function.applyToObject(
          new RestoredObject(backup, scratch.buildState(), backup.getHeight()));
    }
  }
}
