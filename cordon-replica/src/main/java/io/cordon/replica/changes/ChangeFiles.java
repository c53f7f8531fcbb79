package io.cordon.replica.changes;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.runtime.ChangeDisk;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.proto.ChangeSpanOrBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

  record Usage(long fileBytes, long capacityBytes) {}

  /** A block, and where it was found. */
  private record Match(
      ByteString encoding, ChangeRun run, ChangeFile file, ChangeSpanOrBuilder span) {}

  private final ChangeDisk disk;
  private final List<ChangeFile> files = new ArrayList<>();
  private @Nullable ChangeFile openFile;
  private long openFileStartMs;
  private long nextNumber = -1;
  private long capacityBytes = Long.MAX_VALUE;

  ChangeFiles(ChangeDisk disk) {
    this.disk = disk;
  }

  /** Returns once the runs are durable. */
  Usage appendRuns(List<ChangeRun> runs, long logTimeMs) throws IOException {
    try (StoreFiles store = openStore()) {
      ChangeFile file = openFile;
      openFile = null;
      if (file == null
          || file.hasMaxRuns()
          || file.getByteCount() >= Math.min(MAX_FILE_BYTES, capacityBytes / MIN_FILE_COUNT)
          || logTimeMs - openFileStartMs >= disk.getRetentionMs() / MIN_FILE_COUNT) {
        file = new ChangeFile(nextNumber++);
        files.add(file);
        openFileStartMs = logTimeMs;
      }
      file.appendRuns(store, runs);
      openFile = file;
      return new Usage(countBytes(), capacityBytes);
    }
  }

  /** Deletes expired and excess files, and seals the closed ones. */
  Usage maintainFiles(long logTimeMs) throws IOException {
    try (StoreFiles store = openStore()) {
      long byteCount = countBytes();
      capacityBytes = disk.getCapacityBytes(byteCount);
      files.sort(Comparator.comparingLong(ChangeFile::getNewestTimeMs));
      while (!files.isEmpty()
          && (byteCount > capacityBytes
              || files.getFirst().getNewestTimeMs() < logTimeMs - disk.getRetentionMs())) {
        if (files.getFirst().equals(openFile)) {
          openFile = null;
        }
        files.getFirst().deleteFile(store);
        byteCount -= files.removeFirst().getByteCount();
      }
      for (ChangeFile file : files) {
        if (!file.equals(openFile)) {
          file.sealFile(store);
        }
      }
      return new Usage(countBytes(), capacityBytes);
    }
  }

  /** Follows {@code path} through {@code unwrittenRuns} and the files, until a reply is full. */
  ChangeBlocks readPath(ChangePath path, List<ChangeRun> unwrittenRuns) throws IOException {
    ChangeBlocks.Builder reply = ChangeBlocks.newBuilder();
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
        reply.addBlocks(encoding);
        byteCount += encoding.size();
        rest = ChangeChains.continuePath(rest, ChangeBlock.parseFrom(encoding));
      }
    }
    return reply.build();
  }

  /** Returns the first block of a span that has the first block of {@code path}. */
  Optional<ChangeBlock> findSpanStart(ChangePath path) throws IOException {
    try (StoreFiles store = openStore()) {
      return findMatch(store, path) instanceof Match match
              && match.file.findRun(store, match.span, match.span.getFirstSequence())
                  instanceof ChangeRun first
          ? Optional.of(ChangeBlock.parseFrom(first.getBlocks(0)))
          : Optional.empty();
    }
  }

  private @Nullable Match findMatch(StoreFiles store, ChangePath path) throws IOException {
    for (ChangeFile file : files.reversed()) {
      for (ChangeSpanOrBuilder span : file.findSpans(store, path.getObject(), path.getSequence())) {
        if (file.findRun(store, span, path.getSequence()) instanceof ChangeRun run
            && findBlock(List.of(run), path) instanceof ByteString encoding) {
          return new Match(encoding, run, file, span);
        }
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

  private long countBytes() {
    return files.stream().mapToLong(ChangeFile::getByteCount).sum();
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
      sizesByName = new TreeMap<>(store.listFiles());
    }
    nextNumber = 0;
    for (String name : sizesByName.keySet()) {
      if (name.matches("[0-7][0-9a-f]{15}\\" + ChangeFile.BLOCKS_SUFFIX)) {
        nextNumber = HexFormat.fromHexDigitsToLong(name, 0, 2 * Long.BYTES);
        files.add(new ChangeFile(nextNumber++));
        try (StoreFiles store = disk.openFiles()) {
          files.getLast().loadFile(store, sizesByName);
        } catch (IOException e) {
          LOG.warn(
              "The change file {} is unreadable, and will be copied from peers: {}",
              name,
              e.getMessage());
        }
      }
    }
  }
}
