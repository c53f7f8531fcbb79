package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import java.util.List;

/** Checks the order entries that evidence carries. */
final class OrderChains {
  private OrderChains() {}

  /** Checks that {@code entries} are the last ones of the order that ends in {@code head}. */
  static void verifyChain(List<OrderEntry> entries, OrderHead head) throws InvalidMessageException {
    if (entries.isEmpty()) {
      throw new InvalidMessageException("evidence has no order entries");
    }
    EvidenceLimits.checkLimit(
        "order entry count", entries.size(), EvidenceLimits.MAX_ORDER_ENTRIES);
    long height = head.getHeight();
    ByteString orderHash = head.getOrderHash();
    for (OrderEntry entry : entries.reversed()) {
      if (height < 1
          || entry.getHeight() != height
          || entry.getShard() != head.getShard()
          || !MessageDigests.hashOrderEntry(entry).equals(orderHash)) {
        throw new InvalidMessageException(
            "order entry at height %d of shard %d is not in the chain", height, head.getShard());
      }
      orderHash = entry.getPreviousOrderHash();
      height--;
    }
  }
}
