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

/** All clocks are right, and one host gets the commits with a constant delay. */
class LaggingFeedClockTest {
  private static final long DELAY_MS = 8_000;

  /** Host 1 is no standby. */
  @Test
  void aLaggingFeedIsNoClockOffset() {
    checkClockOffset(/* laggingHost= */ 1, Set.of(Channel.FEED));
  }

  @Test
  @ExpectedFailure(
      reason = "The validator that a host asks for the lag of its feed is itself behind the log",
      messagePattern = "reported clock offset")
  void aLaggingValidatorIsNoClockOffset() {
    checkClockOffset(/* laggingHost= */ 4, Set.of(Channel.CONSENSUS, Channel.CATCH_UP));
  }

  private static void checkClockOffset(int laggingHost, Set<Channel> channels) {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(4, 4).setHostCounts(2, 1, 1, 1), IntStream.empty());
    Set<ByteString> delayedMessages = Collections.newSetFromMap(new IdentityHashMap<>());
    cluster.runSteps(
        () -> {
          Runnable endDelay =
              cluster.addFilter(
                  (sender, receiver, channel, message) -> {
                    if (receiver != laggingHost
                        || !channels.contains(channel)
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
          cluster.simulation.runForMs(3 * DELAY_MS);
          endDelay.run();

          Node node = cluster.getHost(laggingHost).getHandler(Node.class);
          assertThat(node.getStatus().getClockOffsetMs())
              .as("reported clock offset")
              .isLessThan(Limits.CLOCK_WARNING_OFFSET_MS);
        });
  }
}
