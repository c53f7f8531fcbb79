package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SigningRecord;
import io.cordon.protocol.proto.Standing;
import java.util.stream.LongStream;

/**
 * Stores which results one copy has signed, so that {@code cordon service recover} can rule out a
 * receipt after a restart, when a replay may give other results or none.
 */
public final class SignedResults {
  private final ReplicaRole role;
  private final OrderLog order;

  public SignedResults(ReplicaRole role, OrderLog order) {
    this.role = role;
    this.order = order;
  }

  /** Until protocol version 3, a build that records nothing can have signed with this copy. */
  public void startRecording(Standing standing, long headHeight) {
    if (role.getRecord().getFirstRecordedHeight() == 0
        && standing.getProtocolVersion() >= Limits.PROTOCOL_VERSION_3) {
      role.setFirstRecordedHeight(headHeight + 1);
    }
  }

  /** The caller syncs the log storage before it signs {@code header}. */
  public void recordHeader(ResultHeader header) {
    if (!isSigned(header.getHeight())) {
      order.addSignedDigest(header.getHeight(), hashHeader(header));
    }
  }

  /**
   * Returns whether the copy has signed any result at {@code height}. It signs no other, even if a
   * replay gives one, because two digests stand for any result.
   */
  public boolean hasSignedResult(long height) {
    return !order.getPosition(height).signedDigests.isEmpty();
  }

  /** Returns whether the copy has signed its present result at {@code height} before. */
  public boolean isSigned(long height) {
    return order.findHeader(height) instanceof ResultHeader header
        && order.getPosition(height).signedDigests.contains(hashHeader(header));
  }

  /**
   * Returns the record of the heights above the latest certified checkpoint.
   *
   * @param firstOriginalHeight only this process has signed from this height on; 0 if unknown
   */
  public SigningRecord createRecord(long firstOriginalHeight) {
    SigningRecord.Builder record = SigningRecord.newBuilder();
    if (!role.hasGroup()) {
      return record.build();
    }

    long firstHeight = Math.max(role.getLatestCheckpoint().getHeight() + 1, order.getFirstHeight());
    LongStream.of(firstOriginalHeight, role.getRecord().getFirstRecordedHeight())
        .filter(height -> height > 0)
        .min()
        .ifPresent(height -> record.setFirstHeight(Math.max(height, firstHeight)));

    record.addAllReplicaIds(role.getRecord().getFormerReplicaIdsList());
    if (role.getRecord().getMaySign()) {
      record.addReplicaIds(role.getReplicaId());
    }

    for (long height = firstHeight; height <= order.getLastHeight(); height++) {
      OrderLog.Position position = order.getPosition(height);
      record
          .addHeightsBuilder()
          .setEntry(position.entry)
          .addAllSignedDigests(position.signedDigests);
    }
    return record.build();
  }

  /** The digests are compared with other hosts' {@code ReplicaStatus.result_digests}. */
  public static ByteString hashHeader(ResultHeader header) {
    return Digests.computeDigest(Purpose.RESULT_HEADER, header);
  }
}
