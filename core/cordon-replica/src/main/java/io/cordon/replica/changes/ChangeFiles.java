package io.cordon.replica.changes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.runtime.ChangeDisk;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.replica.proto.ChangeEviction;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.proto.ChangeSpanOrBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All change files of a host. A sequence can occur several times, after a replay or a restore, so a
 * block is found by its digest. It is for one thread, and its calls block.
 */
final class ChangeFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeFiles.class);
  private static final long MAX_FILE_BYTES = 64 << 20;

  /**
   * Files are deleted whole, so one has at most this fraction of the capacity and the retention.
   */
  private static final int MIN_FILE_COUNT = 16;

  /** A split temporarily takes at most this fraction of the free space. */
  private static final int SPLIT_SPACE_DIVISOR = 4;

  /** The same for an oversized file, whose deletion would lose much of the history. */
  private static final int OVERSIZED_SPLIT_SPACE_DIVISOR = 2;

  /**
   * A file above this fraction of the capacity is oversized: the disk has shrunk, or release 0.4.0
   * wrote it before it knew the capacity.
   */
  private static final int OVERSIZED_FILE_DIVISOR = 8;

  /** A host with over a quarter of the capacity unused copies deleted blocks again. */
  private static final int REFILLED_SPACE_DIVISOR = 4;

  /**
   * To stay within its capacity, the host has deleted blocks up to {@code evictionTimeMs}. {@code
   * refillCount} counts the deletions whose blocks it must copy again.
   */
  record Usage(long fileBytes, boolean exceedsCapacity, long evictionTimeMs, int refillCount) {}

  /** A block, and where it was found. */
  private record Match(
      ByteString encoding, ChangeRun run, ChangeFile file, ChangeSpanOrBuilder span) {}

  /** The file that takes the next runs of one kind, and the log time of its creation. */
  private static final class Output {
    @Nullable ChangeFile openFile;
    long startTimeMs;
  }

  private final ChangeDisk disk;
  private final List<ChangeFile> files = new ArrayList<>();
  private final Output executedOutput = new Output();
  private final Map<Integer, Output> copiedOutputsByObject = new TreeMap<>();
  private final MixedFiles mixedFiles = new MixedFiles();
  private final EvictionFile evictionFile = new EvictionFile();
  private long nextNumber = -1;
  private long capacityBytes = Long.MAX_VALUE;
  private long evictionTimeMs;
  private int refillCount;

  /** The smallest size of the files since they have exceeded the capacity. */
  private long minExcessiveBytes = Long.MAX_VALUE;

  ChangeFiles(ChangeDisk disk) {
    this.disk = disk;
  }

  /**
   * Returns once the runs are durable. Files are deleted in the order of their newest blocks, so
   * {@code copiedRuns}, which can be of any age, get files of their own for each object.
   */
  Usage appendRuns(List<ChangeRun> executedRuns, List<ChangeRun> copiedRuns, long logTimeMs)
      throws IOException {
    try (StoreFiles store = openStore()) {
      long maxFileBytes = capacityBytes / MIN_FILE_COUNT;
      Map<Integer, List<ChangeRun>> runsByObject =
          copiedRuns.stream().collect(groupingBy(ChangeRun::getObject, TreeMap::new, toList()));
      for (Map.Entry<Integer, List<ChangeRun>> entry : runsByObject.entrySet()) {
        Output output = copiedOutputsByObject.computeIfAbsent(entry.getKey(), _ -> new Output());
        // One file of each object can keep blocks that are older than the deleted ones, and further
        // objects can arrive later.
        long maxCopiedBytes = maxFileBytes / Math.max(MIN_FILE_COUNT, copiedOutputsByObject.size());
        appendToFile(store, output, entry.getValue(), maxCopiedBytes, logTimeMs);
      }
      appendToFile(store, executedOutput, executedRuns, maxFileBytes, logTimeMs);
      return measureUsage();
    }
  }

  private void appendToFile(
      StoreFiles store, Output output, List<ChangeRun> runs, long maxFileBytes, long logTimeMs)
      throws IOException {
    if (runs.isEmpty()) {
      return;
    }
    ChangeFile file = output.openFile;
    output.openFile = null;
    if (file == null
        || file.hasMaxRuns()
        || file.getByteCount() >= Math.min(MAX_FILE_BYTES, maxFileBytes)
        || isExpired(output, logTimeMs)) {
      file = new ChangeFile(nextNumber++, Map.of());
      files.add(file);
      output.startTimeMs = logTimeMs;
    }
    file.appendRuns(store, runs);
    output.openFile = file;
  }

  private boolean isExpired(Output output, long logTimeMs) {
    return logTimeMs - output.startTimeMs >= disk.getRetentionMs() / MIN_FILE_COUNT;
  }

  private Stream<Output> streamOutputs() {
    return Stream.concat(Stream.of(executedOutput), copiedOutputsByObject.values().stream());
  }

  /**
   * Loads the files whose reads have failed, deletes expired and excess files, and seals the closed
   * ones. A file that is not loaded precedes this process, so {@code uptimeMs} bounds its age.
   */
  Usage maintainFiles(long logTimeMs, long uptimeMs) throws IOException {
    try (StoreFiles store = openStore()) {
      files.forEach(this::tryLoadFile);
      long previousCapacityBytes = capacityBytes;
      capacityBytes = disk.getCapacityBytes();
      if (isEnlargedSince(previousCapacityBytes)) {
        evictionTimeMs = 0;
      }
      files.sort(Comparator.comparingLong(ChangeFile::getNewestTimeMs));
      for (ChangeFile file : List.copyOf(files)) {
        long ageMs = file.isLoaded() ? logTimeMs - file.getNewestTimeMs() : uptimeMs;
        // A host that starts during a stall has no log time, so its files have a negative age.
        if (ageMs > disk.getRetentionMs() || disk.getRetentionMs() == 0) {
          deleteFile(store, file);
        }
      }
      deleteExcessFiles(store);
      evictionFile.tryUpdateRecord(store, evictionTimeMs, capacityBytes, files);
      copiedOutputsByObject.values().removeIf(output -> isExpired(output, logTimeMs));
      Set<ChangeFile> openFiles =
          streamOutputs().flatMap(output -> Stream.ofNullable(output.openFile)).collect(toSet());
      for (ChangeFile file : files) {
        if (!openFiles.contains(file)) {
          file.sealFile(store);
        }
      }
      return measureUsage();
    }
  }

  /** An enlarged disk has room for deleted blocks. The size of a pooled one varies slightly. */
  private boolean isEnlargedSince(long previousCapacityBytes) {
    return capacityBytes - previousCapacityBytes > capacityBytes / MIN_FILE_COUNT;
  }

  private boolean hasRoomForDeletedBlocks() {
    return capacityBytes - countLoadedBytes() > capacityBytes / REFILLED_SPACE_DIVISOR;
  }

  /** Returns 0 until another call has loaded the files. */
  long getEvictionTimeMs() {
    return evictionTimeMs;
  }

  /**
   * Deletes the oldest files, and first splits those of {@link #findFileToSplit}. Writes wait
   * meanwhile, so after {@link #MAX_FILE_BYTES} of splits the next maintenance continues, unless
   * the files have grown by a sixteenth of the capacity since their smallest size above it.
   */
  private void deleteExcessFiles(StoreFiles store) throws IOException {
    long maxPartBytes = Math.min(MAX_FILE_BYTES, capacityBytes / MIN_FILE_COUNT) / MIN_FILE_COUNT;
    long splitBytes = 0;
    boolean hasFailedSplit = false;
    while (exceedsCapacity()) {
      minExcessiveBytes = Math.min(minExcessiveBytes, countLoadedBytes());
      files.sort(Comparator.comparingLong(ChangeFile::getNewestTimeMs));
      ChangeFile oldest = files.getFirst();
      if (findFileToSplit(store, oldest, 2 * maxPartBytes) instanceof ChangeFile file) {
        if (splitBytes < MAX_FILE_BYTES) {
          boolean isSplit = trySplitFile(store, file, maxPartBytes);
          splitBytes += isSplit ? file.getByteCount() : 0;
          hasFailedSplit |= !isSplit;
          continue;
        } else if (countLoadedBytes() - minExcessiveBytes <= capacityBytes / MIN_FILE_COUNT) {
          return;
        }
      }
      LOG.warn(
          "Deleting the change file {} within its retention: the history exceeds {} bytes",
          oldest.getName(),
          capacityBytes);
      deleteFile(store, oldest);
      evictionTimeMs = Math.max(evictionTimeMs, oldest.getNewestTimeMs());
    }
    minExcessiveBytes = Long.MAX_VALUE;
    if (hasFailedSplit && hasRoomForDeletedBlocks()) {
      evictionTimeMs = 0;
      refillCount++;
    }
  }

  /**
   * Returns a mixed file with older blocks than {@code nextDeleted}, or else {@code nextDeleted} if
   * its deletion would leave over an eighth of the capacity unused.
   */
  private @Nullable ChangeFile findFileToSplit(
      StoreFiles store, ChangeFile nextDeleted, long minFileBytes) {
    if (mixedFiles.findOlderFile(store, files, nextDeleted, minFileBytes)
        instanceof ChangeFile mixed) {
      return mixed;
    }
    long unusedBytes = capacityBytes - (countLoadedBytes() - nextDeleted.getByteCount());
    return isOversized(unusedBytes) && !mixedFiles.isExcluded(nextDeleted) ? nextDeleted : null;
  }

  private boolean isOversized(long byteCount) {
    return byteCount > capacityBytes / OVERSIZED_FILE_DIVISOR;
  }

  /** The file is deleted only when its parts are durable, so a crash can at most duplicate it. */
  private boolean trySplitFile(StoreFiles store, ChangeFile file, long maxPartBytes) {
    try {
      long usableBytes = disk.getUsableBytes();
      int divisor =
          isOversized(file.getByteCount()) ? OVERSIZED_SPLIT_SPACE_DIVISOR : SPLIT_SPACE_DIVISOR;
      if (file.getByteCount() > usableBytes / divisor) {
        throw new IOException("the disk has only " + usableBytes + " free bytes");
      }
      List<String> partNames = MixedFiles.writeParts(store, file, maxPartBytes);
      Map<String, Long> sizesByName = store.listFiles();
      for (String partName : partNames) {
        long number = nextNumber++;
        String name = ChangeFile.formatName(number);
        store.renameFile(partName, name);
        files.add(
            new ChangeFile(
                number, Map.of(name, Objects.requireNonNull(sizesByName.get(partName)))));
        files.getLast().loadFile(store);
        mixedFiles.excludeFile(files.getLast());
      }
      store.syncDirectory();
      deleteFile(store, file);
      return true;
    } catch (IOException e) {
      LOG.warn(
          "The change file {} cannot be split, so newer blocks are deleted before its oldest: {}",
          file.getName(),
          e.getMessage());
      mixedFiles.excludeFile(file);
      MixedFiles.tryDeleteParts(store);
      return false;
    }
  }

  /**
   * Follows {@code path} through {@code unwrittenRuns} and the files, until a reply is full. An
   * empty result means that the host lacks the first block; if that is unknown, it throws.
   */
  ChangeBlocks readPath(ChangePath path, List<ChangeRun> unwrittenRuns) throws IOException {
    ChangeBlocks.Builder reply =
        ChangeBlocks.newBuilder()
            .addAllBlocks(readBlocks(path, unwrittenRuns, ChangeChains::continuePath));
    if (reply.getBlocksCount() == 0 && !ChangeChains.isEmpty(path)) {
      try (StoreFiles store = openStore()) {
        PrecedingBlockReader.readBlock(store, files, path).ifPresent(reply::setPreceding);
      }
    }
    return reply.build();
  }

  /**
   * Returns a block up to which the host has the first block of {@code path} and its predecessors.
   * With {@code skipsSpan} it reads only the two ends of a span, and otherwise every block.
   */
  Optional<ChangeBlock> checkChain(
      ChangePath path, List<ChangeRun> unwrittenRuns, boolean skipsSpan) throws IOException {
    if (skipsSpan && findSpanStart(path) instanceof ChangeBlock first) {
      return Optional.of(first);
    }
    List<ByteString> blocks = readBlocks(path, unwrittenRuns, ChangeFiles::continueAtPredecessor);
    return blocks.isEmpty()
        ? Optional.empty()
        : Optional.of(ChangeBlock.parseFrom(blocks.getLast()));
  }

  private static ChangePath continueAtPredecessor(ChangePath path, ChangeBlock block) {
    ChangePath.Builder nearest =
        path.toBuilder().setAfterSequence(Math.max(0, block.getSequence() - 2));
    return ChangeChains.continuePath(nearest.build(), block);
  }

  private List<ByteString> readBlocks(
      ChangePath path,
      List<ChangeRun> unwrittenRuns,
      BiFunction<ChangePath, ChangeBlock, ChangePath> continuePath)
      throws IOException {
    List<ByteString> blocks = new ArrayList<>();
    List<ChangeRun> runs = new ArrayList<>(unwrittenRuns);
    runs.addFirst(ChangeRun.getDefaultInstance());
    try (StoreFiles store = openStore()) {
      int byteCount = 0;
      for (ChangePath rest = path;
          !ChangeChains.isEmpty(rest) && byteCount < ChangeChains.FULL_REPLY_BYTES; ) {
        ByteString encoding = findBlock(runs, rest);
        if (encoding == null) {
          if (!(findMatch(store, rest) instanceof Match match)) {
            break;
          }
          runs.set(0, match.run);
          encoding = match.encoding;
        }
        blocks.add(encoding);
        byteCount += encoding.size();
        rest = continuePath.apply(rest, ChangeBlock.parseFrom(encoding));
      }
    } catch (IOException e) {
      // The caller's next read starts at the block that has failed.
      if (blocks.isEmpty()) {
        throw e;
      }
    }
    return blocks;
  }

  private @Nullable ChangeBlock findSpanStart(ChangePath path) {
    try (StoreFiles store = openStore()) {
      return findMatch(store, path) instanceof Match match
              && match.file.findRun(store, match.span, match.span.getFirstSequence())
                  instanceof ChangeRun first
          ? ChangeBlock.parseFrom(first.getBlocks(0))
          : null;
    } catch (IOException _) {
      // The caller reads each block instead, which reports a lasting error.
      return null;
    }
  }

  /** Returns null only if every file was searched. */
  private @Nullable Match findMatch(StoreFiles store, ChangePath path) throws IOException {
    IOException error = null;
    for (ChangeFile file : files.reversed()) {
      try {
        if (findMatchInFile(store, file, path) instanceof Match match) {
          return match;
        }
        if (!file.isLoaded()) {
          error = new IOException("the change file " + file.getName() + " is not loaded");
        }
      } catch (IOException e) {
        error = e;
      }
    }
    if (error != null) {
      throw error;
    }
    return null;
  }

  private static @Nullable Match findMatchInFile(StoreFiles store, ChangeFile file, ChangePath path)
      throws IOException {
    for (ChangeSpanOrBuilder span : file.findSpans(store, path.getObject(), path.getSequence())) {
      if (file.findRun(store, span, path.getSequence()) instanceof ChangeRun run
          && findBlock(List.of(run), path) instanceof ByteString encoding) {
        return new Match(encoding, run, file, span);
      }
    }
    return null;
  }

  private static @Nullable ByteString findBlock(List<ChangeRun> runs, ChangePath path) {
    for (ChangeRun run : runs) {
      long index = path.getSequence() - run.getFirstSequence();
      if (index >= 0
          && index < run.getBlocksCount()
          && ChangeChains.startsWith(path, run.getBlocks((int) index))) {
        return run.getBlocks((int) index);
      }
    }
    return null;
  }

  private void deleteFile(StoreFiles store, ChangeFile file) throws IOException {
    for (Output output : streamOutputs().toList()) {
      if (file.equals(output.openFile)) {
        output.openFile = null;
      }
    }
    file.deleteFile(store);
    files.remove(file);
    mixedFiles.removeFile(file);
  }

  private Usage measureUsage() {
    long byteCount = files.stream().mapToLong(ChangeFile::getByteCount).sum();
    return new Usage(byteCount, exceedsCapacity(), evictionTimeMs, refillCount);
  }

  /** A file that is not loaded may be the oldest, so it must displace no other. */
  private boolean exceedsCapacity() {
    return countLoadedBytes() > capacityBytes;
  }

  private long countLoadedBytes() {
    return files.stream().filter(ChangeFile::isLoaded).mapToLong(ChangeFile::getByteCount).sum();
  }

  private StoreFiles openStore() throws IOException {
    if (nextNumber < 0) {
      loadFiles();
    }
    return disk.openFiles();
  }

  private void loadFiles() throws IOException {
    Map<String, Long> sizesByName;
    try (StoreFiles store = disk.openFiles()) {
      MixedFiles.tryDeleteParts(store);
      sizesByName = new TreeMap<>(store.listFiles());
    }
    nextNumber = 0;
    for (String name : sizesByName.keySet()) {
      if (name.matches("[0-7][0-9a-f]{15}\\" + ChangeFile.BLOCKS_SUFFIX)) {
        nextNumber = HexFormat.fromHexDigitsToLong(name, 0, 2 * Long.BYTES);
        files.add(new ChangeFile(nextNumber++, sizesByName));
      }
    }
    files.forEach(this::tryLoadFile);
    try {
      capacityBytes = disk.getCapacityBytes();
    } catch (IOException _) {
      // The maintenance reads the capacity again, and reports a lasting error.
    }
    try (StoreFiles store = disk.openFiles()) {
      if (evictionFile.loadRecord(store, sizesByName) instanceof ChangeEviction eviction
          && !isEnlargedSince(eviction.getCapacityBytes())
          && !hasRoomForDeletedBlocks()) {
        evictionTimeMs = eviction.getTimeMs();
      }
      // An invalid record is deleted before a new file can take the name of its retained file.
      evictionFile.tryUpdateRecord(store, evictionTimeMs, capacityBytes, files);
    }
  }

  private void tryLoadFile(ChangeFile file) {
    if (file.isLoaded()) {
      return;
    }
    try (StoreFiles store = disk.openFiles()) {
      file.loadFile(store);
    } catch (IOException e) {
      LOG.warn(
          "The change file {} is unreadable, and will be read again: {}",
          file.getName(),
          e.getMessage());
    }
  }
}
