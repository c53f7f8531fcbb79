package io.cordon.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Evicts file content from Linux's page cache, so that the next write reuses those pages. On a
 * virtual machine, a write to a page that was never touched costs several times as much. See
 * journal/transfer-cost.md.
 */
public final class PageCache {
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int MAX_PAGE_BYTES = 64 << 10;

  private PageCache() {}

  /**
   * Evicts the clean pages before {@code endOffset}. The page that an append at that offset changes
   * stays. This is advice, so a failure is ignored.
   */
  public static void evictPages(Path file, long endOffset) {
    long byteCount = endOffset - endOffset % MAX_PAGE_BYTES;
    if (!IS_LINUX || byteCount == 0) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Functions.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        int _ = (int) Functions.FADVISE.invokeExact(descriptor, 0L, byteCount, POSIX_FADV_DONTNEED);
        int _ = (int) Functions.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("posix_fadvise cannot be called for " + file, e);
    }
  }

  /** Initialized on first use, and so only on Linux. */
  private static final class Functions {
    static final MethodHandle OPEN = Libc.findFunction("open", ADDRESS, JAVA_INT).orElseThrow();
    static final MethodHandle FADVISE =
        Libc.findFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT).orElseThrow();
    static final MethodHandle CLOSE = Libc.findFunction("close", JAVA_INT).orElseThrow();
  }
}
