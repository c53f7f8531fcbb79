package io.cordon.execution;

/** A value that is visible while the log time is less than {@code expiresAtMs}. */
@SuppressWarnings(
    "ArrayRecordComponent") // Entries are never compared, and the array never changes.
record Entry(byte[] value, long expiresAtMs) {
  static final long NEVER_EXPIRES = Long.MAX_VALUE;

  /** A deletion is a write of an entry that has always been expired. */
  static final Entry ABSENT = new Entry(new byte[0], Long.MIN_VALUE);

  boolean isVisible(long logTimeMs) {
    return logTimeMs < expiresAtMs;
  }
}
