package io.cordon.simulator.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random selections that the scenario, the workload and the fault schedule share. */
public final class RandomChoices {
  private RandomChoices() {}

  public static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns {@code count} distinct elements, or all if there are fewer, in random order. */
  public static <T> List<T> drawSubset(RandomGenerator random, List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
  }

  /** Returns a value whose logarithm is uniform, so that each order of magnitude is as likely. */
  public static long drawLogUniform(RandomGenerator random, long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, random.nextDouble()));
  }
}
