package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.OrderEntry;
import java.util.Arrays;

/**
 * A recent height of an object. It holds the fields of its {@link OrderEntry} and not the message,
 * whose five objects the collector would copy, for thousands of heights a second.
 */
public final class OrderedBatch {
  public final long height;
  public final long view;
  public final long logTimeMs;
  public final long abandonedHeight;
  public final boolean abandonsRange;
  public final int batchKib;
  final ByteString markedHeaderDigest;
  final boolean checkpoint;
  final boolean authenticated;
  final long configVersion;

  /** The current members that voted for the batch, and so must be able to serve it. */
  public long voterMask;

  private final int object;
  private final ByteString configDigest;

  /** The batch digest, then the previous order hash. */
  private final byte[] digests = new byte[2 * Digests.DIGEST_BYTES];

  OrderedBatch(OrderEntry entry, long configVersion, long voterMask) {
    this.object = entry.getObject();
    this.height = entry.getHeight();
    this.view = entry.getView();
    this.logTimeMs = entry.getLogTimeMs();
    this.abandonedHeight = entry.getAbandonedHeight();
    this.abandonsRange = entry.getAbandonsRange();
    this.batchKib = entry.getBatchKib();
    this.markedHeaderDigest = entry.getMarkedHeaderDigest();
    this.checkpoint = entry.getCheckpoint();
    this.authenticated = entry.getAuthenticated();
    this.configDigest = entry.getConfigDigest();
    this.configVersion = configVersion;
    this.voterMask = voterMask;
    entry.getBatchDigest().copyTo(digests, 0);
    entry.getPreviousOrderHash().copyTo(digests, Digests.DIGEST_BYTES);
  }

  public OrderEntry createEntry() {
    return OrderEntry.newBuilder()
        .setObject(object)
        .setHeight(height)
        .setPreviousOrderHash(getPreviousOrderHash())
        .setView(view)
        .setBatchKib(batchKib)
        .setBatchDigest(getBatchDigest())
        .setLogTimeMs(logTimeMs)
        .setConfigDigest(configDigest)
        .setCheckpoint(checkpoint)
        .setAbandonedHeight(abandonedHeight)
        .setAbandonsRange(abandonsRange)
        .setMarkedHeaderDigest(markedHeaderDigest)
        .setAuthenticated(authenticated)
        .build();
  }

  public ByteString getBatchDigest() {
    return ByteString.copyFrom(digests, 0, Digests.DIGEST_BYTES);
  }

  ByteString getPreviousOrderHash() {
    return ByteString.copyFrom(digests, Digests.DIGEST_BYTES, Digests.DIGEST_BYTES);
  }

  boolean hasBatchDigest(ByteString digest) {
    return Arrays.equals(digests, 0, Digests.DIGEST_BYTES, digest.toByteArray(), 0, digest.size());
  }
}
