package io.cordon.replica.probe;

import java.util.BitSet;

/**
 * Selects the objects of one host whose stalled batches go to other domains' witnesses. While the
 * host's own witness obtains the answers in time, others only repeat its work. Doing that for many
 * objects would use up the processor time and the budgets that blocked objects need.
 */
public final class AskerBudget {
  /** The objects in which the local witness has found a member late since its last delivery. */
  private final BitSet lateObjects = new BitSet();

  private int timelyObject;
  private long timelyObjectRound = -1;

  void setLate(int object, boolean late) {
    lateObjects.set(object, late);
  }

  /** Admits each late object, and on a host with idle processor time one other in each round. */
  boolean admitsObject(int object, long round, boolean idle) {
    if (lateObjects.get(object)) {
      return true;
    }
    if (timelyObjectRound != round) {
      timelyObjectRound = round;
      timelyObject = object;
    }
    return idle && object == timelyObject;
  }
}
