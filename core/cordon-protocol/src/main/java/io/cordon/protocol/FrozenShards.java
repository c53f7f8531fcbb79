package io.cordon.protocol;

import io.cordon.protocol.proto.GlobalState;

/** Reads {@code GlobalState.frozen_objects}. */
public final class FrozenShards {
  private FrozenShards() {}

  /** Returns the id of the freeze of {@code shard}, or 0 if it is not frozen. */
  public static long getFreezeId(GlobalState globalState, int shard) {
    for (int index = 0; index < globalState.getFrozenShardsCount(); index++) {
      if (globalState.getFrozenShards(index).getShard() == shard) {
        return globalState.getFrozenShards(index).getFreezeId();
      }
    }
    return 0;
  }

  public static boolean isFrozen(GlobalState globalState, int shard) {
    return getFreezeId(globalState, shard) != 0;
  }

  public static String describeFreeze(int shard) {
    return describeFreeze("shard " + shard);
  }

  public static String describeFreeze(String shardName) {
    return shardName
        + " is frozen until operators apply the change of 'cordon service recover', or unfreeze_object";
  }
}
