package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.OrderEntry;

/** A copy of a recent height of a shard, taken from its {@link OrderChain}. */
public final class OrderedBatch {
  public final long height;
  public final long view;
  public final long logTimeMs;
  public final int batchKib;

  /** The current members that voted for the batch, and so must be able to serve it. */
  public final long voterMask;

  private final OrderEntry entry;

  OrderedBatch(OrderEntry entry, long voterMask) {
    this.entry = entry;
    this.height = entry.getHeight();
    this.view = entry.getView();
    this.logTimeMs = entry.getLogTimeMs();
    this.batchKib = entry.getBatchKib();
    this.voterMask = voterMask;
  }

  public OrderEntry getEntry() {
    return entry;
  }

  public ByteString getBatchDigest() {
    return entry.getBatchDigest();
  }
}
