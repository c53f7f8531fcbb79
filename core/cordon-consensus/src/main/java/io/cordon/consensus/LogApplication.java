package io.cordon.consensus;

import com.google.protobuf.ByteString;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.SignedBlockHeader;

/** The state machine that the log replicates. It runs on every standby and starts at commit 0. */
public interface LogApplication {
  /** The largest payload of one block. */
  int MAX_PAYLOAD_BYTES = 512 << 10;

  /** Returns whether {@link #takePayload} would return any bytes. */
  boolean hasPayload();

  /** Returns the payload of the validator's next block, of 0 to {@code maxBytes} bytes. */
  ByteString takePayload(int maxBytes);

  /** Returns whether the event loop also has load that does not fall when rounds get longer. */
  default boolean isEventLoopShared() {
    return true;
  }

  /** Applies the commit that follows the last applied commit or restored snapshot. */
  CommitOutcome applyCommit(Commit commit);

  /** Returns the time up to which operators allow log time to step forward, or 0. */
  default long getConfirmedTimeMs() {
    return 0;
  }

  /** Returns the protocol version that is active after the last applied commit. */
  int getProtocolVersion();

  /**
   * Returns the state after the commit that was just applied. It is called if that commit asked for
   * a checkpoint, or if none has for several hundred rounds or many megabytes.
   */
  ApplicationSnapshot createSnapshot();

  /** Replaces the state with that of a later commit, from this host's disk or a certified peer. */
  void restoreSnapshot(ByteString state);

  /**
   * Reports that f + 1 domains attested a snapshot that was created or restored here. It is called
   * again when more attestations of the same statement arrive; their signatures are unverified.
   */
  void onCertified(CommitCertificate certificate);

  /** Reports a longer verified epoch chain, at start too. Uncommitted payloads are lost. */
  void onEpochChain(EpochChain chain);

  /**
   * Reports that this host became, or stopped being, its domain's validator. Payloads that the
   * previous validator took may be lost.
   */
  void onRoleChanged(boolean validator);

  /** Reports two validly signed blocks with the same epoch, round, domain and boot id. */
  void onEquivocation(SignedBlockHeader first, SignedBlockHeader second);
}
