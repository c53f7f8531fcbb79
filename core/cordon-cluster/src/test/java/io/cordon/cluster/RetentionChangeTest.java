package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.operator.ConfigReplay;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ServiceChange;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.VersionAnnouncement;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionChangeTest {
  private LogDriver driver = new LogDriver(TestCluster.newBuilder());

  @Test
  void theConfigurationKeepsTheHighestHorizonOfAllReplacedVersions() {
    assertThat(new ChangeDriver(driver).applyChange(createChange(100))).isEmpty();
    long horizonMs =
        driver.records.stream()
                .filter(ManagementRecord::hasOperatorChange)
                .findFirst()
                .orElseThrow()
                .getLogTimeMs()
            - 100;
    assertThat(new ChangeDriver(driver).applyChange(createChange(Long.MAX_VALUE))).isEmpty();
    assertThat(getConfig().getVersion()).isEqualTo(2);
    assertThat(getConfig().getMinHorizonMs()).isPositive().isEqualTo(horizonMs);
    ConfigReplay replay = new ConfigReplay(driver.cluster.getIdentity());
    driver.records.forEach(replay::applyRecord);
    assertThat(replay.buildConfig()).isEqualTo(getConfig());
  }

  @Test
  void protocolVersion2IgnoresSuchAChangeLikeABuildThatDiscardsTheField() {
    driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(2));
    ChangeDriver changes = new ChangeDriver(driver);
    changes.submitChange(changes.signChange(List.of(0, 1), createChange(100)));
    assertThat(driver.clusterState.getGlobalState().getOperatorSequence()).isZero();
  }

  @Test
  void aDroppedServiceChangeIsReportedAndNotSkipped() {
    long startMs = driver.clusterState.getLogTimeMs();
    for (int index = 0; index < 70; index++) {
      OperatorChange.Builder change = createChange(100);
      change
          .getActionsBuilder(0)
          .getSetServiceBuilder()
          .clearSettings()
          .addSettingsBuilder()
          .setName("padding")
          .setValue("x".repeat(1_000));
      assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
    }
    SnapshotReader reader = new SnapshotReader(driver.machine.createSnapshot().state());

    assertThat(reader.findLastServiceChange(startMs, Long.MAX_VALUE).orElseThrow().getService())
        .isEqualTo(getConfig().getService());
    assertThatThrownBy(() -> reader.findLastServiceChange(startMs, startMs + 1))
        .hasMessageContaining("changed too often");
    assertThat(reader.listsServiceAt(startMs + 1)).isFalse();
  }

  @Test
  void aServiceChangeOfVersion4IsListedAfterALaterChangeOfClients() {
    driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(4));
    long backupTimeMs = driver.clusterState.getLogTimeMs();
    assertThat(new ChangeDriver(driver).applyChange(createChange(100))).isEmpty();
    long untilMs = driver.clusterState.getLogTimeMs();
    activateVersion();
    revokeClient();

    assertThat(
            readState().findLastServiceChange(backupTimeMs, untilMs).map(ServiceChange::getService))
        .as("service at --until")
        .contains(getConfig().getService());
  }

  @Test
  void aServiceChangeOfVersion4IsUntimedAfterAChangeOfClientsUnderThatVersion() {
    driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(4));
    SnapshotReader backup = readState();
    assertThat(new ChangeDriver(driver).applyChange(createChange(100))).isEmpty();
    long untilMs = driver.clusterState.getLogTimeMs();
    assertThat(readState().findUntimedServiceChange(backup)).isEmpty();

    revokeClient();
    ServiceChange untimed = readState().findUntimedServiceChange(backup).orElseThrow();
    assertThat(untimed.getService()).isEqualTo(getConfig().getService());
    assertThat(untimed.getLogTimeMs()).isGreaterThan(untilMs);

    activateVersion();
    SnapshotReader laterBackup = readState();
    assertThat(new ChangeDriver(driver).applyChange(createChange(100))).isEmpty();
    assertThat(readState().findUntimedServiceChange(backup)).contains(untimed);
    assertThat(readState().findUntimedServiceChange(laterBackup)).isEmpty();
  }

  private SnapshotReader readState() {
    return new SnapshotReader(driver.machine.createSnapshot().state());
  }

  private void activateVersion() {
    VersionAnnouncement announcement =
        VersionAnnouncement.newBuilder().setProtocolVersion(Limits.MAX_PROTOCOL_VERSION).build();
    for (int domain : driver.clusterState.getRoster().getActiveDomains()) {
      driver
          .getPayload(domain)
          .mergeFrom(Messages.parseTrusted(Payload.parser(), announcement.toByteString()));
    }
    driver.runFor(2_000);
    assertThat(driver.clusterState.getGlobalState().getProtocolVersion())
        .isEqualTo(Limits.MAX_PROTOCOL_VERSION);
  }

  private void revokeClient() {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .setPutClient(driver.cluster.getGenesis().getClients(0).toBuilder().setRevoked(true));
    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
  }

  private ExecutionConfig getConfig() {
    return driver.clusterState.getClients().getConfig();
  }

  private OperatorChange.Builder createChange(long previousRetentionMs) {
    OperatorChange.Builder change =
        OperatorChange.newBuilder().setPreviousRetentionMs(previousRetentionMs);
    ServiceVersion service = getConfig().getService();
    change
        .addActionsBuilder()
        .setSetService(service.toBuilder().setRevision(service.getRevision() + 1));
    return change;
  }
}
