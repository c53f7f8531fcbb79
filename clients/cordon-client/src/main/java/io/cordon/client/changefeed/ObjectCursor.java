package io.cordon.client.changefeed;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;

/**
 * A consumer's position in one object's changes.
 *
 * @param sequence of the last consumed block, or 0
 * @param digest of that block, or the chain's origin; if empty, the position is just after the
 *     watermark
 * @param watermarkMs every change with a log time up to this one has been consumed
 */
public record ObjectCursor(long sequence, ByteString digest, long watermarkMs) {
  /** Returns the position of a state, such as a backup's, that stores {@code head}. */
  public static ObjectCursor fromHead(ChangeHead head) {
    return new ObjectCursor(head.getSequence(), head.getDigests(0), /* watermarkMs= */ 0);
  }

  /** Returns the position after {@code block}, which must be the next one. */
  public ObjectCursor consumeBlock(ChangeBlock block) throws FeedException {
    if (block.getPreviousDigestsCount() == 0
        || !isAt(block.getSequence() - 1, block.getPreviousDigests(0))) {
      throw FeedException.createDiverged(block.getObject(), this, block.getSequence() - 1);
    }
    // A later height can have the same log time.
    return new ObjectCursor(
        block.getSequence(),
        ChangeChains.hashBlock(block),
        Math.max(watermarkMs, block.getLogTimeMs() - 1));
  }

  /** Returns this position with the watermark of {@code head}, which must be at this position. */
  public ObjectCursor confirmHead(CertifiedHead head) throws FeedException {
    ObjectCursor end = head.cursor();
    if (!isAt(end.sequence, end.digest)) {
      throw FeedException.createDiverged(head.object(), this, end.sequence);
    }
    return new ObjectCursor(sequence, end.digest, Math.max(watermarkMs, end.watermarkMs));
  }

  private boolean isAt(long otherSequence, ByteString otherDigest) {
    return sequence == otherSequence
        && (digest.equals(otherDigest) || (sequence == 0 && digest.isEmpty()));
  }
}
