package io.cordon.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;

/**
 * Passes writes to a thread of its own. A write that does not fit in the buffer is dropped whole,
 * and a later log line has the count. Writing allocates nothing, so it works without free heap.
 */
final class DroppingOutputStream extends OutputStream {
  private static final String DROP_NOTICE =
      "{\"time\":\"%s\",\"level\":\"WARN\",\"logger\":\"StandardError\",\"message\":\"log lines dropped\",\"count\":%s}\n";

  private final OutputStream target;
  private byte[] buffer;
  private int byteCount;
  private long droppedCount;
  private boolean isWriting;
  private boolean isExiting;
  private long exitDeadlineNs;

  DroppingOutputStream(OutputStream target, int capacityBytes) {
    this.target = target;
    buffer = new byte[capacityBytes];
    byte[] spareBuffer = new byte[capacityBytes];
    Thread.ofPlatform().daemon().name("cordon-log").start(() -> runWriter(spareBuffer));
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (length > buffer.length - byteCount) {
      droppedCount++;
    } else {
      System.arraycopy(bytes, offset, buffer, byteCount, length);
      byteCount += length;
    }
    notifyAll();
    if (isExiting) {
      waitUntilWritten();
    }
  }

  /**
   * Waits until the buffer is written, as later writes do, which other shutdown hooks can make. All
   * these waits end after {@code timeoutMs}.
   */
  synchronized void beginExit(long timeoutMs) {
    if (!isExiting) {
      isExiting = true;
      exitDeadlineNs = System.nanoTime() + MILLISECONDS.toNanos(timeoutMs);
    }
    waitUntilWritten();
  }

  private synchronized void waitUntilWritten() {
    try {
      while ((isWriting || byteCount > 0) && exitDeadlineNs - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, exitDeadlineNs - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWriter(byte[] spareBuffer) {
    byte[] batch = spareBuffer;
    while (true) {
      int batchBytes;
      long batchDroppedCount;
      synchronized (this) {
        isWriting = false;
        notifyAll();
        while (byteCount == 0 && droppedCount == 0) {
          try {
            wait();
          } catch (InterruptedException _) {
            return;
          }
        }
        byte[] filledBuffer = buffer;
        buffer = batch;
        batch = filledBuffer;
        batchBytes = byteCount;
        batchDroppedCount = droppedCount;
        byteCount = 0;
        droppedCount = 0;
        isWriting = true;
      }
      writeBatch(batch, batchBytes, batchDroppedCount);
    }
  }

  private void writeBatch(byte[] batch, int batchBytes, long batchDroppedCount) {
    try {
      // One call a line: a pipe that processes share keeps only short writes in one piece.
      int lineStart = 0;
      for (int index = 0; index < batchBytes; index++) {
        if (batch[index] == '\n' || index == batchBytes - 1) {
          target.write(batch, lineStart, index + 1 - lineStart);
          lineStart = index + 1;
        }
      }
      if (batchDroppedCount > 0) {
        target.write(DROP_NOTICE.formatted(Instant.now(), batchDroppedCount).getBytes(UTF_8));
      }
    } catch (IOException _) {
      // The error has no other destination, and a later write can succeed.
    }
  }
}
