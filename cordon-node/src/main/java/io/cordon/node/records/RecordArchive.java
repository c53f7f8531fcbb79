package io.cordon.node.records;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.state.AcceptedRecord;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.Commit;
import io.cordon.evidence.BlockRecords;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.proto.SignedBlockHeader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A standby's copies of the blocks whose reports and joins evidence may need. It is in memory only:
 * every standby has the current records, so a host whose own standbys have restarted asks others.
 */
public final class RecordArchive {
  static final int MAX_REPLY_RECORDS = 8;

  /** The report or join stays encoded, because the collector copies thousands of them a second. */
  private static final class Entry {
    private final byte[] statement;
    private final SignedBlockHeader blockHeader;
    private final ByteString blockContent;
    long expiryMs = Long.MAX_VALUE;

    Entry(BlockRecord statement, Commit.Block block) {
      this.statement = statement.toByteArray();
      this.blockHeader = block.signedHeader();
      this.blockContent = block.content();
    }

    BlockRecord decodeRecord() {
      return Messages.parseTrusted(BlockRecord.parser(), ByteString.copyFrom(statement)).toBuilder()
          .setBlock(blockHeader)
          .setContent(blockContent)
          .build();
    }
  }

  private final int domain;

  /** By replica id, in order of object, and by height. Records of one block share its content. */
  private final TreeMap<Long, TreeMap<Long, Entry>> entries =
      new TreeMap<>(
          Comparator.comparing(ReplicaIds::getObject).thenComparing(Comparator.naturalOrder()));

  public RecordArchive(int domain) {
    this.domain = domain;
  }

  public void addRecords(Commit commit, List<AcceptedRecord> records) {
    for (AcceptedRecord accepted : records) {
      BlockRecord record = accepted.record();
      entries
          .computeIfAbsent(BlockRecords.getReplicaId(record), _ -> new TreeMap<>())
          .put(
              BlockRecords.getStatedCheckpoint(record).getHeight(),
              new Entry(record, commit.blocks().get(accepted.blockIndex())));
    }
  }

  /**
   * Removes the records that are no longer current. A domain that has a replica of the object keeps
   * them for {@link Limits#AUDIT_WINDOW_MS} more, as starts of proofs against receipts.
   */
  public void removeExpired(ClusterStateMachine stateMachine, long nowMs) {
    entries.forEach(
        (replicaId, byHeight) -> {
          byHeight.forEach(
              (height, entry) -> {
                if (entry.expiryMs == Long.MAX_VALUE
                    && !stateMachine.isCurrentRecord(replicaId, height)) {
                  boolean audited =
                      stateMachine.hasReplicaIn(ReplicaIds.getObject(replicaId), domain);
                  entry.expiryMs = nowMs + (audited ? Limits.AUDIT_WINDOW_MS : 0);
                }
              });
          byHeight.values().removeIf(entry -> nowMs >= entry.expiryMs);
        });
    entries.values().removeIf(Map::isEmpty);
  }

  /** Records of excluded domains come last, because they can only refute a checkpoint. */
  List<BlockRecord> findRecords(RecordQuery query, Roster roster) {
    if (query.getReplicaId() != 0) {
      var lower =
          entries.getOrDefault(query.getReplicaId(), new TreeMap<>()).lowerEntry(query.getHeight());
      return lower == null ? List.of() : List.of(lower.getValue().decodeRecord());
    }
    return entries.tailMap(ReplicaIds.createReplicaId(query.getObject(), 0)).entrySet().stream()
        .takeWhile(replica -> ReplicaIds.getObject(replica.getKey()) == query.getObject())
        .flatMap(replica -> Stream.ofNullable(replica.getValue().get(query.getHeight())))
        .map(Entry::decodeRecord)
        .filter(record -> BlockRecords.matchesQuery(record, query))
        .sorted(Comparator.comparing(record -> !roster.isActiveHost(record.getBlock().getHost())))
        .limit(MAX_REPLY_RECORDS)
        .toList();
  }
}
