package io.cordon.protocol;

import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.SignedRequest;

/** The limits on a batch that may be ordered. */
public final class Batches {
  private Batches() {}

  /**
   * Returns whether a batch with this expiry waits briefly, after its quorum, for the votes that
   * make its entry authenticated. The proposer chooses by the lowest bit, which every vote carries.
   */
  public static boolean awaitsAllVotes(long expiryMs) {
    return (expiryMs & 1) != 0;
  }

  /**
   * Returns whether {@code batch} may be voted for. Correct hosts forward ordered batches, so
   * requests shorter than a signature could push their messages over {@link
   * Messages#getObjectLimit}.
   */
  public static boolean isWithinLimits(Batch batch) {
    if (batch.getRequestsCount() > Limits.MAX_BATCH_REQUESTS
        || batch.getSerializedSize() > Limits.MAX_BATCH_BYTES) {
      return false;
    }
    for (SignedRequest request : batch.getRequestsList()) {
      if (request.getSerializedSize() < SignatureScheme.SIGNATURE_BYTES) {
        return false;
      }
    }
    return true;
  }
}
