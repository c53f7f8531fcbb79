package io.cordon.cluster.state;

import java.util.List;

/** A host's {@code capacity} counts objects, so a copy weighs the objects of its shard. */
public final class CopyWeights {
  private CopyWeights() {}

  /** Returns the number of objects of a shard with {@code objectRanges}, as in its views. */
  public static int getWeight(List<Integer> objectRanges) {
    int objectCount = 0;
    for (int index = 0; index < objectRanges.size(); index += 2) {
      objectCount += objectRanges.get(index + 1) - objectRanges.get(index);
    }
    return Math.max(1, objectCount);
  }

  /**
   * Returns the capacity that a new learner must leave free. Without listed shards, that is one
   * member's. A whole shard's would leave too much unused, so a member evicts a learner instead.
   */
  public static int getMemberReserve(List<Integer> objectRanges) {
    return objectRanges.isEmpty() ? 1 : 0;
  }

  /** Returns the free capacity that a host needs for a new learner. */
  public static int getLearnerWeight(List<Integer> objectRanges) {
    return getWeight(objectRanges) + getMemberReserve(objectRanges);
  }
}
