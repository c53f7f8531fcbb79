package io.cordon.manager;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.transport.ClientTransport;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The host directories of a four-host cluster on loopback, and a client of that cluster. */
final class TestHosts implements ClientTransport.Listener, AutoCloseable {
  private static final long TIMEOUT_SECONDS = 60;

  final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(4, 1)
          .setObjects(1, 4)
          .setScheme(Ed25519.INSTANCE)
          .customizeGenesis(TestHosts::assignEndpoints)
          .build();
  private final Path root;
  private final BlockingQueue<String> replies = new LinkedBlockingQueue<>();
  private final ClientTransport client = new ClientTransport(cluster.getIdentity(), this);
  private final HttpClient httpClient = HttpClient.newHttpClient();

  TestHosts(Path root) throws IOException {
    this.root = root;
    Path genesisFile = root.resolve(GenesisFile.FILE_NAME);
    GenesisFile.writeGenesis(genesisFile, cluster.getGenesis());
    for (int host = 0; host < 4; host++) {
      HostDirectory.createDirectory(
          getDirectory(host),
          getEndpoint(host).getName(),
          TestCluster.getHostKey(host),
          genesisFile);
    }
  }

  Path getDirectory(int host) {
    return root.resolve(getEndpoint(host).getName());
  }

  Host getEndpoint(int host) {
    return cluster.getRoster().getHost(host);
  }

  /** Sends a {@link CommandHandler} command, and returns the reply or "disconnected". */
  String sendCommand(int host, String command) throws InterruptedException {
    client.send(host, getEndpoint(host), ByteString.copyFromUtf8(command));
    return takeReply();
  }

  String takeReply() throws InterruptedException {
    return requireNonNull(replies.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS), "no reply");
  }

  /** Returns the status code, a space and the body. */
  String fetchPage(int host, String path) throws InterruptedException {
    URI uri =
        URI.create(
            "http://%s:%d%s"
                .formatted(getEndpoint(host).getAddress(), getEndpoint(host).getHttpPort(), path));
    try {
      HttpResponse<String> response =
          httpClient.send(
              HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body().strip();
    } catch (IOException e) {
      return e.toString();
    }
  }

  void waitForPage(int host, String path, String expectedText) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    for (String page = ""; !page.contains(expectedText); page = fetchPage(host, path)) {
      assertThat(System.nanoTime() - deadlineNs)
          .as("waiting for %s in %s", expectedText, page)
          .isNegative();
      Thread.sleep(10);
    }
  }

  @Override
  public void onMessage(int host, ByteString message) {
    replies.add(message.toStringUtf8());
  }

  @Override
  public void onConnectionFailure(int host) {
    replies.add("disconnected");
  }

  @Override
  public void close() {
    client.close();
    httpClient.close();
  }

  private static void assignEndpoints(Genesis.Builder genesis) {
    // Linux answers on all of 127/8, which keeps other programs' source ports out of the way.
    boolean linux = System.getProperty("os.name").equals("Linux");
    List<Host.Builder> hosts = genesis.getMembershipBuilder().getHostsBuilderList();
    for (int host = 0; host < hosts.size(); host++) {
      String address = linux ? "127.202.0." + (host + 1) : "127.0.0.1";
      int port = ReservedPorts.reservePorts(2);
      hosts.get(host).setAddress(address).setPort(port).setHttpPort(port + 1);
    }
  }
}
