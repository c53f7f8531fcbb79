package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.BatchRequest;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HeightProof;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stores the batches of one shard that this host has endorsed or voted for, until they are settled.
 * The host can be their only correct holder, so it offers them to the replicas that may lack them.
 */
final class EndorsedBatches {
  static final int MAX_REQUESTED_HEIGHTS = 64;
  private static final int MAX_REPLY_BYTES = 256 << 10;
  private static final int MAX_REPLY_ENTRIES = 1024;

  private final ReplicaContext context;
  private final Storage storage;
  private final int shard;
  private final StorageKey executedHeightKey;

  /** Each offer allows one request. */
  private final Set<Integer> offeredHosts = new HashSet<>();

  private final Map<Integer, Long> servedHeightsByHost = new HashMap<>();

  /** The highest stored height, or 0. */
  private long lastHeight;

  private long settledHeight;
  private long lastProgressMs;
  private long certifiedHeight;
  private long lastCertifiedMs;

  EndorsedBatches(ReplicaContext context, int shard) {
    this.context = context;
    this.shard = shard;
    storage = context.environment.getLogStorage();
    executedHeightKey = new StorageKey(Table.ENDORSED_HEIGHTS, shard, 0);
  }

  static Batch decodeBatch(OrderEntry entry, HeightProof proof) throws InvalidMessageException {
    Batch batch = Messages.parseMessage(Batch.parser(), proof.getBatch());
    if (!MessageDigests.hashBatch(batch).equals(entry.getBatchDigest())) {
      throw new InvalidMessageException("the batch is not that of height %d", entry.getHeight());
    }
    return batch;
  }

  boolean isEmpty() {
    return lastHeight == 0;
  }

  boolean hasBatch(long height) {
    return storage.get(createKey(height)) != null;
  }

  void recordStored(long height) {
    if (isEmpty()) {
      lastProgressMs = context.getNowMs();
    }
    if (lastHeight <= certifiedHeight) {
      lastCertifiedMs = context.getNowMs();
    }
    lastHeight = Math.max(lastHeight, height);
  }

  /**
   * The cluster state forgets an entry once its checkpoint is final, which can precede settling.
   */
  void storeBatch(OrderEntry entry, Batch batch) {
    long height = entry.getHeight();
    if (height > settledHeight) {
      storage.put(new StorageKey(Table.ENDORSED_ENTRIES, shard, height), entry.toByteString());
      storage.put(createKey(height), batch.toByteString());
      recordStored(height);
    }
  }

  /**
   * Stores the batch of an executed height, and that the host can have endorsed it. After a restart
   * the service may give no result, so only that record shows a recovery a possible receipt.
   */
  void storeExecuted(OrderEntry entry, Batch batch) {
    storeBatch(entry, batch);
    if (entry.getHeight() > Math.max(settledHeight, getLastExecutedHeight())) {
      storage.put(executedHeightKey, Digests.encodeLong(entry.getHeight()));
    }
  }

  /**
   * Returns the last height of {@link #storeExecuted} in any process, or 0 once all are settled.
   */
  long getLastExecutedHeight() {
    return storage.get(executedHeightKey) instanceof ByteString bytes
        ? bytes.asReadOnlyByteBuffer().getLong()
        : 0;
  }

  void deleteSettled(long newSettledHeight) {
    if (newSettledHeight > settledHeight) {
      settledHeight = newSettledHeight;
      servedHeightsByHost.values().removeIf(height -> height <= newSettledHeight);
      lastProgressMs = context.getNowMs();
      if (!isEmpty()) {
        storage.deleteRange(Table.ENDORSED_ENTRIES, shard, 0, settledHeight);
        storage.deleteRange(Table.ENDORSED_BATCHES, shard, 0, settledHeight);
        lastHeight = lastHeight > settledHeight ? lastHeight : 0;
        if (isEmpty()) {
          storage.delete(executedHeightKey);
        }
      }
    }
  }

  /**
   * Sends an offer to each holder that delays settling, and to former ones. Every member and
   * candidate gets one while the group lacks a quorum or certifies nothing, because the voters of a
   * batch may all have left or withhold it.
   */
  void sendOffers(Group group) {
    offeredHosts.clear();
    if (isEmpty()) {
      return;
    }
    List<Member> recipients = new ArrayList<>(group.getView().getMembersList());
    long overdueMs = 3L * context.cluster.getParameters().getCheckpointIntervalMs();
    if (group.getCheckpointsCount() > 0
        && group.getCheckpointsList().getLast().getHeight() != certifiedHeight) {
      certifiedHeight = group.getCheckpointsList().getLast().getHeight();
      lastCertifiedMs = context.getNowMs();
    }
    if (context.feed.isStale()) {
      // A stalled log certifies and settles nothing, whatever the members hold.
      lastCertifiedMs = context.getNowMs();
      lastProgressMs = lastCertifiedMs;
    }
    if (!Views.hasQuorum(group.getView())) {
      recipients.addAll(group.getCandidatesList());
      // The last copy can be a former member's, and behind the checkpoint that candidates fetch.
      recipients.addAll(group.getFormerMembersList());
    } else if (lastHeight > certifiedHeight && context.getNowMs() - lastCertifiedMs > overdueMs) {
      recipients.addAll(group.getCandidatesList());
    } else if (context.getNowMs() - lastProgressMs > overdueMs
        && group.getReportedHeightsCount() == recipients.size()) {
      recipients = Views.listHolders(group);
      recipients.removeIf(
          member -> Views.getReportedHeight(group, member.getReplicaId()) > settledHeight);
      recipients.addAll(group.getFormerMembersList());
    } else {
      return;
    }
    for (Member recipient : recipients) {
      offeredHosts.add(recipient.getHost());
      context.outbox.sendEndorsement(
          recipient.getHost(), EndorsementMessage.newBuilder().addOfferedShards(shard));
    }
  }

  /** Without an offer, only a member or learner is served, and it gets each height once. */
  void serveRequest(int host, BatchRequest request) {
    if (request.getHeightsCount() > MAX_REQUESTED_HEIGHTS) {
      return;
    }
    boolean wasOffered = offeredHosts.remove(host);
    if (wasOffered) {
      sendEntries(host, request.getLastEntryHeight());
    } else if (!Views.isPlacedOn(context.clusterState.getGroup(shard), host)) {
      return;
    }
    int byteCount = 0;
    for (long height : request.getHeightsList()) {
      if (height > (wasOffered ? 0 : servedHeightsByHost.getOrDefault(host, 0L))
          && byteCount < MAX_REPLY_BYTES
          && storage.get(createKey(height)) instanceof ByteString bytes) {
        byteCount += bytes.size();
        servedHeightsByHost.merge(host, height, Math::max);
        context.outbox.sendEndorsement(
            host,
            EndorsementMessage.newBuilder()
                .addBatches(Messages.parseTrusted(Batch.parser(), bytes)));
      }
    }
  }

  private void sendEntries(int host, long lastHeight) {
    EndorsementMessage.Builder reply = EndorsementMessage.newBuilder();
    for (long height = lastHeight;
        height > 0
            && reply.getEntriesCount() < MAX_REPLY_ENTRIES
            && storage.get(new StorageKey(Table.ENDORSED_ENTRIES, shard, height))
                instanceof ByteString bytes;
        height--) {
      reply.addEntries(Messages.parseTrusted(OrderEntry.parser(), bytes));
    }
    if (reply.getEntriesCount() > 0) {
      context.outbox.sendEndorsement(host, reply);
    }
  }

  private StorageKey createKey(long height) {
    return new StorageKey(Table.ENDORSED_BATCHES, shard, height);
  }
}
