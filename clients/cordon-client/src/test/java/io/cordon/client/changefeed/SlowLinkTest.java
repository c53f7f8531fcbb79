package io.cordon.client.changefeed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestChain;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Result;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads a backlog over a link that the connections to all hosts share equally. */
class SlowLinkTest implements FeedEnvironment {
  private static final int OBJECT_COUNT = 64;
  private static final int BLOCK_COUNT = 128;

  private static final class Transfer {
    long remainingBytes;
    Runnable completion;
  }

  private final List<TestChain> chains =
      IntStream.range(0, OBJECT_COUNT)
          .mapToObj(object -> new TestChain(object).appendBlocks(BLOCK_COUNT, "x".repeat(2_000)))
          .toList();
  private final Map<Integer, Deque<Transfer>> transfersByHost = new TreeMap<>();
  private final Map<Integer, Long> receivedBytesByHost = new TreeMap<>();
  private final Deque<Runnable> headReplies = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private VerifiedState state;
  private int silentHost;
  private long requestedBytes;
  private long nowMs;

  @ParameterizedTest
  @CsvSource({"64, -1", "125, -1", "125, 0", "1250, -1", "12500, 0"})
  void eachBlockCrossesTheLinkAboutOnce(int bytesPerMs, int silentHost) throws Exception {
    this.silentHost = silentHost;
    TestCluster cluster = TestCluster.newBuilder().setDomains(7, 1).build();
    state =
        VerifiedState.verifyState(
            cluster.getIdentity(), null, false, new ScriptedAuthority(cluster).certifyState(1));
    FeedReader reader =
        new FeedReader(
            new FeedCursor(
                ByteString.EMPTY,
                Collections.nCopies(OBJECT_COUNT, new ObjectCursor(0, ByteString.EMPTY, 0))),
            FeedOptions.CATCH_UP,
            this);
    long feedBytes = 0;
    for (; !reader.isFinished(); nowMs += FeedReader.TICK_MS) {
      deliverBytes(bytesPerMs * FeedReader.TICK_MS);
      reader.advanceReaders();
      feedBytes +=
          reader.takePage().listBlocks().stream().mapToLong(ChangeBlock::getSerializedSize).sum();
    }

    assertThat(feedBytes).isGreaterThan(2_000L * BLOCK_COUNT * OBJECT_COUNT);
    assertThat(requestedBytes).isLessThan(feedBytes * 11 / 10);
    assertThat(nowMs).isLessThan(feedBytes / bytesPerMs * 12 / 10 + 1_000);
  }

  private void deliverBytes(long byteCount) {
    while (headReplies.poll() instanceof Runnable reply) {
      reply.run();
    }
    transfersByHost.values().removeIf(Deque::isEmpty);
    transfersByHost.forEach(
        (host, transfers) -> {
          long share = byteCount / transfersByHost.size();
          receivedBytesByHost.merge(host, share, Long::sum);
          while (!transfers.isEmpty() && transfers.getFirst().remainingBytes <= share) {
            share -= transfers.getFirst().remainingBytes;
            transfers.removeFirst().completion.run();
          }
          if (!transfers.isEmpty()) {
            transfers.getFirst().remainingBytes -= share;
          }
        });
  }

  @Override
  public long getMonotonicTimeMs() {
    return nowMs;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public long getReceivedBytes(int host) {
    return receivedBytesByHost.getOrDefault(host, 0L);
  }

  @Override
  public void readHead(int object, Consumer<Outcome> callback) {
    Result.Builder result =
        Result.newBuilder()
            .setPayload(chains.get(object).getHead().toByteString())
            .setLogTimeMs(9_000);
    Receipt receipt = Receipt.newBuilder().setResult(result).build();
    headReplies.add(() -> callback.accept(new Outcome.Certified(null, receipt, state)));
  }

  @Override
  public void fetchBlocks(
      int host, ChangePath path, Consumer<ChangeBlocks> onReply, Consumer<String> onFailure) {
    if (host == silentHost) {
      return;
    }
    ChangeBlocks reply = chains.get(path.getObject()).readPath(path, Integer.MAX_VALUE);
    Transfer transfer = new Transfer();
    transfer.remainingBytes = reply.getSerializedSize();
    transfer.completion = () -> onReply.accept(reply);
    requestedBytes += transfer.remainingBytes;
    transfersByHost.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(transfer);
  }
}
