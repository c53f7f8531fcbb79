package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ActivityExchangeTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(TestCluster.newBuilder().setDomains(4, 1).build(), 1);
  private ActivityExchange exchange;
  private int sentCount;

  @BeforeEach
  void startCluster() {
    Map<Integer, Node> nodes = new HashMap<>();
    cluster.startAll(
        context ->
            nodes.computeIfAbsent(
                context.host(),
                _ -> new Node(context, _ -> Optional.empty(), InitialStateSource.NONE)));
    cluster.runForMs(1_000);
    exchange = nodes.get(0).getActivityExchange();
  }

  @Test
  void reportsAreKeptOnlyWhileTheyAreRefreshed() {
    exchange.refreshReports();
    cluster.runForMs(ActivityExchange.REFRESH_INTERVAL_MS);
    assertThat(exchange.getReports().reportsByHost()).containsOnlyKeys(0, 1, 2, 3);

    cluster.runForMs(3 * ActivityExchange.REFRESH_INTERVAL_MS);
    assertThat(exchange.getReports().reportsByHost()).containsOnlyKeys(0);
  }

  @Test
  void unrequestedAndOversizedReportsAreIgnored() {
    exchange.onReport(1, ByteString.EMPTY);
    exchange.refreshReports();
    exchange.onReport(2, ByteString.copyFrom(new byte[1 << 20]));

    assertThat(exchange.getReports().reportsByHost()).containsOnlyKeys(0);
  }

  @Test
  void pageViewsAndPeersCauseBoundedTraffic() {
    cluster
        .getNetwork()
        .addFilter(
            (sender, _, channel, _) -> {
              sentCount += sender == 0 && channel == Channel.HISTORY ? 1 : 0;
              return false;
            });
    IntStream.range(0, 1_000).forEach(_ -> exchange.refreshReports());
    cluster.runForMs(10);
    assertThat(sentCount).isEqualTo(3);

    IntStream.range(0, 1_000).forEach(_ -> exchange.onRequest(1));
    cluster.runForMs(10);
    assertThat(sentCount).isEqualTo(3 + 50);
  }
}
