package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behaviors;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.simulator.SplitCluster.Stage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The best-ranked f of ten domains attack a split. */
class SplitAttackTest {
  private static final List<Integer> HOSTILE_DOMAINS = List.of(0, 1, 2);
  private static final List<String> PROVABLE_BEHAVIORS =
      List.of("forge-split-checkpoint", "forge-split-start");

  private long forgedHeight;

  /** Three hostile members block a group of seven, and capture one of four. */
  static Stream<Arguments> listCases() {
    return Behaviors.SHARD_NAMES.stream()
        .flatMap(
            behavior ->
                Stream.of(
                    Arguments.of(behavior, 7, 0),
                    Arguments.of(behavior, 7, 1),
                    Arguments.of(behavior, 4, 0)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void theSplitFinishesAndNoCorrectHostIsSanctioned(String behavior, int groupSize, int copyCount) {
    SplitCluster cluster = createCluster(behavior, groupSize, copyCount);
    runAttack(cluster);

    assertThat(cluster.simulation.attackCounters.getCounts().keySet())
        .anyMatch(name -> name.startsWith(behavior));
    if (PROVABLE_BEHAVIORS.contains(behavior)) {
      assertThat(cluster.getState().getRoster().getActiveDomains()).doesNotContain(1);
    }
  }

  /** Evidence from the heights around the split must replay from their entries alone. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "frame",
        "false-accuse",
        "false-endorse",
        "withhold-data",
        "corrupt-snapshot",
        "steer-placement"
      })
  void aGeneralAttackDuringTheSplitFramesNobody(String behavior) {
    runAttack(createCluster(behavior, /* groupSize= */ 7, /* copyCount= */ 0));
  }

  /** Hosts send no header of an empty batch, so the first header can be of the second height. */
  @ParameterizedTest
  @ValueSource(ints = {SplitCluster.PARENT, SplitCluster.CHILD})
  void aLieAboutOnlyTheFirstHeaderAboveTheSplitIsProven(int shard) {
    SplitCluster cluster =
        new SplitCluster(SplitCluster.createBuilder(10, 7, 0), List.of(0), List.of());
    cluster.simulation.addBehavior(
        context ->
            new Behavior() {
              @Override
              public void sendToPeer(
                  int host, Channel channel, ByteString message, PeerMessageSink next) {
                next.acceptMessage(
                    host,
                    channel,
                    channel == Channel.REPLICA
                        ? forgeHeader(cluster, shard, context, message)
                        : message);
              }
            });
    runAttack(cluster);

    assertThat(cluster.getState().getRoster().isActiveDomain(0)).isFalse();
  }

  private ByteString forgeHeader(
      SplitCluster cluster, int shard, HostContext context, ByteString message) {
    ReplicaMessage.Builder altered =
        Messages.parseTrusted(ReplicaMessage.parser(), message).toBuilder();
    for (int index = 0; index < altered.getHeadersCount(); index++) {
      SignedHeader signed = altered.getHeaders(index);
      ResultHeader header = signed.getHeader();
      if (cluster.getState().getShardCount() > SplitCluster.CHILD
          && header.getShard() == shard
          && header.getHeight() > cluster.getSplitHeight()
          && (forgedHeight == 0 || forgedHeight == header.getHeight())) {
        forgedHeight = header.getHeight();
        ResultHeader forged =
            header.toBuilder()
                .setStateRoot(Digests.computeDigest(Purpose.RESULT, header.getStateRoot()))
                .build();
        altered.setHeaders(
            index,
            ResultHeaders.signHeaders(
                    context.signer(),
                    context.host(),
                    List.of(
                        new ResultHeaders.Unsigned(signed.getSignature().getReplicaId(), forged)))
                .getFirst());
      }
    }
    return altered.build().toByteString();
  }

  private static SplitCluster createCluster(String behavior, int groupSize, int copyCount) {
    return new SplitCluster(
        SplitCluster.createBuilder(10, groupSize, copyCount), HOSTILE_DOMAINS, List.of(behavior));
  }

  private static void runAttack(SplitCluster cluster) {
    Simulation simulation = cluster.simulation;
    cluster.runSteps(
        () -> {
          // The restarts are sequential, so that the hostile members stay members.
          for (int domain : cluster.hostileDomains) {
            simulation.compromiseDomain(domain);
            simulation.runForMs(1_500);
          }
          simulation.endFaults();
          cluster.splitUntil(Stage.SETTLED);
          simulation.runForMs(5_000);
        });
    assertThat(StagedAttack.listSanctionedHosts(simulation))
        .allMatch(
            host -> cluster.hostileDomains.contains(simulation.cluster.getHost(host).getDomain()));
  }
}
