package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.Vote;
import java.util.List;

/** The limits on a batch that may be ordered. */
public final class Batches {
  private Batches() {}

  /** Twice the batch lifetime, for proposers that estimate log time with their own clock. */
  public static long getMaxExpiryDistanceMs(Parameters parameters) {
    return 2L * parameters.getBatchLifetimeMs();
  }

  /** Returns whether a host may vote for, and the log may order, a batch at {@code logTimeMs}. */
  public static boolean isValidExpiry(long expiryMs, long logTimeMs, Parameters parameters) {
    return expiryMs >= logTimeMs && expiryMs <= logTimeMs + getMaxExpiryDistanceMs(parameters);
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

  /** Returns the size of {@code batch} as votes name it. */
  public static int getSizeKib(Batch batch) {
    return Math.ceilDiv(batch.getSerializedSize(), 1 << 10);
  }

  /** Returns a vote for {@code batch}, whose digest is {@code digest}, without a voter. */
  public static Vote.Builder createVote(Batch batch, ByteString digest) {
    return Vote.newBuilder()
        .setBatchDigest(digest)
        .setExpiryMs(batch.getExpiryMs())
        .setBatchKib(getSizeKib(batch));
  }

  /**
   * Returns the first bytes of each request's signature. Only its client can create another one.
   */
  public static long[] listRequestKeys(List<SignedRequest> requests) {
    long[] keys = new long[requests.size()];
    for (int index = 0; index < keys.length; index++) {
      ByteString signature = requests.get(index).getSignature();
      for (int offset = 0; offset < Math.min(Long.BYTES, signature.size()); offset++) {
        keys[index] = (keys[index] << Byte.SIZE) | Byte.toUnsignedLong(signature.byteAt(offset));
      }
    }
    return keys;
  }
}
