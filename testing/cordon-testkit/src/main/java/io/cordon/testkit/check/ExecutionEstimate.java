package io.cordon.testkit.check;

import static io.cordon.testkit.check.ModelState.NO_CLAIM;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Guesses which unknown requests executed. A rebill, or a reversal without fill_released, answers
 * the same either way, but the results around it show whether it returned a fill, and so whether
 * its claim held one. A wrong guess only makes the search longer.
 */
final class ExecutionEstimate {
  static final int LIKELY = -1;
  static final int UNLIKELY = 1;

  private final PrescriptionHistory history;
  private final int[] biases;
  private final Set<Integer> approvedClaims = new HashSet<>();
  private final Set<Integer> reversedClaims = new HashSet<>();

  /** Where a count does not show which of several claims held a fill, these are chosen first. */
  private final Set<Integer> preferredClaims;

  /** The claims whose approval is likely by one result and unlikely by another. */
  private final Set<Integer> revisedClaims = new HashSet<>();

  /** The claims reversed since the count of used fills was last observed. */
  private final List<Integer> recentReversals = new ArrayList<>();

  /** The count of used fills if no unknown request has had an effect since it was observed. */
  private long expectedCount;

  private long fillCount;

  /** After expiry, every approval is a repeat. */
  private boolean expired;

  private ExecutionEstimate(PrescriptionHistory history, Set<Integer> preferredClaims) {
    this.preferredClaims = preferredClaims;
    this.history = history;
    this.biases = new int[history.unknown.size()];
  }

  /** Returns {@link #LIKELY}, {@link #UNLIKELY} or 0 for each unknown request. */
  static int[] estimateBiases(PrescriptionHistory history) {
    if (history.unknown.isEmpty()) {
      return new int[0];
    }
    ExecutionEstimate firstPass = new ExecutionEstimate(history, Set.of());
    history.certified.forEach(firstPass::observeResult);
    ExecutionEstimate secondPass = new ExecutionEstimate(history, firstPass.revisedClaims);
    history.certified.forEach(secondPass::observeResult);
    return secondPass.biases;
  }

  private void observeResult(Step step) {
    ModelResult result = step.getResult();
    expired = result.hasStatus("EXPIRED") || (expired && !result.hasStatus("REGISTERED"));
    int reversed = step.reversedClaim();
    if ((result.hasStatus("REVERSED") || result.hasStatus("APPROVED"))
        && reversed != NO_CLAIM
        && reversedClaims.add(reversed)) {
      if (result.fillReleased() instanceof Boolean heldFill) {
        expectedCount -= heldFill ? 1 : 0;
        observeReversal(reversed, heldFill);
      } else if (!history.getClaim(reversed).mayBeCompletion) {
        recentReversals.add(reversed);
        expectedCount -= approvedClaims.contains(reversed) ? 1 : 0;
      }
    }
    if (step.isCompletion()) {
      return;
    }
    int claim = step.approvedClaim();
    ModelResult.Prescription found = result.prescription();
    if (result.hasStatus("APPROVED")) {
      fillCount = result.fillNumber() + result.fillsRemaining();
    }
    if (found != null) {
      fillCount = found.terms().fills();
      observeCount(fillCount - result.fillsRemaining());
    } else if (result.hasStatus("NO_FILLS_LEFT") && fillCount > 0) {
      observeCount(fillCount);
    } else if (result.hasStatus("APPROVED") && approvedClaims.add(claim)) {
      long missingCount = expectedCount + 1 - result.fillNumber();
      boolean looksNew = !expired && missingCount >= 0 && missingCount <= recentReversals.size();
      if (!hasUnknown(claim, Step::approvedClaim) || looksNew) {
        setBiases(claim, Step::approvedClaim, UNLIKELY);
        expectedCount++;
        observeCount(result.fillNumber());
      } else {
        setBiases(claim, Step::approvedClaim, LIKELY);
      }
    } else if (result.hasStatus("CLAIM_REVERSED") && reversedClaims.add(claim)) {
      setBiases(claim, Step::reversedClaim, LIKELY);
    }
  }

  private void observeCount(long usedFillCount) {
    long surplus = usedFillCount - expectedCount;
    recentReversals.sort(Comparator.comparing(claim -> !preferredClaims.contains(claim)));
    for (int claim : recentReversals) {
      boolean heldFill;
      if (approvedClaims.contains(claim)) {
        heldFill = surplus <= 0 || !hasUnknown(claim, Step::reversedClaim);
        surplus -= heldFill ? 0 : 1;
      } else {
        heldFill = surplus < 0 && hasUnknown(claim, Step::approvedClaim);
        surplus += heldFill ? 1 : 0;
      }
      observeReversal(claim, heldFill);
    }
    recentReversals.clear();
    expectedCount = usedFillCount;
  }

  private void observeReversal(int claim, boolean heldFill) {
    boolean approved = approvedClaims.contains(claim);
    if (!approved) {
      approved =
          heldFill || (preferredClaims.contains(claim) && hasUnknown(claim, Step::reversedClaim));
      setBiases(claim, Step::approvedClaim, approved ? LIKELY : UNLIKELY);
    }
    if (approved) {
      setBiases(claim, Step::reversedClaim, heldFill ? UNLIKELY : LIKELY);
    }
  }

  private boolean hasUnknown(int claim, ToIntFunction<Step> role) {
    return history.getUnknownIndexes(claim).stream()
        .anyMatch(index -> role.applyAsInt(history.unknown.get(index)) == claim);
  }

  private void setBiases(int claim, ToIntFunction<Step> role, int bias) {
    for (int index : history.getUnknownIndexes(claim)) {
      if (role.applyAsInt(history.unknown.get(index)) == claim) {
        if (biases[index] == -bias) {
          revisedClaims.add(history.unknown.get(index).approvedClaim());
        }
        biases[index] = bias;
      }
    }
  }
}
