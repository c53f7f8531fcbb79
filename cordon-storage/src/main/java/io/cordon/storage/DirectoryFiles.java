package io.cordon.storage;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of one directory of the operating system, which it opens on first use. */
final class DirectoryFiles implements StoreFiles {
  private static final ExecutorService SYNC_THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("cordon-disk-sync").daemon().factory());

  private interface Sync {
    void runSync() throws IOException;
  }

  private final Path directory;
  private final Map<String, FileChannel> channelsByName = new ConcurrentHashMap<>();
  private boolean created;
  private volatile boolean parentSynced;
  private boolean closed;

  DirectoryFiles(Path directory) {
    this.directory = directory;
  }

  @Override
  public Map<String, Long> listFiles() throws IOException {
    Map<String, Long> sizesByName = new TreeMap<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        sizesByName.put(path.getFileName().toString(), Files.size(path));
      }
    } catch (NoSuchFileException e) {
      if (Files.exists(directory)) {
        throw e;
      }
    }
    return sizesByName;
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) throws IOException {
    FileChannel channel = getChannel(name, /* createsFile= */ false);
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException(
            directory.resolve(name) + " ends before offset " + (offset + length));
      }
    }
    return bytes.array();
  }

  @Override
  public void writeBytes(String name, long offset, ByteBuffer bytes) throws IOException {
    FileChannel channel = getChannel(name, /* createsFile= */ true);
    for (long position = offset; bytes.hasRemaining(); ) {
      position += channel.write(bytes, position);
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    getChannel(name, /* createsFile= */ false).force(false);
  }

  @Override
  public void syncDirectory() throws IOException {
    syncFiles(List.of(), /* syncsDirectory= */ true);
  }

  /** Concurrent syncs share the file system's journal commits and the disk's flushes. */
  @Override
  public void syncFiles(List<String> names, boolean syncsDirectory) throws IOException {
    List<Sync> syncs = new ArrayList<>();
    names.forEach(name -> syncs.add(() -> syncFile(name)));
    if (syncsDirectory) {
      syncs.add(() -> DurableFiles.syncPath(directory));
      if (!parentSynced) {
        syncs.add(() -> DurableFiles.syncPath(getParent()));
      }
    }
    runConcurrently(syncs);
    if (syncsDirectory) {
      parentSynced = true;
    }
  }

  private static void runConcurrently(List<Sync> syncs) throws IOException {
    List<Callable<Sync>> tasks = new ArrayList<>();
    syncs.forEach(
        sync ->
            tasks.add(
                () -> {
                  sync.runSync();
                  return sync;
                }));
    try {
      for (Future<Sync> result : SYNC_THREADS.invokeAll(tasks)) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the sync was interrupted", e);
    }
  }

  private Path getParent() {
    return Objects.requireNonNull(directory.toAbsolutePath().getParent());
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    closeChannel(name);
    closeChannel(newName);
    Files.move(directory.resolve(name), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void linkFile(StoreFiles source, String name) throws IOException {
    createDirectory();
    Files.createLink(directory.resolve(name), ((DirectoryFiles) source).directory.resolve(name));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    // In the other order a reader could open the file again, and keep its space allocated.
    Files.deleteIfExists(directory.resolve(name));
    closeChannel(name);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (String name : List.copyOf(channelsByName.keySet())) {
      closeChannel(name);
    }
  }

  /** An interrupt of one reader closes the channel for all, so a closed one is replaced. */
  private FileChannel getChannel(String name, boolean createsFile) throws IOException {
    return findOpenChannel(name) instanceof FileChannel channel
        ? channel
        : openChannel(name, createsFile);
  }

  private @Nullable FileChannel findOpenChannel(String name) {
    return channelsByName.get(name) instanceof FileChannel channel && channel.isOpen()
        ? channel
        : null;
  }

  private synchronized FileChannel openChannel(String name, boolean createsFile)
      throws IOException {
    if (closed) {
      throw new IOException("the page store in " + directory + " is closed");
    }
    FileChannel channel = findOpenChannel(name);
    if (channel == null) {
      if (createsFile) {
        createDirectory();
      }
      channel =
          FileChannel.open(
              directory.resolve(name),
              createsFile
                  ? Set.of(
                      StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE)
                  : Set.of(StandardOpenOption.READ, StandardOpenOption.WRITE));
      channelsByName.put(name, channel);
    }
    return channel;
  }

  private synchronized void createDirectory() throws IOException {
    if (!created) {
      DurableFiles.createDirectories(getParent());
      Files.createDirectories(directory);
      created = true;
    }
  }

  private void closeChannel(String name) throws IOException {
    FileChannel channel;
    synchronized (this) {
      channel = channelsByName.remove(name);
    }
    if (channel != null) {
      channel.close();
    }
  }
}
