package io.cordon.testkit.check;

/**
 * A certified or unknown request on one prescription. Claims are numbered per prescription.
 *
 * @param position for a certified request, its position among the prescription's certified ones;
 *     for an unknown one, the first of them that it can precede
 * @param reversedClaim the claim that the request reverses, or {@link ModelState#NO_CLAIM}
 * @param approvedClaim the claim that it asks to approve, or {@link ModelState#NO_CLAIM}
 */
record Step(HistoryEntry entry, int position, int reversedClaim, int approvedClaim) {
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
