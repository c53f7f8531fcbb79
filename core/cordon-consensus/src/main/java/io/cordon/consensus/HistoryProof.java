package io.cordon.consensus;

import com.google.protobuf.ByteString;

/**
 * The certified consensus state after commit {@code commitIndex}, with its timelines. It halts a
 * standby whose history it contradicts, whoever presents it.
 */
public record HistoryProof(long commitIndex, ByteString encoding) {
  /** The time for a halting host's last messages to leave, so that the other hosts halt too. */
  public static final int HALT_DELAY_MS = 500;
}
