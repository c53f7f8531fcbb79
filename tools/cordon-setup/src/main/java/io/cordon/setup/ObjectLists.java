package io.cordon.setup;

import io.cordon.protocol.ObjectSet;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a list of objects in the form of {@link ObjectSet#toString}. */
public final class ObjectLists {
  private static final Pattern RANGE =
      Pattern.compile("\\s*(\\d{1,9})(?:\\s*-\\s*(\\d{1,9}))?\\s*");

  private ObjectLists() {}

  /**
   * {@code name} is the option or key that an error message names.
   *
   * @throws IllegalArgumentException if an element is malformed, descending or no object
   */
  public static ObjectSet parseObjects(String name, String text, int objectCount) {
    BitSet objects = new BitSet();
    for (String element : text.split(",", -1)) {
      Matcher range = RANGE.matcher(element);
      if (!range.matches()) {
        throw createError(name, text, objectCount);
      }
      int firstObject = Integer.parseInt(range.group(1));
      int lastObject = range.group(2) == null ? firstObject : Integer.parseInt(range.group(2));
      if (lastObject < firstObject || lastObject >= objectCount) {
        throw createError(name, text, objectCount);
      }
      objects.set(firstObject, lastObject + 1);
    }
    return ObjectSet.ofBits(objects);
  }

  private static IllegalArgumentException createError(String name, String text, int objectCount) {
    return new IllegalArgumentException(
        "%s is '%s', expected objects from 0 to %d, in a list such as 0-14,17"
            .formatted(name, text, objectCount - 1));
  }
}
