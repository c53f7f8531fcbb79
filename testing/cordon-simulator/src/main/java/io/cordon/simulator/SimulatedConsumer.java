package io.cordon.simulator;

import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedEnvironment;
import io.cordon.client.changefeed.FeedException;
import io.cordon.client.changefeed.FeedOptions;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.client.changefeed.FeedReader;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.simulator.checks.FeedChecker;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The production feed reader. It commits each page together with its cursor, as an index does. */
final class SimulatedConsumer implements FeedEnvironment {
  private static final long TIMEOUT_MS = 5_000;

  final FeedChecker checker;
  private final SimulatedClient client;
  private final ClientKey key;
  private FeedCursor cursor;
  private @Nullable FeedReader reader;
  private @Nullable FeedException failure;

  SimulatedConsumer(SimulatedCluster cluster, FeedChecker checker) {
    this.checker = checker;
    ClusterIdentity identity = cluster.getTestCluster().getIdentity();
    key = new ClientKey(0, identity.createSigner(TestCluster.getClientKey(0)));
    cursor = FeedCursor.createAtFirstChange(identity);
    client = new SimulatedClient(cluster, () -> 0);
    client.getCore().start();
    client.schedule(FeedReader.TICK_MS, this::handleTick);
  }

  /** Discards all that is not committed, and starts again from the committed cursor. */
  void restartReader(FeedOptions options) {
    reader = new FeedReader(cursor, options, this);
  }

  long getWatermarkMs() {
    return cursor.getWatermarkMs();
  }

  boolean isFinished() {
    return reader != null && reader.isFinished();
  }

  @Nullable FeedException getFailure() {
    return failure;
  }

  @Override
  public long getMonotonicTimeMs() {
    return client.getMonotonicTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return client.getRandom();
  }

  @Override
  public void readHead(int object, Consumer<Outcome> callback) {
    SignedRequest request =
        key.signRequest(
            Request.newBuilder()
                .setObject(object)
                .setReadsChangeHead(true)
                .setSessionId(client.getCore().getSessionId())
                .setRequestId(Digests.encodeLong(getRandom().nextLong()))
                .setDeadlineMs(getDeadlineMs()));
    client.schedule(0, () -> client.getCore().submitRequest(request, TIMEOUT_MS, callback));
  }

  /** The simulated network delivers a reply at once, so none is incomplete. */
  @Override
  public long getReceivedBytes(int host) {
    return 0;
  }

  @Override
  public void fetchBlocks(
      int host, ChangePath path, Consumer<ChangeBlocks> onReply, Consumer<String> onFailure) {
    client.callHost(
        host,
        ClientMessage.newBuilder().setChangeQuery(key.signChangeQuery(host, getDeadlineMs(), path)),
        reply -> {
          if (reply.hasChangeBlocks()) {
            onReply.accept(reply.getChangeBlocks());
          } else {
            onFailure.accept(
                reply.hasRefusal() ? reply.getRefusal().getDetail() : "no reply in time");
          }
        });
  }

  private long getDeadlineMs() {
    return client.getLogTimeEstimator().getLogTimeMs() + 2 * TIMEOUT_MS;
  }

  private void handleTick() {
    client.schedule(FeedReader.TICK_MS, this::handleTick);
    if (reader == null) {
      return;
    }
    reader.advanceReaders();
    if (getRandom().nextInt(10) == 0) {
      commitPage();
    }
  }

  /** Commits what the reader has verified. Its own commits can be seconds apart. */
  void commitPage() {
    try {
      FeedPage page = Objects.requireNonNull(reader).takePage();
      page.ranges().forEach(checker::checkRange);
      cursor = page.cursor();
    } catch (FeedException e) {
      failure = e;
    }
  }
}
