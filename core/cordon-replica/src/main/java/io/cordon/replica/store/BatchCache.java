package io.cordon.replica.store;

import io.cordon.protocol.proto.Batch;
import io.cordon.replica.store.BatchStore.StoredBatch;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The newest unexecuted batches of all copies of a host. Older ones are read from the disk. */
public final class BatchCache {
  private static final long MAX_BYTES = 8 << 20;

  private final LinkedHashMap<StoredBatch, Batch> batches = new LinkedHashMap<>();
  private long byteCount;

  /** Returns the encoded size of the cached batches. */
  public long getByteCount() {
    return byteCount;
  }

  void addBatch(StoredBatch stored, Batch batch) {
    batches.put(stored, batch);
    byteCount += stored.sizeBytes;
    while (byteCount > MAX_BYTES) {
      removeBatch(batches.firstEntry().getKey());
    }
  }

  @Nullable Batch findBatch(StoredBatch stored) {
    return batches.get(stored);
  }

  void removeBatch(StoredBatch stored) {
    if (batches.remove(stored) != null) {
      byteCount -= stored.sizeBytes;
    }
  }
}
