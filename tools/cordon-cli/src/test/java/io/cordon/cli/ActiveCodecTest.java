package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.gateway.VersionedCodec;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.operations.request.ActiveCodec;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ActiveCodecTest {
  private long logTimeMs = 1_000_000;
  private boolean reachable = true;
  private int queryCount;
  private CertifiedState reply;
  private VerifiedState knownState;

  /** A standby on the gateway's side of a partition still answers, with its last state. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCodecExpiresInAPartition(boolean standbyAnswers, @TempDir Path directory)
      throws IOException {
    TestCluster cluster = TestCluster.newBuilder().build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    ServiceJar firstJar =
        ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v1.jar"), "1", ""));
    ServiceJar secondJar =
        ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v2.jar"), "2", ""));
    activateJar(authority, firstJar);
    ActiveCodec codec = createCodec(cluster, new ServiceCatalog(directory));

    reachable = standbyAnswers;
    logTimeMs += 2 * ActiveCodec.REFRESH_INTERVAL_MS;
    codec.refreshCodec();
    assertThat(codec.getCodecs().getFirst().jarDigest()).isEqualTo(firstJar.getDigest());

    logTimeMs += 3_000;
    codec.refreshCodec();
    assertThat(codec.getCodecs()).isEmpty();

    reachable = true;
    activateJar(authority, secondJar);
    codec.refreshCodec();
    assertThat(codec.getCodecs().getFirst().jarDigest()).isEqualTo(secondJar.getDigest());
  }

  @Test
  void aProcessWithoutJarsStopsEncodingAfterAnUpgrade(@TempDir Path directory) throws IOException {
    TestCluster cluster = TestCluster.newBuilder().build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    authority.setGlobalState(
        GlobalState.newBuilder().setService(cluster.getGenesis().getService()).build());
    reply = authority.certifyState(logTimeMs);
    ActiveCodec codec = createCodec(cluster, new ServiceCatalog(null));
    assertThat(codec.getCodecs()).hasSize(1);

    // After a stall, a tracked state renews the codec before the next refresh.
    logTimeMs += 60_000;
    assertThat(codec.getCodecs()).isEmpty();
    reply = authority.certifyState(logTimeMs);
    fetchState(cluster);
    assertThat(codec.getCodecs()).hasSize(1);

    activateJar(
        authority, ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v2.jar"), "2", "")));
    fetchState(cluster);
    assertThat(codec.getCodecs()).isEmpty();
    codec.refreshCodec();
    assertThat(codec.getCodecs()).isEmpty();
  }

  @Test
  void aMissingCodecIsAttributedToItsCause(@TempDir Path directory) throws IOException {
    TestCluster cluster = TestCluster.newBuilder().build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    GlobalState.Builder globalState =
        GlobalState.newBuilder().setService(cluster.getGenesis().getService());
    authority.setGlobalState(globalState.build());
    reply = authority.certifyState(logTimeMs);
    ActiveCodec codec = createCodec(cluster, new ServiceCatalog(null));

    logTimeMs += 60_000;
    assertThat(codec.describeMissingCodec()).contains("stalled").doesNotContain("jar");

    globalState.getServiceBuilder().setRevision(1_000);
    authority.setGlobalState(globalState.build());
    reply = authority.certifyState(logTimeMs);
    codec.refreshCodec();
    assertThat(codec.describeMissingCodec()).contains("revision 1000").doesNotContain("jar");

    activateJar(
        authority, ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v2.jar"), "2", "")));
    codec.refreshCodec();
    assertThat(codec.describeMissingCodec()).contains("jar").doesNotContain("certified state");
  }

  @Test
  void aTrackedUpgradeSelectsAnInstalledJarWithoutARefresh(@TempDir Path directory)
      throws IOException {
    TestCluster cluster = TestCluster.newBuilder().setServiceName("counter").build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    ServiceJar firstJar =
        ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v1.jar"), "1", ""));
    ServiceJar secondJar =
        ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v2.jar"), "2", ""));
    activateJar(authority, firstJar);
    ActiveCodec codec = createCodec(cluster, new ServiceCatalog(directory));

    activateJar(authority, secondJar);
    fetchState(cluster);
    assertThat(codec.getCodecs().stream().map(VersionedCodec::jarDigest).toList())
        .isEqualTo(List.of(secondJar.getDigest(), firstJar.getDigest()));
  }

  @ParameterizedTest
  @CsvSource({"10000, 0", "60000, 1"})
  void aTrackingProcessQueriesOnlyIfTrackedStatesAreTooInfrequent(
      int viewWindowMs, int expectedQueryCount) {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setParameters(Parameters.newBuilder().setViewWindowMs(viewWindowMs).build())
            .build();
    reply = new ScriptedAuthority(cluster).certifyState(logTimeMs);
    ActiveCodec codec = createCodec(cluster, new ServiceCatalog(null));

    queryCount = 0;
    codec.refreshTrackedCodec();
    assertThat(queryCount).isEqualTo(expectedQueryCount);
  }

  @Test
  void theBuiltInCodecIsAvailableIfTheGenesisVersionIsAJar() {
    ServiceVersion version =
        ServiceVersion.newBuilder()
            .setName("prescriptions")
            .setJarDigest(ByteString.copyFrom(new byte[32]))
            .build();

    assertThat(ActiveCodec.listCodecs(new ServiceCatalog(null), version)).hasSize(1);
  }

  @Test
  void noVersionIsSelectedWhileTheClusterIsUnreachable(@TempDir Path directory) throws IOException {
    ServiceCatalog catalog = new ServiceCatalog(null);
    ServiceJar firstJar =
        ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v1.jar"), "1", ""));
    catalog.addJar(firstJar);
    try (Socket unusedPort = new Socket()) {
      unusedPort.bind(new InetSocketAddress("127.0.0.1", 0));
      TestCluster cluster = TestCluster.newBuilder().build();
      Genesis.Builder genesis = cluster.getGenesis().toBuilder();
      genesis.getServiceBuilder().setName("counter").setJarDigest(firstJar.getDigest());
      genesis
          .getMembershipBuilder()
          .getHostsBuilderList()
          .forEach(host -> host.setAddress("127.0.0.1").setPort(unusedPort.getLocalPort()));
      try (CordonClient client =
          CordonClient.connect(genesis.build(), ClientOptions.DEFAULTS.withThreadCount(1))) {
        assertThat(new ActiveCodec(client, catalog).getCodecs()).isEmpty();
        catalog.addJar(
            ServiceJar.readJar(CounterJars.buildJar(directory.resolve("v2.jar"), "2", "")));
        assertThat(new ActiveCodec(client, catalog).getCodecs()).isEmpty();
      }
    }
  }

  /** A gateway exits on any {@link OutOfMemoryError}, and its heap is smaller than a manager's. */
  @Test
  void findingCodecsRunsNoInitializerOfTheService(@TempDir Path directory) throws IOException {
    Path jar =
        CounterJars.buildJar(
            directory.resolve("v1.jar"),
            "1",
            "static { System.setProperty(\"service.initialized\", \"true\"); }");
    ServiceVersion version =
        ServiceVersion.newBuilder()
            .setName("counter")
            .setJarDigest(ServiceJar.openJar(jar).getDigest())
            .build();
    ServiceCatalog catalog = new ServiceCatalog(directory);

    assertThat(catalog.findCodec(version)).isPresent();
    assertThat(ActiveCodec.listCodecs(catalog, version)).hasSize(1);
    assertThat(System.clearProperty("service.initialized")).isNull();
  }

  private ActiveCodec createCodec(TestCluster cluster, ServiceCatalog catalog) {
    return new ActiveCodec(
        cluster.getIdentity(),
        _ -> fetchState(cluster),
        () -> Optional.ofNullable(knownState),
        () -> logTimeMs,
        catalog);
  }

  private void activateJar(ScriptedAuthority authority, ServiceJar jar) {
    GlobalState.Builder globalState = GlobalState.newBuilder();
    globalState.getServiceBuilder().setName("counter").setJarDigest(jar.getDigest());
    authority.setGlobalState(globalState.build());
    reply = authority.certifyState(logTimeMs);
  }

  private VerifiedState fetchState(TestCluster cluster) throws IOException {
    queryCount++;
    if (!reachable) {
      throw new IOException("connection failed");
    }
    try {
      knownState = VerifiedState.verifyState(cluster.getIdentity(), null, true, reply);
      return knownState;
    } catch (InvalidMessageException e) {
      throw new AssertionError(e);
    }
  }
}
