package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.ConfigReplay;
import io.cordon.cluster.upgrade.VersionActivation;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContainmentVersionTest {
  private static final int DIGEST_LENGTH = 32;

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1"})
  void onlyProtocolVersion3ActivatesAContainmentVersion(int protocolVersion, int expected) {
    LogDriver driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(protocolVersion));
    ServiceVersion service = driver.clusterState.getGlobalState().getService();
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().setSetService(service.toBuilder().setContainmentVersion(1));
    ChangeDriver changes = new ChangeDriver(driver);
    changes.submitChange(changes.signChange(List.of(0, 1), change));
    assertThat(driver.clusterState.getClients().getConfig().getService().getContainmentVersion())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1", "4, 2", "5, 0", "5, 2"})
  void heightsAfterTheActivationNameTheCurrentContainmentVersion(
      int protocolVersion, int containmentVersion) {
    LogDriver driver = createDriver(protocolVersion, DIGEST_LENGTH, containmentVersion);
    ExecutionConfig oldConfig = driver.clusterState.getClients().getConfig();
    driver.orderBatch(0);
    OrderEntry oldEntry = driver.findEntry(0, 1);

    activateVersion(driver);
    driver.orderBatch(0);

    ExecutionConfig config = driver.clusterState.getClients().getConfig();
    assertThat(config.getService())
        .isEqualTo(oldConfig.getService().toBuilder().setContainmentVersion(3).build());
    assertThat(driver.findEntry(0, 1)).isEqualTo(oldEntry);
    assertThat(oldEntry.getConfigDigest()).isEqualTo(MessageDigests.hashConfig(oldConfig));
    assertThat(driver.findEntry(0, 2).getConfigDigest())
        .isEqualTo(MessageDigests.hashConfig(config));
    ConfigReplay replay = new ConfigReplay(driver.cluster.getIdentity());
    driver.records.forEach(replay::applyRecord);
    assertThat(replay.buildConfig()).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource({"32, 3", "0, 0"})
  void theActivationKeepsTheConfigurationOfOtherServices(int digestLength, int containmentVersion) {
    LogDriver driver = createDriver(/* protocolVersion= */ 5, digestLength, containmentVersion);
    activateVersion(driver);
    assertThat(driver.clusterState.getClients().getConfig().getVersion()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "6, 3"})
  void protocolVersion6RefusesAnOlderContainmentVersion(int protocolVersion, int expected) {
    LogDriver driver = createDriver(protocolVersion, DIGEST_LENGTH, /* containmentVersion= */ 3);
    ServiceVersion service = driver.clusterState.getGlobalState().getService();
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().setSetService(service.toBuilder().setContainmentVersion(2));
    ChangeDriver changes = new ChangeDriver(driver);
    changes.submitChange(changes.signChange(List.of(0, 1), change));
    assertThat(driver.clusterState.getClients().getConfig().getService().getContainmentVersion())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 32, 2, false",
    "5, 32, 2, true",
    "5, 32, 0, true",
    "5, 32, 3, false",
    "5, 0, 0, false"
  })
  void protocolVersion5MarksTheHeightsOfAnOlderJar(
      int protocolVersion, int digestLength, int containmentVersion, boolean expected) {
    LogDriver driver = createDriver(protocolVersion, digestLength, containmentVersion);
    driver.orderBatch(0);
    assertThat(driver.findEntry(0, 1).getIsolatesRequests()).isEqualTo(expected);
  }

  /** The digits are the builds of the four domains' hosts, and Q is 3. */
  @ParameterizedTest
  @CsvSource({"1111, 1", "2111, 1", "2122, 2", "1122, 0", "1123, 0"})
  void theLogNamesTheJdkOfAQuorumOfDomains(String builds, int expectedBuild) {
    LogDriver driver =
        createDriver(/* protocolVersion= */ 5, DIGEST_LENGTH, /* containmentVersion= */ 3);
    activateVersion(driver);
    Roster roster = driver.clusterState.getRoster();
    for (int domain : roster.getActiveDomains()) {
      // No domain can report another's hosts.
      for (int host = 0; host < roster.getHostCount(); host++) {
        driver
            .getPayload(domain)
            .addJdkReportsBuilder()
            .setHost(host)
            .setDigest(createDigest(builds.charAt(domain) - '0'));
        driver.applyCommit();
      }
    }
    driver.orderBatch(0);

    ExecutionConfig config = driver.clusterState.getClients().getConfig();
    assertThat(config.getService().getJdkDigestsList())
        .isEqualTo(expectedBuild == 0 ? List.of() : List.of(createDigest(expectedBuild)));
    assertThat(driver.clusterState.getGlobalState().getService()).isEqualTo(config.getService());
    assertThat(driver.entries.getLast().getConfigDigest())
        .isEqualTo(MessageDigests.hashConfig(config));
    ConfigReplay replay = new ConfigReplay(driver.cluster.getIdentity());
    driver.records.forEach(replay::applyRecord);
    assertThat(replay.buildConfig()).isEqualTo(config);
  }

  private static ByteString createDigest(int build) {
    return ByteString.copyFromUtf8(Integer.toString(build).repeat(DIGEST_LENGTH));
  }

  private static void activateVersion(LogDriver driver) {
    for (int domain = 0;
        domain < driver.cluster.getGenesis().getMembership().getDomainsCount();
        domain++) {
      driver
          .getPayload(domain)
          .mergeFrom(Messages.parseTrusted(Payload.parser(), VersionActivation.ANNOUNCEMENT));
    }
    driver.runFor(1_000);
    assertThat(driver.machine.getProtocolVersion()).isEqualTo(Limits.MAX_PROTOCOL_VERSION);
  }

  private static LogDriver createDriver(
      int protocolVersion, int digestLength, int containmentVersion) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(protocolVersion)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getServiceBuilder()
                            .setJarDigest(ByteString.copyFrom(new byte[digestLength]))
                            .setContainmentVersion(containmentVersion)));
    driver.runUntil(() -> driver.getMembers(0).size() >= 4, 10_000);
    return driver;
  }
}
