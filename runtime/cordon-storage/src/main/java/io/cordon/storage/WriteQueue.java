package io.cordon.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The records that are not durable yet. It is thread-safe. A record's sequence number is the count
 * of records queued up to and including it.
 */
final class WriteQueue {
  private static final int MAX_GROUP_BYTES = 4 << 20;

  // Records that nobody waits for are written when there are this many bytes, or after this time.
  private static final int MAX_LINGER_BYTES = 1 << 20;
  private static final long MAX_LINGER_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition writeNeeded = lock.newCondition();
  private final Condition durabilityAdvanced = lock.newCondition();
  private final Queue<LogRecord> records = new ArrayDeque<>();
  private long requestedSequence;
  private volatile long queuedSequence;
  private volatile long durableSequence;
  private volatile long unsyncedBytes;
  private volatile boolean closed;

  long getQueuedSequence() {
    return queuedSequence;
  }

  long getDurableSequence() {
    return durableSequence;
  }

  long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  boolean isClosed() {
    return closed;
  }

  void addRecord(LogRecord record) {
    lock.lock();
    try {
      records.add(record);
      queuedSequence = queuedSequence + 1;
      unsyncedBytes = unsyncedBytes + record.getEncodedBytes();
      if (unsyncedBytes >= MAX_LINGER_BYTES) {
        writeNeeded.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  void requestSync(long sequence) {
    lock.lock();
    try {
      if (sequence > Math.max(requestedSequence, durableSequence)) {
        requestedSequence = sequence;
        writeNeeded.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Blocks until every record queued so far is durable. Returns false if the queue closes first.
   */
  boolean waitUntilDurable() {
    lock.lock();
    try {
      long sequence = queuedSequence;
      requestSync(sequence);
      while (durableSequence < sequence && !closed) {
        durabilityAdvanced.awaitUninterruptibly();
      }
      return durableSequence >= sequence;
    } finally {
      lock.unlock();
    }
  }

  /** Blocks until a write is due. The result is empty only once the queue is closed and drained. */
  List<LogRecord> takeGroup() throws InterruptedException {
    lock.lock();
    try {
      while (!closed && requestedSequence <= durableSequence && unsyncedBytes < MAX_LINGER_BYTES) {
        if (writeNeeded.awaitNanos(MAX_LINGER_NS) <= 0 && !records.isEmpty()) {
          break;
        }
      }
      List<LogRecord> group = new ArrayList<>();
      for (long groupBytes = 0; groupBytes < MAX_GROUP_BYTES && !records.isEmpty(); ) {
        group.add(records.remove());
        groupBytes += group.getLast().getEncodedBytes();
      }
      return group;
    } finally {
      lock.unlock();
    }
  }

  /** Records that the group that was taken last is durable. */
  void completeGroup(int recordCount, int bodyBytes) {
    lock.lock();
    try {
      durableSequence = durableSequence + recordCount;
      unsyncedBytes = unsyncedBytes - bodyBytes;
      durabilityAdvanced.signalAll();
    } finally {
      lock.unlock();
    }
  }

  void close() {
    lock.lock();
    try {
      closed = true;
      writeNeeded.signal();
      durabilityAdvanced.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
