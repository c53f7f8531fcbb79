package io.cordon.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** The objects of one shard: an immutable set of object indexes, stored as ranges. */
public final class ObjectSet {
  /** Pairs of a first index and an end index, in strictly ascending order. */
  private final int[] bounds;

  private ObjectSet(int[] bounds) {
    this.bounds = bounds;
  }

  public static ObjectSet ofObject(int object) {
    return ofRange(object, object + 1);
  }

  public static ObjectSet ofRange(int firstObject, int endObject) {
    return new ObjectSet(firstObject < endObject ? new int[] {firstObject, endObject} : new int[0]);
  }

  public static ObjectSet ofBits(BitSet objects) {
    IntStream.Builder bounds = IntStream.builder();
    for (int first = objects.nextSetBit(0); first >= 0; ) {
      int end = objects.nextClearBit(first);
      bounds.add(first).add(end);
      first = objects.nextSetBit(end);
    }
    return new ObjectSet(bounds.build().toArray());
  }

  /** Decodes the {@code object_ranges} of a view or an order entry of {@code shard}. */
  public static ObjectSet decodeRanges(int shard, List<Integer> objectRanges) {
    return objectRanges.isEmpty() ? ofObject(shard) : decodeRanges(objectRanges);
  }

  /** Malformed ranges yield the empty set, because evidence can carry an invented entry. */
  public static ObjectSet decodeRanges(List<Integer> objectRanges) {
    int[] bounds = new int[objectRanges.size()];
    int previousBound = -1;
    for (int index = 0; index < bounds.length; index++) {
      bounds[index] = objectRanges.get(index);
      if (bounds[index] <= previousBound
          || bounds[index] > Limits.MAX_OBJECTS
          || bounds.length % 2 != 0) {
        return new ObjectSet(new int[0]);
      }
      previousBound = bounds[index];
    }
    return new ObjectSet(bounds);
  }

  public List<Integer> encodeRanges() {
    return Arrays.stream(bounds).boxed().toList();
  }

  public boolean contains(int object) {
    return countBoundsUpTo(object) % 2 == 1;
  }

  /** Returns whether the set has every object of a range that is not empty. */
  public boolean containsRange(int firstObject, int endObject) {
    return contains(firstObject) && bounds[countBoundsUpTo(firstObject)] >= endObject;
  }

  /** Returns whether the set has any object of a range that is not empty. */
  public boolean intersectsRange(int firstObject, int endObject) {
    return contains(firstObject) || countBoundsUpTo(firstObject) != countBoundsUpTo(endObject - 1);
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public int getFirstObject() {
    return bounds[0];
  }

  public int getObjectCount() {
    int objectCount = 0;
    for (int index = 0; index < bounds.length; index += 2) {
      objectCount += bounds[index + 1] - bounds[index];
    }
    return objectCount;
  }

  public IntStream streamObjects() {
    return IntStream.range(0, bounds.length / 2)
        .flatMap(range -> IntStream.range(bounds[2 * range], bounds[2 * range + 1]));
  }

  public BitSet toBits() {
    BitSet objects = new BitSet();
    for (int index = 0; index < bounds.length; index += 2) {
      objects.set(bounds[index], bounds[index + 1]);
    }
    return objects;
  }

  public ObjectSet intersect(ObjectSet other) {
    BitSet objects = toBits();
    objects.and(other.toBits());
    return ofBits(objects);
  }

  public ObjectSet subtract(ObjectSet other) {
    BitSet objects = toBits();
    objects.andNot(other.toBits());
    return ofBits(objects);
  }

  private int countBoundsUpTo(int object) {
    int index = Arrays.binarySearch(bounds, object);
    return index >= 0 ? index + 1 : -index - 1;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ObjectSet set && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  /** Returns a list such as {@code 0-14,17}. */
  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(",");
    for (int index = 0; index < bounds.length; index += 2) {
      int lastObject = bounds[index + 1] - 1;
      text.add(bounds[index] + (lastObject == bounds[index] ? "" : "-" + lastObject));
    }
    return text.toString();
  }
}
