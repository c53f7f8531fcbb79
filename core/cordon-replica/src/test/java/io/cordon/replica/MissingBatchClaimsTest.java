package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingBatchClaimsTest {
  private static final int HOST = 6;
  private static final int PROPOSER = 5;

  private final ReplicaHarness harness = new ReplicaHarness(7);

  /** The scripted log keeps the excluded members, so they can supply the batch late. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostSignsNothingWhileItsClaimCanAbandonTheHeight(boolean restarts) {
    harness.runLoad(PROPOSER, 500);
    Membership.Builder membership = harness.testCluster.getRoster().getMembership().toBuilder();
    IntStream.range(0, 5)
        .forEach(domain -> membership.getDomainsBuilder(domain).getExclusionBuilder());
    SimulatedNetwork.Filter isolation = (_, receiver, _, _) -> receiver != HOST;
    harness.cluster.getNetwork().addFilter(isolation);
    long height = harness.waitForReceipt(harness.sendIncrement(PROPOSER)).getHeader().getHeight();
    harness.log.membership = membership.setEpoch(1).build();
    harness.waitUntil(
        () ->
            harness.listPayloads(HOST).stream()
                .anyMatch(payload -> payload.getMissingBatchesCount() > 0),
        1_500);
    harness.cluster.getNetwork().removeFilter(isolation);
    List<SignedHeader> headers = recordSentHeaders();
    if (restarts) {
      harness.getHost(HOST).crash();
      harness.getHost(HOST).restart();
    }

    harness.cluster.runForMs(1_500);
    assertThat(harness.getStatus(HOST).getExecutedHeight()).isGreaterThanOrEqualTo(height);
    assertThat(headers).noneMatch(signed -> signed.getHeader().getHeight() >= height);

    harness.cluster.runForMs(3_000);
    harness.sendIncrement(PROPOSER);
    harness.cluster.runForMs(1_000);
    assertThat(headers).anyMatch(signed -> signed.getHeader().getHeight() > height);
  }

  private List<SignedHeader> recordSentHeaders() {
    List<SignedHeader> headers = new ArrayList<>();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (sender, _, channel, frame) -> {
              if (sender == HOST && channel == Channel.REPLICA) {
                headers.addAll(
                    Messages.parseTrusted(ReplicaMessage.parser(), frame).getHeadersList());
              }
              return true;
            });
    return headers;
  }
}
