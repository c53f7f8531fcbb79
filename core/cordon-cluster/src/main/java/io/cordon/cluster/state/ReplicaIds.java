package io.cordon.cluster.state;

import io.cordon.protocol.Limits;

/** A replica id is its object plus a multiple of the object limit, so votes need no id table. */
public final class ReplicaIds {
  private ReplicaIds() {}

  /** Returns the id of the object's replica number {@code serial}, which starts at 1. */
  public static long createReplicaId(int object, long serial) {
    return serial * Limits.MAX_OBJECTS + object;
  }

  public static int getObject(long replicaId) {
    return Math.floorMod(replicaId, Limits.MAX_OBJECTS);
  }
}
