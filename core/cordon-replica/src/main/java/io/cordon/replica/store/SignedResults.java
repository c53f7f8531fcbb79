package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SigningRecord;
import java.util.stream.LongStream;

/**
 * Stores which results one copy has signed, so that {@code cordon service recover} can rule out a
 * receipt after a restart, when a replay may give other results or none.
 */
public final class SignedResults {
  private final ReplicaRole role;
  private final ReplicaStore store;
  private final OrderLog order;

  public SignedResults(ReplicaRole role, ReplicaStore store) {
    this.role = role;
    this.store = store;
    order = store.order;
  }

  /** A copy that release 0.2.0 or earlier stored has signed results without recording them. */
  public void startRecording(long headHeight) {
    if (store.getRecord().getFirstRecordedHeight() == 0) {
      store.setFirstRecordedHeight(headHeight + 1);
    }
  }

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
        && hasSignedResult(height)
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
    LongStream.of(firstOriginalHeight, store.getRecord().getFirstRecordedHeight())
        .filter(height -> height > 0)
        .min()
        .ifPresent(height -> record.setFirstHeight(Math.max(height, firstHeight)));

    record.addAllReplicaIds(store.getRecord().getFormerReplicaIdsList());
    if (store.getRecord().getMaySign()) {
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
