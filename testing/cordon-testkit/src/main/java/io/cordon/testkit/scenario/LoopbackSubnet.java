package io.cordon.testkit.scenario;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * One 127.x.0.0/16, held for the duration of a scenario so that several can run at once. A bound
 * socket is the lock, so the kernel releases it however the process ends.
 */
final class LoopbackSubnet implements AutoCloseable {
  static final int MAX_INDEX_COUNT = 250;

  // Below the ephemeral range, so that outgoing connections never take them.
  static final int PEER_PORT = 17400;
  static final int HTTP_PORT = 17401;
  private static final int LOCK_PORT = 17399;

  private final int secondOctet;
  private final ServerSocket lock;

  private LoopbackSubnet(int secondOctet, ServerSocket lock) {
    this.secondOctet = secondOctet;
    this.lock = lock;
  }

  static LoopbackSubnet reserveSubnet() throws IOException {
    IOException failure = null;
    for (int octet = 100; octet < 200; octet++) {
      try {
        InetAddress address = InetAddress.ofLiteral("127." + octet + ".0.1");
        return new LoopbackSubnet(octet, new ServerSocket(LOCK_PORT, 1, address));
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IOException(
        "no free subnet from 127.100 to 127.199; scenarios need Linux: " + failure, failure);
  }

  String getAddress(int domain, int hostInDomain) {
    return "127.%d.%d.%d".formatted(secondOctet, domain + 1, hostInDomain + 1);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
