package io.cordon.client.core;

import io.cordon.client.ReceiptVerifier;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ResultStatus;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a receipt that verifies, that enough domains vouch for, and whose header a member could
 * prove wrong.
 */
final class ReceiptChecker {
  /** A header has four digests and three numbers. Members drop a padded one unread. */
  private static final int MAX_HEADER_BYTES = 4 * (Digests.DIGEST_BYTES + 2) + 3 * 11;

  /** A rejected receipt that has q valid signatures comes with an error. */
  private record Verification(@Nullable Receipt receipt, String error) {}

  private final ClientEnvironment environment;
  private final ReceiptVerifier verifier;
  private final StateTracker tracker;
  private final ReceiptAuditor auditor;
  private final ReceiptForwarder forwarder;

  ReceiptChecker(
      ClientEnvironment environment,
      ReceiptVerifier verifier,
      StateTracker tracker,
      ReceiptAuditor auditor) {
    this.environment = environment;
    this.verifier = verifier;
    this.tracker = tracker;
    this.auditor = auditor;
    forwarder = new ReceiptForwarder(environment);
  }

  /**
   * Verifies off the event loop, and then runs one of the callbacks on it. {@code state} must have
   * the shard of the receipt's header.
   */
  void checkReceipt(
      PendingRequest pending,
      int proposer,
      Receipt receipt,
      VerifiedState state,
      Consumer<Receipt> onAccepted,
      Consumer<String> onRejected) {
    int shard = receipt.getHeader().getShard();
    Request request = pending.request.getRequest();
    long sendTimeMs = pending.firstSendLogTimeMs;
    long floorHeight =
        tracker.floors.getFloorHeight(
            shard,
            request.getObject(),
            pending.attempts.getFirst().firstSendMs,
            environment.getMonotonicTimeMs());
    environment.compute(
        shard + Long.hashCode(receipt.getHeader().getHeight()),
        () -> {
          try {
            checkAuditable(receipt.getHeader(), floorHeight);
            var views = new ReceiptVerifier.CertifiedViews(state, shard);
            Receipt verified = verifier.verifyReceipt(request, sendTimeMs, receipt, views);
            if (receipt.getResult().getStatus() == ResultStatus.RESULT_STATUS_EXECUTED
                && receipt.getResult().getLogTimeMs() > verifier.getMaxResultTimeMs(request)) {
              // Offline verifiers could reject its record. A retry gets the same result.
              return new Verification(
                  verified,
                  "invalid receipt: log_time_ms exceeds deadline_ms by more than max_request_lifetime_ms");
            }
            Receipt endorsed =
                verifier.attachEndorsements(
                    verified,
                    receipt.getEndorsementsList(),
                    state.getRoster(),
                    Endorsements.getReceiptDomainCount(state.getRoster()));
            return endorsed == null
                ? new Verification(
                    verifier.attachReplicaEndorsements(
                        verified, receipt.getEndorsementsList(), state.getRoster()),
                    "invalid receipt: fewer than f + 2 domains vouch for it")
                : new Verification(endorsed, "");
          } catch (InvalidMessageException e) {
            return new Verification(null, "invalid receipt: " + e.getMessage());
          }
        },
        verification -> {
          if (verification.receipt() != null && verification.error().isEmpty()) {
            onAccepted.accept(verification.receipt());
          } else if (verification.receipt() != null) {
            // A correct proposer can know of an exclusion that has lowered f.
            tracker.requestRefresh();
            auditor.addUnendorsedReceipt(
                state,
                pending,
                verification.receipt(),
                tracker.getLearners(shard).getCompleteHostsList());
            onRejected.accept(verification.error());
          } else {
            forwarder.reportRejectedReceipt(state, shard, proposer, receipt);
            onRejected.accept(verification.error());
          }
        });
  }

  private static void checkAuditable(ResultHeader header, long floorHeight)
      throws InvalidMessageException {
    if (header.getHeight() <= floorHeight) {
      throw new InvalidMessageException(
          "height %d is not above the earlier certified head %d", header.getHeight(), floorHeight);
    }
    if (header.getSerializedSize() > MAX_HEADER_BYTES) {
      throw new InvalidMessageException(
          "header has %d bytes, limit %d", header.getSerializedSize(), MAX_HEADER_BYTES);
    }
  }
}
