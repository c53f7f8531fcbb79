package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.proto.FeedMessage;
import io.cordon.node.proto.Heartbeat;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.DrainCommand;
import io.cordon.protocol.proto.DrainInstruction;
import io.cordon.protocol.proto.HostQuery;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.StateQuery;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.replica.host.InitialStateSource;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node whose log has no quorum, and what peers and clients send to it. */
class NodeInputTest {
  private static final ByteString QUERY =
      ClientMessage.newBuilder()
          .setHostQuery(HostQuery.getDefaultInstance())
          .build()
          .toByteString();

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestCluster.newBuilder().setDomains(4, 2).setObjects(2, 4).build(), 1);
  private Node node;
  private long nextConnectionId;

  @BeforeEach
  void startNode() {
    cluster.runForMs(60_000);
    node =
        cluster
            .getHost(1)
            .start(context -> new Node(context, _ -> Optional.empty(), InitialStateSource.NONE));
  }

  private long getMetric(String name) {
    return cluster.getHost(1).getEnvironment().getMetrics().getValue(name);
  }

  @Test
  void commitAgeCountsFromTheStartUntilTheFirstUpdate() {
    cluster.runForMs(700);
    assertThat(getMetric("commit_age_milliseconds")).isEqualTo(700);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 2, Integer.MAX_VALUE})
  void heartbeatWithAnUnknownShardIsRejected(int shard) {
    for (int index : new int[] {1, shard}) {
      FeedMessage message =
          FeedMessage.newBuilder().setHeartbeat(Heartbeat.newBuilder().addShards(index)).build();
      node.onPeerMessage(0, Channel.FEED, message.toByteString());
    }
    assertThat(getMetric("invalid_messages")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1 << 20})
  void globalStateWithAnImpossibleHostIsRejected(int host) {
    FeedMessage.Builder message = FeedMessage.newBuilder();
    message.getPageBuilder().addUpdatesBuilder().getGlobalStateBuilder().addDrainingHosts(host);
    node.onPeerMessage(0, Channel.FEED, message.build().toByteString());
    assertThat(getMetric("invalid_messages")).isEqualTo(1);
  }

  @Test
  void connectionsOfOneAddressShareAQueryBudget() {
    int answerCount = 0;
    for (int i = 0; i < 1_000; i++) {
      answerCount += sendQuery(7) ? 1 : 0;
    }
    assertThat(answerCount).isBetween(250, 260);
  }

  @Test
  void aThousandNewClientsOfOneAddressGetTheStateAtOnce() {
    ByteString query =
        ClientMessage.newBuilder()
            .setStateQuery(StateQuery.getDefaultInstance())
            .build()
            .toByteString();
    for (int host : List.of(2, 4, 6, 0)) {
      node =
          cluster
              .getHost(host)
              .start(context -> new Node(context, _ -> Optional.empty(), InitialStateSource.NONE));
    }
    assertThat(cluster.runUntil(() -> sendCall(0, query).hasState(), 10_000)).isTrue();

    for (int i = 0; i < 1_000; i++) {
      assertThat(sendCall(7, query).hasState()).isTrue();
    }
  }

  @Test
  void queryFloodFromManyAddressesSparesAnOccasionalClient() {
    for (int step = 0; step < 5; step++) {
      int refusalCount = 0;
      for (int i = 0; i < 130 * 40; i++) {
        refusalCount += sendQuery(1 + i % 130) ? 0 : 1;
      }
      assertThat(refusalCount).isPositive();
      assertThat(sendQuery(0)).isTrue();
      cluster.runForMs(500);
    }
  }

  @Test
  void drainCommandIsAcceptedOnceAndNotAfterARestart() {
    ByteString first = signDrainCommand();
    assertThat(sendCall(0, first).getAccepted()).isTrue();
    assertThat(sendCall(0, first).getRefusal().getDetail()).contains("nonce is used");
    ByteString unused = signDrainCommand();
    cluster.getHost(1).restart();
    node = cluster.getHost(1).getHandler(Node.class);
    for (ByteString command : List.of(first, unused)) {
      assertThat(sendCall(0, command).getRefusal().getDetail()).contains("nonce is used");
    }
    assertThat(sendCall(0, signDrainCommand()).getAccepted()).isTrue();
  }

  private ByteString signDrainCommand() {
    DrainInstruction instruction =
        DrainInstruction.newBuilder()
            .setHost(1)
            .setNonce(sendCall(0, QUERY).getHostStatus().getDrainNonce())
            .setDraining(true)
            .build();
    ByteString signature =
        cluster
            .getTestCluster()
            .createHostSigner(1)
            .signDigest(
                Purpose.DRAIN_INSTRUCTION,
                Digests.computeDigest(Purpose.DRAIN_INSTRUCTION, instruction));
    return ClientMessage.newBuilder()
        .setDrainCommand(
            DrainCommand.newBuilder().setInstruction(instruction).setSignature(signature))
        .build()
        .toByteString();
  }

  /**
   * Sends a query on a new connection from {@code sourceId}, and returns whether it is answered.
   */
  private boolean sendQuery(long sourceId) {
    return sendCall(sourceId, QUERY).hasHostStatus();
  }

  private ManagerMessage sendCall(long sourceId, ByteString call) {
    long id = nextConnectionId++;
    ManagerMessage[] reply = {ManagerMessage.getDefaultInstance()};
    node.onClientMessage(
        new ClientConnection() {
          @Override
          public long getId() {
            return id;
          }

          @Override
          public long getSourceId() {
            return sourceId;
          }

          @Override
          public void send(ByteString message) {
            reply[0] = Messages.parseTrusted(ManagerMessage.parser(), message);
          }

          @Override
          public void close() {
            throw new AssertionError("a valid query closed its connection");
          }
        },
        call);
    return reply[0];
  }
}
