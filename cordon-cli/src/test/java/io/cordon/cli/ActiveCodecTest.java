package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.proto.Genesis;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ActiveCodecTest {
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
}
