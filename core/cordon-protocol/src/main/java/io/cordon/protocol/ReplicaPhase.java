package io.cordon.protocol;

import io.cordon.protocol.proto.ReplicaStatus;
import java.util.Locale;

/** A copy's role, data and execution in one word. A host reports the first that applies. */
public enum ReplicaPhase {
  /** The service has failed on this host, or hangs. */
  FAULTED,

  /** The copy's state root differs from that of a certified checkpoint. */
  DISPUTING,

  RETIRED,
  TRANSFERRING,
  LOADING,
  CATCHING_UP,
  SPARE,

  /** A member whose group has stopped certifying checkpoints. */
  UNCERTIFIED,

  SERVING,
  JOINING;

  /** Returns the value of {@code ReplicaStatus.phase}, which {@code cordon status} prints. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public boolean isPhaseOf(ReplicaStatus status) {
    return getLabel().equals(status.getPhase());
  }
}
