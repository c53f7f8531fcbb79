package io.cordon.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;

/**
 * Divides a process's file descriptors, so that inbound connections cannot take those of its files
 * and its links to hosts.
 */
public final class DescriptorLimits {
  /** For the JVM, jars, write-ahead logs and pipes. */
  private static final int BASE_DESCRIPTORS = 128;

  private static final int MONITORING_DESCRIPTORS = 128;

  /** A control link, a bulk link, and one more for a dial or a duplicate of either. */
  private static final int DESCRIPTORS_PER_PEER = 3;

  private static final int MAX_PENDING_HANDSHAKES = 8_192;
  private static final int MIN_INBOUND_SOCKETS = 128;
  private static final int MAX_CLIENT_DESCRIPTORS = 3_072;
  private static final int DEFAULT_SOFT_LIMIT = 1_024;

  /** The connections that a manager accepts from anyone. */
  record InboundLimits(int maxPendingHandshakes, int maxClientConnections) {}

  private DescriptorLimits() {}

  /** The JVM has raised the soft limit to the hard one. */
  public static long readProcessLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount() > 0
        ? system.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  /** Returns how many connections a server that is also a client of the cluster may accept. */
  public static int computeServerConnections(long limit, int maxConnections) {
    return (int) Math.min(maxConnections, limit - Math.min(limit / 2, MAX_CLIENT_DESCRIPTORS));
  }

  /** A client with {@code linkCount} links needs them to fit in half of the process's limit. */
  public static Optional<String> findClientShortage(int linkCount) {
    long neededCount = 2L * (BASE_DESCRIPTORS + linkCount);
    // Reading the limit would lengthen the start of every short command.
    return neededCount <= DEFAULT_SOFT_LIMIT
        ? Optional.empty()
        : describeShortage(readProcessLimit(), neededCount);
  }

  /** The stores' open files take a quarter of {@code limit}. */
  static Optional<String> findManagerShortage(long limit, int hostCount) {
    return describeShortage(
        limit, Math.ceilDiv((countReserved(hostCount) + MIN_INBOUND_SOCKETS) * 4, 3));
  }

  static InboundLimits computeInboundLimits(long limit, int hostCount, int maxClientConnections) {
    long socketCount = Math.max(MIN_INBOUND_SOCKETS, limit - limit / 4 - countReserved(hostCount));
    int handshakeCount =
        Math.clamp(
            socketCount - maxClientConnections,
            (int) Math.min(PendingSockets.MAX_STARTED, socketCount / 2),
            MAX_PENDING_HANDSHAKES);
    return new InboundLimits(
        handshakeCount, (int) Math.min(maxClientConnections, socketCount - handshakeCount));
  }

  private static long countReserved(int hostCount) {
    return BASE_DESCRIPTORS + MONITORING_DESCRIPTORS + (long) DESCRIPTORS_PER_PEER * hostCount;
  }

  private static Optional<String> describeShortage(long limit, long neededCount) {
    return limit >= neededCount
        ? Optional.empty()
        : Optional.of(
            "the limit of open files is %d, and this cluster's hosts need %d; raise it with 'ulimit -n' or LimitNOFILE"
                .formatted(limit, neededCount));
  }
}
