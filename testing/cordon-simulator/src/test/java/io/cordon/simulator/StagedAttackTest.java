package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.createCluster;
import static io.cordon.simulator.StagedAttack.createSimulation;
import static io.cordon.simulator.StagedAttack.dropMessages;
import static io.cordon.simulator.StagedAttack.listMembers;
import static io.cordon.simulator.StagedAttack.listSanctionedHosts;
import static io.cordon.simulator.StagedAttack.pauseHosts;
import static io.cordon.simulator.StagedAttack.runStages;
import static io.cordon.simulator.StagedAttack.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.execution.ObjectState;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.ProbeMessage;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Attacks that have each succeeded against an earlier version. */
class StagedAttackTest {
  private static final List<Integer> THREE_HOSTILE_MEMBERS = List.of(0, 1, 2, 4, 5, 6, 7, 8, 9, 10);

  private int stage;

  @BeforeAll
  static void disableLogging() {
    CoreLogging.disableLogging();
  }

  @Test
  void aGapWithRepeatedHeightsMakesNoVoterLate() {
    Simulation simulation =
        createSimulation(
            createCluster(1, 1, List.of(0, 4, 5, 6, 7, 8, 9), ObjectState.EMPTY), "repeat-heights");

    runStages(simulation, () -> simulation.runForMs(10_000));

    assertThat(simulation.counts).containsKey("repeat-heights.gaps_feigned");
    assertThat(listSanctionedHosts(simulation)).isEmpty();
  }

  /** Nine correct witnesses may fetch 256 KiB/s for each of the three hostile members. */
  @Test
  void validGapsCostTheCorrectVotersLessThanTwiceTheWitnessesRate() {
    Simulation simulation =
        createSimulation(
            createCluster(1, 1, THREE_HOSTILE_MEMBERS, ObjectState.EMPTY), "flood-gaps");
    AtomicLong byteCount = new AtomicLong();

    runStages(
        simulation,
        () -> {
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (sender, receiver, channel, message) -> {
                    byteCount.addAndGet(
                        channel == Channel.PROBE && Math.min(sender, receiver) > 3
                            ? message.size()
                            : 0);
                    return true;
                  });
          simulation.runForMs(2_000);
        });

    assertThat((byteCount.get() >> 10) / 2).isBetween(9 * 256L, 2 * 9 * 3 * 256L);
  }

  @Test
  void aCrashedHostGetsASuccessorInItsDomainThatMayPause() {
    Simulation simulation =
        createSimulation(
            createCluster(4, 1, THREE_HOSTILE_MEMBERS, ObjectState.EMPTY),
            "false-accuse",
            "starve-members");
    simulation.addBehavior(
        host ->
            dropMessages(
                channel -> stage == 1 && host.domain() < 2 && channel == Channel.SUBMISSION));

    runStages(
        simulation,
        () -> {
          SimulatedHost crashed = findMemberHost(simulation, 4);
          crashed.crash();
          simulation.runForMs(5_000);

          stage = 1;
          simulation.runForMs(300);
          pauseHosts(simulation, List.of(findMemberHost(simulation, 4)), 2_000);
          stage = 2;
          simulation.runForMs(1_000);
          assertThat(listSanctionedHosts(simulation)).containsExactly(crashed.getIndex());
        });
  }

  /** Domain 0 becomes late, and domain 3 stalls its substitutes. Then 1 and 2 withhold too. */
  @Test
  void aLateDomainsMemberDoesNotShieldOthersThatBlockItsGroup() {
    Simulation simulation =
        createSimulation(createCluster(3, 2, List.of(0, 1, 2, 4, 5, 6, 7, 3), ObjectState.EMPTY));
    simulation.addBehavior(
        host ->
            dropMessages(
                channel -> stage >= 1 && host.domain() % 3 == 0 && channel == Channel.SUBMISSION));
    simulation.addBehavior(
        _ ->
            dropMessages(
                channel -> stage == 2 && (channel == Channel.REPLICA || channel == Channel.PROBE)));

    runStages(
        simulation,
        () -> {
          int host = findMemberHost(simulation, 1).getIndex();
          stage = 1;
          waitUntil(simulation, () -> simulation.getClusterState().isInLateDomain(0), 15_000);
          stage = 2;
          waitUntil(simulation, () -> listSanctionedHosts(simulation).contains(host), 7_000);
        });
  }

  /** Domain 3 resigns, and its stalling candidate pins a checkpoint from before the restart. */
  @Test
  void aPinnedCheckpointDoesNotMakeHeadersOfAnObsoleteViewValidAnswers() {
    Simulation simulation =
        createSimulation(
            createCluster(1, 1, IntStream.range(0, 11).boxed().toList(), ObjectState.EMPTY));
    simulation.addBehavior(
        host ->
            dropMessages(
                channel -> stage >= 1 && host.domain() == 3 && channel == Channel.SUBMISSION));
    simulation.addBehavior(ObsoleteViewBehavior::new);

    runStages(
        simulation,
        () -> {
          stage = 1;
          long replicaId = Views.findByHost(listMembers(simulation, 0), 3).getReplicaId();
          simulation
              .cluster
              .getHost(3)
              .getEnvironment()
              .getNetwork()
              .send(
                  3,
                  Channel.SUBMISSION,
                  Payload.newBuilder().addResignedReplicaIds(replicaId).build().toByteString());
          simulation.runForMs(7_000);
          simulation.cluster.getHosts().forEach(SimulatedHost::crash);
          simulation.runForMs(3_000);
          simulation.cluster.getHosts().forEach(SimulatedHost::restart);
          stage = 2;
          waitUntil(simulation, () -> listSanctionedHosts(simulation).size() >= 3, 15_000);
        });

    assertThat(listSanctionedHosts(simulation)).containsExactlyInAnyOrder(0, 1, 2);
  }

  /** The hostile domains withhold their blocks during the pause, so the log stops for as long. */
  @Test
  void aPauseOfOneCorrectValidatorGivesWithholdingMembersNoGracePeriod() {
    Simulation simulation =
        createSimulation(createCluster(1, 1, THREE_HOSTILE_MEMBERS, ObjectState.EMPTY));
    simulation.addBehavior(
        _ ->
            dropMessages(
                channel ->
                    (stage >= 1 && channel == Channel.SUBMISSION)
                        || (stage == 1 && channel == Channel.CONSENSUS)));

    runStages(
        simulation,
        () -> {
          stage = 1;
          simulation.runForMs(300);
          pauseHosts(simulation, List.of(simulation.cluster.getHost(12)), 2_200);
          stage = 2;
          waitUntil(simulation, () -> listSanctionedHosts(simulation).size() >= 3, 7_000);
        });

    assertThat(listSanctionedHosts(simulation)).containsExactlyInAnyOrder(0, 1, 2);
  }

  private static SimulatedHost findMemberHost(Simulation simulation, int domain) {
    return listMembers(simulation, 0).stream()
        .filter(member -> member.getDomain() == domain)
        .map(member -> simulation.cluster.getHost(member.getHost()))
        .findFirst()
        .orElseThrow();
  }

  /** In stage 2 it sends members nothing, and witnesses headers of view 1. */
  private final class ObsoleteViewBehavior implements Behavior {
    private final HostContext context;

    ObsoleteViewBehavior(HostContext context) {
      this.context = context;
    }

    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (stage == 2 && channel == Channel.PROBE) {
        ProbeMessage.Builder altered =
            Messages.parseTrusted(ProbeMessage.parser(), message).toBuilder();
        for (Answer.Builder answer : altered.getAnswersBuilderList()) {
          List<SignedHeader> headers =
              answer.getHeadersList().stream().map(this::replaceView).toList();
          answer.clearHeaders().addAllHeaders(headers);
        }
        next.acceptMessage(host, channel, altered.build().toByteString());
      } else if (stage < 2 || channel != Channel.REPLICA) {
        next.acceptMessage(host, channel, message);
      }
    }

    private SignedHeader replaceView(SignedHeader signed) {
      ResultHeaders.Unsigned unsigned =
          new ResultHeaders.Unsigned(
              signed.getSignature().getReplicaId(),
              signed.getHeader().toBuilder().setView(1).build());
      return ResultHeaders.signHeaders(context.signer(), context.host(), List.of(unsigned))
          .getFirst();
    }
  }
}
