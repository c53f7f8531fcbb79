package io.cordon.cluster;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The queued items of one payload section, without duplicates, served round-robin by host. */
final class SectionQueue {
  /** A host's backlog is limited to this many quotas. */
  private static final int MAX_BACKLOG_BLOCKS = 4;

  private record Item(Object key, Object value, int chargeBytes) {}

  private static final class HostBacklog {
    final ArrayDeque<Item> items = new ArrayDeque<>();
    int chargeBytes;
  }

  private final PayloadSection section;
  private final Set<Object> keys = new HashSet<>();
  private final LinkedHashMap<Integer, HostBacklog> backlogs = new LinkedHashMap<>();

  private int quotaLeftBytes;
  private int itemsLeftCount;

  SectionQueue(PayloadSection section) {
    this.section = section;
    startBlock(Integer.MAX_VALUE);
  }

  int getItemCount() {
    return keys.size();
  }

  void addMessage(int host, Object key, Message message) {
    addItem(
        host,
        key,
        message,
        CodedOutputStream.computeMessageSize(section.getFieldNumber(), message));
  }

  void removeItems(Predicate<Object> condition) {
    for (HostBacklog backlog : backlogs.values()) {
      for (int count = backlog.items.size(); count > 0; count--) {
        Item item = backlog.items.removeFirst();
        if (condition.test(item.value())) {
          keys.remove(item.key());
          backlog.chargeBytes -= item.chargeBytes();
        } else {
          backlog.items.addLast(item);
        }
      }
    }
    backlogs.values().removeIf(backlog -> backlog.items.isEmpty());
  }

  void addNumber(int host, long number) {
    addItem(
        host,
        number,
        number,
        CodedOutputStream.computeUInt64Size(section.getFieldNumber(), number));
  }

  /** Starts a block, whose items of this section may total one quota. */
  void startBlock(int maxItemCount) {
    itemsLeftCount = maxItemCount;
    quotaLeftBytes = section.getQuotaBytes();
  }

  /**
   * Moves items of at most {@code maxBytes} in all, and returns their charge. A host whose next
   * item does not fit stays ahead of the others, so it is first in a block that has room.
   */
  int moveItems(Payload.Builder payload, int maxBytes) {
    var field = Payload.getDescriptor().findFieldByNumber(section.getFieldNumber());
    int limitBytes = Math.min(maxBytes, quotaLeftBytes);
    int movedBytes = 0;
    LinkedHashMap<Integer, HostBacklog> skipped = new LinkedHashMap<>();
    while (backlogs.pollFirstEntry() instanceof Map.Entry<Integer, HostBacklog> first) {
      HostBacklog backlog = first.getValue();
      if (itemsLeftCount == 0 || movedBytes + backlog.items.getFirst().chargeBytes() > limitBytes) {
        skipped.put(first.getKey(), backlog);
        continue;
      }
      Item item = backlog.items.removeFirst();
      keys.remove(item.key());
      itemsLeftCount--;
      backlog.chargeBytes -= item.chargeBytes();
      movedBytes += item.chargeBytes();
      payload.addRepeatedField(field, item.value());
      if (!backlog.items.isEmpty()) {
        backlogs.putLast(first.getKey(), backlog);
      }
    }
    backlogs.putAll(skipped);
    quotaLeftBytes -= movedBytes;
    return movedBytes;
  }

  private void addItem(int host, Object key, Object value, int encodedBytes) {
    int chargeBytes = PayloadSection.computeCharge(encodedBytes);
    if (chargeBytes > section.getQuotaBytes() || keys.contains(key)) {
      return;
    }
    HostBacklog backlog = backlogs.computeIfAbsent(host, _ -> new HostBacklog());
    if (backlog.chargeBytes + chargeBytes <= MAX_BACKLOG_BLOCKS * section.getQuotaBytes()) {
      keys.add(key);
      backlog.items.add(new Item(key, value, chargeBytes));
      backlog.chargeBytes += chargeBytes;
    }
  }
}
