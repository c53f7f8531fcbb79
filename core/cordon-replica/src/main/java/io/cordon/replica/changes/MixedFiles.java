package io.cordon.replica.changes;

import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.replica.changes.ChangeFile.SpanRange;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.proto.ChangeSpanOrBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds and splits the files in which release 0.4.0 mixed copied blocks, which can be of any age,
 * with executed ones. Deleting those whole, by their newest blocks, would keep older blocks than it
 * deletes. It is for one thread, and its calls block.
 */
final class MixedFiles {
  /** The name of a part that is not yet a change file, and that a start deletes. */
  private static final String PART_SUFFIX = ".part";

  private record RunLocation(long offset, long timeMs, int byteCount) {}

  private final Map<String, Long> oldestTimesMsByName = new HashMap<>();
  private final Set<String> excludedNames = new TreeSet<>();

  /**
   * Returns the mixed file of over {@code minFileBytes} with the oldest block, if that is older
   * than the newest one of {@code nextDeleted}.
   */
  @Nullable ChangeFile findOlderFile(
      StoreFiles store, List<ChangeFile> files, ChangeFile nextDeleted, long minFileBytes) {
    ChangeFile oldest = null;
    long oldestTimeMs = nextDeleted.getNewestTimeMs();
    for (ChangeFile file : listMixedFiles(files)) {
      if (!file.equals(nextDeleted) && file.getByteCount() > minFileBytes && !isExcluded(file)) {
        long timeMs =
            oldestTimesMsByName.computeIfAbsent(file.getName(), _ -> readOldestTimeMs(store, file));
        if (timeMs < oldestTimeMs) {
          oldest = file;
          oldestTimeMs = timeMs;
        }
      }
    }
    return oldest;
  }

  void removeFile(ChangeFile file) {
    oldestTimesMsByName.remove(file.getName());
    excludedNames.remove(file.getName());
  }

  /** Prevents a split of {@code file}, which is a part or has failed, so that the splits end. */
  void excludeFile(ChangeFile file) {
    excludedNames.add(file.getName());
  }

  boolean isExcluded(ChangeFile file) {
    return excludedNames.contains(file.getName());
  }

  /**
   * Writes the undamaged runs of {@code file}, in the order of their times, to parts of up to
   * {@code maxPartBytes} or one run. Returns their names once their contents are durable.
   */
  static List<String> writeParts(StoreFiles store, ChangeFile file, long maxPartBytes)
      throws IOException {
    List<String> names = new ArrayList<>();
    List<ChangeRun> runs = new ArrayList<>();
    long partBytes = 0;
    for (RunLocation location : listRunsByTime(store, file)) {
      if (!runs.isEmpty() && partBytes + location.byteCount > maxPartBytes) {
        names.add(writePart(store, names.size(), runs));
        runs.clear();
        partBytes = 0;
      }
      if (!(file.readRun(store, location.offset) instanceof ChangeRun run)) {
        throw new IOException("the run at offset " + location.offset + " has changed");
      }
      runs.add(run);
      partBytes += location.byteCount;
    }
    if (!runs.isEmpty()) {
      names.add(writePart(store, names.size(), runs));
    }
    store.syncFiles(names, /* syncsDirectory= */ false);
    return names;
  }

  static void tryDeleteParts(StoreFiles store) {
    try {
      for (String name : store.listFiles().keySet()) {
        if (name.endsWith(PART_SUFFIX)) {
          store.deleteFile(name);
        }
      }
    } catch (IOException _) {
      // The next split overwrites them, and the next start deletes them.
    }
  }

  private static String writePart(StoreFiles store, int index, List<ChangeRun> runs)
      throws IOException {
    String name = index + PART_SUFFIX;
    store.deleteFile(name);
    store.writeBytes(name, 0, ChangeFile.encodeRecords(runs));
    return name;
  }

  /** It uses the spans, because a scan cannot continue after a damaged length. */
  private static List<RunLocation> listRunsByTime(StoreFiles store, ChangeFile file)
      throws IOException {
    List<RunLocation> locations = new ArrayList<>();
    for (ChangeSpanOrBuilder span : file.readSpans(store)) {
      for (long offset : span.getRunOffsetsList()) {
        if (file.readRun(store, offset) instanceof ChangeRun run) {
          locations.add(
              new RunLocation(offset, run.getLastTimeMs(), ChangeRecords.getFramedSize(run)));
        }
      }
    }
    locations.sort(Comparator.comparingLong(RunLocation::timeMs));
    return locations;
  }

  /**
   * Returns the files with a span that precedes one that was written earlier, except those with one
   * range of one object, as this release writes copied blocks. It reads nothing.
   */
  private static List<ChangeFile> listMixedFiles(List<ChangeFile> files) {
    List<ChangeFile> mixedFiles = new ArrayList<>();
    Map<Integer, Long> maxFirstSequencesByObject = new HashMap<>();
    for (ChangeFile file :
        files.stream().sorted(Comparator.comparing(ChangeFile::getName)).toList()) {
      List<SpanRange> ranges = file.listSpanRanges();
      boolean hasCopiedSpan = false;
      for (SpanRange range : ranges) {
        hasCopiedSpan |=
            range.lastSequence()
                < maxFirstSequencesByObject.merge(range.object(), range.firstSequence(), Math::max);
      }
      if (hasCopiedSpan && file.isLoaded() && !isSingleRange(ranges)) {
        mixedFiles.add(file);
      }
    }
    return mixedFiles;
  }

  private static boolean isSingleRange(List<SpanRange> ranges) {
    List<SpanRange> sorted =
        ranges.stream().sorted(Comparator.comparingLong(SpanRange::firstSequence)).toList();
    for (int index = 1; index < sorted.size(); index++) {
      SpanRange previous = sorted.get(index - 1);
      if (sorted.get(index).object() != previous.object()
          || sorted.get(index).firstSequence() > previous.lastSequence() + 1) {
        return false;
      }
    }
    return true;
  }

  /** Reads the first run of each object. A file that cannot be read cannot be split either. */
  private static long readOldestTimeMs(StoreFiles store, ChangeFile file) {
    Map<Integer, Long> firstSequencesByObject = new HashMap<>();
    file.listSpanRanges()
        .forEach(
            range ->
                firstSequencesByObject.merge(range.object(), range.firstSequence(), Math::min));
    long timeMs = Long.MAX_VALUE;
    try {
      for (Map.Entry<Integer, Long> first : firstSequencesByObject.entrySet()) {
        for (ChangeSpanOrBuilder span : file.findSpans(store, first.getKey(), first.getValue())) {
          if (file.findRun(store, span, first.getValue()) instanceof ChangeRun run) {
            timeMs = Math.min(timeMs, run.getLastTimeMs());
          }
        }
      }
    } catch (IOException _) {
      return Long.MAX_VALUE;
    }
    return timeMs;
  }
}
