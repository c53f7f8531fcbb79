package io.cordon.evidence;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ContentExcerpt;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.PayloadExcerpt;
import io.cordon.protocol.proto.RecordQuery;

/** Reads and verifies the reports and joins that a block's signature covers. */
public final class BlockRecords {
  /** Exceeds the content of every valid block, and bounds the work of decoding. */
  private static final int MAX_CONTENT_BYTES = 2 << 20;

  private BlockRecords() {}

  public static long getReplicaId(BlockRecord record) {
    return record.hasJoin() ? record.getJoin().getReplicaId() : record.getReport().getReplicaId();
  }

  /** Returns the height, order hash and root of the state that the replica says it has. */
  public static Checkpoint getStatedCheckpoint(BlockRecord record) {
    Join join = record.getJoin();
    CheckpointReport report = record.getReport();
    return Checkpoint.newBuilder()
        .setHeight(record.hasJoin() ? join.getCheckpointHeight() : report.getHeight())
        .setOrderHash(record.hasJoin() ? join.getCheckpointOrderHash() : report.getOrderHash())
        .setStateRoot(record.hasJoin() ? join.getCheckpointStateRoot() : report.getStateRoot())
        .build();
  }

  public static boolean matchesQuery(BlockRecord record, RecordQuery query) {
    CheckpointReport report = record.getReport();
    return query.getReplicaId() != 0
        ? getReplicaId(record) == query.getReplicaId()
            && getStatedCheckpoint(record).getHeight() < query.getHeight()
        : report.getHeight() == query.getHeight()
            && report.getStartStateRoot().equals(query.getStartStateRoot())
            && !report.getStateRoot().equals(query.getStateRoot());
  }

  /** Checks that the block's header covers the record. The caller verifies the signature. */
  static void verifyInclusion(BlockRecord record) throws InvalidMessageException {
    EvidenceLimits.checkLimit("block content size", record.getContent().size(), MAX_CONTENT_BYTES);
    if (!Digests.computeDigest(Purpose.BLOCK_CONTENT, record.getContent())
        .equals(record.getBlock().getHeader().getContentDigest())) {
      throw new InvalidMessageException("block content does not match its header");
    }
    ContentExcerpt content = Messages.parseReleased(ContentExcerpt.parser(), record.getContent());
    PayloadExcerpt payload = Messages.parseReleased(PayloadExcerpt.parser(), content.getPayload());
    boolean included =
        switch (record.getKindCase()) {
          case REPORT -> payload.getCheckpointReportsList().contains(record.getReport());
          case JOIN -> payload.getJoinsList().contains(record.getJoin());
          case KIND_NOT_SET -> false;
        };
    if (!included) {
      throw new InvalidMessageException("the block's payload does not include the record");
    }
  }
}
