package io.cordon.evidence;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;

/** Bounds on the work of verifying one piece of evidence. One height is always within them. */
public final class EvidenceLimits {
  /** Leaves room in a frame for the claim. */
  public static final int MAX_EVIDENCE_BYTES = Channel.EVIDENCE.getMaxMessageBytes() - (4 << 10);

  public static final int MAX_ORDER_ENTRIES = 4096;
  public static final int MAX_REQUESTS = 16_384;

  private static final long MAX_EXECUTION_UNITS = 256L << 20;
  private static final long EXECUTION_UNITS_PER_BYTE = 256;

  static final int MAX_OBJECTS = 1 << 19;

  /** Execution reads the settings at each height and in requests, and no unit counts that. */
  static final long MAX_SERVICE_READ_BYTES = 16 << 20;

  static final int REQUESTS_PER_SERVICE_READ = 16;

  /** Accepted evidence must still decode inside a reply to a client or an exclusion record. */
  private static final int ENCLOSING_OBJECTS = 1 << 10;

  private EvidenceLimits() {}

  static int getObjectLimit(int evidenceBytes) {
    return Math.min(MAX_OBJECTS, Messages.getObjectLimit(evidenceBytes) - ENCLOSING_OBJECTS);
  }

  /**
   * Returns the units after which no further batch starts, so small evidence is quick to verify.
   */
  static long getExecutionUnitLimit(int evidenceBytes) {
    return Math.min(MAX_EXECUTION_UNITS, EXECUTION_UNITS_PER_BYTE * evidenceBytes);
  }

  static void checkLimit(String name, long value, long limit) throws InvalidMessageException {
    if (value > limit) {
      throw new InvalidMessageException("%s is %d, limit %d", name, value, limit);
    }
  }
}
