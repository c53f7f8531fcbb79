package io.cordon.transport;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.SocketChannel;

/**
 * Detects, on Linux, that the peer's kernel has stopped acknowledging. TCP's exponential backoff
 * would keep such a connection silent long after a partition has healed.
 *
 * <p>{@code TCP_USER_TIMEOUT} is no substitute: it also expires while a reachable peer advertises a
 * zero window, so backpressure would close the connection.
 */
final class AcknowledgementMonitor {
  private static final long CHECK_INTERVAL_MS = 1_000;
  private static final int MAX_FAILED_CHECKS = 3;

  private final IoLoop loop;
  private final SocketChannel socket;
  private final Runnable timeoutCallback;
  private boolean checkScheduled;
  private int failedCheckCount;

  AcknowledgementMonitor(IoLoop loop, SocketChannel socket, Runnable timeoutCallback) {
    this.loop = loop;
    this.socket = socket;
    this.timeoutCallback = timeoutCallback;
  }

  /** Starts the checks, which continue until the kernel has no data left to deliver. */
  void onDataWritten() {
    if (!checkScheduled && socket instanceof EpollSocketChannel epollSocket) {
      checkScheduled = true;
      loop.schedule(CHECK_INTERVAL_MS, () -> checkSocket(epollSocket));
    }
  }

  private void checkSocket(EpollSocketChannel epollSocket) {
    checkScheduled = false;
    if (!socket.isActive()) {
      return;
    }
    EpollTcpInfo info = epollSocket.tcpInfo();
    // An answer to a zero-window probe resets the count of probes, but not the backoff.
    boolean awaitsAcknowledgement = info.unacked() > 0 || info.probes() > 0;
    boolean failed = awaitsAcknowledgement && info.lastAckRecv() >= CHECK_INTERVAL_MS;
    failedCheckCount = failed ? failedCheckCount + 1 : 0;
    if (failedCheckCount == MAX_FAILED_CHECKS) {
      // Without a linger time of 0, the kernel would deliver the stale data after the partition.
      socket.config().setSoLinger(0);
      timeoutCallback.run();
    } else if (awaitsAcknowledgement || info.backoff() > 0) {
      onDataWritten();
    }
  }
}
