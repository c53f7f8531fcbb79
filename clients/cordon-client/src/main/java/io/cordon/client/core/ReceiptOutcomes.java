package io.cordon.client.core;

import io.cordon.client.Outcome;
import io.cordon.client.Outcome.RefusalCause;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import org.jspecify.annotations.Nullable;

/** Derives a request's outcome from a verified receipt. */
final class ReceiptOutcomes {
  private static final String LATE_COPY_REASON =
      "a copy was ordered after the deadline; an earlier copy may have executed";

  private ReceiptOutcomes() {}

  /**
   * Returns null for a status that describes one copy only. For example, a result binds the request
   * but not its signature, so a proposer can have a damaged copy certified as not authentic.
   */
  static @Nullable Outcome findOutcome(
      SignedRequest request, Receipt receipt, VerifiedState state) {
    Request content = request.getRequest();
    if (receipt.getResult().getStatus() != ResultStatus.RESULT_STATUS_EXECUTED
        && receipt.getResult().getLogTimeMs()
            > content.getDeadlineMs() + content.getRetentionMs()) {
      // The object may have forgotten an earlier execution, and have reused the request id since.
      return new Outcome.Unknown(LATE_COPY_REASON);
    }
    return switch (receipt.getResult().getStatus()) {
      case RESULT_STATUS_EXECUTED -> new Outcome.Certified(request, receipt, state);
      case RESULT_STATUS_REQUEST_ID_REUSED ->
          new Outcome.Refused(
              RefusalCause.REQUEST_ID_REUSED, "the request id was used with another payload");
      case RESULT_STATUS_SERVICE_FAILED ->
          new Outcome.Refused(RefusalCause.SERVICE_FAILED, "the service failed on the request");
      case RESULT_STATUS_BUDGET_EXCEEDED ->
          new Outcome.Refused(RefusalCause.SERVICE_FAILED, "the request exceeded its budget");
      case RESULT_STATUS_DEADLINE_PASSED -> new Outcome.Unknown(LATE_COPY_REASON);
      default -> null;
    };
  }
}
