package io.cordon.client;

import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client knows about a request when it stops trying. */
public sealed interface Outcome {
  /**
   * The service executed the request, and the receipt is verified.
   *
   * @param receipt has exactly q signatures, and the endorsements that {@code state} requires
   * @param state the certified state against which the receipt was verified
   */
  record Certified(SignedRequest request, Receipt receipt, VerifiedState state) implements Outcome {
    public Result getResult() {
      return receipt.getResult();
    }

    /** Returns the service's answer. */
    public byte[] getPayload() {
      return getResult().getPayload().toByteArray();
    }

    public int getObject() {
      return request.getRequest().getObject();
    }

    /** Returns the shard that signed the receipt. A split can have moved the object since. */
    public int getShard() {
      return receipt.getHeader().getShard();
    }

    public List<String> getSignerNames() {
      return receipt.getSignaturesList().stream()
          .map(signature -> state.getRoster().getHost(signature.getHost()).getName())
          .toList();
    }

    /** Returns a record that anyone can verify with the genesis file and the epoch file. */
    public VerifiableRecord toRecord() {
      return ReceiptRecords.createRecord(this);
    }
  }

  /** The request did not execute: it was never sent, or q members certified its rejection. */
  record Refused(RefusalCause cause, String reason) implements Outcome {}

  /** The request may have executed, or may still execute until its deadline. */
  record Unknown(String reason, @Nullable Rejection rejection, @Nullable Backoff backoff)
      implements Outcome {
    public Unknown(String reason, @Nullable Rejection rejection) {
      this(reason, rejection, null);
    }

    public Unknown(String reason) {
      this(reason, null);
    }

    /** Returns whether a retry with the same key fails, unless operators enrol that key. */
    public boolean isKeyRevoked() {
      return rejection != null && rejection.keyRevoked();
    }
  }

  /**
   * A quorum of members rejected the request, without a certificate.
   *
   * @param historyLength of the management history that was certified before the request was sent
   * @param deadlineMs the log time after which no copy of the request executes
   */
  record Rejection(long historyLength, long deadlineMs, boolean keyRevoked) {}

  /**
   * A quorum of members is refusing such requests, without a certificate. A hostile member can have
   * passed the request on, so a retry needs the same request id.
   *
   * @param retryAfterMs how long to wait before that retry; it is randomized
   */
  record Backoff(BackoffCause cause, long retryAfterMs) {}

  /** Why members ask for fewer requests. */
  enum BackoffCause {
    /** The object's shard, or the hosts that hold it, get more requests than they complete. */
    OVERLOADED,

    /** The client exceeds its {@code rate_limit}. */
    RATE_LIMITED
  }

  /** Why a request certainly did not execute. */
  enum RefusalCause {
    /** Not sent: the request exceeds a limit. */
    INVALID_REQUEST,
    /** Not sent: the client is closed or has too many pending requests. */
    CLIENT_UNAVAILABLE,
    /**
     * Not sent: there is no recent certified state, or the object's shard has fewer than q members.
     */
    CLUSTER_UNAVAILABLE,
    /** Certified: the request id was used before with another payload. */
    REQUEST_ID_REUSED,
    /** Certified: the service threw or exceeded its budget, and its writes were discarded. */
    SERVICE_FAILED,
    /** The key is revoked or replaced: not sent, or certified to be invalid until the deadline. */
    KEY_REVOKED
  }
}
