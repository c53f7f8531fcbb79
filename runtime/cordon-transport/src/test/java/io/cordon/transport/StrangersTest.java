package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.takeNext;
import static io.cordon.transport.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.transport.TestNetwork.TestClient;
import io.cordon.transport.TestNetwork.TestHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Host 0 receives. Hosts 5 to 9 form domain 1, and are strangers to it like those of domain 2. */
@EnabledOnOs(OS.LINUX)
class StrangersTest {
  private static final ByteString MESSAGE = createMessage(100);

  private final TestNetwork network = new TestNetwork(40, 5);
  private TestHost receiver;

  @BeforeEach
  void startReceiver() throws IOException {
    receiver = network.startHost(0);
    IntStream.range(5, 15).forEach(receiver.unexpectedHosts::add);
  }

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void theStrangersOfADomainConnectAtOneASecondAndLoseNoMessage() throws Exception {
    TestHost[] senders = new TestHost[4];
    for (int index = 0; index < senders.length; index++) {
      senders[index] = network.startHost(5 + index);
    }
    long startNs = System.nanoTime();
    for (TestHost sender : senders) {
      sender.send(0, Channel.EVIDENCE, MESSAGE);
    }

    waitUntil(() -> receiver.inbox.size() == senders.length);
    assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs))
        .isGreaterThanOrEqualTo(990L * (senders.length - HandshakeAdmission.STRANGER_BURST));
  }

  @Test
  void waitingStrangersDelayNoClientNoNeededPeerAndNoOtherDomain() throws Exception {
    exhaustRestrictedDomain();
    receiver.unexpectedHosts.remove(9);

    network.startHost(9).send(0, Channel.REPLICA, MESSAGE);
    assertThat(takeNext(receiver.inbox).host()).isEqualTo(9);
    network.startHost(10).send(0, Channel.EVIDENCE, MESSAGE);
    assertThat(takeNext(receiver.inbox).host()).isEqualTo(10);
    TestClient client = network.startClient();
    client.send(0, MESSAGE);
    assertThat(takeNext(client.inbox)).isEqualTo(MESSAGE);

    assertThat(receiver.getMetric("waiting_handshakes")).isEqualTo(49);
  }

  @Test
  void aWaitingStrangerConnectsOnceItIsNeeded() throws Exception {
    exhaustRestrictedDomain();
    TestHost sender = network.startHost(9);
    sender.send(0, Channel.REPLICA, MESSAGE);
    waitUntil(() -> receiver.getMetric("waiting_handshakes") == 50);

    receiver.unexpectedHosts.remove(9);

    assertThat(takeNext(receiver.inbox).host()).isEqualTo(9);
    assertThat(sender.getMetric("failed_dials")).isZero();
  }

  @Test
  void aRestrictedDomainKeepsOnlyTheControlConnectionOfANeededPeer() throws Exception {
    receiver.unexpectedHosts.remove(6);
    receiver.unsolicitedChannels.addAll(List.of(Channel.CONSENSUS, Channel.EVIDENCE));
    TestHost stranger = network.startHost(5);
    TestHost needed = network.startHost(6);
    sendMessages(stranger, Channel.CONSENSUS);
    sendMessages(needed, Channel.CONSENSUS);
    sendMessages(needed, Channel.EVIDENCE);
    waitUntil(() -> receiver.getMetric("connected_links") == 3);

    receiver.runOnLoop(() -> receiver.transport.setRestricted(1, true));

    waitUntil(() -> receiver.getMetric("connected_links") == 1);
    waitUntil(() -> stranger.getMetric("connected_links") == 0);
    waitUntil(() -> needed.getMetric("connected_links") == 1);
    // At most one of these dials gets the quota, and then loses its connection again.
    waitUntil(
        () -> {
          sendMessages(stranger, Channel.CONSENSUS);
          sendMessages(needed, Channel.EVIDENCE);
          return receiver.getMetric("waiting_handshakes") == 2;
        });
    assertThat(receiver.getMetric("connected_links")).isEqualTo(1);
  }

  @Test
  void aRestrictedDomainBeyondItsQuotaIsDialedOnlyAtItsNeededHosts() throws Exception {
    exhaustRestrictedDomain();
    receiver.unexpectedHosts.remove(9);
    TestHost needed = network.startHost(9);

    receiver.send(8, Channel.EVIDENCE, MESSAGE);
    assertThat(receiver.getMetric("dropped_messages")).isEqualTo(1);
    receiver.send(9, Channel.EVIDENCE, MESSAGE);

    assertThat(takeNext(needed.inbox).host()).isZero();
    assertThat(receiver.getMetric("failed_dials")).isZero();
  }

  @Test
  void anExcludedDomainHasTheQuotaOfARestrictedOne() throws Exception {
    Membership.Builder membership = network.cluster.getRoster().getMembership().toBuilder();
    membership.getDomainsBuilder(1).setExclusion(Exclusion.getDefaultInstance());
    receiver.runOnLoop(() -> receiver.transport.setMembership(membership.build()));

    openSocketsFromHostFive();

    waitUntil(() -> receiver.getMetric("waiting_handshakes") == 49);
  }

  private static void sendMessages(TestHost sender, Channel channel) {
    sender.runOnLoop(
        () -> IntStream.range(0, 5_000).forEach(_ -> sender.transport.send(0, channel, MESSAGE)));
  }

  /** Opens 50 sockets from host 5, of which the first takes the quota for 16 s. */
  private void exhaustRestrictedDomain() throws Exception {
    receiver.runOnLoop(() -> receiver.transport.setRestricted(1, true));
    openSocketsFromHostFive();
    waitUntil(() -> receiver.getMetric("waiting_handshakes") == 49);
  }

  private void openSocketsFromHostFive() throws IOException {
    Host endpoint = network.getEndpoint(0);
    InetAddress source = InetAddress.getByName(network.getEndpoint(5).getAddress());
    for (int count = 0; count < 50; count++) {
      network.addResource(new Socket(endpoint.getAddress(), endpoint.getPort(), source, 0));
    }
  }
}
