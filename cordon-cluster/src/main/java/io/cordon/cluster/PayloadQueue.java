package io.cordon.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Items that a domain's hosts have submitted and its validator has not yet put in a block. An item
 * that does not fit is dropped; its sender repeats it.
 */
public final class PayloadQueue {
  private static final int EXCLUSION_BACKLOG = -1;

  private static final List<PayloadSection> LARGE_ITEM_SECTIONS =
      List.of(
          PayloadSection.OPERATOR_CHANGES,
          PayloadSection.OWED_BATCHES,
          PayloadSection.INLINE_BATCHES);

  private static final List<PayloadSection> BULK_SECTIONS =
      List.of(
          PayloadSection.VOTES,
          PayloadSection.HEADERS,
          PayloadSection.OWED_BATCHES,
          PayloadSection.INLINE_BATCHES);

  /** Management items, which are rare, come first. */
  private static final List<PayloadSection> SECTIONS_BY_URGENCY =
      Arrays.stream(PayloadSection.values())
          .sorted(Comparator.comparingInt(BULK_SECTIONS::indexOf))
          .toList();

  private final Map<PayloadSection, SectionQueue> queues = new EnumMap<>(PayloadSection.class);

  private boolean backlogged;

  /** Queues the items of {@code payload}, which {@code host} of this domain submitted. */
  public void addPayload(int host, Payload payload) {
    addItems(host, PayloadSection.VOTES, payload.getVotesList());
    for (SignedHeader header : payload.getHeadersList()) {
      // A repeated header may carry another signature.
      Object key = List.of(header.getSignature().getReplicaId(), header.getHeader().getHeight());
      getQueue(PayloadSection.HEADERS).addMessage(host, key, header);
    }
    addItems(host, PayloadSection.OWED_BATCHES, payload.getOwedBatchesList());
    addItems(host, PayloadSection.JOINS, payload.getJoinsList());
    for (long replicaId : payload.getResignedReplicaIdsList()) {
      getQueue(PayloadSection.RESIGNATIONS).addNumber(host, replicaId);
    }
    addItems(host, PayloadSection.HOST_REPORTS, payload.getHostReportsList());
    addItems(host, PayloadSection.CHALLENGES, payload.getChallengesList());
    addItems(host, PayloadSection.INLINE_BATCHES, payload.getInlineBatchesList());
    for (Corroboration corroboration : payload.getCorroborationsList()) {
      // Liars can produce any number of wrong roots, so exclusions have a backlog of their own.
      addItems(
          corroboration.hasWrongRoot() ? host : EXCLUSION_BACKLOG,
          PayloadSection.CORROBORATIONS,
          List.of(corroboration));
    }
    addItems(host, PayloadSection.OPERATOR_CHANGES, payload.getOperatorChangesList());
    addItems(host, PayloadSection.DRAIN_REQUESTS, payload.getDrainRequestsList());
    addItems(host, PayloadSection.MEMORY_REPORTS, payload.getMemoryReportsList());
  }

  public boolean isEmpty() {
    return getItemCount() == 0;
  }

  public int getItemCount() {
    int itemCount = 0;
    for (SectionQueue queue : queues.values()) {
      itemCount += queue.getItemCount();
    }
    return itemCount;
  }

  /**
   * Removes and encodes the items of one block. The largest items get the extension, every section
   * gets a share of the regular bytes, and the rest goes to the sections in order of urgency.
   *
   * @param maxInlineCount further inline batches wait, because the log would ignore them
   */
  public ByteString takePayload(int regularBytes, int extensionBytes, int maxInlineCount) {
    Payload.Builder payload = Payload.newBuilder();
    queues.values().forEach(queue -> queue.startBlock(Integer.MAX_VALUE));
    getQueue(PayloadSection.INLINE_BATCHES).startBlock(maxInlineCount);
    int usedBytes = 0;
    for (PayloadSection section : LARGE_ITEM_SECTIONS) {
      usedBytes += getQueue(section).moveItems(payload, extensionBytes - usedBytes);
    }
    for (PayloadSection section : SECTIONS_BY_URGENCY) {
      usedBytes += getQueue(section).moveItems(payload, computeShareBytes(section, regularBytes));
    }
    for (PayloadSection section : SECTIONS_BY_URGENCY) {
      usedBytes += getQueue(section).moveItems(payload, regularBytes + extensionBytes - usedBytes);
    }
    backlogged = !isEmpty();
    return PackedVotes.packVotes(payload.build()).toByteString();
  }

  static int computeHeaderShareBytes(int regularBytes) {
    return Math.min(regularBytes * 5 / 8, PayloadSection.HEADERS.getQuotaBytes());
  }

  /** The shares sum to at most {@code regularBytes}. */
  private static int computeShareBytes(PayloadSection section, int regularBytes) {
    return switch (section) {
      case HEADERS -> computeHeaderShareBytes(regularBytes);
      case VOTES -> regularBytes / 4;
      case INLINE_BATCHES -> regularBytes / 16;
      default -> regularBytes / 16 / SECTIONS_BY_URGENCY.size();
    };
  }

  /** Shortens a backlog that the last block left, by the items that can have no effect. */
  public void removeStaleItems(ClusterStateMachine stateMachine) {
    if (backlogged) {
      queues.values().forEach(queue -> queue.removeItems(stateMachine.getStaleItems()::isStale));
    }
  }

  public void clearItems() {
    queues.clear();
  }

  private void addItems(int host, PayloadSection section, List<? extends Message> items) {
    for (Message item : items) {
      getQueue(section).addMessage(host, item.toByteString(), item);
    }
  }

  private SectionQueue getQueue(PayloadSection section) {
    return queues.computeIfAbsent(section, SectionQueue::new);
  }
}
