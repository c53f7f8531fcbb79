package io.cordon.replica;

import static io.cordon.replica.TransferTest.INITIAL_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.TransferMessage;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which hosts supply a shard's data, and to whom. */
class SourcesTest {
  private static final int SPARE = 9;

  private final Set<Integer> hostsWithFile = new HashSet<>(Set.of(0, 1, 2, 3));
  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(4)
              .customizeGenesis(
                  genesis ->
                      genesis.getObjectsBuilder(0).setInitialStateRoot(INITIAL_STATE.getRoot())),
          host ->
              InitialStateSource.createFromStates(
                  _ -> Optional.of(INITIAL_STATE).filter(_ -> hostsWithFile.contains(host))),
          1);

  @Test
  void aGroupIsRebuiltFromTheCopyOfACancelledSpare() {
    harness.waitForJoin(0, 2_000);
    long spareId = harness.group.addCandidate(SPARE);
    harness.group.acceptsJoins = false;
    long count = harness.runLoad(0, 2_500);
    harness.cluster.runForMs(500);
    harness.getHost(SPARE).crash();
    harness.group.removeReplica(spareId);
    harness.group.acceptsJoins = true;
    replaceAllMembers();

    harness.getHost(SPARE).restart();

    waitForRebuild();
    assertThat(harness.incrementCounter(5)).isEqualTo(count + 1);
  }

  /** Host 3 is a former member, and host 9 has never been in the group. */
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void aGroupIsRebuiltFromTheStateFileOfAHostWithoutAReplica(int host) {
    replaceAllMembers();
    hostsWithFile.add(host);
    harness.getHost(host).crash();
    harness.getHost(host).eraseDisk();
    harness.cluster.runForMs(1_000);

    harness.getHost(host).restart();

    waitForRebuild();
    assertThat(harness.incrementCounter(5)).isEqualTo(1);
    harness.waitUntil(() -> harness.getReplicas(host).getStatuses().isEmpty(), 3_000);
  }

  @Test
  void aGroupWithAQuorumIgnoresOffers() {
    Set<Integer> askedHosts = new HashSet<>();
    harness.cluster.getNetwork().addFilter((from, to, _, _) -> from != 5 || askedHosts.add(to));
    harness.group.addCandidate(5);
    harness.cluster.runForMs(100);

    TransferMessage.Builder offer = TransferMessage.newBuilder().addOfferedShards(0);
    harness.sendMessage(9, 5, Channel.TRANSFER, offer.addOfferedShards(-1).build());
    harness.cluster.runForMs(2_000);

    assertThat(askedHosts).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void aFormerMemberGetsNoBatchAboveTheFirstSettledCheckpointWithoutIt() {
    harness.waitForJoin(0, 2_000);
    harness.runLoad(0, 1_500);
    SimulatedHost.DiskImage oldDisk = harness.getHost(3).copyDisk();
    harness.removeMember(3);
    harness.cluster.runForMs(1_000);
    harness.incrementCounter(0);
    harness.waitUntil(() -> harness.getReplicas(3).getStatuses().isEmpty(), 1_000);
    harness.group.formerMembers.clear();
    harness.cluster.runForMs(100);
    harness.runLoad(0, 1_500);

    harness.getHost(3).crash();
    harness.getHost(3).restoreDisk(oldDisk);
    harness.getHost(3).restart();
    harness.cluster.runForMs(3_000);

    assertThat(harness.getMetric(3, "replica_fetched_batches")).isEqualTo(1);
  }

  @Test
  void aSoleSourceDoesNotThrottleADownloadThatRestartsHaveInterrupted() {
    harness.waitForJoin(0, 2_000);
    harness.runLoad(0, 1_500);
    for (int host = 1; host < 4; host++) {
      harness.getHost(host).crash();
      harness.removeMember(host);
    }
    harness.getHost(0).setComputeLatency(Latency.ofMs(20, 20));
    harness.group.addCandidate(5);
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      harness.waitUntil(
          () ->
              harness.getMetric(5, "replica_transferred_bytes") > INITIAL_STATE.getByteCount() / 2,
          3_000);
      harness.getHost(5).crash();
      harness.getHost(5).restart();
      // The id resigns if its record was not durable.
      assertThat(harness.log.resignedIds).isEmpty();
    }

    harness.waitUntil(() -> harness.group.findMember(5) != null, 3_000);
  }

  private void replaceAllMembers() {
    for (int host = 0; host < 4; host++) {
      harness.getHost(host).crash();
      harness.removeMember(host);
      harness.group.addCandidate(host + 5);
    }
  }

  private void waitForRebuild() {
    IntStream.range(5, 9).forEach(host -> harness.waitForJoin(host, 6_000));
  }

  @Test
  void membersReadAStateFileThatArrivesAfterTheirStart() {
    AtomicBoolean installed = new AtomicBoolean();
    ReplicaHarness restored = TransferTest.createHarness(host -> host == 2 && installed.get());
    restored.cluster.runForMs(15_000);

    installed.set(true);

    restored.waitUntil(() -> restored.getStatus(0).getServing(), 15_000);
    restored.cluster.runForMs(1_000);
    assertThat(restored.incrementCounter(0)).isEqualTo(1);
    assertThat(restored.log.resignedIds).isEmpty();
  }
}
