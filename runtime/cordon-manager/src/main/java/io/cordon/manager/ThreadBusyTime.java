package io.cordon.manager;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Reads from Linux how long the calling thread has run or has waited for a processor. */
final class ThreadBusyTime {
  /** Holds the nanoseconds on a processor, those in a run queue, and a count of time slices. */
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  private ThreadBusyTime() {}

  /** Returns 0 on a system that does not have the statistics. */
  static long readBusyTimeMs() {
    try {
      String[] fields = Files.readString(SCHEDULER_STATISTICS).split(" ", -1);
      return TimeUnit.NANOSECONDS.toMillis(Long.parseLong(fields[0]) + Long.parseLong(fields[1]));
    } catch (IOException e) {
      return 0;
    }
  }
}
