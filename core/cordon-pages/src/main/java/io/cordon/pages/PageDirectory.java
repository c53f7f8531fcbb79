package io.cordon.pages;

import io.cordon.protocol.runtime.StateDisk;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A host's page stores, each in a subdirectory that is named by its id, and the choice of which one
 * to compact. It is thread-safe.
 */
public final class PageDirectory implements Closeable {
  /**
   * Compaction keeps the files of all stores together near this multiple of their states. One store
   * can then collect more than the mean garbage before its turn, which saves copying.
   */
  private static final double MAX_FILE_BYTES_PER_STATE_BYTE = 1.44;

  /** Replaces that multiple on a busy host. Passes are then rarer, and each frees more. */
  private static final double BUSY_FILE_BYTES_PER_STATE_BYTE = 2.2;

  /** Bounds the copying while old versions take most of that allowance. */
  private static final double MIN_GARBAGE_PER_LIVE_BYTE = 0.2;

  /** On a disk that is low, this alone decides. A pass over less garbage can add more of it. */
  private static final double LOW_DISK_GARBAGE_PER_LIVE_BYTE = 0.15;

  private static final long MIN_GARBAGE_BYTES = 256 << 10;

  private record Excess(FilePageStore store, double byteCount, long fileBytes) {}

  private final StateDisk disk;
  private final DiskBudget budget;
  private final GroupCache cache;
  private final Map<Long, FilePageStore> storesById = new ConcurrentHashMap<>();

  /** The stores whose last step failed. They are tried again once no other store has work. */
  private final Set<FilePageStore> failedStores = ConcurrentHashMap.newKeySet();

  private final Deque<FilePageStore> uncheckedStores = new ArrayDeque<>();

  private volatile boolean busy;

  public PageDirectory(StateDisk disk, long groupCacheBytes) {
    this.disk = disk;
    budget = new DiskBudget(disk);
    cache = new GroupCache(groupCacheBytes);
  }

  public DiskBudget getBudget() {
    return budget;
  }

  /** Reads the free space, and adapts the reserve and the cache to the stores. */
  public void updateBudget() {
    cache.setStateBytes(getStateBytes());
    budget.setLargestStateBytes(
        storesById.values().stream().mapToLong(FilePageStore::getStateBytes).max().orElse(0));
    budget.takeSample();
  }

  public List<Long> listStoreIds() throws IOException {
    return disk.listDirectories();
  }

  /** Returns the store, which is empty if it is missing. */
  public synchronized FilePageStore openStore(long id) throws IOException {
    FilePageStore store = storesById.get(id);
    if (store == null) {
      StoreFiles files = disk.openDirectory(id);
      try {
        store = new FilePageStore(files, cache, budget);
      } catch (IOException e) {
        files.close();
        throw new IOException(
            "the page store %016x cannot be opened: %s".formatted(id, e.getMessage()), e);
      }
      storesById.put(id, store);
    }
    return store;
  }

  /** Deletes the store, even a damaged one. After a crash the caller must repeat this. */
  public void deleteStore(long id) throws IOException {
    if (storesById.remove(id) instanceof FilePageStore store) {
      try {
        store.close();
      } catch (IOException _) {
        // A full disk must not prevent a deletion.
      }
    }
    try (StoreFiles files = disk.openDirectory(id)) {
      for (String name : files.listFiles().keySet()) {
        files.deleteFile(name);
      }
    }
    disk.deleteDirectory(id);
  }

  /** Returns the size of the open stores' states. */
  public long getStateBytes() {
    return storesById.values().stream().mapToLong(FilePageStore::getStateBytes).sum();
  }

  /** Returns the size of the open stores' segment files. */
  public long getFileBytes() {
    return storesById.values().stream().mapToLong(FilePageStore::getFileBytes).sum();
  }

  /** Returns the size of the records that the open stores' versions reach. */
  public long getLiveBytes() {
    return storesById.values().stream().mapToLong(FilePageStore::getLiveBytes).sum();
  }

  /** Looks for lost files in the next {@code maxStoreCount} stores. It is for one thread. */
  public void checkNextStores(int maxStoreCount) {
    if (uncheckedStores.isEmpty()) {
      uncheckedStores.addAll(storesById.values());
    }
    for (int count = 0; count < maxStoreCount && !uncheckedStores.isEmpty(); count++) {
      uncheckedStores.remove().findLostFile();
    }
  }

  /** While the host is busy, more garbage stays, if the disk has room for the states once more. */
  public void setBusy(boolean isBusy) {
    busy = isBusy;
  }

  /** Reclaims a bounded amount of garbage, and returns false if none is due. */
  public boolean runCompactionStep() throws IOException {
    return runCompactionStep(/* isUrgent= */ false);
  }

  /** With {@code isUrgent}, it acts as on a disk that is low. */
  public boolean runCompactionStep(boolean isUrgent) throws IOException {
    updateBudget();
    boolean isLow = isUrgent || budget.isLow();
    List<FilePageStore> stores = new ArrayList<>(storesById.values());
    stores.removeAll(failedStores);
    FilePageStore current = null;
    try {
      for (FilePageStore store : isLow ? stores : List.<FilePageStore>of()) {
        current = store;
        store.commitDeletionsUnlessStaged();
      }
      for (FilePageStore store : listDueStores(stores, isLow)) {
        current = store;
        if (store.runCompactionStep(getLiveBytes())) {
          return true;
        }
      }
    } catch (IOException e) {
      failedStores.add(Objects.requireNonNull(current));
      throw e;
    }
    failedStores.clear();
    return false;
  }

  @Override
  public synchronized void close() throws IOException {
    for (FilePageStore store : storesById.values()) {
      store.close();
    }
  }

  /**
   * Returns the stores with unfinished work, and then the others with excess garbage, the one with
   * the largest share first.
   */
  private List<FilePageStore> listDueStores(List<FilePageStore> stores, boolean isLow) {
    double maxRatio =
        busy && budget.getAvailableBytes(DiskBudget.Purpose.IMPORT) >= getStateBytes()
            ? BUSY_FILE_BYTES_PER_STATE_BYTE
            : MAX_FILE_BYTES_PER_STATE_BYTE;
    List<FilePageStore> dueStores = new ArrayList<>(stores);
    dueStores.removeIf(store -> !store.isCompacting());
    // Writers change the sizes, which must not happen during a sort.
    List<Excess> excesses =
        stores.stream().map(store -> measureExcess(store, maxRatio, isLow)).toList();
    if (isLow || excesses.stream().mapToDouble(Excess::byteCount).sum() > 0) {
      excesses.stream()
          .filter(excess -> excess.byteCount > 0)
          .sorted(Comparator.comparingDouble(excess -> -excess.byteCount / excess.fileBytes))
          .forEach(excess -> dueStores.add(excess.store));
    }
    return dueStores;
  }

  private static Excess measureExcess(FilePageStore store, double maxRatio, boolean isLow) {
    long liveBytes = store.getLiveBytes();
    long fileBytes = store.getFileBytes();
    double garbageShare = isLow ? LOW_DISK_GARBAGE_PER_LIVE_BYTE : MIN_GARBAGE_PER_LIVE_BYTE;
    double allowedBytes =
        Math.max(
            isLow ? 0 : store.getStateBytes() * maxRatio,
            liveBytes + Math.max(liveBytes * garbageShare, (double) MIN_GARBAGE_BYTES));
    return new Excess(store, fileBytes - allowedBytes, fileBytes);
  }
}
