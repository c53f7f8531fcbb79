package io.cordon.replica;

import static io.cordon.replica.TransferTest.INITIAL_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ProbeMessage;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow member must neither keep its clients, nor get more work for being slow. */
class SlowMemberTest {
  @Test
  void aMemberAcceptsARepeatAfterOneSlowExecution() {
    ReplicaHarness harness = new ReplicaHarness(4);
    harness.runLoad(0, 1_000);
    harness.getHost(1).setComputeLatency(Latency.ofMs(130, 130));
    harness.waitForReceipt(harness.sendIncrement(0));
    harness.getHost(1).resetLatencies();
    harness.cluster.runForMs(700);

    harness.waitForReceipt(
        harness.sendRequest(1, harness.createRequest(0, 0, ""), 0, Admission.ADMISSION_IF_IDLE));
  }

  @Test
  void theShardsOfOneHostShareTheRateOfProbes() {
    assertThat(countProbeRequests(16)).isLessThan(2 * countProbeRequests(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstReportIsNotDemandedWhileTheInitialStateMayBeLoading(boolean hasInitialState) {
    ByteString root = hasInitialState ? INITIAL_STATE.getRoot() : ByteString.EMPTY;
    ReplicaHarness harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(7)
                .customizeGenesis(
                    genesis -> genesis.getObjectsBuilder(0).setInitialStateRoot(root)),
            _ -> InitialStateSource.createFromStates(_ -> Optional.of(INITIAL_STATE)),
            1);
    harness.log.filter = (host, _) -> host != 6;
    harness.waitForJoin(0, 2_000);

    for (int step = 0; step < 30; step++) {
      harness.incrementCounter(0);
      harness.cluster.runForMs(500);
    }

    assertThat(harness.getMetric(1, "witness_complaints") == 0).isEqualTo(hasInitialState);
  }

  /** Three members of each shard answer neither the proposer nor any witness. */
  private static int countProbeRequests(int shardCount) {
    ReplicaHarness harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(7).setObjects(shardCount, 7),
            _ -> InitialStateSource.NONE,
            1);
    AtomicInteger requestCount = new AtomicInteger();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              if (channel == Channel.PROBE && from == 0 && to != 0) {
                requestCount.addAndGet(
                    Messages.parseTrusted(ProbeMessage.parser(), frame).getRequestsCount());
              }
              return from < 4
                  || from > 6
                  || (channel != Channel.REPLICA && channel != Channel.PROBE);
            });
    for (int step = 0; step < 15; step++) {
      for (int shard = 0; shard < shardCount; shard++) {
        harness.sendRequest(0, harness.createRequest(0, shard, ""));
      }
      harness.cluster.runForMs(200);
    }
    return requestCount.get();
  }
}
