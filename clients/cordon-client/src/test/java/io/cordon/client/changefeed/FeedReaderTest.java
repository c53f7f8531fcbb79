package io.cordon.client.changefeed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Result;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Follows objects without changes, whose heads are read at once and answered after a latency. */
class FeedReaderTest implements FeedEnvironment {
  private static final int OBJECT_COUNT = 300;
  private static final ByteString CLUSTER_ID = ByteString.copyFromUtf8("cluster");

  private final Deque<Map.Entry<Long, Runnable>> replies = new ArrayDeque<>();
  private final FeedReader reader =
      new FeedReader(
          new FeedCursor(
              CLUSTER_ID,
              Collections.nCopies(OBJECT_COUNT, new ObjectCursor(0, ByteString.EMPTY, 0))),
          FeedOptions.FOLLOW,
          this);
  private long nowMs;
  private long latencyMs;
  private int readCount;

  @Test
  void theLagIsAtMostOneIntervalAboveTheLatencyOfRequests() throws FeedException {
    latencyMs = 900;
    measureMaxLagMs(5_000);
    readCount = 0;

    assertThat(measureMaxLagMs(10_000)).isBetween(1_000L, 2_000L);
    assertThat(readCount).isEqualTo(10 * OBJECT_COUNT);
  }

  @Test
  void aSlowClusterHasOnePendingReadForEachObject() throws FeedException {
    latencyMs = 4_000;

    measureMaxLagMs(10_000);

    assertThat(replies).hasSize(OBJECT_COUNT);
    assertThat(readCount).isEqualTo(3 * OBJECT_COUNT);
  }

  private long measureMaxLagMs(long durationMs) throws FeedException {
    long maxLagMs = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += FeedReader.TICK_MS) {
      while (!replies.isEmpty() && replies.getFirst().getKey() <= nowMs) {
        replies.removeFirst().getValue().run();
      }
      reader.advanceReaders();
      maxLagMs = Math.max(maxLagMs, nowMs - reader.takePage().cursor().getWatermarkMs());
    }
    return maxLagMs;
  }

  @Override
  public long getMonotonicTimeMs() {
    return nowMs;
  }

  @Override
  public RandomGenerator getRandom() {
    return new SplittableRandom(1);
  }

  @Override
  public long getReceivedBytes(int host) {
    return 0;
  }

  @Override
  public void readHead(int object, Consumer<Outcome> callback) {
    readCount++;
    ChangeHead head = ChangeChains.createOrigin(CLUSTER_ID, object, ByteString.EMPTY);
    Receipt receipt =
        Receipt.newBuilder()
            .setResult(Result.newBuilder().setPayload(head.toByteString()).setLogTimeMs(nowMs))
            .build();
    replies.addLast(
        Map.entry(
            nowMs + latencyMs, () -> callback.accept(new Outcome.Certified(null, receipt, null))));
  }

  @Override
  public void fetchBlocks(
      int host, ChangePath path, Consumer<ChangeBlocks> onReply, Consumer<String> onFailure) {
    throw new AssertionError("object " + path.getObject() + " has no block to fetch");
  }
}
