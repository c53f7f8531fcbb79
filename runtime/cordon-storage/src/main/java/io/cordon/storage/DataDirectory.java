package io.cordon.storage;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything mutable of one host: its two stores and its states, which are kept or lost together.
 * An instance holds the directory's lock until it is closed.
 */
public final class DataDirectory implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final String LOCK_FILE = "lock";
  private static final String FIRST_START_FILE = "first-start";
  private static final String STORES_DIRECTORY = "stores";
  private static final String PAGES_DIRECTORY = "pages";
  private static final String LOSS_FILE = "lost";
  private static final StorageKey OWNER_KEY = new StorageKey(Table.STORE_OWNER, 0, 0);

  /** Closing any descriptor of a file drops a process's POSIX lock, so it is opened only once. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  public record Stores(Storage log, Storage snapshots, StateDirectories states) {}

  /** Keeps its symbolic links, so that the stores check the path that the next start resolves. */
  private final Path directory;

  private final Path realDirectory;
  private final FileChannel lockFile;
  private final List<WriteAheadLog> openLogs = new ArrayList<>();

  private DataDirectory(Path directory, Path realDirectory, FileChannel lockFile) {
    this.realDirectory = realDirectory;
    this.directory = directory;
    this.lockFile = lockFile;
  }

  /**
   * Prepares the directory of a host whose key has never been used, so that it starts with origin
   * {@code FIRST_START}. Without this, an empty directory means that the data was lost.
   */
  public static void provisionDirectory(Path directory) throws IOException {
    createPrivateDirectory(directory);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new InvalidFileException(directory, "is not empty, so it cannot be provisioned");
      }
    }
    Files.createFile(directory.resolve(FIRST_START_FILE));
    DurableFiles.syncPath(directory);
  }

  /** Creates the directory if it is missing, and locks it. The stores are not touched yet. */
  public static DataDirectory lockDirectory(Path path) throws IOException {
    createPrivateDirectory(path);
    Path directory = path.toRealPath();
    if (LOCKED_DIRECTORIES.add(directory)) {
      FileChannel lockFile = null;
      try {
        lockFile = tryLockFile(directory.resolve(LOCK_FILE));
      } finally {
        if (lockFile == null) {
          LOCKED_DIRECTORIES.remove(directory);
        }
      }
      if (lockFile != null) {
        return new DataDirectory(path.toAbsolutePath(), directory, lockFile);
      }
    }
    throw new IOException(path + " is in use by another manager");
  }

  /**
   * Recovers both stores. If either is damaged, both are moved aside and replaced by empty ones.
   *
   * @param owner identifies the host and its cluster; the stores of another owner are refused
   * @param eventLoop runs callbacks; a task that throws must crash the host
   * @param metrics its counters must be thread-safe
   */
  public Stores openStores(String owner, Executor eventLoop, Metrics metrics) throws IOException {
    checkInvariant(openLogs.isEmpty(), "the stores of %s are already open", directory);
    WriteAheadLog.Context context = new WriteAheadLog.Context(ChannelFile::new, eventLoop, metrics);
    Storage.Origin origin = Storage.Origin.EXISTING;
    if (!FileChecks.isPresent(directory.resolve(STORES_DIRECTORY))) {
      origin =
          FileChecks.isPresent(directory.resolve(FIRST_START_FILE))
              ? Storage.Origin.FIRST_START
              : Storage.Origin.LOST;
      createStores(origin);
    } else if (FileChecks.isPresent(directory.resolve(STORES_DIRECTORY).resolve(LOSS_FILE))) {
      origin = Storage.Origin.LOST;
    }
    Files.deleteIfExists(directory.resolve(FIRST_START_FILE));
    DurableFiles.syncPath(directory);
    try {
      recoverStores(origin, context);
    } catch (DamagedStoreException e) {
      closeLogs();
      Path target = Files.createTempDirectory(directory, "damaged-");
      Files.move(directory.resolve(STORES_DIRECTORY), target, StandardCopyOption.ATOMIC_MOVE);
      LOG.atError()
          .addKeyValue("moved_to", target)
          .addKeyValue("reason", e.getMessage())
          .log("starting with empty stores");
      createStores(Storage.Origin.LOST);
      recoverStores(Storage.Origin.LOST, context);
    }
    for (WriteAheadLog store : openLogs) {
      checkOwner(store, owner);
    }
    for (WriteAheadLog store : openLogs) {
      // A crash keeps a prefix of the writes, so a store without this first record has no other.
      if (store.get(OWNER_KEY) == null) {
        store.put(OWNER_KEY, ByteString.copyFromUtf8(owner));
      }
      store.startThreads();
    }
    return new Stores(
        openLogs.getFirst(),
        openLogs.getLast(),
        new StateDirectories(directory.resolve(STORES_DIRECTORY).resolve(PAGES_DIRECTORY)));
  }

  /**
   * Stops reporting the origin {@code LOST} at later starts, once the log store's writes so far are
   * durable. Call it on the event loop, after the host has written what it must remember of the
   * loss.
   */
  public void acknowledgeLoss() {
    Storage log = openLogs.getFirst();
    if (log.getOrigin() == Storage.Origin.LOST) {
      log.sync(this::deleteLossFile);
    }
  }

  private void deleteLossFile() {
    Path stores = directory.resolve(STORES_DIRECTORY);
    try {
      Files.delete(stores.resolve(LOSS_FILE));
      DurableFiles.syncPath(stores);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flushes and closes the stores, and releases the lock. */
  @Override
  public void close() throws IOException {
    if (lockFile.isOpen()) {
      try (lockFile) {
        closeLogs();
      } finally {
        LOCKED_DIRECTORIES.remove(realDirectory);
      }
    }
  }

  private void checkOwner(Storage store, String owner) throws InvalidFileException {
    if (store.get(OWNER_KEY) instanceof ByteString stored && !stored.toStringUtf8().equals(owner)) {
      throw new InvalidFileException(
          directory,
          "holds the data of %s, but this is %s; nothing was changed. Use this host's own data directory, or an empty one"
              .formatted(stored.toStringUtf8(), owner));
    }
  }

  private void recoverStores(Storage.Origin origin, WriteAheadLog.Context context)
      throws IOException {
    for (LogOptions options : List.of(LogOptions.LOG, LogOptions.SNAPSHOTS)) {
      Path storeDirectory = directory.resolve(STORES_DIRECTORY).resolve(options.name());
      openLogs.add(new WriteAheadLog(storeDirectory, options, origin, context));
    }
  }

  /** One rename makes both stores appear, so a crash cannot leave a half-created pair. */
  private void createStores(Storage.Origin origin) throws IOException {
    Path staging = directory.resolve(STORES_DIRECTORY + ".new");
    for (LogOptions options : List.of(LogOptions.LOG, LogOptions.SNAPSHOTS)) {
      WriteAheadLog.createStore(staging.resolve(options.name()), ChannelFile::new);
    }
    if (origin == Storage.Origin.LOST) {
      DurableFiles.syncPath(Files.write(staging.resolve(LOSS_FILE), new byte[0]));
    }
    DurableFiles.syncPath(staging);
    Files.move(staging, directory.resolve(STORES_DIRECTORY), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
  }

  private void closeLogs() throws IOException {
    while (!openLogs.isEmpty()) {
      openLogs.removeFirst().close();
    }
  }

  private static @Nullable FileChannel tryLockFile(Path path) throws IOException {
    FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean locked = false;
    try {
      locked = channel.tryLock() != null;
    } finally {
      if (!locked) {
        channel.close();
      }
    }
    return locked ? channel : null;
  }

  /** The stores hold request data, so only the owner may enter. */
  private static void createPrivateDirectory(Path directory) throws IOException {
    DurableFiles.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
