package io.cordon.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.RetainedResult;
import io.cordon.protocol.proto.ServiceVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the changes of one batch, and appends their block to the object's chain. */
final class ChangeRecorder {
  private static final int MAX_HEAD_BYTES = 512;

  /** Longer results are those of reads, with which small requests could evict the history. */
  private static final int MAX_RETAINED_PAYLOAD_BYTES = 128;

  private final BatchState state;
  private final int object;
  private final ChangeHead startHead;
  private final boolean headStored;
  private final long usedUnits;
  private final List<Change> changes = new ArrayList<>();
  private final List<RetainedResult> retainedResults = new ArrayList<>();
  private final List<Map.Entry<KeyHash, Entry>> writes = new ArrayList<>();

  ChangeRecorder(BatchState state, ByteString clusterId, int object) {
    this.state = state;
    this.object = object;
    TrieReader.Lookup lookup = state.findEntry(ChangeHeads.KEY);
    usedUnits = (long) lookup.proofBytes() + TrieNode.PAGE_BYTES;
    ChangeHead stored = decodeHead(lookup.entry());
    headStored = stored.getClusterId().equals(clusterId);
    ObjectState start = state.getStartState();
    startHead =
        headStored
            ? stored
            : ChangeChains.createOrigin(
                clusterId, object, start.getEntryCount() == 0 ? ByteString.EMPTY : start.getRoot());
  }

  ChangeHead getStartHead() {
    return startHead;
  }

  long getUsedUnits() {
    return usedUnits;
  }

  /** Records the request if its {@code call} has succeeded and written. */
  void recordCall(Request request, Client caller, Result.Builder result, ServiceCall call) {
    if (!isChange(result, call)) {
      return;
    }
    changes.add(
        Change.newBuilder()
            .setIndex(result.getIndex())
            .setRequest(request.toBuilder().clearObject().clearSessionId())
            .setResult(result.getPayload())
            .addAllRolesValue(caller.getRolesValueList())
            .addAllServiceRoles(caller.getServiceRolesList())
            .build());
    call.getWrites().forEach((key, entry) -> writes.add(Map.entry(key, entry)));
  }

  /** Records the result of a request with an idempotency key, unless it is a change. */
  void recordResult(Request request, Result.Builder result, ServiceCall call) {
    if (request.getRetentionMs() != 0
        && !isChange(result, call)
        && result.getPayload().size() <= MAX_RETAINED_PAYLOAD_BYTES) {
      Entry stored = BatchExecutor.createStoredResult(request, result.clone());
      addResult(
          RetainedResult.newBuilder()
              .setClient(request.getClient())
              .setRequestId(request.getRequestId())
              .setStoredResult(ByteString.copyFrom(stored.value()))
              .setExpiryMs(stored.expiresAtMs())
              .build());
    }
  }

  void addResult(RetainedResult result) {
    retainedResults.add(result);
  }

  private static boolean isChange(Result.Builder result, ServiceCall call) {
    return result.getStatus() == ResultStatus.RESULT_STATUS_EXECUTED && !call.getWrites().isEmpty();
  }

  /** Stores the new head, and returns the batch's block if it has a change or a result. */
  @Nullable EncodedBlock finishBlock(OrderEntry entry, ServiceVersion service, long horizonMs) {
    if (changes.isEmpty() && retainedResults.isEmpty()) {
      if (!headStored) {
        // The batch changes the root, from which the origin derives.
        storeHead(startHead);
      }
      return null;
    }
    ChangeBlock block =
        ChangeChains.startBlock(startHead, entry.getLogTimeMs())
            .setObject(object)
            .setHeight(entry.getHeight())
            .addAllChanges(changes)
            .addAllRetainedResults(retainedResults)
            .setService(service)
            .setHorizonMs(horizonMs)
            .setWritesDigest(hashWrites())
            .build();
    EncodedBlock encoded = new EncodedBlock(block);
    storeHead(ChangeChains.appendBlock(startHead, encoded));
    return encoded;
  }

  private ByteString hashWrites() {
    int byteCount = 0;
    for (Map.Entry<KeyHash, Entry> write : writes) {
      byteCount += KeyHash.BYTES + Long.BYTES + Integer.BYTES + write.getValue().value().length;
    }
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    for (Map.Entry<KeyHash, Entry> write : writes) {
      Entry entry = write.getValue();
      write.getKey().writeHash(bytes);
      bytes.putLong(entry.expiresAtMs()).putInt(entry.value().length).put(entry.value());
    }
    return Digests.computeDigest(
        Purpose.CHANGE_WRITES, UnsafeByteOperations.unsafeWrap(bytes.array()));
  }

  private void storeHead(ChangeHead head) {
    state.putEntry(ChangeHeads.KEY, new Entry(head.toByteArray(), Entry.NEVER_EXPIRES));
  }

  /** Evidence can carry a state that a liar invented, so a malformed head counts as absent. */
  private static ChangeHead decodeHead(Entry entry) {
    try {
      ChangeHead head = ChangeHead.parseFrom(entry.value());
      return head.getDigestsCount() == ChangeChains.LEVEL_COUNT
              && head.getLogTimesMsCount() == ChangeChains.LEVEL_COUNT
              && entry.value().length <= MAX_HEAD_BYTES
          ? head
          : ChangeHead.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      return ChangeHead.getDefaultInstance();
    }
  }
}
