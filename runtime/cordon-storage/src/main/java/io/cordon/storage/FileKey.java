package io.cordon.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Identifies a file. No other file gets its key while it is open. */
record FileKey(long device, long inode) {
  private static final @Nullable MethodHandle STATX =
      Libc.findFunction("statx", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS).orElse(null);
  private static final int AT_FDCWD = -100;
  private static final int STATX_INO = 0x100;
  private static final int STATX_BYTES = 256;
  private static final int INODE_OFFSET = 32;
  private static final int DEVICE_MAJOR_OFFSET = 136;
  private static final int DEVICE_MINOR_OFFSET = 140;

  /**
   * The JDK also asks for the timestamps, which makes the next write and sync slower, so it is used
   * only if {@code statx} is missing or fails. See journal/bugs/detached-data-directory.md.
   */
  static FileKey readKey(Path path) throws IOException {
    if (STATX != null && callStatx(STATX, path) instanceof FileKey key) {
      return key;
    }
    Map<String, Object> attributes = Files.readAttributes(path, "unix:dev,ino");
    return new FileKey(
        (long) requireNonNull(attributes.get("dev")), (long) requireNonNull(attributes.get("ino")));
  }

  private static @Nullable FileKey callStatx(MethodHandle statx, Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(path.toString());
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      if ((int) statx.invokeExact(AT_FDCWD, name, 0, STATX_INO, status) != 0) {
        return null;
      }
      long major = status.get(JAVA_INT, DEVICE_MAJOR_OFFSET);
      long minor = status.get(JAVA_INT, DEVICE_MINOR_OFFSET);
      // The encoding of st_dev.
      long device = (minor >>> 8 << 20) | (major << 8) | (minor & 0xff);
      return new FileKey(device, status.get(JAVA_LONG, INODE_OFFSET));
    } catch (Throwable e) {
      throw new IllegalStateException("statx cannot be called for " + path, e);
    }
  }
}
