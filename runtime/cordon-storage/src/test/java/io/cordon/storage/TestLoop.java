package io.cordon.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** An event loop that the test's own thread runs. It ignores metrics. */
final class TestLoop implements Executor, Metrics {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  static StorageKey createKey(long sequence) {
    return new StorageKey(Table.REPLICA_BATCHES, 7, sequence);
  }

  static ByteString createValue(long seed, int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  static Map<StorageKey, ByteString> readAll(Storage storage) {
    Map<StorageKey, ByteString> content = new TreeMap<>();
    storage.listKeys(Table.REPLICA_BATCHES).forEach(key -> content.put(key, storage.get(key)));
    return content;
  }

  static List<Path> listFiles(Path directory) {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void flipBit(Path path, long offset) throws IOException {
    try (DiskFile file = new ChannelFile(path)) {
      ByteBuffer bytes = file.readBytes(offset, 1);
      file.writeBytes(offset, bytes.put(0, (byte) (bytes.get(0) ^ 4)));
    }
  }

  void runUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNs).as("time past the deadline").isNegative();
      Runnable task = tasks.poll(2, TimeUnit.MILLISECONDS);
      if (task != null) {
        task.run();
      }
    }
  }

  void syncStorage(Storage storage) throws InterruptedException {
    AtomicBoolean synced = new AtomicBoolean();
    storage.sync(() -> synced.set(true));
    runUntil(synced::get);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public LongConsumer registerCounter(String name, String description) {
    return _ -> {};
  }

  @Override
  public void registerGauge(String name, String description, LongSupplier value) {}
}
