package io.cordon.transport;

/** Memory that several connections share. */
final class ByteBudget {
  private final long limitBytes;
  private long usedBytes;
  private long reservationCount;

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  static ByteBudget createUnlimited() {
    return new ByteBudget(Long.MAX_VALUE);
  }

  boolean hasCapacity(long byteCount) {
    return usedBytes + byteCount <= limitBytes;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  void reserveBytes(long byteCount) {
    usedBytes += byteCount;
    reservationCount++;
  }

  long getReservationCount() {
    return reservationCount;
  }

  void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }

  long getUsedBytes() {
    return usedBytes;
  }
}
