package io.cordon.transport;

import io.cordon.protocol.LruCache;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Maps a source address to the unit that limits apply to. An IPv4 address is a group. An IPv6 /64
 * has {@link #GROUPS_PER_PREFIX} groups, because it can be one machine or a whole subnet. A new
 * address takes the least recently used one, so a busy address keeps a group to itself.
 */
final class AddressGroups {
  static final int GROUPS_PER_PREFIX = 8;

  private static final int MAX_TRACKED_PREFIXES = 16_384;

  /** The ids below this are IPv4 addresses. */
  private static final long FIRST_HOST_GROUP_ID = 1L << 32;

  /** For each prefix, the group ids by interface identifier, least recently used first. */
  private final LruCache<Long, SequencedMap<Long, Long>> groupsByPrefix =
      new LruCache<>(MAX_TRACKED_PREFIXES);

  private long nextGroupId = 2 * FIRST_HOST_GROUP_ID;

  /** Returns the group of a host's own IPv6 address, which no other address of its /64 shares. */
  static long getHostGroupId(int host) {
    return FIRST_HOST_GROUP_ID + host;
  }

  long assignGroup(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    if (address instanceof Inet4Address) {
      return Integer.toUnsignedLong(bytes.getInt());
    }
    long prefix = bytes.getLong();
    long interfaceId = bytes.getLong();
    SequencedMap<Long, Long> groups = groupsByPrefix.get(prefix);
    if (groups == null) {
      groups = new LinkedHashMap<>();
      groupsByPrefix.put(prefix, groups);
    }
    Long groupId = groups.get(interfaceId);
    if (groupId == null) {
      groupId =
          groups.size() < GROUPS_PER_PREFIX ? nextGroupId++ : groups.pollFirstEntry().getValue();
    }
    groups.putLast(interfaceId, groupId);
    return groupId;
  }
}
