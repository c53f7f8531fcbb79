package io.cordon.simulator;

import io.cordon.protocol.Invariants;
import io.cordon.simulator.checks.InvariantViolation;
import java.util.Arrays;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param fingerprint equal for equal runs
 * @param counts what happened, by name, so that a summary shows what the seeds exercised
 */
public record RunResult(
    long seed, @Nullable Throwable failure, long fingerprint, SortedMap<String, Long> counts) {
  /** Returns the result of this run, which passed, followed by {@code next}. */
  RunResult appendResult(RunResult next) {
    SortedMap<String, Long> totals = new TreeMap<>(counts);
    next.counts.forEach((name, count) -> totals.merge(name, count, Long::sum));
    return new RunResult(seed, next.failure, fingerprint ^ next.fingerprint, totals);
  }

  /** Returns the broken invariant or the location of the exception, or "" if the seed passed. */
  public String getFailureKind() {
    if (failure == null) {
      return "";
    }
    if (failure instanceof InvariantViolation violation) {
      return violation.getInvariant().name();
    }
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return cause.getClass().getSimpleName()
        + Arrays.stream(cause.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.cordon."))
            .filter(frame -> !frame.getClassName().equals(Invariants.class.getName()))
            .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
            .findFirst()
            .orElse("");
  }
}
