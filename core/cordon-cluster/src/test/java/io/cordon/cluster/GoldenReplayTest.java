package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two builds with one protocol version must derive the same states from the same commits. See
 * "Protocol versions" in CONTRIBUTING.md.
 */
class GoldenReplayTest {
  private static final int SHARD_COUNT = 4;

  private LogDriver driver;
  private ByteString outputDigest = ByteString.EMPTY;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aFixedSequenceOfFaultsGivesTheRecordedStatesAndUpdates(int version) throws IOException {
    driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(version)
                .setDomains(10, 2)
                .setObjects(SHARD_COUNT, 5));
    driver.transferMs = 700;
    runCommits(60);
    Member member = driver.getMembers(0).getFirst();
    driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
    member = driver.getMembers(1).getFirst();
    driver
        .getPayload(member.getDomain())
        .addDrainRequestsBuilder()
        .setHost(member.getHost())
        .setDraining(true);
    runCommits(30);
    driver.addComplaints(driver.getMembers(2).getFirst(), 6);
    member = driver.getMembers(3).getLast();
    driver
        .getPayload(member.getDomain())
        .addHostReportsBuilder()
        .setHost(member.getHost())
        .setDown(true);
    runCommits(30);
    driver.silentDomains.add(1);
    driver.stallingDomains.add(2);
    driver.lyingDomains.add(3);
    runCommits(120);
    driver.addCorroborations(driver.clusterState.getRoster().getActiveDomains(), 6);
    driver.silentDomains.clear();
    driver.stallingDomains.clear();
    runCommits(30);
    driver.logTimeMs += 10_000;
    runCommits(400);
    runCommits(SHARD_COUNT); // Leaves each shard a height above its checkpoint while it is idle.
    driver.runFor(5_000);
    for (boolean clockAhead : List.of(true, false)) {
      List.of(0, 1, 2, 4)
          .forEach(domain -> driver.getPayload(domain).addClockAheadReports(clockAhead));
      runCommits(5);
    }

    assertThat(driver.getRemovalCauses())
        .contains(
            Cause.CAUSE_RESIGNED,
            Cause.CAUSE_DISPLACED,
            Cause.CAUSE_COMPLAINTS,
            Cause.CAUSE_HOST_SILENT,
            Cause.CAUSE_DOMAIN_SILENT,
            Cause.CAUSE_EXCLUDED);
    assertThat(driver.clusterState.getGlobalState().getProtocolVersion()).isEqualTo(version);
    Path file = Path.of("src/test/resources/replay-protocol-" + version + ".txt");
    if (Boolean.getBoolean("golden.update")) {
      Files.writeString(file, Digests.formatHex(outputDigest) + "\n");
    }
    assertThat(Digests.formatHex(outputDigest))
        .as("the rules of protocol version %d have changed; see CONTRIBUTING.md", version)
        .isEqualTo(Files.readString(file).strip());
  }

  private void runCommits(int commitCount) {
    for (int i = 0; i < commitCount; i++) {
      driver.orderBatch(i % SHARD_COUNT);
      outputDigest =
          Digests.computeDigest(
              Purpose.CLUSTER_STATE,
              outputDigest,
              driver.machine.createSnapshot().summary().toByteString(),
              driver.effects.update().toByteString());
    }
  }
}
