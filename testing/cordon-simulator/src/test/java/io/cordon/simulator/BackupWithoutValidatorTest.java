package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.SnapshotReader;
import io.cordon.execution.ObjectState;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.proto.BackupRequest;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.store.ConfigStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member's host restarts while its domain's only standby is down, so it gets no feed. */
class BackupWithoutValidatorTest {
  private static final int BACKUP_CLIENT = 7;

  private final TestCluster keys =
      TestCluster.newBuilder()
          .setDomains(4, 2)
          .setObjects(1, 4)
          .setClientCount(BACKUP_CLIENT + 1)
          .addClientRole(Role.ROLE_BACKUP)
          .setParameters(FailureCaseTest.PARAMETERS)
          .build();
  private final Simulation simulation = FailureCaseTest.createSimulation(keys);
  private final BackupCalls calls = new BackupCalls(simulation.cluster, BACKUP_CLIENT);
  private final SimulatedHost standby = simulation.cluster.getHost(0);
  private final SimulatedHost host = simulation.cluster.getHost(1);

  @Test
  void theHostSuppliesTheStateThatItHadBeforeTheRestart() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          stopStandby();
          ObjectState expected = calls.downloadNewestState(host);
          assertThat(expected.getRoot()).isNotEqualTo(ObjectState.EMPTY.getRoot());
          host.restart();
          assertThat(queryRefusalReason()).isEqualTo(RefusalReason.REFUSAL_REASON_UNAVAILABLE);

          simulation.runForMs(10_000);
          assertThat(calls.downloadNewestState(host).getRoot()).isEqualTo(expected.getRoot());
          standby.restart();
        });
  }

  @Test
  void theHostSuppliesACertifiedClusterStateWithTheLastOperatorChange() {
    startCluster();
    assertProofHasRevocation(host);
  }

  @Test
  void aFormerStandbySuppliesNoOlderClusterState() {
    startCluster();
    OperatorAction.Builder demotion = OperatorAction.newBuilder();
    demotion
        .getSetStandbysBuilder()
        .setDomain(keys.getRoster().getDomain(0).getName())
        .addHosts(keys.getRoster().getHost(1).getName());
    simulation.faults.sendOperatorChange(demotion.build());
    simulation.runForMs(20_000);
    assertThat(simulation.getClusterState().getRoster().isStandby(standby.getIndex())).isFalse();
    assertProofHasRevocation(standby);
  }

  @Test
  void theHostHasStoredAnOperatorChangeAfterTheSubmittersWait() {
    startCluster();
    checkChangeAfterSubmittersWait();
  }

  @Test
  void aHostWithASlowDiskHasStoredAnOperatorChangeAfterTheSubmittersWait() {
    startCluster();
    host.getSnapshotStorage().setSyncLatency(Latency.ofMs(3_500, 3_500));
    checkChangeAfterSubmittersWait();
  }

  /** Follows the steps of {@code change submit}, and then cuts the power of the domain. */
  private void checkChangeAfterSubmittersWait() {
    simulation.faults.sendOperatorChange(
        OperatorAction.newBuilder()
            .setPutClient(keys.getGenesis().getClients(0).toBuilder().setRevoked(true))
            .build());
    for (int step = 0; step < 100 && queryClientOverrides(standby).isEmpty(); step++) {
      simulation.runForMs(50);
    }
    assertThat(queryClientOverrides(standby)).hasSize(1);
    long commitIndex = standby.getHandler(Node.class).getStatus().getCommitIndex();
    assertThat(
            simulation.cluster.runUntil(
                () -> {
                  HostStatus status = host.getHandler(Node.class).getStatus();
                  return status.getCommitIndex() >= commitIndex && !status.getStateProofOutdated();
                },
                10_000))
        .isTrue();
    standby.crash();
    restartWithDurableWrites();

    assertThat(queryClientOverrides(host)).as("client overrides").hasSize(1);
  }

  private List<Client> queryClientOverrides(SimulatedHost source) {
    StateProof proof = calls.sendQuery(source, BackupRequest.newBuilder()).getStateProof();
    return new SnapshotReader(proof.getClusterState()).getConfig().getClientOverridesList();
  }

  private void assertProofHasRevocation(SimulatedHost source) {
    simulation.faults.sendOperatorChange(
        OperatorAction.newBuilder()
            .setPutClient(keys.getGenesis().getClients(0).toBuilder().setRevoked(true))
            .build());
    simulation.runForMs(10_000);
    standby.crash();
    host.crash();
    source.restart();
    simulation.runForMs(10_000);

    StateProof proof = calls.sendQuery(source, BackupRequest.newBuilder()).getStateProof();
    assertThat(proof.hasCertificate()).as("the host has a proof").isTrue();
    assertThat(new SnapshotReader(proof.getClusterState()).getConfig().getClientOverridesList())
        .singleElement()
        .matches(Client::getRevoked);
  }

  @Test
  void thePreviousKeyOfARotationIsRefusedWithoutAFeed() {
    startCluster();
    Client client = keys.getGenesis().getClients(BACKUP_CLIENT);
    OperatorAction.Builder action = OperatorAction.newBuilder();
    action
        .getRotateClientKeyBuilder()
        .setOverlapSeconds(3_600)
        .setClient(
            client.toBuilder()
                .setPreviousPublicKey(client.getPublicKey())
                .setPublicKey(keys.getGenesis().getMembership().getHosts(0).getPublicKey()));
    simulation.faults.sendOperatorChange(action.build());
    simulation.runForMs(10_000);
    assertThat(queryRefusalReason()).isEqualTo(RefusalReason.REFUSAL_REASON_UNSPECIFIED);
    standby.crash();
    restartWithDurableWrites();

    assertThat(queryRefusalReason()).isEqualTo(RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC);
  }

  @Test
  void aRevokedKeyStaysRefused() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          revokeBackupKey();
          stopStandby();
          host.restart();
          simulation.runForMs(10_000);
          assertThat(queryRefusalReason()).isEqualTo(RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC);
          standby.restart();
        });
  }

  @Test
  void aRevocationThatNoBatchFollowedSurvivesAPowerLoss() {
    revokeKeyWhileIdle();
    restartWithDurableWrites();
    assertThat(queryRefusalReason()).isEqualTo(RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC);
  }

  /** Release 0.2.0 stores no configuration, and deletes those of later releases. */
  @Test
  void aHostWithoutStoredConfigurationsRefusesTheGenesisKeys() {
    revokeKeyWhileIdle();
    host.getLogStorage().deleteRange(Table.REPLICA_STATE, ConfigStore.PARTITION, 0, Long.MAX_VALUE);
    host.getLogStorage().sync(() -> {});
    simulation.runForMs(100);
    restartWithDurableWrites();
    assertThat(queryRefusalReason()).isEqualTo(RefusalReason.REFUSAL_REASON_UNAVAILABLE);
  }

  private void startCluster() {
    simulation.cluster.startAll(simulation::createHandler);
    simulation.waitUntilServing("the start", /* outage= */ false);
    simulation.runForMs(30_000);
  }

  private void revokeKeyWhileIdle() {
    startCluster();
    revokeBackupKey();
    assertThat(simulation.cluster.runUntil(this::isBackupKeyRevoked, 10_000)).isTrue();
    standby.crash();
    simulation.runForMs(10);
  }

  private boolean isBackupKeyRevoked() {
    return host.getHandler(Node.class)
            .getClusterState()
            .getClients()
            .findActiveClient(BACKUP_CLIENT)
        == null;
  }

  private void restartWithDurableWrites() {
    SimulatedHost.DiskImage image = host.copyDisk();
    host.crash();
    host.restoreDisk(image);
    host.restart();
    simulation.runForMs(10_000);
  }

  private void revokeBackupKey() {
    simulation.faults.sendOperatorChange(
        OperatorAction.newBuilder()
            .setPutClient(keys.getGenesis().getClients(BACKUP_CLIENT).toBuilder().setRevoked(true))
            .build());
  }

  private void stopStandby() {
    simulation.runForMs(5_000);
    simulation.workload.probeObject(0);
    simulation.runForMs(1_000);
    standby.crash();
    simulation.runForMs(2_000);
  }

  private RefusalReason queryRefusalReason() {
    return calls
        .sendQuery(host, BackupRequest.newBuilder().setOfferedShard(0))
        .getRefusal()
        .getReason();
  }
}
