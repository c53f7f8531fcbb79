package io.cordon.pages;

import com.google.protobuf.ByteString;
import io.cordon.execution.MissingRecordException;
import io.cordon.execution.NodePosition;
import io.cordon.execution.NodeRecord;
import io.cordon.execution.PageStore;
import io.cordon.execution.Subtree;
import io.cordon.pages.DiskBudget.Purpose;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One copy's versions in append-only files. Writes take turns, and reads never wait for them. A
 * write that fails changes no version and can be retried. It starts no thread and reads no clock,
 * so it is deterministic if its {@link StoreFiles} are.
 */
public final class FilePageStore implements PageStore, Closeable {
  private interface Transaction {
    void applyChanges() throws IOException;
  }

  /** A later version can be smaller, so a refused one is still tried this often. */
  private static final int REFUSALS_PER_ATTEMPT = 20;

  private final StoreFiles files;
  private final DiskBudget budget;
  private final SegmentLog log;
  private final RecordTrees trees;

  /** The versions that the next written version or compaction pass removes. */
  private final Set<ByteString> deletedRoots = ConcurrentHashMap.newKeySet();

  private final NavigableMap<NodePosition, StoredRoot> staged = new TreeMap<>();
  private volatile @Nullable CompactionPass compaction;
  private final AtomicLong failedReadCount = new AtomicLong();
  private volatile long stateBytes = -1;
  private boolean closed;

  /** What the last version needed at least, if the budget refused it. */
  private long refusedVersionBytes;

  private int refusedVersionCount;

  /** Opens the store, or creates it if there are no files. It can fill the disk. */
  public FilePageStore(StoreFiles files, GroupCache cache) throws IOException {
    this(files, cache, new DiskBudget(/* disk= */ null));
  }

  FilePageStore(StoreFiles files, GroupCache cache, DiskBudget budget) throws IOException {
    this.files = files;
    this.budget = budget;
    log = new SegmentLog(files, budget);
    trees = new RecordTrees(log, cache);
  }

  /** Returns the size of the segment files. */
  public long getFileBytes() {
    return log.getCommittedFileBytes();
  }

  /** Returns the size of the records that a version reaches. */
  public long getLiveBytes() {
    return log.getCommittedLiveBytes();
  }

  /** Returns the size of the last written state, or an estimate until this process writes one. */
  long getStateBytes() {
    return stateBytes < 0 ? getLiveBytes() * 9 / 10 : stateBytes;
  }

  @Override
  public List<ByteString> listRoots() {
    return listVersions().stream().map(StoredRoot::hash).toList();
  }

  @Override
  public NodeRecord readRecord(NodePosition position, ByteString hash) throws IOException {
    return readWithRetry(position, hash, /* bypassesCache= */ false);
  }

  @Override
  public @Nullable NodeRecord readRecordAt(long locator) throws IOException {
    return log.resolveLocator(locator) instanceof RecordAddress address
        ? trees.readRecord(address, /* bypassesCache= */ false)
        : null;
  }

  @Override
  public byte @Nullable [] readEntriesAt(long locator) throws IOException {
    return log.resolveLocator(locator) instanceof RecordAddress address
        ? log.readPage(address)
        : null;
  }

  @Override
  public NodeRecord readUncachedRecord(NodePosition position, ByteString hash) throws IOException {
    return readWithRetry(position, hash, /* bypassesCache= */ true);
  }

  @Override
  public synchronized void writeVersion(Subtree root) throws IOException {
    runTransaction(
        () -> {
          if (refusedVersionBytes > 0 && ++refusedVersionCount % REFUSALS_PER_ATTEMPT != 0) {
            budget.requireBytes(Purpose.VERSION, refusedVersionBytes);
          }
          log.startCharging(Purpose.VERSION);
          try {
            appendVersion(root);
            refusedVersionBytes = 0;
          } catch (DiskSpaceException e) {
            refusedVersionBytes = log.getChargedBytes();
            throw e;
          }
        });
  }

  private void appendVersion(Subtree root) throws IOException {
    StoredRoot base = findBase(NodePosition.ROOT);
    deletedRoots.remove(root.getHash());
    RecordAddress address = trees.writeVersion(root, base, staged);
    List<StoredRoot> versions = new ArrayList<>(listVersions());
    versions.removeIf(version -> version.hash().equals(root.getHash()));
    versions.add(new StoredRoot(NodePosition.ROOT, root.getHash(), address));
    commitVersions(versions);
    stateBytes = root.getByteCount();
  }

  @Override
  public void deleteVersion(ByteString root) {
    if (listRoots().contains(root)) {
      deletedRoots.add(root);
    }
  }

  @Override
  public synchronized void stageSubtree(Subtree subtree, boolean sharesRecords) throws IOException {
    NodePosition position = subtree.getPosition();
    runTransaction(
        () -> {
          log.startCharging(Purpose.IMPORT);
          log.useLargeSegments();
          RecordAddress address =
              trees.writeSubtree(subtree, sharesRecords ? findBase(position) : null, staged);
          List<StoredRoot> replaced =
              staged.tailMap(position).values().stream()
                  .takeWhile(root -> position.containsPosition(root.position()))
                  .toList();
          replaced.forEach(root -> staged.remove(root.position()));
          staged.put(position, new StoredRoot(position, subtree.getHash(), address));
          List<StoredRoot> retained = new ArrayList<>(log.getCommittedManifest().versions());
          retained.add(staged.get(position));
          trees.releaseTrees(replaced, retained);
        });
  }

  @Override
  public synchronized void discardStagedSubtrees() {
    if (!staged.isEmpty() && !closed) {
      rollBackChanges();
    }
  }

  /**
   * Continues or starts a {@link CompactionPass}, and returns true. While subtrees are staged it
   * returns false. The step grows with {@code hostLiveBytes}, the live records of all stores.
   */
  public synchronized boolean runCompactionStep(long hostLiveBytes) throws IOException {
    if (closed || !staged.isEmpty()) {
      return false;
    }
    runTransaction(() -> advanceCompaction(hostLiveBytes));
    return true;
  }

  /** Returns whether {@link #linkLastVersion} is possible. */
  public boolean isNew() {
    return !log.hasEverHadSegments();
  }

  /**
   * Returns which file the next start would miss, or null if none or if the directory cannot be
   * listed. A loss counts as a failed read.
   */
  public synchronized @Nullable IOException findLostFile() {
    try {
      if (!closed) {
        log.checkFiles();
      }
    } catch (UnreadableRecordException e) {
      failedReadCount.incrementAndGet();
      return e;
    } catch (IOException _) {
      // This is no evidence of a loss, and the check is periodic.
    }
    return null;
  }

  /** Returns how many writes, compaction steps and checks an unreadable record has ended. */
  public long getFailedReadCount() {
    return failedReadCount.get();
  }

  /**
   * Gives this new store the last version of {@code source}, without copying a record. The two
   * share files, and stay independent.
   */
  public synchronized void linkLastVersion(FilePageStore source) throws IOException {
    if (!isNew()) {
      throw new IOException("the page store is not new");
    }
    synchronized (source) {
      List<ByteString> roots = source.listRoots();
      if (source.closed || roots.isEmpty()) {
        throw new IOException("the source has no version");
      }
      runTransaction(
          () -> {
            log.linkSegments(source.log);
            log.commitChanges(source.log.getCommittedManifest().versions());
          });
      listRoots().stream()
          .filter(root -> !root.equals(roots.getLast()))
          .forEach(this::deleteVersion);
    }
  }

  /** Frees the space of the deleted versions without waiting for the next write. */
  public synchronized void commitDeletions() throws IOException {
    if (!deletedRoots.isEmpty()) {
      runTransaction(() -> commitVersions(listVersions()));
    }
  }

  /** Like {@link #commitDeletions}, but for a caller that does not own the store. */
  synchronized void commitDeletionsUnlessStaged() throws IOException {
    if (!closed && staged.isEmpty()) {
      commitDeletions();
    }
  }

  /** For tests, whose stores are small. */
  synchronized void separateShortLivedRecords() {
    log.separateShortLivedRecords();
  }

  boolean isCompacting() {
    return compaction != null;
  }

  /** Waits for a running write, and commits the deletions since. */
  @Override
  public synchronized void close() throws IOException {
    try (files) {
      if (!closed && !deletedRoots.isEmpty()) {
        commitVersions(listVersions());
      }
    } finally {
      closed = true;
    }
  }

  private void advanceCompaction(long hostLiveBytes) throws IOException {
    if (compaction == null && !deletedRoots.isEmpty()) {
      commitVersions(listVersions());
    }
    CompactionPass pass = compaction == null ? new CompactionPass(log, trees) : compaction;
    // A pass whose step fails has advanced beyond its commits. Other failures do not affect it.
    compaction = null;
    if (!pass.limitVictims(budget.getAvailableBytes(Purpose.COMPACTION))) {
      throw new DiskSpaceException(Purpose.COMPACTION, budget.getFreeBytes());
    }
    log.startCharging(Purpose.COMPACTION);
    log.commitChanges(pass.runStep(log.getCommittedManifest().versions(), hostLiveBytes));
    compaction = pass.isFinished() ? null : pass;
  }

  private void commitVersions(List<StoredRoot> versions) throws IOException {
    // A release is cheapest for the oldest version.
    List<StoredRoot> removed = new ArrayList<>(log.getCommittedManifest().versions().reversed());
    removed.removeAll(versions);
    List<ByteString> removedRoots = removed.stream().map(StoredRoot::hash).toList();
    removed.addAll(staged.values());
    staged.clear();
    trees.releaseTrees(removed, versions);
    if (versions.isEmpty()) {
      // This includes what an unreadable group hides.
      log.listUsage().forEach(usage -> log.releaseSegment(usage.segmentId()));
    }
    log.commitChanges(versions);
    removedRoots.forEach(deletedRoots::remove);
  }

  private void runTransaction(Transaction transaction) throws IOException {
    if (closed) {
      throw new IOException("the page store is closed");
    }
    try {
      transaction.applyChanges();
    } catch (IOException | RuntimeException | Error e) {
      if (e instanceof UnreadableRecordException) {
        failedReadCount.incrementAndGet();
      }
      rollBackChanges();
      throw e;
    }
  }

  private void rollBackChanges() {
    staged.clear();
    log.rollBackChanges();
  }

  private List<StoredRoot> listVersions() {
    // A commit replaces the manifest before it clears the set, so this reads them in reverse order.
    Set<ByteString> deleted = Set.copyOf(deletedRoots);
    return log.getCommittedManifest().versions().stream()
        .filter(version -> !deleted.contains(version.hash()))
        .toList();
  }

  private @Nullable StoredRoot findBase(NodePosition position) throws IOException {
    List<StoredRoot> versions = listVersions();
    return versions.isEmpty() ? null : trees.findSubtree(versions.getLast(), position);
  }

  /** A commit can delete a segment during a read, which then starts again from the new roots. */
  @SuppressWarnings("ReferenceEquality")
  private NodeRecord readWithRetry(NodePosition position, ByteString hash, boolean bypassesCache)
      throws IOException {
    while (true) {
      Manifest manifest = log.getCommittedManifest();
      try {
        StoredRoot found = findRecord(manifest, position, hash);
        return trees.readRecord(found.address(), bypassesCache);
      } catch (IOException e) {
        if (manifest == log.getCommittedManifest()) {
          throw e;
        }
      }
    }
  }

  /** An unreadable group of one version does not hide the records of the others. */
  private StoredRoot findRecord(Manifest manifest, NodePosition position, ByteString hash)
      throws IOException {
    IOException failure = null;
    for (StoredRoot version : manifest.versions().reversed()) {
      try {
        if (trees.findSubtree(version, position) instanceof StoredRoot found
            && found.hash().equals(hash)) {
          return found;
        }
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure != null ? failure : new MissingRecordException(hash);
  }
}
