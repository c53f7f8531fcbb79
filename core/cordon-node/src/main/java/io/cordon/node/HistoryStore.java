package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.node.proto.LinkedRecord;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.HistoryPage;
import io.cordon.protocol.proto.HistoryQuery;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A standby's copy of the management history. A standby that skips commits with a snapshot lacks
 * their records, and fills the gap backwards from the snapshot's certified history digest.
 */
final class HistoryStore {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Bounds the time that one query spends on memberships that it reads for the first time. */
  private static final int MAX_READ_BYTES = 4 * MAX_PAGE_BYTES;

  private final Storage storage;

  /** By sequence, the record of each epoch with its membership reduced to the epoch field. */
  private final Map<Long, LinkedRecord> reducedRecords = new HashMap<>();

  private ByteString headDigest;

  /** All records from this sequence on are stored. */
  private long completeFrom;

  /** The history digest before record {@link #completeFrom}. */
  private ByteString gapDigest;

  HistoryStore(Storage storage, ByteString clusterId) {
    this.storage = storage;
    this.headDigest = clusterId;
    this.gapDigest = clusterId;
  }

  void appendRecords(List<ManagementRecord> records) {
    for (ManagementRecord record : records) {
      storeRecord(
          LinkedRecord.newBuilder().setRecord(record).setPreviousDigest(headDigest).build());
      headDigest = MessageDigests.extendHistory(headDigest, record);
    }
  }

  /** Continues from a snapshot whose history has {@code length} records. */
  void restartAt(long length, ByteString digest) {
    headDigest = digest;
    completeFrom = length;
    gapDigest = digest;
  }

  /** Returns the sequence after the last missing record, or 0 if none is missing. */
  long findGapEnd() {
    List<LinkedRecord> stored = readPage(completeFrom - 1, -1);
    if (!stored.isEmpty()) {
      completeFrom -= stored.size();
      gapDigest = stored.getLast().getPreviousDigest();
    }
    return completeFrom;
  }

  /** Counts keys, because {@link #findGapEnd} reads only one page of stored records a call. */
  long countMissingRecords() {
    return completeFrom == 0
        ? 0
        : completeFrom
            - storage.listKeys(Table.MANAGEMENT_HISTORY).stream()
                .filter(key -> key.sequence() < completeFrom)
                .count();
  }

  /**
   * Stores a peer's records, which must descend from the end of the gap. Ignores those above it,
   * because several hosts can answer one gap.
   */
  void fillGap(List<LinkedRecord> records) throws InvalidMessageException {
    for (LinkedRecord linked : records) {
      if (linked.getRecord().getSequence() >= completeFrom) {
        continue;
      }
      if (linked.getRecord().getSequence() != completeFrom - 1
          || linked.getPreviousDigest().size() != gapDigest.size()
          || !MessageDigests.extendHistory(linked.getPreviousDigest(), linked.getRecord())
              .equals(gapDigest)) {
        throw new InvalidMessageException(
            "history record %d does not precede record %d",
            linked.getRecord().getSequence(), completeFrom);
      }
      storeRecord(linked);
      completeFrom--;
      gapDigest = linked.getPreviousDigest();
    }
  }

  /** Returns stored records from {@code firstSequence}, in steps of 1 or -1, up to a gap. */
  List<LinkedRecord> readPage(long firstSequence, int step) {
    List<LinkedRecord> page = new ArrayList<>();
    int pageBytes = 0;
    for (long sequence = firstSequence; pageBytes < MAX_PAGE_BYTES; sequence += step) {
      ByteString value = storage.get(createKey(sequence));
      if (value == null) {
        break;
      }
      pageBytes += value.size();
      page.add(Messages.parseTrusted(LinkedRecord.parser(), value));
    }
    return page;
  }

  /** Answers a client. All values of {@code query} are untrusted. */
  HistoryPage answerQuery(HistoryQuery query, EpochChain chain) {
    HistoryPage.Builder page = HistoryPage.newBuilder();
    List<ManagementRecord> records = new ArrayList<>();
    int pageBytes = 0;
    int readBytes = 0;
    long sequence = query.getEndSequence();
    while (sequence > query.getFirstSequence()
        && pageBytes < MAX_PAGE_BYTES
        && readBytes < MAX_READ_BYTES) {
      sequence--;
      LinkedRecord linked = reducedRecords.get(sequence);
      if (linked == null || getMembership(linked).getEpoch() > query.getKnownEpoch()) {
        ByteString value = storage.get(createKey(sequence));
        if (value == null) {
          break;
        }
        readBytes += value.size();
        linked =
            reduceRecord(
                Messages.parseTrusted(LinkedRecord.parser(), value), query.getKnownEpoch(), chain);
      }
      pageBytes += linked.getSerializedSize();
      records.add(linked.getRecord());
      page.setPreviousDigest(linked.getPreviousDigest());
    }
    return page.addAllRecords(records.reversed()).build();
  }

  /** Omits a membership that the client can take from its epoch chain. */
  private LinkedRecord reduceRecord(LinkedRecord linked, long knownEpoch, EpochChain chain) {
    Membership membership = getMembership(linked);
    long epoch = membership.getEpoch();
    if (epoch == 0
        || epoch > Math.min(knownEpoch, chain.getRoster().getEpoch())
        || !membership.equals(chain.getChanges().get((int) epoch - 1).getMembership())) {
      return linked;
    }
    LinkedRecord.Builder builder = linked.toBuilder();
    builder
        .getRecordBuilder()
        .getMembershipChangeBuilder()
        .setMembership(Membership.newBuilder().setEpoch(epoch));
    LinkedRecord reduced = builder.build();
    reducedRecords.put(linked.getRecord().getSequence(), reduced);
    return reduced;
  }

  private static Membership getMembership(LinkedRecord linked) {
    return linked.getRecord().getMembershipChange().getMembership();
  }

  private void storeRecord(LinkedRecord linked) {
    StorageKey key = createKey(linked.getRecord().getSequence());
    if (storage.get(key) == null) {
      storage.put(key, linked.toByteString());
    }
  }

  private static StorageKey createKey(long sequence) {
    return new StorageKey(Table.MANAGEMENT_HISTORY, 0, sequence);
  }
}
