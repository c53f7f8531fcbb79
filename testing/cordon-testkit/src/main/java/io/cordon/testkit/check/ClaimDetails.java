package io.cordon.testkit.check;

import static io.cordon.testkit.check.PersistentLongArray.EMPTY;
import static io.cordon.testkit.check.PersistentLongArray.mixHash;

/**
 * What the model knows about the options of approved claims. Each array is indexed by claim number,
 * and has 0 for any other claim.
 *
 * @param optionsNumbers see {@link Step#optionsNumber}
 * @param partialClaims for a completion, the number of its partial claim plus 1
 * @param remainders for a completion, the {@code quantity_remaining} of its approval
 * @param completedQuantities for a partial claim, the sum of its completions
 */
record ClaimDetails(
    PersistentLongArray optionsNumbers,
    PersistentLongArray partialClaims,
    PersistentLongArray remainders,
    PersistentLongArray completedQuantities) {
  static final ClaimDetails NONE = new ClaimDetails(EMPTY, EMPTY, EMPTY, EMPTY);

  /** Returns {@link ModelState#NO_CLAIM} unless {@code claim} is an approved completion. */
  int getPartialClaim(int claim) {
    return (int) partialClaims.getValue(claim) - 1;
  }

  ClaimDetails addApproval(Step step, long remainder) {
    int claim = step.approvedClaim();
    if (step.optionsNumber() == 0) {
      return this;
    }
    return new ClaimDetails(
        optionsNumbers.withValue(claim, step.optionsNumber()),
        partialClaims.withValue(claim, step.partialClaim() + 1L),
        remainders.withValue(claim, remainder),
        addCompleted(step.partialClaim(), step.getRequest().quantity()));
  }

  ClaimDetails removeApproval(int claim, long quantity) {
    if (optionsNumbers.getValue(claim) == 0) {
      return this;
    }
    return new ClaimDetails(
        optionsNumbers.withValue(claim, 0),
        partialClaims.withValue(claim, 0),
        remainders.withValue(claim, 0),
        addCompleted(getPartialClaim(claim), -quantity));
  }

  /** The options decide the other arrays, except the remainders. */
  long computeFingerprint() {
    return mixHash(optionsNumbers.getFingerprint(), remainders.getFingerprint());
  }

  private PersistentLongArray addCompleted(int partialClaim, long quantity) {
    return partialClaim == ModelState.NO_CLAIM
        ? completedQuantities
        : completedQuantities.withValue(
            partialClaim, completedQuantities.getValue(partialClaim) + quantity);
  }
}
