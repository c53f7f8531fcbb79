package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.cluster.SnapshotReader;
import io.cordon.cluster.operator.RetiredKeys;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.StateProof;
import io.cordon.setup.CertifiedSpec;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import io.cordon.setup.SpecReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertifiedSpecTest {
  private static final Path GENESIS = Path.of("../../test-vectors/release-0.1.0/genesis.json");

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
    assertThat(describeCluster().formatYaml(null)).contains("d02-h00").doesNotContain("d03-h00");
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

  @Test
  void aGroupSizeAboveTheDomainCountIsReducedToIt(@TempDir Path directory) throws IOException {
    state.getGroupsBuilder(0).getPlacementBuilder().setTargetCount(5);
    state.getGroupsBuilder(1).getPlacementBuilder().setTargetCount(3);
    ClusterSpec spec =
        SpecReader.readSpec(
            Files.writeString(directory.resolve("spec.yaml"), describeCluster().formatYaml(null)));

    assertThat(GenesisBuilder.buildGenesis(spec).genesis().getObjectsList())
        .extracting(ObjectSpec::getReplicaCount)
        .containsExactly(4, 3);
  }

  @Test
  void theNextClusterKeepsTheServiceSettingsAndRefusesTheRetiredKeys(@TempDir Path directory)
      throws IOException {
    state
        .getConfigsBuilder(state.getConfigsCount() - 1)
        .getServiceBuilder()
        .clearSettings()
        .addSettingsBuilder()
        .setName("record_retention_ms")
        .setValue("5");
    ClusterSpec spec =
        SpecReader.readSpec(
            Files.writeString(directory.resolve("spec.yaml"), describeCluster().formatYaml(null)));
    assertThat(spec.getService().findRetentionMs()).hasValue(5);

    describeCluster().collectKeys().applyToSpec(spec, /* hasNewOperators= */ false);
    cluster = new ClusterIdentity(GenesisBuilder.buildGenesis(spec).genesis(), Ed25519.INSTANCE);
    Host excluded = state.getMembership().getHosts(4);
    state.setMembership(cluster.getGenesis().getMembership());
    assertThat(describeCluster().collectKeys().retiredKeys()).contains(excluded.getPublicKey());
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().getAddHostBuilder().setHost(excluded);
    assertThatThrownBy(() -> RetiredKeys.checkChange(cluster.getGenesis(), change.build()))
        .hasMessageContaining("d04-h00 public_key was retired");
  }

  @Test
  void aFormerOperatorKeyThatIsNotInTheGenesisIsRetired() {
    ByteString key = ByteString.copyFromUtf8("former");
    state.getOperatorsBuilder().addFormerKeys(key);
    assertThat(describeCluster().collectKeys().retiredKeys()).contains(key);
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
