package io.cordon.replica.changes;

import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.replica.proto.ChangeEviction;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The optional file that records up to which log time a host has deleted blocks for its capacity.
 * Without a valid record, that time is unknown. It is for one thread, and its calls block.
 */
final class EvictionFile {
  static final String NAME = "eviction";

  private static final Logger LOG = LoggerFactory.getLogger(EvictionFile.class);
  private static final String TEMPORARY_NAME = "eviction.new";

  /** The valid record on the disk. */
  private @Nullable ChangeEviction stored;

  private boolean mayExist;

  /** Returns null if the record is missing, damaged or unreadable, or its retained file is lost. */
  @Nullable ChangeEviction loadRecord(StoreFiles store, Map<String, Long> sizesByName) {
    mayExist = sizesByName.containsKey(NAME);
    long byteCount = sizesByName.getOrDefault(NAME, 0L);
    try {
      if (ChangeRecords.readRecord(store, NAME, 0, byteCount, ChangeEviction.parser())
              instanceof ChangeEviction eviction
          && sizesByName.containsKey(eviction.getRetainedFile())) {
        stored = eviction;
      }
    } catch (IOException e) {
      LOG.warn("The change history's file {} is unreadable: {}", NAME, e.getMessage());
    }
    return stored;
  }

  /**
   * Records {@code timeMs}, or deletes the record if that is 0 or {@code files} is empty. The
   * caller has deleted the blocks already, and repeats the call, so a failure is only logged.
   */
  void tryUpdateRecord(StoreFiles store, long timeMs, long capacityBytes, List<ChangeFile> files) {
    try {
      if (timeMs == 0 || files.isEmpty()) {
        deleteRecord(store);
      } else if (!isCurrent(timeMs, files)) {
        ChangeFile newest =
            files.stream().max(Comparator.comparingLong(ChangeFile::getNewestTimeMs)).orElseThrow();
        writeRecord(
            store,
            ChangeEviction.newBuilder()
                .setTimeMs(timeMs)
                .setCapacityBytes(capacityBytes)
                .setRetainedFile(newest.getName())
                .build());
      }
    } catch (IOException e) {
      LOG.warn("The change history's file {} cannot be updated: {}", NAME, e.getMessage());
    }
  }

  private boolean isCurrent(long timeMs, List<ChangeFile> files) {
    return stored instanceof ChangeEviction eviction
        && eviction.getTimeMs() == timeMs
        && files.stream().anyMatch(file -> file.getName().equals(eviction.getRetainedFile()));
  }

  private void writeRecord(StoreFiles store, ChangeEviction eviction) throws IOException {
    stored = null;
    mayExist = true;
    store.deleteFile(TEMPORARY_NAME);
    store.writeBytes(TEMPORARY_NAME, 0, ChangeFile.encodeRecords(List.of(eviction)));
    // The deletions of the blocks are durable before their record is.
    store.syncFiles(List.of(TEMPORARY_NAME), /* syncsDirectory= */ true);
    store.renameFile(TEMPORARY_NAME, NAME);
    store.syncDirectory();
    stored = eviction;
  }

  private void deleteRecord(StoreFiles store) throws IOException {
    stored = null;
    if (mayExist) {
      store.deleteFile(NAME);
      store.syncDirectory();
      mayExist = false;
    }
  }
}
