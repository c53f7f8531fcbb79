package io.cordon.evidence;

/**
 * Estimates the CPU time of one verification from its operations. A clock would also count pauses
 * and other threads, and charge them to the accuser.
 */
final class WorkMeter {
  private static final long SIGNATURE_NS = 60_000;
  private static final long BYTE_NS = 10;
  private static final long EXECUTION_UNIT_NS = 2;

  private long elapsedNs;

  void addSignatures(long signatureCount) {
    elapsedNs += signatureCount * SIGNATURE_NS;
  }

  void addBytes(long byteCount) {
    elapsedNs += byteCount * BYTE_NS;
  }

  void addExecutionUnits(long unitCount) {
    elapsedNs += unitCount * EXECUTION_UNIT_NS;
  }

  long getElapsedNs() {
    return elapsedNs;
  }
}
