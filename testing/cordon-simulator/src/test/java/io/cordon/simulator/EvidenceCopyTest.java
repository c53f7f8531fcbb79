package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.evidence.EvidenceBuilders;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.HostQuery;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seven domains have two hosts each, and the even hosts are the standbys. Domains 0 and 1
 * corroborate evidence against domain 6, and the hostile domain 5 names the digest of other bytes.
 */
class EvidenceCopyTest {
  private static final int EMPTIED_HOST = 4;
  private static final int LYING_HOST = 10;
  private static final int ACCUSED_HOST = 12;
  private static final List<Integer> CORROBORATING_HOSTS = List.of(0, 2);
  private static final ByteString INVALID_EVIDENCE = ByteString.copyFromUtf8("no evidence");

  private final TestCluster keys =
      TestCluster.newBuilder()
          .setDomains(7, 2)
          .setObjects(1, 4)
          .setParameters(FailureCaseTest.PARAMETERS)
          .build();
  private final Simulation simulation =
      new Simulation(
          new Scenario(1, keys, 10, List.of(), 0, 0, List.of(5, 6), List.of(), /* outage= */ true),
          TraceOptions.SILENT);
  private boolean dropsCopies;

  @Test
  void readinessAndRemovalsAwaitAValidCopyAndNotAWithheldOne() {
    runAfterExclusion(() -> assertCopyAwaited(/* suppliesInvalidCopy= */ false));
  }

  @Test
  void aCopyOfTheLyingCorroboratorsBytesDoesNotCount() {
    runAfterExclusion(() -> assertCopyAwaited(/* suppliesInvalidCopy= */ true));
  }

  /** Its successor may not have copied the evidence yet. */
  @Test
  void anEmptiedFormerStandbyAwaitsACopy() {
    runAfterExclusion(
        () -> {
          Roster roster = keys.getRoster();
          OperatorAction.Builder action = OperatorAction.newBuilder();
          action
              .getSetStandbysBuilder()
              .setDomain(roster.getDomain(roster.getDomainOf(EMPTIED_HOST)).getName())
              .addHosts(roster.getHost(EMPTIED_HOST + 1).getName());
          simulation.faults.sendOperatorChange(action.build());
          simulation.runForMs(4_000);
          assertThat(simulation.getClusterState().getRoster().isStandby(EMPTIED_HOST)).isFalse();
          assertCopyAwaited(/* suppliesInvalidCopy= */ false);
        });
  }

  /**
   * The accused is one of the f hostile domains and cannot corroborate, so two corroborators are
   * correct.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void evidenceSurvivesTheDiskLossOfACorroboratorBeforeAnyCopy(int host) {
    dropsCopies = true;
    runAfterExclusion(
        () -> {
          replaceDisk(host);
          dropsCopies = false;
          waitUntilReady(host, 20_000);
          assertThat(queryMissingRecordCount(host)).isZero();
        });
  }

  @Test
  void evidenceThatNoHostHasIsNotAwaited() {
    dropsCopies = true;
    Runnable steps =
        () -> {
          replaceDisk(CORROBORATING_HOSTS.getFirst());
          assertThat(getNotReadyReason(CORROBORATING_HOSTS.getFirst())).contains("evidence");
          replaceDisk(CORROBORATING_HOSTS.getLast());
          waitUntilReady(CORROBORATING_HOSTS.getFirst(), 90_000);
        };
    // The final check of the simulation confirms the loss.
    assertThatThrownBy(() -> runAfterExclusion(steps))
        .hasMessageContaining("no corroborator has the evidence");
    assertThat(getNotReadyReason(CORROBORATING_HOSTS.getFirst())).isEmpty();
  }

  private void assertCopyAwaited(boolean suppliesInvalidCopy) {
    dropsCopies = true;
    simulation
        .cluster
        .getNetwork()
        .addFilter((_, to, channel, _) -> to != LYING_HOST || channel != Channel.HISTORY);
    replaceDisk(EMPTIED_HOST);
    if (suppliesInvalidCopy) {
      sendMessage(
          LYING_HOST,
          EMPTIED_HOST,
          Channel.HISTORY,
          HistoryMessage.newBuilder().setEvidence(INVALID_EVIDENCE));
      simulation.runForMs(3_000);
    }
    assertThat(getNotReadyReason(EMPTIED_HOST)).contains("evidence of 1 exclusions");
    assertThat(queryMissingRecordCount(EMPTIED_HOST)).isOne();

    dropsCopies = false;
    waitUntilReady(EMPTIED_HOST, 20_000);
    assertThat(queryMissingRecordCount(EMPTIED_HOST)).isZero();
  }

  private void runAfterExclusion(Runnable steps) {
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (from, _, channel, message) ->
                !dropsCopies
                    || from == LYING_HOST
                    || channel != Channel.HISTORY
                    || !Messages.parseTrusted(HistoryMessage.parser(), message).hasEvidence());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          List.of(5, 6).forEach(simulation::compromiseDomain);
          simulation.runForMs(5_000);
          ByteString evidence =
              EvidenceBuilders.buildConflictingBlocks(signBlock(1), signBlock(2)).toByteString();
          for (int host : CORROBORATING_HOSTS) {
            RelayMessage.Builder message = RelayMessage.newBuilder();
            message
                .getStoreRequestBuilder()
                .setClaim(submitClaim(host, evidence))
                .setEvidence(evidence);
            sendMessage(host, host, Channel.EVIDENCE, message);
          }
          submitClaim(LYING_HOST, INVALID_EVIDENCE);
          simulation.runForMs(15_000);
          assertThat(simulation.getClusterState().getRoster().isActiveHost(ACCUSED_HOST)).isFalse();
          steps.run();
        });
  }

  private Corroboration submitClaim(int host, ByteString evidence) {
    Corroboration claim =
        Corroboration.newBuilder()
            .setAccusedHost(ACCUSED_HOST)
            .setEvidenceDigest(Digests.computeDigest(Purpose.EVIDENCE, evidence))
            .build();
    sendMessage(host, host, Channel.SUBMISSION, Payload.newBuilder().addCorroborations(claim));
    return claim;
  }

  private SignedBlockHeader signBlock(long content) {
    BlockHeader header =
        BlockHeader.newBuilder()
            .setDomain(keys.getRoster().getDomainOf(ACCUSED_HOST))
            .setContentDigest(Digests.encodeLong(content))
            .build();
    return SignedBlockHeader.newBuilder()
        .setHost(ACCUSED_HOST)
        .setHeader(header)
        .setSignature(
            keys.createHostSigner(ACCUSED_HOST)
                .signDigest(Purpose.BLOCK, MessageDigests.hashBlockHeader(header)))
        .build();
  }

  private void sendMessage(int sender, int receiver, Channel channel, MessageLite.Builder message) {
    simulation
        .cluster
        .getHost(sender)
        .getEnvironment()
        .getNetwork()
        .send(receiver, channel, message.build().toByteString());
  }

  private void replaceDisk(int hostIndex) {
    SimulatedHost host = simulation.cluster.getHost(hostIndex);
    host.eraseDisk();
    host.restart();
    simulation.runForMs(20_000);
  }

  private void waitUntilReady(int host, long timeoutMs) {
    simulation.cluster.runUntil(() -> getNotReadyReason(host).isEmpty(), timeoutMs);
    assertThat(getNotReadyReason(host)).isEmpty();
  }

  private String getNotReadyReason(int host) {
    return simulation.cluster.getHost(host).getHandler(Node.class).getStatus().getNotReadyReason();
  }

  private long queryMissingRecordCount(int host) {
    ClientMessage.Builder query =
        ClientMessage.newBuilder().setHostQuery(HostQuery.getDefaultInstance());
    return HostMaintenanceTest.callHost(simulation, host, query)
        .getHostStatus()
        .getMissingRecordCount();
  }
}
