package io.cordon.simulator.faults;

import java.util.EnumSet;
import java.util.List;

/** The transient faults. Each applies to some hosts and ends after a random duration. */
public enum FaultKind {
  /** A crash that loses unsynced writes, then a restart with the same disk. */
  CRASH,
  /** The same, within a millisecond after a target sends a message on a random channel. */
  CRASH_AFTER_SEND,
  OLD_DISK,
  EMPTY_DISK,
  FULL_DISK,
  /** Slow fsyncs and slow computation. */
  SLOW_HOST,
  PAUSE,
  /** The targets are cut from all other hosts, in one direction or both. */
  PARTITION,
  /** A random share of the directed links is cut. */
  BROKEN_LINKS,
  /** Delay, loss and reordering on all links. */
  LOSSY_NETWORK,
  /** The wall clocks of the targets, or of all hosts, step by up to ten years and back. */
  CLOCK_SKEW,
  /** A new host, domain, list of standbys or group size. The change is not undone. */
  OPERATOR_CHANGE,
  /** Another program leaves up to 32 MiB of the disk free. */
  LOW_DISK,
  /** The targets receive, send, or both, at 64 kbit/s to 16 Mbit/s. */
  SLOW_LINK,
  /** Some or all reads of pages and changes fail, possibly from a restart on. */
  READ_ERRORS,
  /** Whole domains restart, and hosts crash again during the cold starts. */
  CRASH_IN_COLD_START;

  /** The kinds that every seed draws from. A change of this list would change their schedules. */
  public static final List<FaultKind> BASIC_KINDS =
      List.copyOf(EnumSet.range(CRASH, OPERATOR_CHANGE));

  public static final List<FaultKind> EXTENDED_KINDS =
      List.copyOf(EnumSet.range(LOW_DISK, CRASH_IN_COLD_START));
}
