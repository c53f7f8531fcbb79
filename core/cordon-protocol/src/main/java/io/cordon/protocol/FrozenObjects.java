package io.cordon.protocol;

import io.cordon.protocol.proto.GlobalState;

/** Reads {@code GlobalState.frozen_objects}. */
public final class FrozenObjects {
  private FrozenObjects() {}

  /** Returns the id of the freeze of {@code object}, or 0 if it is not frozen. */
  public static long getFreezeId(GlobalState globalState, int object) {
    for (int index = 0; index < globalState.getFrozenObjectsCount(); index++) {
      if (globalState.getFrozenObjects(index).getObject() == object) {
        return globalState.getFrozenObjects(index).getFreezeId();
      }
    }
    return 0;
  }

  public static boolean isFrozen(GlobalState globalState, int object) {
    return getFreezeId(globalState, object) != 0;
  }

  public static String describeFreeze(int object) {
    return "object %d is frozen until operators apply the change of 'cordon service recover', or unfreeze_object"
        .formatted(object);
  }
}
