package io.cordon.fuzz;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One decoder with its inputs and its oracle. It is thread-safe. */
@FunctionalInterface
public interface FuzzTarget {
  /**
   * Builds one input from {@code random} and runs it. Any exception is a finding.
   *
   * @param counters receives the name of each thing that happened, such as "accepted"
   */
  void runCase(RandomGenerator random, Consumer<String> counters) throws Exception;
}
