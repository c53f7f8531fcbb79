package io.cordon.client.changefeed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.fixtures.TestChain;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainDownloadTest {
  private static final int BLOCK_COUNT = 9_000;

  private final TestChain chain = new TestChain(3).appendBlocks(BLOCK_COUNT, "right");
  private long maxRetainedBytes = Long.MAX_VALUE;
  private int callCount;
  private long lowestFetchedSequence = Long.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 65, 4_095, 4_096, 8_191, 8_999, 9_000})
  void returnsExactlyTheBlocksAfterACursorWithOneCallForEach64(int sequence) throws FeedException {
    assertThat(downloadBlocks(createCursor(chain, sequence), Integer.MAX_VALUE))
        .isEqualTo(chain.getBlocks().subList(sequence, BLOCK_COUNT));
    assertThat(callCount).isLessThanOrEqualTo((BLOCK_COUNT - sequence) / 64 + 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, Integer.MAX_VALUE})
  void blocksBeyondTheMemoryLimitAreFetchedAgain(int maxReplyBlocks) throws FeedException {
    for (long limit : List.of(1L, 500L)) {
      maxRetainedBytes = limit;
      assertThat(downloadBlocks(createCursor(chain, 8_010), maxReplyBlocks))
          .isEqualTo(chain.getBlocks().subList(8_010, BLOCK_COUNT));
      assertThat(downloadBlocks(new ObjectCursor(0, ByteString.EMPTY, 105), maxReplyBlocks))
          .isEqualTo(chain.getBlocks().subList(10, BLOCK_COUNT));
    }
  }

  @Test
  void repliesOfOneBlockSuffice() throws FeedException {
    assertThat(downloadBlocks(createCursor(chain, 10), 1))
        .isEqualTo(chain.getBlocks().subList(10, BLOCK_COUNT));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 9, 10, 639, 640, 641, 40_960, 50_005, 89_999, 90_000})
  void aStartTimeNeedsNoEarlierBlock(long timeMs) throws FeedException {
    assertThat(downloadBlocks(new ObjectCursor(0, ByteString.EMPTY, timeMs), Integer.MAX_VALUE))
        .isEqualTo(chain.getBlocks().subList((int) timeMs / 10, BLOCK_COUNT));
    assertThat(lowestFetchedSequence).isGreaterThan(timeMs / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {101, BLOCK_COUNT, BLOCK_COUNT + 1})
  void aCursorOfAForkIsRefusedBeforeAnyBlock(int sequence) {
    TestChain fork =
        new TestChain(3).appendBlocks(100, "right").appendBlocks(BLOCK_COUNT, "undone");
    ChainDownload download = startDownload(createCursor(fork, sequence));
    while (!download.hasRange()) {
      fetchNextPath(download, Integer.MAX_VALUE);
    }

    assertThatThrownBy(download::takeRange)
        .hasMessageContaining("history of object 3 does not continue");
  }

  @Test
  void aReplyCountsOnlyUpToItsFirstWrongBlock() {
    ChangePath path = chain.createPath(60, 50);
    ChangeBlocks reply = chain.readPath(path, 10);
    ByteString forged =
        new TestChain(3)
            .appendBlocks(56, "right")
            .appendBlocks(1, "wrong")
            .getBlocks()
            .getLast()
            .toByteString();

    assertThat(ChangeChains.verifyBlocks(path, reply.toBuilder().setBlocks(3, forged).build()))
        .hasSize(3);
    assertThat(
            ChangeChains.verifyBlocks(
                path, reply.toBuilder().setBlocks(0, reply.getBlocks(1)).build()))
        .isEmpty();
    assertThat(ChangeChains.verifyBlocks(path, chain.readPath(chain.createPath(60, 0), 60)))
        .hasSize(10);
  }

  private List<ChangeBlock> downloadBlocks(ObjectCursor cursor, int maxReplyBlocks)
      throws FeedException {
    ChainDownload download = startDownload(cursor);
    List<ChangeBlock> blocks = new ArrayList<>();
    while (true) {
      while (!download.hasRange()) {
        fetchNextPath(download, maxReplyBlocks);
      }
      ChangeRange range = download.takeRange();
      assertThat(range.blocks().stream().skip(1).mapToLong(ChangeBlock::getSerializedSize).sum())
          .isLessThanOrEqualTo(maxRetainedBytes);
      blocks.addAll(range.blocks());
      if (range.headReceipt().isPresent()) {
        assertThat(range.end().digest()).isEqualTo(chain.getHead().getDigests(0));
        return blocks;
      }
    }
  }

  private ChainDownload startDownload(ObjectCursor cursor) {
    ChangeHead head = chain.getHead();
    return new ChainDownload(
        cursor,
        new CertifiedHead(chain.object, ObjectCursor.fromHead(head), head.getLogTimesMs(0)),
        new Outcome.Certified(null, null, null),
        maxRetainedBytes);
  }

  private void fetchNextPath(ChainDownload download, int maxReplyBlocks) {
    ChangePath path = download.getNextPath();
    List<ChangeBlock> blocks =
        ChangeChains.verifyBlocks(path, chain.readPath(path, maxReplyBlocks));
    callCount++;
    lowestFetchedSequence = Math.min(lowestFetchedSequence, blocks.getLast().getSequence());
    download.addBlocks(blocks);
  }

  private static ObjectCursor createCursor(TestChain source, int sequence) {
    return sequence == 0
        ? ObjectCursor.fromHead(source.origin)
        : new ObjectCursor(sequence, source.createPath(sequence, 0).getDigest(), 0);
  }
}
