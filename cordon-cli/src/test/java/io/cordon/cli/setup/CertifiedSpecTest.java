package io.cordon.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cli.backup.BackupDirectory;
import io.cordon.cli.backup.CertifiedSnapshot;
import io.cordon.cluster.SnapshotReader;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.StateProof;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CertifiedSpecTest {
  private static final Path GENESIS = Path.of("../test-vectors/release-0.1.0/genesis.json");

  private ClusterIdentity cluster;
  private StateRecord.Builder state;

  @BeforeEach
  void readState() throws IOException {
    cluster = ClusterFiles.readIdentity(GENESIS);
    state =
        StateRecord.parseFrom(
            new BackupDirectory(cluster, GENESIS.resolveSibling("backup"))
                .readNewestSnapshot()
                .proof()
                .getClusterState())
            .toBuilder();
  }

  @Test
  void aDomainWhoseExclusionIsPendingIsLeftOutAndItsKeysAreRetired() {
    state.getOperatorsBuilder().setExclusionAlarm(true);
    state.getDomainsBuilder(2).addAccusationsBuilder().getCorroboratorBuilder().setDomain(0);
    for (int domain = 0; domain < 2; domain++) {
      state.getDomainsBuilder(3).addAccusationsBuilder().getCorroboratorBuilder().setDomain(domain);
    }
    assertThat(describeCluster().formatYaml()).contains("d02-h00").doesNotContain("d03-h00");
    assertThat(describeCluster().collectKeys().retiredKeys())
        .contains(state.getMembership().getHosts(3).getPublicKey());
  }

  @Test
  void aGrowingGroupHasTheSizeThatOperatorsSet() {
    int otherCount = cluster.getGenesis().getObjects(1).getReplicaCount();
    state.getGroupsBuilder(0).getPlacementBuilder().setTargetCount(7);
    assertThat(describeCluster().replicaCounts()).containsExactly(7, otherCount);
    assertThat(
            CertifiedSpec.computeReplicaCounts(
                cluster.getGenesis(), List.of(createResize(7, ""), createResize(9, "refused"))))
        .containsExactly(7, otherCount);
  }

  private CertifiedSpec describeCluster() {
    return new CertifiedSnapshot(
            StateProof.getDefaultInstance(), new SnapshotReader(state.build().toByteString()))
        .describeCluster(cluster.getGenesis());
  }

  private static ManagementRecord createResize(int replicaCount, String error) {
    ManagementRecord.Builder record = ManagementRecord.newBuilder();
    record
        .getOperatorChangeBuilder()
        .setError(error)
        .getChangeBuilder()
        .getChangeBuilder()
        .addActionsBuilder()
        .getSetReplicaCountBuilder()
        .setReplicaCount(replicaCount);
    return record.build();
  }
}
