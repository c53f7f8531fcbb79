package io.cordon.node.records;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.state.AcceptedRecord;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.Commit;
import io.cordon.evidence.BlockRecords;
import io.cordon.protocol.EncodingArena;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.RecordQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A standby's copies of the blocks whose reports and joins evidence may need. It is in memory only:
 * every standby has the current records, so a host whose own standbys have restarted asks others.
 */
public final class RecordArchive {
  static final int MAX_REPLY_RECORDS = 8;

  /** A record that is still current at this sweep belongs to an idle or blocked shard. */
  private static final int DETACHING_SWEEP = 2;

  /** A block that one or more entries quote. */
  private final class QuotedBlock {
    private EncodingArena.@Nullable Entry encoding;
    private ByteString detachedEncoding = ByteString.EMPTY;
    private int entryCount;

    QuotedBlock(Commit.Block block) {
      encoding =
          arena.addMessage(
              BlockRecord.newBuilder()
                  .setBlock(block.signedHeader())
                  .setContent(block.content())
                  .build());
    }

    ByteString getEncoding() {
      return encoding == null ? detachedEncoding : encoding.copyEncoding();
    }

    /** A block that is kept for long would prevent the reuse of its array in the arena. */
    void detachEncoding() {
      detachedEncoding = getEncoding();
      releaseEncoding();
    }

    void releaseEntry() {
      if (--entryCount == 0) {
        releaseEncoding();
      }
    }

    private void releaseEncoding() {
      if (encoding != null) {
        arena.releaseEntry(encoding);
        encoding = null;
      }
    }
  }

  /** The report or join stays encoded, because the collector copies thousands of them a second. */
  private static final class Entry {
    private final byte[] statement;
    final QuotedBlock block;
    final long replicaId;
    final long height;
    long expiryMs = Long.MAX_VALUE;
    int sweepCount;
    boolean replaced;

    Entry(BlockRecord statement, QuotedBlock block) {
      this.replicaId = BlockRecords.getReplicaId(statement);
      this.height = BlockRecords.getStatedCheckpoint(statement).getHeight();
      this.statement = statement.toByteArray();
      this.block = block;
      block.entryCount++;
    }

    BlockRecord decodeRecord() {
      return Messages.parseTrusted(
          BlockRecord.parser(), ByteString.copyFrom(statement).concat(block.getEncoding()));
    }
  }

  private final int domain;
  private final EncodingArena arena = new EncodingArena();

  /** By shard, replica id and height. Records of one block share its content. */
  private final Map<Integer, TreeMap<Long, TreeMap<Long, Entry>>> entries = new HashMap<>();

  /** The entries that were current at the last sweep, or are newer. A sweep visits no others. */
  private final List<Entry> currentEntries = new ArrayList<>();

  /** The other entries, in order of expiry. */
  private final Queue<Entry> auditedEntries = new ArrayDeque<>();

  public RecordArchive(int domain) {
    this.domain = domain;
  }

  public void addRecords(Commit commit, List<AcceptedRecord> records) {
    Map<Integer, QuotedBlock> blocksByIndex = new HashMap<>();
    for (AcceptedRecord accepted : records) {
      QuotedBlock block =
          blocksByIndex.computeIfAbsent(
              accepted.blockIndex(), index -> new QuotedBlock(commit.blocks().get(index)));
      Entry entry = new Entry(accepted.record(), block);
      currentEntries.add(entry);
      if (getReplicas(ReplicaIds.getShard(entry.replicaId))
              .computeIfAbsent(entry.replicaId, _ -> new TreeMap<>())
              .put(entry.height, entry)
          instanceof Entry previous) {
        previous.replaced = true;
      }
    }
  }

  /**
   * Removes the records that are no longer current. A domain that has a replica of the shard keeps
   * them for {@link Limits#AUDIT_WINDOW_MS} more, as starts of proofs against receipts.
   */
  public void removeExpired(ClusterStateMachine stateMachine, long nowMs) {
    List<Entry> sweptEntries = List.copyOf(currentEntries);
    currentEntries.clear();
    for (Entry entry : sweptEntries) {
      if (entry.replaced) {
        removeEntry(entry);
      } else if (stateMachine.isCurrentRecord(entry.replicaId, entry.height)) {
        currentEntries.add(entry);
        if (++entry.sweepCount == DETACHING_SWEEP) {
          entry.block.detachEncoding();
        }
      } else if (stateMachine.hasReplicaIn(ReplicaIds.getShard(entry.replicaId), domain)) {
        entry.expiryMs = nowMs + Limits.AUDIT_WINDOW_MS;
        auditedEntries.add(entry);
      } else {
        removeEntry(entry);
      }
    }
    while (auditedEntries.peek() instanceof Entry entry && nowMs >= entry.expiryMs) {
      removeEntry(auditedEntries.remove());
    }
  }

  private void removeEntry(Entry entry) {
    entry.block.releaseEntry();
    getReplicas(ReplicaIds.getShard(entry.replicaId))
        .computeIfPresent(
            entry.replicaId,
            (_, byHeight) -> {
              byHeight.remove(entry.height, entry);
              return byHeight.isEmpty() ? null : byHeight;
            });
  }

  private TreeMap<Long, TreeMap<Long, Entry>> getReplicas(int shard) {
    return entries.computeIfAbsent(shard, _ -> new TreeMap<>());
  }

  /** Records of excluded domains come last, because they can only refute a checkpoint. */
  List<BlockRecord> findRecords(RecordQuery query, Roster roster) {
    if (query.getReplicaId() != 0) {
      var lower =
          entries
              .getOrDefault(ReplicaIds.getShard(query.getReplicaId()), new TreeMap<>())
              .getOrDefault(query.getReplicaId(), new TreeMap<>())
              .lowerEntry(query.getHeight());
      return lower == null ? List.of() : List.of(lower.getValue().decodeRecord());
    }
    return entries.getOrDefault(query.getShard(), new TreeMap<>()).values().stream()
        .flatMap(byHeight -> Stream.ofNullable(byHeight.get(query.getHeight())))
        .map(Entry::decodeRecord)
        .filter(record -> BlockRecords.matchesQuery(record, query))
        .sorted(Comparator.comparing(record -> !roster.isActiveHost(record.getBlock().getHost())))
        .limit(MAX_REPLY_RECORDS)
        .toList();
  }
}
