package io.cordon.transport;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the direct memory in which connections hold undecoded input and output that the kernel has
 * not accepted. Above the limit, the connection with the oldest buffer closes.
 */
final class BufferBudget {
  /** The heap that a buffer needs for its queue entries and promises. */
  private static final int BUFFER_OVERHEAD_BYTES = 512;

  private final long limitBytes;
  private final SequencedSet<Reservation> reservations = new LinkedHashSet<>();
  private long usedBytes;

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Counts a buffer of {@code byteCount} bytes, and returns the action that releases it. It can run
   * the {@code closeAction} of any buffer, this one included.
   */
  Runnable reserveBuffer(int byteCount, Runnable closeAction) {
    Reservation reservation = new Reservation(BUFFER_OVERHEAD_BYTES + byteCount, closeAction);
    reservations.add(reservation);
    usedBytes += reservation.byteCount;
    while (usedBytes > limitBytes) {
      Reservation oldest = reservations.getFirst();
      releaseBuffer(oldest);
      oldest.closeAction.run();
    }
    return () -> releaseBuffer(reservation);
  }

  private void releaseBuffer(Reservation reservation) {
    if (reservations.remove(reservation)) {
      usedBytes -= reservation.byteCount;
    }
  }

  /** Not a record, because reservations with equal fields are distinct. */
  private static final class Reservation {
    final int byteCount;
    final Runnable closeAction;

    Reservation(int byteCount, Runnable closeAction) {
      this.byteCount = byteCount;
      this.closeAction = closeAction;
    }
  }
}
