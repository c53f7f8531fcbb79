package io.cordon.storage;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.storage.ChannelCache.Key;
import io.cordon.storage.ChannelCache.OpenFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The files of one directory of the operating system, which it opens on demand. */
final class DirectoryFiles implements StoreFiles {
  /** A failed open closes this many idle files, in case the process has no descriptor left. */
  private static final int RECLAIMED_FILE_COUNT = 16;

  private static final ExecutorService SYNC_THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("cordon-disk-sync").daemon().factory());

  private interface Sync {
    void runSync() throws IOException;
  }

  private final Path directory;
  private final ChannelCache cache;
  private boolean created;
  private volatile boolean parentSynced;
  private boolean closed;

  DirectoryFiles(Path directory) {
    this(directory, ChannelCache.PROCESS_CACHE);
  }

  DirectoryFiles(Path directory, ChannelCache cache) {
    this.directory = directory;
    this.cache = cache;
  }

  /** Also closes each file that another has replaced, so that reads see what a restart would. */
  @Override
  public Map<String, Long> listFiles() throws IOException {
    Map<String, Long> sizesByName = new TreeMap<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        String name = path.getFileName().toString();
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        cache.closeFile(new Key(this, name), attributes.fileKey());
        sizesByName.put(name, attributes.size());
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException(e.getMessage(), e);
    } catch (NoSuchFileException e) {
      if (!Files.notExists(directory)) {
        throw e;
      }
    }
    return sizesByName;
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    readIntoArray(name, offset, bytes, length);
    return bytes;
  }

  @Override
  public void readIntoArray(String name, long offset, byte[] output, int length)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(output, 0, length);
    OpenFile file = acquireFile(name, /* createsFile= */ false);
    try {
      while (bytes.hasRemaining()) {
        if (file.channel.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException(
              directory.resolve(name) + " ends before offset " + (offset + length));
        }
      }
    } finally {
      cache.releaseFile(file);
    }
  }

  @Override
  public void writeBytes(String name, long offset, ByteBuffer bytes) throws IOException {
    OpenFile file = acquireFile(name, /* createsFile= */ offset == 0);
    try {
      file.unsynced = true;
      for (long position = offset; bytes.hasRemaining(); ) {
        position += file.channel.write(bytes, position);
      }
    } finally {
      cache.releaseFile(file);
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    OpenFile file = acquireFile(name, /* createsFile= */ false);
    try {
      file.unsynced = false;
      file.channel.force(false);
    } finally {
      cache.releaseFile(file);
    }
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
    for (Key key : cache.listKeys(this)) {
      closeChannel(key.name());
    }
  }

  private OpenFile acquireFile(String name, boolean createsFile) throws IOException {
    Key key = new Key(this, name);
    return cache.acquireFile(key) instanceof OpenFile file ? file : openFile(key, createsFile);
  }

  private synchronized OpenFile openFile(Key key, boolean createsFile) throws IOException {
    if (closed) {
      throw new IOException("the files in " + directory + " are closed");
    }
    if (cache.acquireFile(key) instanceof OpenFile file) {
      return file;
    }
    if (createsFile) {
      createDirectory();
    }
    Path path = directory.resolve(key.name());
    FileChannel channel = openChannel(path, createsFile);
    try {
      OpenFile file =
          new OpenFile(channel, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
      cache.addFile(key, file);
      return file;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private FileChannel openChannel(Path path, boolean createsFile) throws IOException {
    Set<StandardOpenOption> options =
        createsFile
            ? Set.of(StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE)
            : Set.of(StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      return FileChannel.open(path, options);
    } catch (IOException e) {
      // The JDK has no exception type for EMFILE.
      if (e instanceof NoSuchFileException || !cache.closeIdleFiles(RECLAIMED_FILE_COUNT)) {
        throw e;
      }
      return FileChannel.open(path, options);
    }
  }

  private synchronized void createDirectory() throws IOException {
    if (!created) {
      DurableFiles.createDirectories(getParent());
      Files.createDirectories(directory);
      created = true;
    }
  }

  /** The lock orders this after an open that has found the file. */
  private synchronized void closeChannel(String name) throws IOException {
    cache.closeFile(new Key(this, name), /* currentFileKey= */ null);
  }
}
