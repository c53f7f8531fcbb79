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

  /** Returns empty on other systems, and if a sandbox such as the systemd unit denies the call. */
  static Optional<KernelClock> readClock() throws IOException {
    if (!Files.isReadable(BOOT_ID_FILE)) {
      return Optional.empty();
    }
    String bootId = Files.readString(BOOT_ID_FILE).strip();
    return Libc.findFunction("adjtimex", ADDRESS)
        .flatMap(KernelClock::readMaxErrorUs)
        .map(errorUs -> new KernelClock(bootId, errorUs < UNSYNCHRONIZED_ERROR_US));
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
