package io.cordon.consensus;

import com.google.protobuf.ByteString;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.SignedBlockHeader;
import java.util.List;

/**
 * One element of the sequence on which all correct standbys agree.
 *
 * @param index 1 for the first commit; consecutive across epochs
 * @param logTimeMs never less than that of the previous commit
 * @param startsTimeline whether f + 1 domains have now changed their boot id since the last such
 *     commit
 * @param blocks the newly committed blocks in order, with or without payload
 */
public record Commit(long index, long logTimeMs, boolean startsTimeline, List<Block> blocks) {
  /**
   * A committed block.
   *
   * @param timestampMs the author's clock, which is untrusted
   * @param equivocation whether another block of this domain and round was committed earlier; the
   *     payload is then empty
   * @param content the bytes that the signed header covers, which include the payload
   */
  public record Block(
      int domain,
      long round,
      long timestampMs,
      boolean equivocation,
      ByteString payload,
      SignedBlockHeader signedHeader,
      ByteString content) {
    public boolean hasCanonicalContent() {
      try {
        Messages.checkCanonical(Messages.parseAliased(BlockContent.parser(), content), content);
        return true;
      } catch (InvalidMessageException _) {
        return false;
      }
    }
  }
}
