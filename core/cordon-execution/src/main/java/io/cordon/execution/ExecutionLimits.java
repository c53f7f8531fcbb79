package io.cordon.execution;

/**
 * The limits of execution. They decide results, so they are part of the protocol.
 *
 * <p>A unit is one byte that an access moves or adds to a state proof, or what a service charges
 * for computation. The proof of one batch therefore has at most {@link #MAX_BATCH_PROOF_BYTES}.
 */
public final class ExecutionLimits {
  public static final int MAX_KEY_BYTES = 1 << 10;
  public static final int MAX_VALUE_BYTES = 16 << 10;
  public static final int MAX_REQUEST_UNITS = 512 << 10;
  public static final int MAX_BATCH_UNITS = 10 << 20;

  /**
   * From containment version 2 and protocol version 5, a jar's steps count toward its batch in
   * whole blocks. So small requests are free, and a few steps more or less rarely decide another
   * request's result.
   */
  public static final int STEP_BLOCK_SIZE = 1 << 16;

  /** A batch executes no further request after this number of blocks: four times the step limit. */
  static final int MAX_BATCH_STEP_BLOCKS = 512;

  /** The same for the requests of one client, which leaves a share for the others. */
  static final int MAX_CLIENT_STEP_BLOCKS = 64;

  /** Proof bytes that one batch may spend on purging pages that it does not otherwise write. */
  static final int MAX_PURGE_UNITS = 2 << 20;

  /** Exceeds the cost of any one key: the longest path, the largest page and a merged page. */
  static final int MAX_ACCESS_UNITS = 64 << 10;

  /** Exceeds what one write or deletion adds to the units of a request. */
  public static final int MAX_WRITE_UNITS = MAX_ACCESS_UNITS + MAX_VALUE_BYTES;

  /** Includes the access that crosses the purge limit. */
  public static final int MAX_BATCH_PROOF_BYTES =
      MAX_BATCH_UNITS + MAX_PURGE_UNITS + MAX_ACCESS_UNITS;

  private ExecutionLimits() {}
}
