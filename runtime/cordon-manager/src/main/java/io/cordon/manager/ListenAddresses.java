package io.cordon.manager;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.List;

/**
 * The local addresses for the setting {@code listen_address}.
 *
 * @param peerAddress for the TLS port
 * @param httpAddress for the unauthenticated HTTP port; always an address of the setting itself
 */
record ListenAddresses(InetAddress peerAddress, InetAddress httpAddress) {
  static ListenAddresses resolveAddresses(String listenAddress) throws IOException {
    try {
      return selectAddresses(listenAddress, List.of(InetAddress.getAllByName(listenAddress)));
    } catch (UnknownHostException e) {
      throw new IOException("listen address " + listenAddress + " cannot be resolved", e);
    }
  }

  /**
   * Peers can use any address of a name. Debian resolves a machine's own name to 127.0.1.1, which
   * no peer does. In both cases the TLS port listens on all interfaces.
   */
  static ListenAddresses selectAddresses(String listenAddress, List<InetAddress> addresses)
      throws IOException {
    InetAddress first = addresses.getFirst();
    if (isLiteral(listenAddress)
        || listenAddress.equalsIgnoreCase("localhost")
        || (addresses.size() == 1 && !first.isLoopbackAddress())) {
      return new ListenAddresses(first, first);
    }
    for (InetAddress address : addresses) {
      if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
        return new ListenAddresses(new InetSocketAddress(0).getAddress(), address);
      }
    }
    throw new IOException(
        "listen address %s resolves to %s, and none is an address of this machine"
            .formatted(listenAddress, addresses));
  }

  private static boolean isLiteral(String address) {
    try {
      InetAddress _ = InetAddress.ofLiteral(address);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
