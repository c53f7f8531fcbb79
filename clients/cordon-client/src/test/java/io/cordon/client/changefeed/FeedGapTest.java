package io.cordon.client.changefeed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestChain;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.PrecedingBlock;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No host has block 100 of 140. With seven domains, f + 1 is 3. */
class FeedGapTest implements FeedEnvironment {
  private static final int GAP_SEQUENCE = 100;

  private final TestChain chain = new TestChain(0).appendBlocks(140, "result");
  private final List<Long> readSequences = new ArrayList<>();
  private VerifiedState state;
  private int namingHostCount;
  private long hostLagMs;
  private long nowMs;

  @ParameterizedTest
  @CsvSource({"3, 0, 99", "2, 0, 64", "7, 1, 64"})
  void theBlocksBeforeAGapAreReadIfFPlusOneCurrentDomainsNameTheLast(
      int namingHostCount, long hostLagMs, long lastSequence) throws Exception {
    this.namingHostCount = namingHostCount;
    this.hostLagMs = hostLagMs;
    TestCluster cluster = TestCluster.newBuilder().setDomains(7, 1).build();
    state =
        VerifiedState.verifyState(
            cluster.getIdentity(), null, false, new ScriptedAuthority(cluster).certifyState(1));
    FeedCursor cursor =
        new FeedCursor(ByteString.EMPTY, List.of(new ObjectCursor(0, ByteString.EMPTY, 0)));

    assertThatThrownBy(() -> readFeed(new FeedReader(cursor, FeedOptions.CATCH_UP, this)))
        .hasMessageContaining("after block %d is unavailable", lastSequence);
    assertThat(readSequences).isEqualTo(LongStream.rangeClosed(1, lastSequence).boxed().toList());
  }

  private void readFeed(FeedReader reader) throws FeedException {
    for (; !reader.isFinished(); nowMs += FeedReader.TICK_MS) {
      reader.advanceReaders();
      reader.takePage().listBlocks().forEach(block -> readSequences.add(block.getSequence()));
    }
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
    Result.Builder result =
        Result.newBuilder().setPayload(chain.getHead().toByteString()).setLogTimeMs(9_000);
    callback.accept(
        new Outcome.Certified(null, Receipt.newBuilder().setResult(result).build(), state));
  }

  @Override
  public void fetchBlocks(
      int host, ChangePath path, Consumer<ChangeBlocks> onReply, Consumer<String> onFailure) {
    ChangeBlocks.Builder reply = ChangeBlocks.newBuilder();
    ByteString missing = chain.getBlocks().get(GAP_SEQUENCE - 1).toByteString();
    chain.readPath(path, Integer.MAX_VALUE).getBlocksList().stream()
        .takeWhile(encoding -> !encoding.equals(missing))
        .forEach(reply::addBlocks);
    if (reply.getBlocksCount() == 0 && host < namingHostCount) {
      ChangeBlock block = chain.getBlocks().get(GAP_SEQUENCE - 2);
      reply.setPreceding(
          PrecedingBlock.newBuilder()
              .setSequence(block.getSequence())
              .setDigest(ChangeChains.hashBlock(block))
              .setLogTimeMs(block.getLogTimeMs())
              .setKnownTimeMs(chain.getHead().getLogTimesMs(0) - hostLagMs));
    }
    onReply.accept(reply.build());
  }
}
