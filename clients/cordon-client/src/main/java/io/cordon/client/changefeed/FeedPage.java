package io.cordon.client.changefeed;

import io.cordon.protocol.proto.ChangeBlock;
import java.util.List;

/**
 * What one poll of the feed returns.
 *
 * @param ranges those of one object are in order; objects have no order between them
 * @param cursor the position after all of them
 */
public record FeedPage(List<ChangeRange> ranges, FeedCursor cursor) {
  /** Omits the blocks without a change, which only an archive needs. */
  public List<ChangeBlock> listBlocks() {
    return ranges.stream()
        .flatMap(range -> range.blocks().stream())
        .filter(block -> block.getChangesCount() > 0)
        .toList();
  }
}
