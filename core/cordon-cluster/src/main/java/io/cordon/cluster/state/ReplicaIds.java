package io.cordon.cluster.state;

import io.cordon.protocol.Limits;

/** A replica id is its shard plus a multiple of the object limit, so votes need no id table. */
public final class ReplicaIds {
  private ReplicaIds() {}

  /** Returns the id of the shard's replica number {@code serial}, which starts at 1. */
  public static long createReplicaId(int shard, long serial) {
    return serial * Limits.MAX_OBJECTS + shard;
  }

  public static long getSerial(long replicaId) {
    return replicaId / Limits.MAX_OBJECTS;
  }

  public static int getShard(long replicaId) {
    return Math.floorMod(replicaId, Limits.MAX_OBJECTS);
  }
}
