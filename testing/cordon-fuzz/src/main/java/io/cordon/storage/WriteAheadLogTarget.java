package io.cordon.storage;

import static io.cordon.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.RecordedMetrics;
import io.cordon.fuzz.ByteMutator;
import io.cordon.fuzz.FuzzTarget;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Damages one segment file of a store. Recovery must refuse the store, or give a content that it
 * once had: a file that is cut or shifted up to its end looks like a shorter log.
 */
public final class WriteAheadLogTarget implements FuzzTarget {
  private static final LogOptions OPTIONS =
      new LogOptions("fuzz", 2 << 10, false, 1 << 10, 64 << 10, 0);

  @Override
  public void runCase(RandomGenerator random, Consumer<String> counters)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("cordon-fuzz");
    try {
      List<Map<StorageKey, ByteString>> contents = writeStore(directory, random);
      Path file = ByteMutator.drawElement(random, listFiles(directory));
      Files.write(
          file,
          ByteMutator.mutateBytes(random, ByteString.copyFrom(Files.readAllBytes(file)))
              .toByteArray());
      try (WriteAheadLog log = openLog(directory, new LinkedBlockingQueue<>())) {
        checkInvariant(
            contents.contains(readContent(log)),
            "recovery gave a content that the store never had");
        counters.accept("accepted");
      } catch (IOException e) {
        counters.accept("rejected");
      }
    } finally {
      for (Path file : listFiles(directory)) {
        Files.delete(file);
      }
      Files.delete(directory);
    }
  }

  /** Returns the content after each group. */
  private static List<Map<StorageKey, ByteString>> writeStore(
      Path directory, RandomGenerator random) throws IOException, InterruptedException {
    WriteAheadLog.createStore(directory, UnsyncedFile::openFile);
    BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    List<Map<StorageKey, ByteString>> contents = new ArrayList<>(List.of(Map.of()));
    try (WriteAheadLog log = openLog(directory, events)) {
      log.startThreads();
      for (int count = 1 + random.nextInt(12); count > 0; count--) {
        if (random.nextInt(5) == 0) {
          log.deleteRange(Table.REPLICA_BATCHES, 0, random.nextInt(8), random.nextInt(8));
        } else {
          log.put(createKey(random), ByteMutator.drawBytes(random, random.nextInt(600)));
        }
        int groupCount = contents.size();
        log.sync(() -> contents.add(readContent(log)));
        while (contents.size() == groupCount) {
          events.take().run();
        }
      }
    }
    return contents;
  }

  private static WriteAheadLog openLog(Path directory, BlockingQueue<Runnable> events)
      throws IOException {
    return new WriteAheadLog(
        directory,
        OPTIONS,
        Storage.Origin.EXISTING,
        new WriteAheadLog.Context(UnsyncedFile::openFile, events::add, new RecordedMetrics()));
  }

  private static StorageKey createKey(RandomGenerator random) {
    return new StorageKey(Table.REPLICA_BATCHES, 0, random.nextInt(8));
  }

  private static Map<StorageKey, ByteString> readContent(Storage storage) {
    Map<StorageKey, ByteString> content = new TreeMap<>();
    storage
        .listKeys(Table.REPLICA_BATCHES)
        .forEach(key -> content.put(key, requireNonNull(storage.get(key))));
    return content;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  /** Skips fsync, which would take most of the time of a case. */
  private record UnsyncedFile(DiskFile file) implements DiskFile {
    static DiskFile openFile(Path path) throws IOException {
      return new UnsyncedFile(new ChannelFile(path));
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public ByteBuffer readBytes(long offset, int length) throws IOException {
      return file.readBytes(offset, length);
    }

    @Override
    public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
      file.writeBytes(offset, bytes);
    }

    @Override
    public void syncData() {}

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
