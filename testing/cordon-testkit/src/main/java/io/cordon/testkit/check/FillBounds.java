package io.cordon.testkit.check;

import static io.cordon.testkit.check.ModelState.NO_CLAIM;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counting bounds that disprove a history without a search, however many outcomes are unknown: the
 * used fills are at least the claims that must hold one and at most the claims that may.
 */
final class FillBounds {
  private final PrescriptionHistory history;
  private final Set<Integer> certainlyApproved = new HashSet<>();
  private final Set<Integer> possiblyApproved = new HashSet<>();
  private final Set<Integer> possiblyReversed = new HashSet<>();
  private final Set<Integer> certainlyReversed = new HashSet<>();
  private boolean exists;

  FillBounds(PrescriptionHistory history) {
    this.history = history;
    this.exists = history.initialState.terms != null;
  }

  /** Returns a description of the first result that is outside the bounds. */
  Optional<String> findContradiction() {
    if (history.mayBeDeleted()) {
      return Optional.empty();
    }
    Deque<Step> pending =
        history.unknown.stream()
            .sorted(Comparator.comparingInt(Step::position))
            .collect(Collectors.toCollection(ArrayDeque::new));
    for (Step step : history.certified) {
      while (!pending.isEmpty() && pending.getFirst().position() <= step.position()) {
        applyUnknown(pending.removeFirst());
      }
      String reason = applyCertified(step);
      if (reason != null) {
        return Optional.of(
            step.entry().describeRequest() + " returned " + step.getResult() + ", but " + reason);
      }
    }
    return Optional.empty();
  }

  private void applyUnknown(Step step) {
    possiblyReversed.add(step.reversedClaim());
    certainlyApproved.remove(step.reversedClaim());
    if (step.approvedClaim() != NO_CLAIM
        && !step.isCompletion()
        && !certainlyReversed.contains(step.approvedClaim())) {
      possiblyApproved.add(step.approvedClaim());
    }
  }

  private @Nullable String applyCertified(Step step) {
    ModelResult result = step.getResult();
    if (exists && (result.hasStatus("NOT_FOUND") || result.hasStatus("REGISTERED"))) {
      return "an earlier result shows that the prescription exists";
    }
    exists = !result.hasStatus("NOT_FOUND");
    if (result.hasStatus("REVERSED") || result.hasStatus("APPROVED")) {
      certainlyReversed.add(step.reversedClaim());
      certainlyApproved.remove(step.reversedClaim());
      possiblyApproved.remove(step.reversedClaim());
    }
    ModelResult.Prescription found = result.prescription();
    if (found != null) {
      return checkUsedFills(found.terms().fills() - result.fillsRemaining());
    } else if (!result.hasStatus("APPROVED")) {
      return null;
    }
    int claim = step.approvedClaim();
    if (certainlyReversed.contains(claim)) {
      return "the claim was reversed earlier";
    } else if (step.isCompletion()) {
      return null;
    }
    if (!possiblyReversed.contains(claim)) {
      certainlyApproved.add(claim);
    }
    boolean mayBeRepeat = !possiblyApproved.add(claim);
    return mayBeRepeat ? null : checkUsedFills(result.fillNumber());
  }

  private @Nullable String checkUsedFills(long usedFillCount) {
    return usedFillCount >= certainlyApproved.size() && usedFillCount <= possiblyApproved.size()
        ? null
        : "between %d and %d fills are used, whichever unknown requests executed"
            .formatted(certainlyApproved.size(), possiblyApproved.size());
  }
}
