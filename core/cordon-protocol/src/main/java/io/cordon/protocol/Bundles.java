package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundledBatch;

/** A bundle lets one vote cover the batches that a proposer sends together. */
public final class Bundles {
  /** After as many rounds, a host repeats a vote that has had no effect, without its bundle. */
  public static final int LIFETIME_ROUNDS = 8;

  private Bundles() {}

  public static BundledBatch describeBatch(Batch batch, ByteString digest) {
    return BundledBatch.newBuilder()
        .setShard(batch.getShard())
        .setBatchDigest(digest)
        .setExpiryMs(batch.getExpiryMs())
        .setBatchKib(Batches.getSizeKib(batch))
        .build();
  }

  public static ByteString hashBundle(Bundle bundle) {
    return Digests.computeDigest(Purpose.BUNDLE, bundle);
  }
}
