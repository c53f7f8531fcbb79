package io.cordon.replica.store;

import java.util.LinkedHashMap;

/**
 * Starts the due snapshots of a host's copies in the order of their requests. One at a time keeps
 * the disk free for the log storage.
 */
final class SnapshotQueue {
  private final LinkedHashMap<Long, Runnable> startersByPartition = new LinkedHashMap<>();
  private boolean writing;

  /** Runs {@code starter} after all earlier requests. A repeated request keeps its position. */
  void addRequest(long partition, Runnable starter) {
    startersByPartition.put(partition, starter);
    startNextSnapshot();
  }

  void removeRequest(long partition) {
    startersByPartition.remove(partition);
  }

  /** Records the start or the end of a snapshot. */
  void setWriting(boolean newWriting) {
    writing = newWriting;
    startNextSnapshot();
  }

  private void startNextSnapshot() {
    while (!writing && !startersByPartition.isEmpty()) {
      startersByPartition.pollFirstEntry().getValue().run();
    }
  }
}
