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

  private final int secondOctet;
  private final ServerSocket lock;

  private LoopbackSubnet(int secondOctet, ServerSocket lock) {
    this.secondOctet = secondOctet;
    this.lock = lock;
  }

  static LoopbackSubnet reserveSubnet(int lockPort) throws IOException {
    IOException failure = null;
    for (int octet = 100; octet < 200; octet++) {
      try {
        InetAddress address = InetAddress.ofLiteral("127." + octet + ".0.1");
        return new LoopbackSubnet(octet, new ServerSocket(lockPort, 1, address));
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IOException(
        "port %d is free in no subnet from 127.100 to 127.199; use --base-port, on Linux: %s"
            .formatted(lockPort, failure),
        failure);
  }

  String getAddress(int domain, int hostInDomain) {
    return "127.%d.%d.%d".formatted(secondOctet, domain + 1, hostInDomain + 1);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
