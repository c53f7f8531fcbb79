package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Channel;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All clocks are right, and one host that is no standby gets its feed with a constant delay. */
class LaggingFeedClockTest {
  private static final int LAGGING_HOST = 1;
  private static final long DELAY_MS = 8_000;

  @Test
  @ExpectedFailure(
      reason = "A feed page has no time of sending, so its delay looks like a clock offset",
      messagePattern = "reported clock offset")
  void aLaggingFeedIsNoClockOffset() {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(4, 4).setHostCounts(2, 1, 1, 1), IntStream.empty());
    Set<ByteString> delayedMessages = Collections.newSetFromMap(new IdentityHashMap<>());
    cluster.runSteps(
        () -> {
          Runnable endDelay =
              cluster.addFilter(
                  (sender, receiver, channel, message) -> {
                    if (receiver != LAGGING_HOST
                        || channel != Channel.FEED
                        || delayedMessages.remove(message)) {
                      return true;
                    }
                    Runnable delivery =
                        () -> {
                          delayedMessages.add(message);
                          cluster.sendMessage(sender, receiver, channel, message);
                        };
                    cluster.simulation.cluster.getScheduler().scheduleMs(DELAY_MS, delivery);
                    return false;
                  });
          cluster.simulation.runForMs(2 * DELAY_MS);
          endDelay.run();

          Node node = cluster.getHost(LAGGING_HOST).getHandler(Node.class);
          assertThat(node.getStatus().getClockOffsetMs())
              .as("reported clock offset")
              .isLessThan(Limits.CLOCK_WARNING_OFFSET_MS);
        });
  }
}
