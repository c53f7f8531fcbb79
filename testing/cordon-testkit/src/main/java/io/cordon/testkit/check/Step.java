package io.cordon.testkit.check;

/**
 * A certified or unknown request on one prescription. Claims are numbered per prescription.
 *
 * @param position for a certified request, its position among the prescription's certified ones;
 *     for an unknown one, the first of them that it can precede
 * @param reversedClaim the claim that the request reverses, or {@link ModelState#NO_CLAIM}
 * @param approvedClaim the claim that it asks to approve, or {@link ModelState#NO_CLAIM}
 * @param partialClaim the claim whose fill that one completes, or {@link ModelState#NO_CLAIM}
 * @param optionsNumber is equal for equal options of a claim, and 0 for none
 */
record Step(
    HistoryEntry entry,
    int position,
    int reversedClaim,
    int approvedClaim,
    int partialClaim,
    int optionsNumber) {
  boolean isCompletion() {
    return partialClaim != ModelState.NO_CLAIM;
  }

  ModelRequest getRequest() {
    return entry.request();
  }

  ModelResult getResult() {
    return entry.getExecution().result();
  }

  long getLogTimeMs() {
    return entry.getExecution().logTimeMs();
  }
}
