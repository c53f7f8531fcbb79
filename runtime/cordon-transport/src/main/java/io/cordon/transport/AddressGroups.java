package io.cordon.transport;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/** Maps a source address to the unit that limits apply to. */
final class AddressGroups {
  private AddressGroups() {}

  /**
   * Returns an IPv4 address, or the /64 prefix of an IPv6 address, all of which one host can use.
   */
  static long getGroupId(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return address instanceof Inet4Address
        ? Integer.toUnsignedLong(bytes.getInt())
        : bytes.getLong();
  }
}
