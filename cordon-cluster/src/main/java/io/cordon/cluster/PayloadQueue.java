package io.cordon.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Items that a domain's hosts have submitted and its validator has not yet put in a block. An item
 * that does not fit is dropped; its sender repeats it.
 */
public final class PayloadQueue {
  private static final int EXCLUSION_BACKLOG = -1;

  private final Map<PayloadSection, SectionQueue> queues = new EnumMap<>(PayloadSection.class);

  /** Queues the items of {@code payload}, which {@code host} of this domain submitted. */
  public void add(int host, Payload payload) {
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

  /** Removes and encodes as many items as each section's quota allows. */
  public ByteString takePayload() {
    Payload.Builder payload = Payload.newBuilder();
    for (SectionQueue queue : queues.values()) {
      queue.moveItems(payload);
    }
    return PackedVotes.packVotes(payload.build()).toByteString();
  }

  public void clear() {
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
