package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.RecordedHeight;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The view in which each of a shard's latest heights was ordered. Only that view's members can sign
 * the height, whatever the group has become since.
 *
 * @param viewsByHeight consecutive heights up to {@code headHeight}, as far as hosts supplied them
 */
public record UncertifiedOrder(View currentView, long headHeight, Map<Long, View> viewsByHeight) {
  /**
   * Follows the hash chain from {@code head} through the order entries in {@code statuses}.
   *
   * @param history the certified management history up to the state that has {@code head}
   */
  public static UncertifiedOrder verifyOrder(
      OrderHead head, List<ManagementRecord> history, Map<Integer, HostStatus> statuses) {
    TreeMap<Long, View> viewsByNumber = new TreeMap<>();
    history.stream()
        .filter(ManagementRecord::hasViewChange)
        .map(record -> record.getViewChange().getView())
        .filter(view -> view.getShard() == head.getShard())
        .forEach(view -> viewsByNumber.put(view.getNumber(), view));

    Map<Long, View> viewsByHeight = new TreeMap<>();
    for (OrderEntry entry : verifyEntries(head, statuses)) {
      if (!(viewsByNumber.get(entry.getView()) instanceof View view)) {
        break;
      }
      viewsByHeight.put(entry.getHeight(), view);
    }
    return new UncertifiedOrder(
        viewsByNumber.lastEntry().getValue(), head.getHeight(), viewsByHeight);
  }

  /**
   * Returns the entries in {@code statuses} that the hash chain reaches, from {@code head} down.
   */
  static List<OrderEntry> verifyEntries(OrderHead head, Map<Integer, HostStatus> statuses) {
    Map<ByteString, OrderEntry> entriesByHash = new HashMap<>();
    statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .flatMap(replica -> replica.getSigningRecord().getHeightsList().stream())
        .map(RecordedHeight::getEntry)
        .forEach(entry -> entriesByHash.put(MessageDigests.hashOrderEntry(entry), entry));

    List<OrderEntry> entries = new ArrayList<>();
    ByteString orderHash = head.getOrderHash();
    while (entriesByHash.get(orderHash) instanceof OrderEntry entry) {
      entries.add(entry);
      orderHash = entry.getPreviousOrderHash();
    }
    return entries;
  }

  /** Returns the current members, and the former ones that can have signed one of the heights. */
  public List<Member> listPossibleSigners() {
    return Stream.concat(Stream.of(currentView), viewsByHeight.values().stream())
        .flatMap(view -> view.getMembersList().stream())
        .distinct()
        .toList();
  }
}
