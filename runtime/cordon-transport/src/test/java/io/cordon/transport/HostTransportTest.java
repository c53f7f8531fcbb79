package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.takeNext;
import static io.cordon.transport.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.transport.TestNetwork.Received;
import io.cordon.transport.TestNetwork.TestHost;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Hosts 0 and 1 form domain 0, hosts 2 and 3 domain 1, and so on. */
class HostTransportTest {
  private static final ByteString MESSAGE = createMessage(100);

  private final TestNetwork network = new TestNetwork(40, 2);

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CLIENT")
  void messagesUpToTheChannelLimitArriveIntactAndInOrder(Channel channel) throws Exception {
    TestHost sender = network.startHost(0);
    int target = channel.isDomainLocal() ? 1 : 2;
    TestHost receiver = network.startHost(target);
    int[] sizes = {0, 1, 65_531, 65_532, channel.getMaxMessageBytes(), 7};
    sender.send(target, channel, createMessage(channel.getMaxMessageBytes() + 1));
    for (int size : sizes) {
      sender.send(target, channel, createMessage(size));
    }
    for (int size : sizes) {
      Received expected = new Received(0, channel, createMessage(size));
      assertThat(takeNext(receiver.inbox).equals(expected))
          .as("message of %d bytes", size)
          .isTrue();
    }
    assertThat(sender.getMetric("dropped_messages")).isEqualTo(1);
    assertThat(sender.getMetric("queued_bytes")).isZero();
  }

  @Test
  void messageToTheLocalHostIsALaterEvent() throws Exception {
    TestHost host = network.startHost(0);
    host.runOnLoop(
        () -> {
          host.transport.send(0, Channel.FEED, MESSAGE);
          assertThat(host.inbox).isEmpty();
        });
    assertThat(takeNext(host.inbox)).isEqualTo(new Received(0, Channel.FEED, MESSAGE));
  }

  @Test
  void messagesOfOneIterationShareOneFlush() throws Exception {
    TestHost sender = network.startHost(0);
    TestHost receiver = network.startHost(2);
    sender.send(2, Channel.CONSENSUS, MESSAGE);
    takeNext(receiver.inbox);
    long flushCount = sender.getMetric("flushes");

    sender.runOnLoop(
        () -> {
          for (int i = 0; i < 300; i++) {
            sender.transport.send(2, Channel.REPLICA, MESSAGE);
          }
          sender.loop.defer(() -> sender.transport.send(2, Channel.CONSENSUS, MESSAGE));
        });
    waitUntil(() -> receiver.inbox.size() == 301);
    assertThat(sender.getMetric("flushes")).isEqualTo(flushCount + 1);
  }

  @Test
  void aPreparedConnectionNeedsNoMessageAndCarriesLaterOnes() throws Exception {
    TestHost sender = network.startHost(0);
    TestHost receiver = network.startHost(2);
    sender.runOnLoop(() -> sender.transport.prepareConnection(2));
    waitUntil(() -> sender.getMetric("connected_links") == 1);
    assertThat(receiver.inbox).isEmpty();
    sender.send(2, Channel.CONSENSUS, MESSAGE);
    assertThat(takeNext(receiver.inbox)).isEqualTo(new Received(0, Channel.CONSENSUS, MESSAGE));
  }

  @Test
  void simultaneousDialsLoseNoMessage() throws Exception {
    TestHost first = network.startHost(0);
    TestHost second = network.startHost(2);
    second.pauseLoop();
    first.send(2, Channel.CONSENSUS, MESSAGE);
    second.loop.getExecutor().execute(() -> second.transport.send(0, Channel.CONSENSUS, MESSAGE));
    second.resumeLoop();
    for (int i = 1; i < 200; i++) {
      first.send(2, Channel.CONSENSUS, MESSAGE);
      second.send(0, Channel.CONSENSUS, MESSAGE);
    }
    waitUntil(() -> first.inbox.size() == 200 && second.inbox.size() == 200);
  }

  @Test
  void trafficResumesAfterThePeerRestarts() throws Exception {
    TestHost sender = network.startHost(0);
    for (int restart = 0; restart < 3; restart++) {
      try (TestHost receiver = network.startHost(2)) {
        waitUntil(
            () -> {
              sender.send(2, Channel.CONSENSUS, MESSAGE);
              return !receiver.inbox.isEmpty();
            });
      }
      long failedDialCount = sender.getMetric("failed_dials");
      waitUntil(
          () -> {
            sender.send(2, Channel.CONSENSUS, MESSAGE);
            return sender.getMetric("failed_dials") > failedDialCount;
          });
    }
  }

  @Test
  void queueToAPausedPeerStaysBoundedAndDelaysNoOtherLink() throws Exception {
    TestHost sender = network.startHost(0);
    TestHost paused = network.startHost(2);
    TestHost neighbor = network.startHost(3);
    sender.send(2, Channel.REPLICA, MESSAGE);
    takeNext(paused.inbox);
    paused.pauseLoop();

    ByteString largeMessage = createMessage(1 << 20);
    for (int i = 0; i < 200; i++) {
      sender.send(2, Channel.REPLICA, largeMessage);
    }
    assertThat(sender.getMetric("queued_bytes")).isLessThanOrEqualTo(6 << 20);
    assertThat(sender.getMetric("dropped_messages")).isGreaterThan(100);
    sender.send(3, Channel.REPLICA, largeMessage);
    assertThat(takeNext(neighbor.inbox).host()).isZero();

    paused.resumeLoop();
    waitUntil(
        () -> {
          sender.send(2, Channel.CONSENSUS, MESSAGE);
          return paused.inbox.stream()
              .anyMatch(received -> received.channel() == Channel.CONSENSUS);
        });
  }

  @Test
  void controlMessageOvertakesEarlierBulkData() throws Exception {
    TestHost sender = network.startHost(0);
    TestHost receiver = network.startHost(2);
    sender.send(2, Channel.TRANSFER, MESSAGE);
    sender.send(2, Channel.CONSENSUS, MESSAGE);
    takeNext(receiver.inbox);
    takeNext(receiver.inbox);

    ByteString chunk = createMessage(8 << 20);
    sender.runOnLoop(
        () -> {
          sender.transport.send(2, Channel.TRANSFER, chunk);
          sender.transport.send(2, Channel.CONSENSUS, MESSAGE);
        });
    assertThat(takeNext(receiver.inbox).channel()).isEqualTo(Channel.CONSENSUS);
    assertThat(takeNext(receiver.inbox).channel()).isEqualTo(Channel.TRANSFER);
  }

  @Test
  void hostsOfAFloodingDomainShareOneAllowanceThatSparesOtherDomains() throws Exception {
    TestHost receiver = network.startHost(0);
    TestHost correct = network.startHost(4);
    receiver.unexpectedHosts.addAll(List.of(2, 3));
    long startNs = System.nanoTime();
    sendEmptyMessages(network.startHost(2), 80_000);
    sendEmptyMessages(network.startHost(3), 80_000);

    waitUntil(() -> receiver.getMetric("scheduler_excess_cost_us") > 250_000);
    sendEmptyMessages(correct, 300);
    waitUntil(
        () -> receiver.inbox.stream().filter(received -> received.host() == 4).count() == 300);
    long floodCount = receiver.inbox.stream().filter(received -> received.host() != 4).count();
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) + 1;

    // The bursts are 50 and 250 ms, and the rates 0.225 and 2 percent.
    assertThat(floodCount)
        .isGreaterThanOrEqualTo(128)
        .isLessThan(3 + (300_000 + 23 * elapsedMs) / HostScheduler.PACKET_COST_US);
  }

  @Test
  void expectedHostIsReadWhileAnotherHostOfItsDomainFloods() throws Exception {
    TestHost receiver = network.startHost(0);
    receiver.unexpectedHosts.add(2);
    sendEmptyMessages(network.startHost(2), 80_000);
    waitUntil(() -> receiver.getMetric("scheduler_excess_cost_us") > 250_000);

    network.startHost(3).send(0, Channel.REPLICA, createMessage(200 << 10));

    waitUntil(() -> receiver.inbox.stream().anyMatch(received -> received.host() == 3));
    assertThat(receiver.getMetric("scheduler_groups_cost_us")).isPositive();
    assertThat(receiver.inbox).hasSizeLessThan(80_000);
  }

  @Test
  void linkThatIsThrottledForSecondsStaysOpenAndLosesNoMessage() throws Exception {
    TestHost receiver = network.startHost(0);
    TestHost sender = network.startHost(2);
    receiver.unexpectedHosts.addAll(List.of(2, 3));
    sendEmptyMessages(network.startHost(3), 80_000);
    waitUntil(() -> receiver.getMetric("scheduler_excess_cost_us") > 250_000);

    // Half of the domain's 74 messages a second, so the window stays closed for 4.5 s or more.
    sendEmptyMessages(sender, 170);
    sender.send(0, Channel.REPLICA, createMessage(4 << 20));
    waitUntil(
        () -> receiver.inbox.stream().filter(received -> received.host() == 2).count() >= 170);
    receiver.unexpectedHosts.remove(2);

    waitUntil(() -> receiver.inbox.stream().anyMatch(received -> !received.message().isEmpty()));
    assertThat(sender.getMetric("closed_connections")).isZero();
    assertThat(sender.getMetric("dropped_messages")).isZero();
  }

  @Test
  void messagesThatAFailedDialOrAClosedConnectionDiscardsAreCounted() throws Exception {
    TestHost sender = network.startHost(2);
    sendEmptyMessages(sender, 7);
    waitUntil(() -> sender.getMetric("failed_dials") == 1);
    assertThat(sender.getMetric("dropped_messages")).isEqualTo(7);

    TestHost receiver = network.startHost(3);
    sender.send(3, Channel.FEED, MESSAGE);
    takeNext(receiver.inbox);
    receiver.pauseLoop();
    sender.send(3, Channel.FEED, createMessage(32 << 20));
    sender.send(3, Channel.FEED, MESSAGE);
    Membership.Builder membership = network.cluster.getRoster().getMembership().toBuilder();
    membership.getHostsBuilder(3).setRemoved(true);
    sender.runOnLoop(() -> sender.transport.setMembership(membership.build()));

    assertThat(sender.getMetric("dropped_messages")).isEqualTo(9);
  }

  @Test
  void hostWithAnotherKeyIsRejected() throws Exception {
    TestHost receiver = network.startHost(0);
    TestHost impostor = network.startHost(2, network.cluster.createHostSigner(3), 16);
    impostor.send(0, Channel.CONSENSUS, MESSAGE);
    waitUntil(() -> impostor.getMetric("failed_dials") == 1);
    assertThat(receiver.getMetric("rejected_connections")).isEqualTo(1);
    assertThat(receiver.inbox).isEmpty();
  }

  @Test
  void excludedDomainIsDisconnectedUntilItIsReadmitted() throws Exception {
    TestHost receiver = network.startHost(0);
    TestHost excluded = network.startHost(2);
    excluded.send(0, Channel.CONSENSUS, MESSAGE);
    takeNext(receiver.inbox);

    Membership genesisMembership = network.cluster.getRoster().getMembership();
    Membership.Builder membership = genesisMembership.toBuilder();
    membership.getDomainsBuilder(1).setExclusion(Exclusion.getDefaultInstance());
    receiver.runOnLoop(() -> receiver.transport.setMembership(membership.build()));
    waitUntil(
        () -> {
          excluded.send(0, Channel.CONSENSUS, MESSAGE);
          return excluded.getMetric("failed_dials") > 0;
        });
    receiver.send(2, Channel.CONSENSUS, MESSAGE);
    assertThat(receiver.inbox).isEmpty();
    assertThat(receiver.getMetric("dropped_messages")).isEqualTo(1);

    receiver.runOnLoop(() -> receiver.transport.setMembership(genesisMembership));
    waitUntil(
        () -> {
          excluded.send(0, Channel.CONSENSUS, MESSAGE);
          return !receiver.inbox.isEmpty();
        });
  }

  @Test
  void taskThatKeepsDeferringItselfDoesNotStarveSockets() throws Exception {
    TestHost receiver = network.startHost(0);
    receiver.runOnLoop(
        new Runnable() {
          @Override
          public void run() {
            receiver.loop.defer(this);
          }
        });
    network.startHost(2).send(0, Channel.CONSENSUS, MESSAGE);
    assertThat(takeNext(receiver.inbox).host()).isEqualTo(2);
  }

  private static void sendEmptyMessages(TestHost sender, int messageCount) {
    sender.runOnLoop(
        () -> {
          for (int i = 0; i < messageCount; i++) {
            sender.transport.send(0, Channel.REPLICA, ByteString.EMPTY);
          }
        });
  }
}
