package io.cordon.storage;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the descriptors of all {@link DirectoryFiles}, by closing the least recently used. A file
 * stays open while it is in use, and from a write to its sync, because the kernel can forget the
 * writeback error of a closed file. It is thread-safe, and does no I/O under its lock.
 */
final class ChannelCache {
  /** The rest of the limit is for sockets, the write-ahead logs and jars. */
  private static final int DESCRIPTOR_LIMIT_DIVISOR = 4;

  private static final int DEFAULT_DESCRIPTOR_LIMIT = 1024;

  static final ChannelCache PROCESS_CACHE =
      new ChannelCache(readDescriptorLimit() / DESCRIPTOR_LIMIT_DIVISOR);

  record Key(DirectoryFiles owner, String name) {}

  static final class OpenFile {
    final FileChannel channel;

    /** The device and inode number. */
    final Object fileKey;

    volatile boolean unsynced;
    private int userCount = 1;

    /** The caller is the first user. */
    OpenFile(FileChannel channel, Object fileKey) {
      this.channel = channel;
      this.fileKey = fileKey;
    }
  }

  private final long maxFileCount;
  private final Map<Key, OpenFile> files = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  ChannelCache(long maxFileCount) {
    this.maxFileCount = maxFileCount;
  }

  /** An interrupt of one reader closes the channel for all, so a closed one counts as absent. */
  synchronized @Nullable OpenFile acquireFile(Key key) {
    if (files.get(key) instanceof OpenFile file && file.channel.isOpen()) {
      file.userCount++;
      return file;
    }
    return null;
  }

  synchronized void releaseFile(OpenFile file) {
    file.userCount--;
  }

  void addFile(Key key, OpenFile file) {
    long excessCount;
    synchronized (this) {
      files.put(key, file);
      excessCount = files.size() - maxFileCount;
    }
    closeIdleFiles(excessCount);
  }

  /** Closes at most {@code maxCount} files, and returns whether there was one. */
  boolean closeIdleFiles(long maxCount) {
    List<OpenFile> evicted = new ArrayList<>();
    synchronized (this) {
      Iterator<OpenFile> iterator = files.values().iterator();
      while (evicted.size() < maxCount && iterator.hasNext()) {
        OpenFile file = iterator.next();
        if (file.userCount == 0 && !file.unsynced) {
          iterator.remove();
          evicted.add(file);
        }
      }
    }
    for (OpenFile file : evicted) {
      try {
        file.channel.close();
      } catch (IOException _) {
        // The file has no unsynced write, and the descriptor is released anyway.
      }
    }
    return !evicted.isEmpty();
  }

  /** Closes the file, unless it is the one with {@code currentFileKey}. */
  void closeFile(Key key, @Nullable Object currentFileKey) throws IOException {
    OpenFile file;
    synchronized (this) {
      file = files.get(key);
      if (file == null || file.fileKey.equals(currentFileKey)) {
        return;
      }
      files.remove(key);
    }
    file.channel.close();
  }

  synchronized List<Key> listKeys(DirectoryFiles owner) {
    return files.keySet().stream().filter(key -> key.owner.equals(owner)).toList();
  }

  private static long readDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount() > 0
        ? system.getMaxFileDescriptorCount()
        : DEFAULT_DESCRIPTOR_LIMIT;
  }
}
