package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Quota;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.Gap;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.SignedGap;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hostile member repeats one request to a correct one, which has a scheduler and CPU costs. */
class RepeatedDemandsTest {
  private static final int SERVER = 0;
  private static final int REQUESTER = 1;
  private static final int PROPOSER = 2;
  private static final int DOMAIN_COUNT = 10;
  private static final int DURATION_MS = 5_000;

  /** A domain's rate for transfers that fill no vacancy, with its burst of one second. */
  private static final long MAX_SERVED_BYTES =
      (DURATION_MS / 1_000 + 1) * Quota.scaleLimit(2 << 20, DOMAIN_COUNT);

  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(7)
              .customizeGenesis(
                  genesis -> genesis.getClientsBuilder(0).addRoles(Role.ROLE_CHANGEFEED)),
          _ -> InitialStateSource.NONE,
          1);
  private final SimulatedHost server = harness.getHost(SERVER);
  private long servedBytes;

  @BeforeEach
  void restartServerWithScheduler() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
    harness.cluster.getNetwork().enableHostSchedulers();
    server.setCpuSlowdown(1);
    server.crash();
    server.restart();
    harness.cluster.runForMs(500);
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, _, frame) -> {
              servedBytes += sender == SERVER && receiver == REQUESTER ? frame.size() : 0;
              return true;
            });
  }

  @Test
  @ExpectedFailure(
      reason = "Demanded headers are signed and sent after the task that the scheduler charges",
      messagePattern = "served bytes")
  void repeatedDemandsForHeadersStayWithinTheDomainsTransferRate() {
    Demand.Builder demand = Demand.newBuilder().addAllHeaderHeights(orderRequests(64, 0));

    repeatMessage(Channel.PROBE, ProbeMessage.newBuilder().addDemands(demand).build(), 1);

    assertThat(servedBytes).as("served bytes").isLessThanOrEqualTo(MAX_SERVED_BYTES);
  }

  @Test
  @ExpectedFailure(
      reason = "A member serves a gap's batches for every demand, without a budget for bytes",
      messagePattern = "served bytes")
  void repeatedDemandsForAGapStayWithinTheDomainsTransferRate() {
    List<Long> heights = orderRequests(16, 15_000);
    Gap gap =
        Gap.newBuilder()
            .setReplicaId(harness.group.findMember(REQUESTER).getReplicaId())
            .addAllHeights(heights)
            .build();
    ByteString signature =
        harness
            .testCluster
            .createHostSigner(REQUESTER)
            .signDigest(Purpose.PROBE_GAP, Digests.computeDigest(Purpose.PROBE_GAP, gap));
    Demand.Builder demand =
        Demand.newBuilder()
            .addAllBatchHeights(heights)
            .setGap(SignedGap.newBuilder().setGap(gap).setSignature(signature));

    repeatMessage(Channel.PROBE, ProbeMessage.newBuilder().addDemands(demand).build(), 10);

    assertThat(servedBytes).as("served bytes").isLessThanOrEqualTo(MAX_SERVED_BYTES);
  }

  @Test
  @ExpectedFailure(
      reason = "A host limits a domain's requests for changes in number, but not in bytes",
      messagePattern = "served bytes")
  void repeatedRequestsForChangesStayWithinTheDomainsTransferRate() {
    harness.group.recordsChanges = true;
    orderRequests(40, 15_000);
    Request request =
        harness.createRequest(0, 0, "").getRequest().toBuilder().setReadsChangeHead(true).build();
    long callId = harness.sendRequest(PROPOSER, harness.testCluster.signRequest(request));
    ChangeHead head =
        Messages.parseTrusted(
            ChangeHead.parser(), harness.waitForReceipt(callId).getResult().getPayload());
    ChangePath.Builder path =
        ChangePath.newBuilder().setSequence(head.getSequence()).setDigest(head.getDigests(0));

    repeatMessage(
        Channel.TRANSFER, TransferMessage.newBuilder().addChangeRequests(path).build(), 10);

    assertThat(servedBytes).as("served bytes").isLessThanOrEqualTo(MAX_SERVED_BYTES);
  }

  /** Orders each request in a batch of its own, and returns the heights. */
  private List<Long> orderRequests(int requestCount, int payloadBytes) {
    List<Long> heights = new ArrayList<>();
    for (int index = 0; index < requestCount; index++) {
      long callId =
          harness.sendRequest(PROPOSER, harness.createRequest(0, 0, "x".repeat(payloadBytes)));
      heights.add(harness.waitForReceipt(callId).getHeader().getHeight());
    }
    return heights;
  }

  private void repeatMessage(Channel channel, Message message, int intervalMs) {
    servedBytes = 0;
    for (int elapsedMs = 0; elapsedMs < DURATION_MS; elapsedMs += intervalMs) {
      harness.sendMessage(REQUESTER, SERVER, channel, message);
      harness.cluster.runForMs(intervalMs);
    }
    assertThat(servedBytes).isPositive();
  }
}
