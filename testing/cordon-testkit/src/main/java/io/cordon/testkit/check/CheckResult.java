package io.cordon.testkit.check;

import java.util.ArrayList;
import java.util.List;

/**
 * What the checks found.
 *
 * @param undecided checks that could be neither passed nor failed; a run that has any fails
 */
public record CheckResult(List<Violation> violations, List<Violation> undecided) {
  public CheckResult() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  public void addAll(CheckResult other) {
    violations.addAll(other.violations);
    undecided.addAll(other.undecided);
  }
}
