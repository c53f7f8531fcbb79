package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.api.ObjectRouter;
import io.cordon.api.ServiceCodec;
import io.cordon.api.StoredRecord;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.execution.ChangeHeads;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceEntries;
import io.cordon.execution.ServiceEntries.HashedEntry;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Visits every entry of a backup that the service can read exactly once: in a record from which the
 * codec reproduces it, or else as bytes.
 */
public final class RecordScanner {
  /** Receives an object's records, and then its other entries. */
  public interface Visitor<T> {
    /** Runs on several threads. The other methods run on the scanning thread. */
    T convertRecord(Map<String, Object> fields);

    void addRecord(T converted) throws IOException;

    void addEntry(HashedEntry entry) throws IOException;
  }

  private final BackupDirectory backups;
  private final CertifiedSnapshot snapshot;
  private final ServiceSpec service;
  private final long logTimeMs;
  private final ServiceCodec codec;
  private final Path scratchDirectory;

  /**
   * {@code service} is the version in {@code snapshot}. It skips the entries that have expired at
   * {@code logTimeMs}, or before their state was saved.
   */
  public RecordScanner(
      BackupDirectory backups,
      CertifiedSnapshot snapshot,
      ServiceSpec service,
      long logTimeMs,
      Path scratchDirectory) {
    this.backups = backups;
    this.snapshot = snapshot;
    this.service = service;
    this.logTimeMs = logTimeMs;
    this.scratchDirectory = scratchDirectory;
    codec = service.getCodec();
  }

  /** Verifies and visits {@code object}, and returns its position in the change feed. */
  public <T> ObjectCursor scanObject(int object, Visitor<T> visitor, Consumer<String> progress)
      throws IOException {
    try (ScratchStore scratch = new ScratchStore(scratchDirectory)) {
      backups.readObject(object, scratch).describeUncertifiedState().ifPresent(progress);
      ObjectState state = scratch.buildState();
      ServiceEntries entries =
          new ServiceEntries(
              StateMigration.migrateBackupState(state, service, snapshot),
              logTimeMs,
              service.withCurrentRevision().findRetentionMs());
      BitSet visitedIndexes = new BitSet();
      ProgressTimer timer = new ProgressTimer(progress);
      OrderedBatch batch =
          new OrderedBatch(
              count ->
                  timer.reportIfDue(
                      () ->
                          "object %d: read %d of at most %d entries"
                              .formatted(object, count, state.getEntryCount())));
      entries.visitEntries(
          entry ->
              runUnchecked(
                  () ->
                      batch.addTask(
                          entry.value().length,
                          () -> convertRecord(entry, object, entries, visitedIndexes, visitor))));
      batch.runTasks();
      entries.visitEntries(
          index -> !visitedIndexes.get(Math.toIntExact(index)),
          entry -> runUnchecked(() -> visitor.addEntry(entry)));
      return ObjectCursor.fromHead(
          ChangeHeads.readHead(state, backups.cluster().getClusterId(), object));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Only the continuation uses {@code visitedIndexes}. */
  private <T> OrderedBatch.Continuation convertRecord(
      HashedEntry entry,
      int object,
      ServiceEntries entries,
      BitSet visitedIndexes,
      Visitor<T> visitor) {
    Map<String, Object> record = codec.exportRecord(entry.value(), entries::findValue).orElse(null);
    if (record == null || record.containsKey(ExportFormat.KIND)) {
      return () -> {};
    }
    StoredRecord stored;
    try {
      stored = codec.importRecord(record);
    } catch (IllegalArgumentException _) {
      // An import would refuse the record, so its entries are visited as bytes.
      return () -> {};
    }
    int[] indexes =
        stored.entries().stream()
            .mapToInt(
                item ->
                    Math.toIntExact(entries.findEntryIndex(HashedEntry.hashEntry(item)).orElse(-1)))
            .toArray();
    if (ObjectRouter.getObjectIndex(stored.routingKey(), backups.cluster().getObjectCount())
            != object
        || Arrays.stream(indexes).anyMatch(index -> index < 0)) {
      return () -> {};
    }
    T converted = visitor.convertRecord(record);
    return () -> {
      if (Arrays.stream(indexes).noneMatch(visitedIndexes::get)) {
        Arrays.stream(indexes).forEach(visitedIndexes::set);
        visitor.addRecord(converted);
      }
    };
  }

  private static void runUnchecked(OrderedBatch.Continuation action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
