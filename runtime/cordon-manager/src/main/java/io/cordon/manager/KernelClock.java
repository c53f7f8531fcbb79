package io.cordon.manager;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.cordon.storage.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What Linux reports about the wall clock. A container gets the answers of its host. */
record KernelClock(String bootId, boolean isSynchronized) {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  /** The size of {@code struct timex} on 64-bit systems, and the offset of its {@code maxerror}. */
  private static final int TIMEX_BYTES = 208;

  private static final int MAX_ERROR_OFFSET = 24;

  /** The value of {@code maxerror} without NTP. {@code timedatectl} applies the same limit. */
  private static final long UNSYNCHRONIZED_ERROR_US = 16_000_000;

  /**
   * At its start ntpd sets {@code maxerror} to its limit of 16 s, without converting that to
   * microseconds. Until an NTP client sets another value, the kernel adds 500 each second.
   */
  private static final long NTPD_INITIAL_ERROR_US = 16;

  private static final long ERROR_GROWTH_US_PER_SECOND = 500;

  /** Returns empty on other systems. If a sandbox denies the call, the clock is unsynchronized. */
  static Optional<KernelClock> readClock() throws IOException {
    if (!Files.isReadable(BOOT_ID_FILE)) {
      return Optional.empty();
    }
    long maxErrorUs =
        Libc.findFunction("adjtimex", ADDRESS)
            .flatMap(KernelClock::readMaxErrorUs)
            .orElse(UNSYNCHRONIZED_ERROR_US);
    return Optional.of(
        new KernelClock(Files.readString(BOOT_ID_FILE).strip(), isMeasuredError(maxErrorUs)));
  }

  /** One measurement in 500 looks like ntpd's initial value, which costs one NTP poll interval. */
  static boolean isMeasuredError(long maxErrorUs) {
    return maxErrorUs < UNSYNCHRONIZED_ERROR_US
        && maxErrorUs % ERROR_GROWTH_US_PER_SECOND != NTPD_INITIAL_ERROR_US;
  }

  /** With {@code modes} 0, the call changes nothing and needs no privilege. */
  private static Optional<Long> readMaxErrorUs(MethodHandle adjtimex) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment timex = arena.allocate(TIMEX_BYTES, Long.BYTES);
      return (int) adjtimex.invokeExact(timex) < 0
          ? Optional.empty()
          : Optional.of(timex.get(JAVA_LONG, MAX_ERROR_OFFSET));
    } catch (Throwable e) {
      throw new IllegalStateException("adjtimex cannot be called", e);
    }
  }
}
