package io.cordon.protocol;

import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.SplitRequest;
import io.cordon.protocol.proto.View;

/** Queries on the splits that operators have asked for, for monitoring. */
public final class PendingSplits {
  /** A new shard's members join within about a second of its first view. */
  private static final long MAX_FORMATION_MS = 5_000;

  private PendingSplits() {}

  public static ObjectSet getObjects(SplitRequest request) {
    return ObjectSet.decodeRanges(request.getObjectRangesList());
  }

  /**
   * Returns whether {@code view} is of a shard that a split has just created, and whose members are
   * still joining. Its requests wait and do not fail, so it is no alarm.
   */
  public static boolean isForming(GlobalState globalState, View view, long logTimeMs) {
    return view.getMembersCount() < view.getReplicaCount()
        && logTimeMs - view.getStartTimeMs() < MAX_FORMATION_MS
        && globalState.getSplitRequestsList().stream()
            .anyMatch(request -> Views.getObjects(view).subtract(getObjects(request)).isEmpty());
  }
}
